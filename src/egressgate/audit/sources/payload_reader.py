"""Downloads payload files from the gate. An audit does so only when it is asked to."""

from collections.abc import Sequence

from egressgate.api.gate_files import download_release
from egressgate.audit.checks.log_copy import SiteHistory
from egressgate.audit.checks.payload_losses import list_lost_positions
from egressgate.audit.findings import Assessment, Finding
from egressgate.audit.sources.peers import Peers
from egressgate.errors import EgressGateError, VerificationError
from egressgate.ledger.entries import ReleaseEntry
from egressgate.transport.group_client import GroupClient


class PayloadReader:
    def __init__(self, history: SiteHistory, peers: Peers, urls: Sequence[str]) -> None:
        self.assessment = Assessment()  # Of the last `check_files`.
        self.checked_count = 0
        self._history = history
        self._client = GroupClient(peers.gate_http, urls)

    async def fetch_file(self, generation: int, index: int, timeout_seconds: float) -> bytes | None:
        """Return the file of a verified entry, or None if it has none or the log states its loss."""
        entry = self._history.copies[generation].entries.read_entry(index)
        file = entry.payload_file if isinstance(entry, ReleaseEntry) else None
        if file is None or (generation, index) in list_lost_positions(self._history):
            return None
        return await download_release(self._client.call, generation, index, file, timeout_seconds)

    async def check_files(self, timeout_seconds: float) -> None:
        """Verify every file. After a cancellation, `assessment` states that the check is unfinished."""
        self.assessment = Assessment(lags=[Finding("unfinished", "not every payload file has been checked")])
        self.checked_count = 0
        for generation, log in list(self._history.copies.items()):
            for index in range(log.size):
                source = f"gate, in the payload of entry {index} of generation {generation}"
                try:
                    self.checked_count += (
                        await self.fetch_file(generation, index, timeout_seconds) is not None
                    )
                except EgressGateError as error:
                    if not (isinstance(error, VerificationError) and error.check == "payload-digest"):
                        self.assessment.lags = [Finding("unavailable", f"{source}: {error}")]
                        return
                    self.assessment.violations.append(Finding.from_error(error, source))
        self.assessment.lags = []
