"""Lets a replica that has no leader learn of revocations from the mirror. It still serves valid readers."""

import asyncio
import contextlib

from egressgate.errors import EgressGateError
from egressgate.gate.periods import GateLog
from egressgate.ledger.chain import RosterNotes, verify_chain
from egressgate.ledger.log_state import RosterEntry
from egressgate.ledger.site_ledger import SiteLedger
from egressgate.transport.timing import MAX_PAUSE_SECONDS, PEER_TIMEOUT_SECONDS


class MissedRosters:
    def __init__(self, log: GateLog) -> None:
        self._log = log
        self._roster_notes: RosterNotes = ()

    def get_roster_notes(self) -> RosterNotes:
        """Return the log's chain, or the mirror's if that is longer."""
        return max(self._log.store.state.roster_notes, self._roster_notes, key=len)

    async def fetch_forever(self) -> None:
        while True:
            # An election ends within the first delay, and so causes no request.
            delay_seconds, end = float(PEER_TIMEOUT_SECONDS), 0
            was_isolated = self._is_isolated()
            await asyncio.sleep(delay_seconds)
            while was_isolated and self._is_isolated():
                end = await self._fetch_rosters(max(end, self._log.store.head.witnessed_size))
                delay_seconds = min(2 * delay_seconds, MAX_PAUSE_SECONDS)
                await asyncio.sleep(delay_seconds)

    def _is_isolated(self) -> bool:
        log = self._log
        return log.is_loaded and log.leader_id is None and log.store.state.size > 0

    async def _fetch_rosters(self, start: int) -> int:
        """Adopt the owner-signed links among the mirror's entries from `start`. Return the next start."""
        with contextlib.suppress(EgressGateError):
            while self._is_isolated() and (leaves := await self._log.fetch_mirror_leaves(start)):
                for leaf in leaves:
                    entry, notes = SiteLedger.decode_entry(leaf.entry), self.get_roster_notes()
                    if isinstance(entry, RosterEntry) and entry.roster not in notes:
                        self._roster_notes = verify_chain((*notes, entry.roster)).notes
                start += len(leaves)
        return start
