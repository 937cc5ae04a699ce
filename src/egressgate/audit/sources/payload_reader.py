"""Downloads payload files from the gate. An audit does so only when it is asked to."""

from collections.abc import Callable, Sequence

from egressgate.api.gate_files import download_release
from egressgate.audit.checks.log_copy import SiteHistory
from egressgate.audit.checks.payload_losses import find_payload_file, list_lost_positions
from egressgate.audit.findings import Assessment, Finding
from egressgate.audit.sources.peers import Peers
from egressgate.errors import EgressGateError, NotFoundError, VerificationError
from egressgate.transport.group_client import GroupClient

FileHandler = Callable[[int, int, bytes], None]  # It gets the generation, the index and the verified payload.


class PayloadReader:
    def __init__(self, history: SiteHistory, peers: Peers, urls: Sequence[str]) -> None:
        self.assessment = Assessment()  # Of the last `check_files`.
        self.checked_positions: set[tuple[int, int]] = set()
        self._history = history
        self._client = GroupClient(peers.gate_http, urls)

    async def fetch_file(self, generation: int, index: int, timeout_seconds: float) -> bytes | None:
        """Return the file of a verified entry, or None if it has none or the log states its loss."""
        file = find_payload_file(self._history, generation, index)
        if file is None or (generation, index) in list_lost_positions(self._history):
            return None
        return await download_release(self._client.call, generation, index, file, timeout_seconds)

    async def check_files(self, timeout_seconds: float, handle_file: FileHandler | None = None) -> None:
        """Verify each file in turn. After a cancellation, `assessment` states that it is unfinished."""
        unfinished = Finding("unfinished", "not every payload file has been checked")
        self.assessment, self.checked_positions = Assessment(lags=[unfinished]), set()
        for generation, log in list(self._history.copies.items()):
            lost_indexes = []
            for index in range(log.size):
                try:
                    payload = await self.fetch_file(generation, index, timeout_seconds)
                except EgressGateError as error:
                    # A gate that has lost an entry of an ended generation cannot log the loss of its file.
                    if isinstance(error, NotFoundError) and generation < self._history.position[0]:
                        lost_indexes.append(index)
                        continue
                    source = f"gate, in the payload of entry {index} of generation {generation}"
                    if isinstance(error, VerificationError) and error.check == "payload-digest":
                        self.assessment.violations.append(Finding.from_error(error, source))
                        continue
                    self.assessment.lags.append(Finding("unavailable", f"{source}: {error}"))
                    if isinstance(error, NotFoundError):  # The loss was logged after the copy was read.
                        continue
                    return  # Each other file would wait for the same timeout.
                if payload is not None:
                    self.checked_positions.add((generation, index))
                    if handle_file is not None:
                        handle_file(generation, index, payload)
            if lost_indexes:
                entries = ", ".join(f"entry {index}" for index in lost_indexes)
                detail = f"the gate has lost these of generation {generation}, so their files are unchecked"
                self.assessment.warnings.append(Finding("payload-lost", f"{detail}: {entries}"))
        self.assessment.lags.remove(unfinished)
