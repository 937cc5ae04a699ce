"""Reads each gate replica's send journal from where any audit last stopped."""

import asyncio
from collections.abc import Sequence
from contextlib import suppress

import msgspec

from egressgate.api.gate import READ_JOURNAL, JournalReply, JournalRequest
from egressgate.audit.checks.journal_gaps import JournalGaps, find_unjournalled_ranges
from egressgate.audit.checks.send_journal import MAX_DEFERRED_COUNT, JournalState, SendChecker, merge_ranges
from egressgate.audit.findings import Assessment, Finding
from egressgate.audit.reports.report import Traffic
from egressgate.audit.sources.peers import NODE_TIMEOUT_SECONDS, Peers, await_reply
from egressgate.audit.sources.site_reader import SiteReader
from egressgate.audit.store import AuditStore
from egressgate.errors import UnavailableError, VerificationError
from egressgate.ledger.chain import RosterChain
from egressgate.transport.call_history import Candidate
from egressgate.transport.calls import Attempt, run_call
from egressgate.transport.rpc import call_endpoint
from egressgate.transport.timing import STRAGGLER_SECONDS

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
        states = [self._decode_state(stored.get(member_id)) for member_id in range(len(self._urls))]
        first_pages = await self._fetch_first_pages(states, timeout_seconds)
        results = await asyncio.gather(
            *(
                self._read_journal(
                    member_id, stored.get(member_id), states[member_id], chain, page, timeout_seconds
                )
                for member_id, page in enumerate(first_pages)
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

    def _decode_state(self, stored: bytes | None) -> JournalState:
        try:
            return JournalState() if stored is None else msgspec.msgpack.decode(stored, type=JournalState)
        except msgspec.DecodeError as error:
            raise self._store.create_corruption_error(error) from error

    async def _fetch_first_pages(
        self, states: Sequence[JournalState], timeout_seconds: float
    ) -> list[JournalReply | str]:
        """Return each replica's next page, or why it sent none soon after a majority had."""

        async def fetch_page(attempt: Attempt[int]) -> JournalReply:
            http, url = attempt.bind_client(self._peers.gate_http), self._urls[attempt.target]
            request = JournalRequest(offset=states[attempt.target].offset)
            return await call_endpoint(http, url, READ_JOURNAL, request, attempt.timeout_seconds)

        member_ids = range(len(self._urls))
        answers = await run_call(
            self._peers.history,
            [Candidate(member_id) for member_id in member_ids],
            fetch_page,
            timeout_seconds,
            needed_count=len(member_ids) // 2 + 1,
            fan_out="all",
            fails_fast=True,
            straggler_seconds=STRAGGLER_SECONDS,
        )
        return [answers.replies.get(each) or str(answers.errors.get(each, "no reply")) for each in member_ids]

    async def _read_journal(
        self,
        member_id: int,
        stored: bytes | None,
        state: JournalState,
        chain: RosterChain,
        page: JournalReply | str,
        timeout_seconds: float,
    ) -> tuple[JournalState, str | None]:
        """Return the journal's new state, and why it was not read to its end, if so."""
        checker = SendChecker(self._site.history, self._store, chain, is_chain_final=False)
        checker.retry_deferred(state)
        failure = await self._read_pages(member_id, state, checker, page, timeout_seconds)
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
        page: JournalReply | str,
        timeout_seconds: float,
    ) -> str | None:
        if isinstance(page, str):
            return page
        http, url = self._peers.gate_http, self._urls[member_id]
        for page_index in range(MAX_PAGE_COUNT):
            if len(state.deferred) >= MAX_DEFERRED_COUNT:
                return f"{len(state.deferred)} records refer to entries or rosters beyond the verified log"
            request = JournalRequest(offset=state.offset)
            try:
                if page_index:
                    page = await await_reply(call_endpoint(http, url, READ_JOURNAL, request, timeout_seconds))
            except UnavailableError as error:
                return str(error)
            if not checker.apply_page(state, page):
                return None
        return f"it has more than {MAX_PAGE_COUNT} new pages"
