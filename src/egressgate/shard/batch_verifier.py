"""Verifies the notes of concurrent requests on a thread, in one native call for all that are waiting.

Each result goes to the request that asked for it, and nowhere else (journal/vendor-throughput.md).
"""

import asyncio
import functools
import itertools
from collections.abc import Iterable, Sequence

from nacl._sodium import ffi, lib  # type: ignore[import-not-found]

from egressgate.node.waiting import ChangeSignal
from egressgate.tlog._ed25519 import check_signatures
from egressgate.tlog.ed25519 import SIGNATURE_SIZE_BYTES
from egressgate.tlog.keys import VerifierKey
from egressgate.tlog.note import Note, SignedMessage, iterate_signed_messages
from egressgate.transport.interfaces import Worker

# The function that `tlog.ed25519` calls through PyNaCl, so both accept exactly the same signatures.
_SIGN_OPEN_ADDRESS = int(ffi.cast("uintptr_t", ffi.addressof(lib, "crypto_sign_open")))


class BatchVerifier:
    """The queue holds one note for each active request, which the HTTP server bounds."""

    def __init__(self, run_in_worker: Worker) -> None:
        self._run_in_worker = run_in_worker
        self._queue: list[tuple[Sequence[SignedMessage], asyncio.Future[bytes]]] = []
        self._changes = ChangeSignal()

    async def verify_signatures(self, note: Note, keys: Iterable[VerifierKey]) -> set[VerifierKey]:
        """Return those of `keys` that signed `note`. An invalid signature by one of them raises."""
        messages = list(iterate_signed_messages(note, keys))
        future: asyncio.Future[bytes] = asyncio.get_running_loop().create_future()
        self._queue.append((messages, future))
        self._changes.notify_waiters()
        for message, is_valid in zip(messages, await future, strict=True):
            if not is_valid:
                raise message.key.create_signature_error()
        return {message.key for message in messages}

    async def verify_batches_forever(self) -> None:
        while await self._changes.wait_until(lambda: bool(self._queue)):
            batch, self._queue = self._queue, []
            items = tuple([_encode_item(message) for messages, _ in batch for message in messages])
            job = functools.partial(check_signatures, _SIGN_OPEN_ADDRESS, items)
            results = iter(await self._run_in_worker(job))
            for messages, future in batch:
                own_results = bytes(itertools.islice(results, len(messages)))
                if not future.cancelled():
                    future.set_result(own_results)


def _encode_item(signed: SignedMessage) -> bytes:
    """A signature of another size would move the start of the message, so it gives an invalid item."""
    if len(signed.signature) != SIGNATURE_SIZE_BYTES:
        return b""
    return signed.key.public_key + signed.signature + signed.message
