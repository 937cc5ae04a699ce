"""Reads each gate replica's send journal from where any audit last stopped."""

import asyncio
from collections.abc import Sequence
from contextlib import suppress

import msgspec

from egressgate.api.gate import READ_JOURNAL, JournalRequest
from egressgate.audit.checks.journal_gaps import JournalGaps, find_unjournalled_ranges
from egressgate.audit.checks.send_journal import MAX_DEFERRED_COUNT, JournalState, SendChecker, merge_ranges
from egressgate.audit.findings import Assessment, Finding
from egressgate.audit.reports.report import Traffic
from egressgate.audit.sources.peers import NODE_TIMEOUT_SECONDS, Peers, await_reply
from egressgate.audit.sources.site_reader import SiteReader
from egressgate.audit.store import AuditStore
from egressgate.errors import UnavailableError, VerificationError
from egressgate.ledger.chain import RosterChain
from egressgate.node.waiting import StragglerTimeout
from egressgate.transport.rpc import call_endpoint

MAX_PAGE_COUNT = 4096  # Of one journal in one audit; the next audit continues.


class JournalReader:
    def __init__(self, site: SiteReader, store: AuditStore, peers: Peers, urls: Sequence[str]) -> None:
        self.traffic: Traffic | None = None
        self.gaps = JournalGaps([], [])
        self._site = site
        self._store = store
        self._peers = peers
        self._urls = urls

    async def reconcile_journals(self, timeout_seconds: float) -> Assessment:
        assessment, history = Assessment(), self._site.history
        if (chain := history.chain) is None:
            return assessment
        position, timeout_seconds = history.position, min(timeout_seconds, NODE_TIMEOUT_SECONDS)
        # A poll may add receipts while the journals are read, so the sizes to cover are taken first.
        delivered_sizes = {each: self._site.receipts.get_delivered_size(each) for each in history.copies}
        stored = {member_id: data for _, member_id, data in self._store.list_records("journal")}
        stragglers = StragglerTimeout[int](lambda member_ids: len(member_ids) > len(self._urls) // 2)
        results = await asyncio.gather(
            *(
                self._read_journal(member_id, stored.get(member_id), chain, stragglers, timeout_seconds)
                for member_id in range(len(self._urls))
            )
        )
        traffic = Traffic()
        for member_id, (state, failure) in enumerate(results):
            source = f"the send journal of replica {member_id}"
            traffic.request_count += state.request_count
            traffic.size_bytes += state.size_bytes
            traffic.sent_ranges = merge_ranges(traffic.sent_ranges + state.sent_ranges)
            traffic.complete_from = max(traffic.complete_from, state.gap_position)
            assessment.violations += [
                Finding(item.check, f"{source}, {item.detail}") for item in state.violations
            ]
            if failure is not None:
                assessment.warnings.append(Finding("journal-unavailable", f"{source}: {failure}"))
        unjournalled_ranges = []
        if all(failure is None for _, failure in results):
            traffic.complete_to = position
            for generation, size in delivered_sizes.items():
                unjournalled_ranges += find_unjournalled_ranges(generation, size, traffic.sent_ranges)
        self.traffic, self.gaps = traffic, JournalGaps([state for state, _ in results], unjournalled_ranges)
        assessment.merge(self.gaps.assess_gaps(chain, self._store.read_acknowledgements()))
        return assessment

    async def _read_journal(
        self,
        member_id: int,
        stored: bytes | None,
        chain: RosterChain,
        stragglers: StragglerTimeout[int],
        timeout_seconds: float,
    ) -> tuple[JournalState, str | None]:
        """Return the journal's new state, and why it was not read to its end, if so."""
        try:
            state = JournalState() if stored is None else msgspec.msgpack.decode(stored, type=JournalState)
        except msgspec.DecodeError as error:
            raise self._store.create_corruption_error(error) from error
        checker = SendChecker(self._site.history, self._store, chain, is_chain_final=False)
        checker.retry_deferred(state)
        failure = await self._read_pages(member_id, state, checker, stragglers, timeout_seconds)
        if checker.needs_newer_chain:
            # A replica may have acted on a roster change that is not witnessed yet. The chain that the leader
            # has committed now includes every change that the records read so far could have used.
            with suppress(UnavailableError, VerificationError):
                chain = await self._site.read_committed_chain(timeout_seconds)
                SendChecker(self._site.history, self._store, chain, is_chain_final=True).retry_deferred(state)
        # If a concurrent audit stored its state first, the next audit continues from that one.
        if (data := msgspec.msgpack.encode(state)) != stored:
            self._store.swap_journal_state(member_id, stored, data)
        return state, failure

    async def _read_pages(
        self,
        member_id: int,
        state: JournalState,
        checker: SendChecker,
        stragglers: StragglerTimeout[int],
        timeout_seconds: float,
    ) -> str | None:
        http, url = self._peers.gate_http, self._urls[member_id]
        for page_index in range(MAX_PAGE_COUNT):
            if len(state.deferred) >= MAX_DEFERRED_COUNT:
                return f"{len(state.deferred)} records refer to entries or rosters beyond the verified log"
            request = JournalRequest(offset=state.offset)
            try:
                call = await_reply(call_endpoint(http, url, READ_JOURNAL, request, timeout_seconds))
                page = await (call if page_index else stragglers.await_reply(member_id, call))
            except UnavailableError as error:
                return str(error)
            if not checker.apply_page(state, page):
                return None
        return f"it has more than {MAX_PAGE_COUNT} new pages"
