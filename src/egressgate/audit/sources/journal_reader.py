"""Reads each gate replica's send journal from where any audit last stopped."""

from collections.abc import Mapping, Sequence
from contextlib import suppress

import msgspec
from msgspec.structs import replace

from egressgate.api.gate import READ_JOURNAL, JournalReply, JournalRequest
from egressgate.api.log import JOURNAL_VERSION_HEADER
from egressgate.audit.checks.journal_gaps import (
    JournalGaps,
    find_unjournalled_ranges,
    list_unlogged_urls,
    name_journal,
)
from egressgate.audit.checks.log_copy import Position
from egressgate.audit.checks.send_journal import (
    MAX_DEFERRED_COUNT,
    JournalState,
    SendChecker,
    merge_ranges,
)
from egressgate.audit.findings import Assessment, Finding
from egressgate.audit.reports.report import Traffic
from egressgate.audit.sources.peers import Peers
from egressgate.audit.sources.site_reader import SiteReader
from egressgate.audit.store import AuditStore
from egressgate.errors import UnavailableError, VerificationError
from egressgate.ledger.chain import RosterChain
from egressgate.transport.call_history import Candidate
from egressgate.transport.calls import Attempt, run_call
from egressgate.transport.rpc import Call
from egressgate.transport.timing import CALL_TIMEOUT_SECONDS, MAX_DOWNLOAD_SECONDS, STRAGGLER_SECONDS

MAX_PAGE_COUNT = 4096  # Of one journal in one audit; the next audit continues.


def _sum_traffic(states: Sequence[JournalState]) -> Traffic:
    return Traffic(
        request_count=sum(state.request_count for state in states),
        size_bytes=sum(state.size_bytes for state in states),
        sent_ranges=merge_ranges([each for state in states for each in state.sent_ranges]),
    )


