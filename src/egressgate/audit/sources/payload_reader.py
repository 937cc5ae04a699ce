"""Downloads payload files from the gate, or from the shard once the gates are retired.

An audit does so only when it is asked to.
"""

from collections.abc import Callable, Sequence
from contextlib import suppress

from egressgate.api.gate_files import download_release
from egressgate.api.shard import READ_MIRROR_CHUNKS, MirrorChunksRequest
from egressgate.audit.checks.payload_losses import find_payload_file, list_lost_positions
from egressgate.audit.findings import Assessment, Finding
from egressgate.audit.sources.peers import Peers, await_reply
from egressgate.audit.sources.site_calls import call_as_site
from egressgate.audit.sources.site_reader import SiteReader
from egressgate.errors import EgressGateError, NotFoundError, VerificationError
from egressgate.ledger.payload_file import PayloadFile
from egressgate.transport.chunk_transfer import download_payload
from egressgate.transport.group_client import GroupClient

FileHandler = Callable[[int, int, bytes], None]  # It gets the generation, the index and the verified payload.


class PayloadReader:
    def __init__(self, site: SiteReader, peers: Peers, urls: Sequence[str]) -> None:
        self.assessment = Assessment()  # Of the last `check_files`.
        self.checked_positions: set[tuple[int, int]] = set()
        self._site = site
        self._history = site.history
        self._peers = peers
        self._client = GroupClient(peers.gate_http, urls)

    async def fetch_file(self, generation: int, index: int, timeout_seconds: float) -> bytes | None:
        """Return the file of a verified entry, or None if it has none or no copy of it remains."""
        file = find_payload_file(self._history, generation, index)
        if file is None or (generation, index) in list_lost_positions(self._history):
            return None
        if self._site.is_retired:
            return await self._fetch_mirrored_file(generation, index, file, timeout_seconds)
        return await download_release(self._client.call, generation, index, file, timeout_seconds)

    async def _fetch_mirrored_file(
        self, generation: int, index: int, file: PayloadFile, timeout_seconds: float
    ) -> bytes | None:
        if (chain := self._history.chain) is None or chain.enrolment.mirror is None:
            return None
        client = self._peers.get_shard_client(chain.enrolment.mirror)

        async def fetch_range(chunks: range) -> bytes:
            request = MirrorChunksRequest(
                roster_notes=chain.notes,
                generation=generation,
                index=index,
                file_index=0,
                start=chunks.start,
                end=chunks.stop,
            )
            call = call_as_site(self._history, client, READ_MIRROR_CHUNKS, request, timeout_seconds)
            if not (data := (await await_reply(call)).data):
                raise NotFoundError(f"every replica of the shard lacks the file of entry {index}")
            return data

        with suppress(NotFoundError):
            return await download_payload(file, fetch_range, timeout_seconds)
        return None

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
                    role = "shard" if self._site.is_retired else "gate"
                    source = f"{role}, in the payload of entry {index} of generation {generation}"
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
