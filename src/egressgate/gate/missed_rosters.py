"""Lets an isolated or restored replica learn of revocations that its log lacks. It serves valid readers."""

import asyncio
import contextlib

from egressgate.errors import EgressGateError
from egressgate.gate.periods import GateLog
from egressgate.ledger.chain import RosterNotes, verify_chain
from egressgate.ledger.log_state import RosterEntry
from egressgate.ledger.site_ledger import SiteLedger
from egressgate.node.waiting import ChangeSignal
from egressgate.transport.timing import MAX_PAUSE_SECONDS, PEER_TIMEOUT_SECONDS, STRAGGLER_SECONDS

_CHECK_TIMEOUT_SECONDS = 1.0  # A replica that reaches nobody must still serve an audit.


class MissedRosters:
    def __init__(self, log: GateLog) -> None:
        self._log = log
        self._roster_notes: RosterNotes = ()
        self._read_sizes: dict[int, int] = {}  # Of the mirror, by generation.
        self._changes = ChangeSignal()
        self._is_check_pending = False
        self._has_check_succeeded: bool | None = None  # Of this process's last check.
        self._check_start_time = 0.0  # All readers share one timeout for each check.
        self._next_check_time = 0.0

    def get_roster_notes(self) -> RosterNotes:
        """Return the log's chain, or that of a witness or the mirror while it extends the log's."""
        own_notes = self._log.store.state.roster_notes
        return self._roster_notes if self._roster_notes[: len(own_notes)] == own_notes else own_notes

    async def request_check(self, *, is_journal_read: bool) -> None:
        """Call it before serving a reader. A process's first check covers a restore from a backup."""
        log = self._log
        is_current = log.is_checked or (self._has_check_succeeded and not self._is_isolated())
        if is_current or not log.is_loaded or log.store.state.size == 0:
            return
        if (now := asyncio.get_running_loop().time()) >= self._next_check_time:
            if not self._is_check_pending:
                self._is_check_pending, self._check_start_time = True, now
                self._changes.notify_waiters()
            # An outage delays only its first readers.
            if self._has_check_succeeded is not False:
                # An audit skips a late journal, which no other replica can serve.
                timeout_seconds = STRAGGLER_SECONDS / 2 if is_journal_read else _CHECK_TIMEOUT_SECONDS
                if (remaining_seconds := self._check_start_time + timeout_seconds - now) > 0:
                    await self._changes.wait_until(lambda: not self._is_check_pending, remaining_seconds)

    async def check_forever(self) -> None:
        while True:
            await self._changes.wait_until(lambda: self._is_check_pending)
            self._has_check_succeeded = await self._run_check()
            self._next_check_time = asyncio.get_running_loop().time() + _CHECK_TIMEOUT_SECONDS
            self._is_check_pending = False
            self._changes.notify_waiters()

    async def _run_check(self) -> bool:
        """Return whether a witness quorum or the mirror answered. A standard witness holds no roster."""
        try:
            if not await self._log.fetch_witness_chains(self._add_chain):
                await self._fetch_rosters()
        except EgressGateError:
            return False
        return True

    def _add_chain(self, notes: RosterNotes) -> None:
        known_notes = self.get_roster_notes()
        if 0 < len(known_notes) < len(notes) and notes[: len(known_notes)] == known_notes:
            self._roster_notes = verify_chain(notes).notes

    async def fetch_forever(self) -> None:
        while True:
            # An election ends within the first delay, and so causes no request.
            delay_seconds = float(PEER_TIMEOUT_SECONDS)
            was_isolated = self._is_isolated()
            await asyncio.sleep(delay_seconds)
            while was_isolated and self._is_isolated():
                with contextlib.suppress(EgressGateError):
                    await self._fetch_rosters()
                delay_seconds = min(2 * delay_seconds, MAX_PAUSE_SECONDS)
                await asyncio.sleep(delay_seconds)

    def _is_isolated(self) -> bool:
        log = self._log
        return log.is_loaded and log.leader_id is None and log.store.state.size > 0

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
