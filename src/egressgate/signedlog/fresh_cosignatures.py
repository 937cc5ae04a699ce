"""Keeps recent cosignatures on the newest checkpoint, so that readers need not each ask the witnesses.

A witness cosigns only the newest checkpoint that it holds, and signs the time too. Whoever passes such a
cosignature on can therefore withhold it, but cannot make an old checkpoint look current.
"""

import asyncio
import contextlib
from collections.abc import Callable
from typing import Any

from egressgate.ledger.roster import Witness
from egressgate.signedlog.outbound import WitnessAttempt
from egressgate.signedlog.publisher import Publisher
from egressgate.signedlog.replica import LogReplica
from egressgate.tlog.keys import parse_verifier_key
from egressgate.tlog.note import Note, parse_note, select_signatures, verify_signatures
from egressgate.transport.timing import CALL_TIMEOUT_SECONDS, COSIGNATURE_REFRESH_SECONDS


class FreshCosignatures:
    def __init__(self, replica: LogReplica[Any], get_publisher: Callable[[], Publisher[Any]]) -> None:
        self._replica = replica
        self._get_publisher = get_publisher
        self._stored_note = self._fresh_note = b""

    def get_note(self, stored_note: bytes) -> bytes:
        """Return `stored_note` with the newest cosignature that this replica has of each witness."""
        return self._fresh_note if stored_note == self._stored_note else stored_note

    async def refresh_forever(self) -> None:
        """A leader task."""
        replica, spawn = self._replica, self._get_publisher().spawn
        while True:
            await asyncio.sleep(COSIGNATURE_REFRESH_SECONDS)
            call = replica.outbound.call_witnesses(
                replica.store.state.list_active_rosters(),
                self._fetch_cosignature,
                lambda: False,
                spawn,
                operation="report",
            )
            # A hung witness accepts connections, which would extend the call and delay the next refresh.
            with contextlib.suppress(TimeoutError):
                await asyncio.wait_for(call, CALL_TIMEOUT_SECONDS)

    async def _fetch_cosignature(self, witness: Witness, attempt: WitnessAttempt) -> None:
        if witness.is_standard:
            return
        report = await self._replica.outbound.fetch_report(attempt, witness)
        if (stored := self._replica.store.head.checkpoint) is None or report.checkpoint is None:
            return
        note, reported = parse_note(self.get_note(stored.note)), parse_note(report.checkpoint)
        keys = [parse_verifier_key(witness.key)]
        lines = select_signatures(reported.signatures, keys)
        # An invalid line raises here. Passed on, it would fail every reader's verification.
        if reported.text == note.text and verify_signatures(Note(note.text, lines), keys):
            self._stored_note, self._fresh_note = stored.note, note.add_signatures(lines).encode()
