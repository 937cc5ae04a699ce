"""Reads each gate replica's send journal from where any audit last stopped."""

import asyncio
from collections.abc import Collection, Mapping, Sequence
from contextlib import suppress

import msgspec
from msgspec.structs import replace

from egressgate.api.gate import READ_JOURNAL, JournalReply, JournalRequest
from egressgate.api.log import JOURNAL_VERSION_HEADER
from egressgate.audit.checks.arrivals import ArrivalRules
from egressgate.audit.checks.journal_gaps import (
    JournalGaps,
    find_unjournalled_ranges,
    list_unlogged_urls,
    name_journal,
)
from egressgate.audit.checks.log_copy import Position
from egressgate.audit.checks.observations import Observations
from egressgate.audit.checks.payload_sends import JournalSends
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
from egressgate.transport.timing import (
    CALL_TIMEOUT_SECONDS,
    LIVE_SERVER_OVERDUE_SECONDS,
    MAX_DOWNLOAD_SECONDS,
    MIN_OVERDUE_SECONDS,
)

MAX_PAGE_COUNT = 4096  # Of one journal in one audit; the next audit continues.


# A distant replica needs two round trips for its handshakes, and only it has its journal.
STRAGGLER_SECONDS = 0.9

_Cursor = JournalState | JournalSends