class JournalReader:
    def __init__(self, site: SiteReader, store: AuditStore, peers: Peers, urls: Sequence[str]) -> None:
        self.traffic: Traffic | None = None
        self.gaps = JournalGaps([], [])
        self._site = site
        self._store = store
        self._peers = peers
        self._urls = urls

    def list_stored_violations(self) -> list[Finding]:
        return [
            violation
            for _, member_id, data in self._store.list_records("journal")
            for violation in name_journal(member_id, self._decode_state(data).violations)
        ]

    def assess_stored_journals(self, chain: RosterChain, read_position: Position | None) -> Assessment:
        """Judge the journals without a gate. `read_position` is where an audit last read them all."""
        stored = {member_id: data for _, member_id, data in self._store.list_records("journal")}
        states = [self._decode_state(stored.get(each)) for each in range(len(chain.roster.replicas))]
        delivered_sizes = self._get_delivered_sizes() if read_position else {}
        if read_position is not None:
            generation, size = read_position
            delivered_sizes[generation] = min(size, delivered_sizes.get(generation, 0))
        return self._assess_gaps(states, delivered_sizes, chain, chain)

    def _get_delivered_sizes(self) -> dict[int, int]:
        return {each: self._site.receipts.get_delivered_size(each) for each in self._site.history.copies}

    def _assess_gaps(
        self,
        states: Sequence[JournalState],
        delivered_sizes: Mapping[int, int],
        chain: RosterChain,
        newest_chain: RosterChain,
    ) -> Assessment:
        """`states` must record the delivery of each generation's first `delivered_sizes` entries."""
        self.traffic = traffic = _sum_traffic(states)
        unjournalled_ranges = [
            each
            for generation, size in delivered_sizes.items()
            for each in find_unjournalled_ranges(generation, size, traffic.sent_ranges)
        ]
        unlogged_urls = [list_unlogged_urls(state, newest_chain) for state in states]
        self.gaps = JournalGaps(states, unjournalled_ranges, unlogged_urls)
        return self.gaps.assess_gaps(chain, self._store.read_acknowledgements())

    async def reconcile_journals(self, timeout_seconds: float) -> Assessment:
        assessment, history = Assessment(), self._site.history
        if (chain := history.chain) is None:
            return assessment
        timeout_seconds = min(timeout_seconds, CALL_TIMEOUT_SECONDS)
        # A poll may add receipts while the journals are read, so the sizes to cover are taken first.
        delivered_sizes = self._get_delivered_sizes()
        stored = {member_id: data for _, member_id, data in self._store.list_records("journal")}
        states = [
            self._decode_state(stored.get(member_id)) for member_id in range(len(chain.roster.replicas))
        ]
        failures, has_undecided_send, newest_chain = await self._read_journals(states, chain, timeout_seconds)
        if has_undecided_send:
            detail = (
                "the log does not justify a journalled request that a restore may explain; "
                "finish any interrupted `egressgate gate recover`"
            )
            assessment.lags.append(Finding("undecided-send", detail))
        for member_id, state in enumerate(states):
            # If a concurrent audit stored its state first, the next audit continues from that one.
            if (data := msgspec.msgpack.encode(state)) != stored.get(member_id):
                self._store.swap_journal_state(member_id, stored.get(member_id), data)
            assessment.violations += name_journal(member_id, state.violations)
            if (failure := failures.get(member_id)) is not None:
                detail = f"the send journal of replica {member_id}: {failure}"
                assessment.warnings.append(Finding("journal-unavailable", detail))
        assessment.merge(self._assess_gaps(states, {} if failures else delivered_sizes, chain, newest_chain))
        return assessment

    def _decode_state(self, stored: bytes | None) -> JournalState:
        try:
            return JournalState() if stored is None else msgspec.msgpack.decode(stored, type=JournalState)
        except msgspec.DecodeError as error:
            raise self._store.create_corruption_error(error) from error

    async def _fetch_pages(
        self, states: Mapping[int, JournalState], timeout_seconds: float
    ) -> dict[int, JournalReply | str]:
        """Return the next page of each member in `states`, or why it sent none.

        A minority of the group may be down, so that many members get only a straggler's time.
        """

        async def fetch_page(attempt: Attempt[int]) -> JournalReply:
            http, url = attempt.bind_client(self._peers.gate_http), self._urls[attempt.target]
            call = Call(READ_JOURNAL, JournalRequest(offset=states[attempt.target].offset), None)
            request = replace(call.request, headers={**call.request.headers, JOURNAL_VERSION_HEADER: "3"})
            return call.decode_reply(await http.send_request(url, request, attempt.timeout_seconds))

        answers = await run_call(
            self._peers.history,
            [Candidate(member_id) for member_id in states],
            fetch_page,
            timeout_seconds,
            needed_count=max(1, len(states) - len(self._urls) // 2),
            fan_out="all",
            fails_fast=True,
            max_transfer_seconds=MAX_DOWNLOAD_SECONDS,
            straggler_seconds=STRAGGLER_SECONDS,
        )
        replies, errors = answers.replies, answers.errors
        return {each: replies.get(each) or str(errors.get(each, "no reply")) for each in states}

    async def _read_journals(
        self, states: Sequence[JournalState], chain: RosterChain, timeout_seconds: float
    ) -> tuple[dict[int, str], bool, RosterChain]:
        """Advance `states`. Return, by member ID, why a journal was not read to its end.

        Also return whether a record that conflicts with the log could not be decided, and the newest chain.
        """
        checker = SendChecker(self._site.history, self._store, chain, is_chain_final=False)
        for state in states:
            checker.retry_deferred(state)
        failures = await self._read_pages(states, checker, timeout_seconds)
        for member_id in range(len(states)) - failures.keys():
            states[member_id].read_epoch_count = len(chain.notes)
        if checker.needs_newer_chain or any(list_unlogged_urls(state, chain) for state in states):
            # A replica may have acted on a roster change that is not witnessed yet. The chain that the leader
            # has committed now includes every change that the records read so far could have used.
            with suppress(UnavailableError, VerificationError):
                chain, is_halted = await self._site.read_committed_chain(timeout_seconds)
                checker = SendChecker(
                    self._site.history,
                    self._store,
                    chain,
                    is_chain_final=True,
                    is_log_complete=self._site.is_confirmed and not is_halted,
                )
                for state in states:
                    checker.retry_deferred(state)
        return failures, checker.needs_newer_chain, chain

    async def _read_pages(
        self, states: Sequence[JournalState], checker: SendChecker, timeout_seconds: float
    ) -> dict[int, str]:
        """Each round also asks the finished members, whose replies bound the wait for a silent one."""
        unfinished_ids = {self._urls.index(url) for url in self._urls[: len(states)]}
        responsive_states = {each: states[each] for each in sorted(unfinished_ids)}
        failures = {
            each: "gate_urls has no URL for it" for each in range(len(states)) if each not in unfinished_ids
        }
        for _ in range(MAX_PAGE_COUNT):
            pages = await self._fetch_pages(responsive_states, timeout_seconds)
            for member_id in sorted(unfinished_ids):
                state, page = states[member_id], pages[member_id]
                if isinstance(page, str):
                    failures[member_id] = page
                elif (count := len(state.deferred)) >= MAX_DEFERRED_COUNT:
                    failures[member_id] = (
                        f"{count} records refer to entries or rosters beyond the verified log"
                    )
                elif checker.apply_page(state, page):
                    continue
                unfinished_ids.remove(member_id)
            if not unfinished_ids:
                break
            responsive_states = {each: states[each] for each in pages if not isinstance(pages[each], str)}
        return failures | dict.fromkeys(unfinished_ids, f"it has more than {MAX_PAGE_COUNT} new pages")
