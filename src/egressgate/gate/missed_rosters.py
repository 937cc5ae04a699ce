"""Keeps a replica that may have missed a revocation from serving a client.

A replica that is cut off, stalled or restored cannot tell from its own log. So a request waits for a check
that began at most `ROSTER_CHECK_LIFETIME_SECONDS` before it, and a revocation outwaits that time. A check
asks a replica majority, or else a witness quorum or the mirror.
"""

import asyncio
import contextlib
import functools
import math

from egressgate.errors import EgressGateError
from egressgate.gate.periods import GateLog
from egressgate.ledger.chain import RosterNotes, verify_chain
from egressgate.ledger.log_state import RosterEntry
from egressgate.ledger.revocation import ROSTER_CHECK_LIFETIME_SECONDS
from egressgate.ledger.site_ledger import SiteLedger
from egressgate.node.waiting import ChangeSignal
from egressgate.signedlog.roster_quorum import RosterQuorum
from egressgate.transport.timing import MIN_OVERDUE_SECONDS, POLL_INTERVAL_SECONDS

_CHECK_TIMEOUT_SECONDS = 1.0  # The client then tries another replica.


class GateReplicaLog(GateLog):
    def create_roster_quorum(self) -> RosterQuorum:
        return RosterQuorum(self._replica, self.confirm_copy)


class MissedRosters:
    def __init__(self, log: GateReplicaLog) -> None:
        self._log = log
        self._quorum = log.create_roster_quorum()
        self.replica_tasks = (self._quorum.catch_up, self._ask_replicas_forever, self._ask_vendor_forever)
        self._roster_notes: RosterNotes = ()
        self._read_sizes: dict[int, int] = {}  # Of the mirror, by generation.
        self._changes = ChangeSignal()
        self._check_time = -math.inf  # The start of the newest check that succeeded, in loop time.
        self._request_time = -math.inf  # Of the newest request for a check.
        self._has_optional_check_failed = False  # Since the last success.

    def get_roster_notes(self) -> RosterNotes:
        """Return the log's chain, or that of a witness or the mirror while it extends the log's."""
        own_notes = self._log.store.state.roster_notes
        return self._roster_notes if self._roster_notes[: len(own_notes)] == own_notes else own_notes

    async def confirm_rosters(self, timeout_seconds: float = _CHECK_TIMEOUT_SECONDS) -> bool:
        """Return whether `get_roster_notes` has every revocation that succeeded before this call."""
        self._request_time = request_time = asyncio.get_running_loop().time()
        self._changes.notify_waiters()
        return await self._changes.wait_until(lambda: self._is_confirmed(request_time), timeout_seconds)

    async def request_optional_check(self) -> None:
        """For a request that must work without the vendor. An outage delays only the first ones."""
        timeout_seconds = 0 if self._has_optional_check_failed else _CHECK_TIMEOUT_SECONDS
        self._has_optional_check_failed = not await self.confirm_rosters(timeout_seconds)

    async def _ask_replicas_forever(self) -> None:
        while await self._changes.wait_until(self._is_check_due):
            start_time, log = asyncio.get_running_loop().time(), self._log
            if log.is_loaded and await self._quorum.fetch_chains(self.get_roster_notes(), self._add_chain):
                self._record_check(start_time)
            else:
                await asyncio.sleep(POLL_INTERVAL_SECONDS / 2)

    async def _ask_vendor_forever(self) -> None:
        """It sends no request while the replicas answer in time."""
        while await self._changes.wait_until(self._is_check_due):
            is_confirmed = functools.partial(self._is_confirmed, self._request_time)
            if await self._changes.wait_until(is_confirmed, MIN_OVERDUE_SECONDS):
                continue
            start_time = asyncio.get_running_loop().time()
            if await self._ask_vendor():
                self._record_check(start_time)
            else:
                await asyncio.sleep(ROSTER_CHECK_LIFETIME_SECONDS)

    def _is_confirmed(self, request_time: float) -> bool:
        return self._check_time > request_time - ROSTER_CHECK_LIFETIME_SECONDS

    def _is_check_due(self) -> bool:
        is_awaited = asyncio.get_running_loop().time() < self._request_time + _CHECK_TIMEOUT_SECONDS
        return is_awaited and not self._is_confirmed(self._request_time)

    def _record_check(self, start_time: float) -> None:
        self._check_time, self._has_optional_check_failed = max(self._check_time, start_time), False
        self._changes.notify_waiters()

    async def _ask_vendor(self) -> bool:
        """Return whether the present witnesses or mirror answered. Replaced ones miss later revocations."""
        log = self._log
        with contextlib.suppress(EgressGateError):
            if log.is_loaded and log.store.state.size > 0:
                roster = log.store.state.chain.roster
                has_quorum = await log.fetch_witness_chains(self._add_chain)
                if has_quorum and verify_chain(self.get_roster_notes()).roster.witnesses == roster.witnesses:
                    return True
                await self._fetch_rosters()
                return log.is_loaded and verify_chain(self.get_roster_notes()).roster.mirror == roster.mirror
        return False

    def _add_chain(self, notes: RosterNotes) -> None:
        known_notes = self.get_roster_notes() if self._log.is_loaded else ()
        if 0 < len(known_notes) < len(notes) and notes[: len(known_notes)] == known_notes:
            self._roster_notes = verify_chain(notes).notes

    async def _fetch_rosters(self) -> None:
        """Adopt the owner-signed links, in the mirror's entries or ahead of them, that the log lacks."""
        store = self._log.store
        while self._log.is_loaded and store.state.size > 0:
            generation = store.generation
            start = max(self._read_sizes.get(generation, 0), store.head.witnessed_size)
            own_notes, page = store.state.roster_notes, await self._log.fetch_mirror_page(start)
            self._add_chain(own_notes + page.later_roster_notes)
            if not (leaves := page.leaves):
                return
            for leaf in leaves:
                entry, notes = SiteLedger.decode_entry(leaf.entry), self.get_roster_notes()
                if isinstance(entry, RosterEntry) and entry.roster not in notes:
                    self._add_chain((*notes, entry.roster))
            self._read_sizes[generation] = start + len(leaves)
