"""A child of `node.verifier_pool`: batches of claims on stdin, and one byte for each claim on stdout.

It holds no key and sees only public data. The byte is 1 if the claim is valid and 0 if it is not.
"""

import signal
import sys
from typing import BinaryIO

import msgspec

from egressgate.tlog.ed25519 import compute_claim_validity

_LENGTH_SIZE_BYTES = 4


def encode_batch(claims: list[bytes]) -> bytes:
    body = msgspec.msgpack.encode(claims)
    return len(body).to_bytes(_LENGTH_SIZE_BYTES) + body


def verify_batches(source: BinaryIO, target: BinaryIO) -> None:
    """Answer each batch until `source` ends."""
    while size_bytes := int.from_bytes(source.read(_LENGTH_SIZE_BYTES)):
        if len(body := source.read(size_bytes)) < size_bytes:
            return
        target.write(bytes(map(compute_claim_validity, msgspec.msgpack.decode(body, type=list[bytes]))))
        target.flush()


if __name__ == "__main__":
    # End silently with the parent, whether a terminal interrupts both or the parent is killed.
    signal.signal(signal.SIGINT, signal.SIG_DFL)
    signal.signal(signal.SIGPIPE, signal.SIG_DFL)
    verify_batches(sys.stdin.buffer, sys.stdout.buffer)