def _is_read_again(state: JournalState, journals: Sequence[JournalSends]) -> bool:
    """Return whether one of `journals` has passed every record that `state` has."""
    return not state.gap_count and any(
        each.journal_id == state.journal_id and each.offset >= state.offset for each in journals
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
        delivered_sizes = self._site.receipts.get_delivered_sizes()
        self._store_sends(self._load_sends(chain), delivered_sizes, has_all_journals=False)
        if read_position is not None:
            generation, size = read_position
            delivered_sizes[generation] = min(size, delivered_sizes.get(generation, 0))
        return self._assess_gaps(states, delivered_sizes if read_position else None, chain, chain)

    def _assess_gaps(
        self,
        states: Sequence[JournalState],
        delivered_sizes: Mapping[int, int] | None,
        chain: RosterChain,
        newest_chain: RosterChain,
    ) -> Assessment:
        """`states` must record the delivery of each generation's first `delivered_sizes` entries.

        It is None if a journal is unread, and the others then bound no traffic.
        """
        traffic = Traffic(sum(each.request_count for each in states), sum(each.size_bytes for each in states))
        self.traffic = None if delivered_sizes is None else traffic
        sent_ranges = merge_ranges([each for state in states for each in state.sent_ranges])
        unjournalled_ranges = [
            each
            for generation, size in (delivered_sizes or {}).items()
            for each in find_unjournalled_ranges(generation, size, sent_ranges)
        ]
        # A delivery to another shard hides such a range above.
        unjournalled_ranges += [
            (generation, start, end)
            for generation, start, end in self._site.receipts.observations.unjournalled_ranges
            if delivered_sizes is not None
            and not any(
                each[0] == generation and each[1] < end and start < each[2] for each in unjournalled_ranges
            )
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
        delivered_sizes = self._site.receipts.get_delivered_sizes()
        journals = self._load_sends(chain)
        stored = {member_id: data for _, member_id, data in self._store.list_records("journal")}
        states = [
            self._decode_state(stored.get(member_id)) for member_id in range(len(chain.roster.replicas))
        ]
        failures, has_undecided_send, newest_chain = await self._read_journals(
            states, journals, chain, timeout_seconds
        )
        self._store_sends(journals, delivered_sizes, has_all_journals=not failures)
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
        assessment.merge(
            self._assess_gaps(states, None if failures else delivered_sizes, chain, newest_chain)
        )
        return assessment

    async def read_sends(self, timeout_seconds: float) -> None:
        """Read only what the journals show of the new deliveries. That needs no confirmed log."""
        if (chain := self._site.history.chain) is None:
            return
        delivered_sizes = self._site.receipts.get_delivered_sizes()
        journals = self._load_sends(chain)
        cursors: list[list[_Cursor]] = [[each] for each in journals]
        checker = SendChecker(self._site.history, self._store, chain, is_chain_final=False)
        failures = await self._read_pages(cursors, checker, chain, min(timeout_seconds, CALL_TIMEOUT_SECONDS))
        self._store_sends(journals, delivered_sizes, has_all_journals=not failures)

    def _decode_state(self, stored: bytes | None) -> JournalState:
        return self._store.decode_record(stored, JournalState)

    def _load_sends(self, chain: RosterChain) -> list[JournalSends]:
        stored = {member_id: data for _, member_id, data in self._store.list_records("journal-sends")}
        member_ids = range(len(chain.roster.replicas))
        return [self._store.decode_record(stored.get(each), JournalSends) for each in member_ids]

    def _store_sends(
        self, journals: Sequence[JournalSends], delivered_sizes: Mapping[int, int], *, has_all_journals: bool
    ) -> None:
        """The conclusions are stored first, because the sends behind them are then discarded."""
        site, receipts = self._site.history, self._site.receipts
        receipts.load_observations(self._store)
        stored = {member_id: data for _, member_id, data in self._store.list_records("journal-sends")}
        for _, member_id, data in self._store.list_records("journal"):
            # An auditor up to 0.5.0 has read it. Its ranges also count entries that left without a payload.
            if member_id not in stored and not _is_read_again(state := self._decode_state(data), journals):
                receipts.store_observations(self._store, Observations(sent_ranges=state.sent_ranges))
        for generation, size in delivered_sizes.items():
            rules = ArrivalRules(
                site, receipts, generation, journals, has_all_journals=has_all_journals, receipted_size=size
            )
            receipts.store_observations(self._store, rules.observe_arrivals())
        for member_id, journal in enumerate(journals):
            journal.discard_decided(receipts.observations.decided_sizes)
            if journal.journal_id and (data := msgspec.msgpack.encode(journal)) != stored.get(member_id):
                self._store.replace_record("journal-sends", 0, member_id, data)

    async def _fetch_pages(
        self, offsets: Mapping[int, int], timeout_seconds: float
    ) -> dict[int, JournalReply | str]:
        """Return the next page of each member in `offsets`, or why it sent none.

        A minority of the group may be down, so that many members get only a straggler's time. One that has
        finished a slow handshake by then is alive, and is asked again.
        """
        loop, distant_ids = asyncio.get_running_loop(), set[int]()

        async def fetch_page(attempt: Attempt[int]) -> JournalReply:
            http, url = attempt.bind_client(self._peers.gate_http), self._urls[attempt.target]
            call = Call(READ_JOURNAL, JournalRequest(offset=offsets[attempt.target]), None)
            request = replace(call.request, headers={**call.request.headers, JOURNAL_VERSION_HEADER: "4"})
            attempts.append((attempt, loop.time()))
            return call.decode_reply(await http.send_request(url, request, attempt.timeout_seconds))

        async def call_members(
            member_ids: Collection[int], needed_count: int, timeout_seconds: float
        ) -> dict[int, JournalReply | str]:
            answers = await run_call(
                self._peers.history,
                [Candidate(member_id) for member_id in member_ids],
                fetch_page,
                timeout_seconds,
                needed_count=needed_count,
                fan_out="all",
                fails_fast=True,
                max_transfer_seconds=MAX_DOWNLOAD_SECONDS,
                straggler_seconds=STRAGGLER_SECONDS,
            )
            replies, errors = answers.replies, answers.errors
            return {each: replies.get(each) or str(errors.get(each, "no reply")) for each in member_ids}

        attempts: list[tuple[Attempt[int], float]] = []  # Each with its start time.
        pages = await call_members(offsets, max(1, len(offsets) - len(self._urls) // 2), timeout_seconds)
        for attempt, start_time in attempts:
            progress = attempt.monitor.read_progress() if isinstance(pages[attempt.target], str) else None
            if progress and (progress.send_time or 0) > start_time + MIN_OVERDUE_SECONDS:
                distant_ids.add(attempt.target)
        if distant_ids:
            timeout_seconds = min(timeout_seconds, LIVE_SERVER_OVERDUE_SECONDS)
            pages |= await call_members(sorted(distant_ids), len(distant_ids), timeout_seconds)
        return pages

    async def _read_journals(
        self,
        states: Sequence[JournalState],
        journals: Sequence[JournalSends],
        chain: RosterChain,
        timeout_seconds: float,
    ) -> tuple[dict[int, str], bool, RosterChain]:
        """Advance `states` and `journals`. Return, by member ID, why a journal was not read to its end.

        Also return whether a record that conflicts with the log could not be decided, and the newest chain.
        """
        checker = SendChecker(self._site.history, self._store, chain, is_chain_final=False)
        for state in states:
            checker.retry_deferred(state, states)
        cursors: list[list[_Cursor]] = [list(each) for each in zip(states, journals, strict=True)]
        failures = await self._read_pages(cursors, checker, chain, timeout_seconds)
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
                    checker.retry_deferred(state, states)
        return failures, checker.needs_newer_chain, chain

    async def _read_pages(
        self,
        cursors: Sequence[list[_Cursor]],
        checker: SendChecker,
        chain: RosterChain,
        timeout_seconds: float,
    ) -> dict[int, str]:
        """Advance each member's `cursors`, which share a page while their offsets are equal.

        Each round also asks the finished members, whose replies bound the wait for a silent one.
        """
        member_ids = sorted({self._urls.index(url) for url in self._urls[: len(cursors)]})
        unfinished = {each: cursors[each] for each in member_ids}
        failures = {
            each: "gate_urls has no URL for it" for each in range(len(cursors)) if each not in unfinished
        }

        def apply_page(member_id: int, cursor: _Cursor, page: JournalReply) -> bool:
            if isinstance(cursor, JournalSends):
                return cursor.apply_page(page, chain)
            if (count := len(cursor.deferred)) < MAX_DEFERRED_COUNT:
                return checker.apply_page(cursor, page)
            failures[member_id] = f"{count} records refer to entries or rosters beyond the verified log"
            return False

        for _ in range(MAX_PAGE_COUNT):
            offsets = {
                each: min(cursor.offset for cursor in unfinished.get(each) or cursors[each])
                for each in member_ids
            }
            pages = await self._fetch_pages(offsets, timeout_seconds)
            for member_id, page in pages.items():
                remaining = unfinished.pop(member_id, [])
                if isinstance(page, str):
                    member_ids.remove(member_id)
                    failures |= {member_id: page} if remaining else {}
                elif remaining := [
                    each
                    for each in remaining
                    if each.offset != offsets[member_id] or apply_page(member_id, each, page)
                ]:
                    unfinished[member_id] = remaining
            if not unfinished:
                break
        return failures | dict.fromkeys(unfinished, f"it has more than {MAX_PAGE_COUNT} new pages")
