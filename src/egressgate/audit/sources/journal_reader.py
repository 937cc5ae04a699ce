"""Reads each gate replica's send journal from where any audit last stopped."""

from collections.abc import Mapping, Sequence
from contextlib import suppress

import msgspec
from msgspec.structs import replace

from egressgate.api.gate import PROCESS_ID_HEADER, READ_JOURNAL, JournalReply, JournalRequest
from egressgate.api.log import JOURNAL_VERSION_HEADER
from egressgate.audit.checks.journal_gaps import JournalGaps, find_unjournalled_ranges, list_unlogged_urls
from egressgate.audit.checks.log_copy import Position
from egressgate.audit.checks.send_journal import (
    MAX_DEFERRED_COUNT,
    UNKNOWN_POSITION,
    JournalState,
    SendChecker,
    merge_ranges,
)
from egressgate.audit.findings import Assessment, Finding
from egressgate.audit.reports.report import Traffic
from egressgate.audit.sources.peers import Peers
from egressgate.audit.sources.site_reader import SiteReader
from egressgate.audit.store import AuditStore
from egressgate.errors import EgressGateError, UnavailableError, VerificationError
from egressgate.ledger.chain import RosterChain
from egressgate.transport.call_history import Candidate
from egressgate.transport.calls import Attempt, run_call
from egressgate.transport.rpc import Call
from egressgate.transport.timing import CALL_TIMEOUT_SECONDS, MAX_DOWNLOAD_SECONDS, STRAGGLER_SECONDS

MAX_PAGE_COUNT = 4096  # Of one journal in one audit; the next audit continues.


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
            for violation in _list_violations(member_id, self._decode_state(data))
        ]

    async def reconcile_journals(
        self, vendor_position: Position | None, timeout_seconds: float
    ) -> Assessment:
        """`vendor_position` bounds what the vendor holds without a receipt. None if that is unknown."""
        assessment, history = Assessment(), self._site.history
        if (chain := history.chain) is None:
            return assessment
        position, timeout_seconds = history.position, min(timeout_seconds, CALL_TIMEOUT_SECONDS)
        # A poll may add receipts while the journals are read, so the sizes to cover are taken first.
        delivered_sizes = {each: self._site.receipts.get_delivered_size(each) for each in history.copies}
        stored = {member_id: data for _, member_id, data in self._store.list_records("journal")}
        states = [
            self._decode_state(stored.get(member_id)) for member_id in range(len(chain.roster.replicas))
        ]
        is_log_complete = self._site.is_confirmed
        failures, has_undecided_send, newest_chain = await self._read_journals(states, chain, timeout_seconds)
        if has_undecided_send:
            detail = (
                "the log does not justify a journalled request that a restore may explain; start every "
                "replica, and finish any interrupted `egressgate gate recover`"
            )
            assessment.lags.append(Finding("undecided-send", detail))
        traffic = Traffic(
            sent_ranges=merge_ranges([each for state in states for each in state.sent_ranges]),
            complete_from=vendor_position or UNKNOWN_POSITION,
        )
        unjournalled_ranges = []
        if not failures:
            traffic.complete_to = position
            for generation, size in delivered_sizes.items():
                unjournalled_ranges += find_unjournalled_ranges(generation, size, traffic.sent_ranges)
        unjournalled_end = max(
            ((generation, end) for generation, _, end in unjournalled_ranges), default=(0, 0)
        )
        for state in states:
            if unjournalled_end > state.unjournalled_end:
                state.unjournalled_end, state.gap_position = unjournalled_end, UNKNOWN_POSITION
        committed_position = UNKNOWN_POSITION
        if is_log_complete and any(state.gap_position == UNKNOWN_POSITION for state in states):
            # The copy predates the journals' pages, so a lost record may be of a later entry.
            with suppress(EgressGateError):
                committed_position = await self._site.read_committed_position(timeout_seconds)
        for member_id, state in enumerate(states):
            if state.gap_position == UNKNOWN_POSITION:
                state.gap_position = committed_position
            # If a concurrent audit stored its state first, the next audit continues from that one.
            if (data := msgspec.msgpack.encode(state)) != stored.get(member_id):
                self._store.swap_journal_state(member_id, stored.get(member_id), data)
            traffic.request_count += state.request_count
            traffic.size_bytes += state.size_bytes
            traffic.complete_from = max(traffic.complete_from, state.gap_position)
            assessment.violations += _list_violations(member_id, state)
            if (failure := failures.get(member_id)) is not None:
                detail = f"the send journal of replica {member_id}: {failure}"
                assessment.warnings.append(Finding("journal-unavailable", detail))
        for generation, size in delivered_sizes.items():
            indexes = range(size, history.get_size(generation))
            has_unsent = any(traffic.classify_entry(generation, index) == "not-sent" for index in indexes)
            if has_unsent and await self._site.may_mirror_exceed(generation, size, timeout_seconds):
                traffic.complete_from = UNKNOWN_POSITION
        unlogged_urls = [list_unlogged_urls(state, newest_chain) for state in states]
        self.traffic, self.gaps = traffic, JournalGaps(states, unjournalled_ranges, unlogged_urls)
        assessment.merge(self.gaps.assess_gaps(chain, self._store.read_acknowledgements()))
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
            request = replace(call.request, headers={**call.request.headers, JOURNAL_VERSION_HEADER: "2"})
            response = await http.send_request(url, request, attempt.timeout_seconds)
            page = call.decode_reply(response)
            states[attempt.target].record_process_id(response.headers.get(PROCESS_ID_HEADER))
            return page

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
        unchecked = [(state, list(state.violations)) for state in states if state.epoch_count == 0]
        checker = SendChecker(self._site.history, self._store, chain, is_chain_final=False)
        for state in states:
            if self._site.is_confirmed:
                checker.recheck_violations(state)
            checker.retry_deferred(state)
        failures = await self._read_pages(states, checker, timeout_seconds)
        for member_id in range(len(states)) - failures.keys():
            states[member_id].read_epoch_count = len(chain.notes)
        if checker.needs_newer_chain or any(list_unlogged_urls(state, chain) for state in states):
            # A replica may have acted on a roster change that is not witnessed yet. The chain that the leader
            # has committed now includes every change that the records read so far could have used.
            with suppress(UnavailableError, VerificationError):
                chain, is_halted = await self._site.read_committed_chain(timeout_seconds)
                is_unread = any(len(states[each].deferred) < MAX_DEFERRED_COUNT for each in failures)
                checker = SendChecker(
                    self._site.history,
                    self._store,
                    chain,
                    is_chain_final=True,
                    is_log_complete=self._site.is_confirmed and not is_halted,
                    gap_count=sum(state.gap_count for state in states),
                    has_unread_journal=is_unread,
                )
                for state in states:
                    checker.retry_deferred(state)
        for member_id, state in enumerate(states):
            if self._site.is_confirmed and member_id not in failures and not state.deferred:
                state.decided_gap_count = sum(each.gap_count for each in states)
        if failures or checker.needs_newer_chain:
            # Only an audit that decides every record can refute a violation that version 0.3.0 stored.
            for state, violations in unchecked:
                if removed := [each for each in violations if each not in state.violations]:
                    state.violations, state.epoch_count = removed + state.violations, 0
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


def _list_violations(member_id: int, state: JournalState) -> list[Finding]:
    source = f"the send journal of replica {member_id}"
    return [Finding(each.check, f"{source}, {each.detail}") for each in state.violations]
