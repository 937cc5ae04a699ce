"""The logic of a worker of the model log, which serves pulls from the replica's disk. It has no key."""

import asyncio
from collections.abc import Mapping

from egressgate.api.model_log import READ_MODEL_CHUNKS, ModelDescription
from egressgate.authorization.read_calls import AUTHORIZE_PULL
from egressgate.authorization.worker_reads import ChunkCache, SignedReadHandler
from egressgate.node.payload_store import DEFAULT_DIRECTORY_NAME
from egressgate.node.worker_environment import WorkerEnvironment
from egressgate.transport.interfaces import Request
from egressgate.transport.router import Router


class PullWorker(Router):
    """Implements `WorkerService`."""

    paths = frozenset([READ_MODEL_CHUNKS.path])

    def __init__(self, environment: WorkerEnvironment) -> None:
        super().__init__()
        self._directory = environment.open_directory(DEFAULT_DIRECTORY_NAME)
        self._cache = ChunkCache()
        self._pulls = SignedReadHandler(environment, AUTHORIZE_PULL, self._read_model, is_model=True)
        self.add_signed_relay(READ_MODEL_CHUNKS, self._pulls.serve_read)

    async def run(self) -> None:
        await asyncio.Event().wait()

    def collect_metrics(self) -> Mapping[str, float]:
        return {"model_log_served_bytes_total": self._pulls.served_bytes}

    async def _read_model(self, model: ModelDescription, chunks: range, _: Request) -> bytes:
        file, offsets = model.file, model.file.locate_chunks(chunks)
        return await self._cache.read_chunks(
            file,
            chunks,
            lambda: self._directory.read_range(file.name, offsets.start, offsets.stop - offsets.start),
        )
