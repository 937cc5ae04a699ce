"""Only large files are transferred concurrently, and a failure leaves no transfer running."""

import asyncio

import pytest

from egressgate.errors import UnavailableError
from egressgate.ledger.payload_file import describe_payload
from egressgate.node.event_loop import run_event_loop
from egressgate.transport import concurrency

FILES = [describe_payload(bytes(size_bytes)) for size_bytes in (1, 3, 2, 3)]


@pytest.mark.parametrize(("min_bytes", "started_sizes"), [(100, [3]), (3, [3, 2]), (1, [3, 2, 1])])
def test_failure_ends_every_transfer(monkeypatch, min_bytes: int, started_sizes: list[int]) -> None:
    monkeypatch.setattr(concurrency, "MIN_BYTES_PER_TRANSFER", min_bytes)
    started, ended = [], []

    async def transfer_file(file) -> None:
        started.append(file.size_bytes)
        try:
            await (asyncio.sleep(0) if file.size_bytes == 3 else asyncio.Event().wait())
            raise UnavailableError("no space")
        finally:
            ended.append(file.size_bytes)

    async def transfer_all() -> None:
        with pytest.raises(UnavailableError, match="no space"):
            await concurrency.transfer_files(FILES, transfer_file)
        assert started == ended == started_sizes

    run_event_loop(transfer_all())
