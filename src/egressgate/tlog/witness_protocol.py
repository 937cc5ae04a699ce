"""C2SP tlog-witness: the body of `add-checkpoint`, its size conflict reply, and the monitoring path."""

from collections.abc import Sequence
from hashlib import sha256

import msgspec

from egressgate.errors import FormatError
from egressgate.tlog.encoding import check_size, encode_hash_lines, parse_decimal, parse_hash_lines
from egressgate.tlog.note import MAX_NOTE_BYTES

SIZE_CONTENT_TYPE = "text/x.tlog.size"
MAX_ADD_CHECKPOINT_BYTES = MAX_NOTE_BYTES + 4096


class AddCheckpoint(msgspec.Struct, frozen=True):
    """`proof` is the consistency proof from the witness's `old_size` to the checkpoint in `note`."""

    old_size: int
    proof: Sequence[bytes]
    note: bytes

    def encode(self) -> bytes:
        return b"old %d\n%b\n%b" % (self.old_size, encode_hash_lines(self.proof), self.note)


def parse_add_checkpoint(body: bytes) -> AddCheckpoint:
    check_size(body, MAX_ADD_CHECKPOINT_BYTES, "add-checkpoint body")
    head, separator, note = body.partition(b"\n\n")
    size_line, *hash_lines = head.split(b"\n")
    if not separator or not size_line.startswith(b"old "):
        raise FormatError("add-checkpoint body must have an 'old <size>' line, a proof and a blank line")
    old_size = parse_decimal(size_line.removeprefix(b"old "), "old size")
    return AddCheckpoint(old_size, parse_hash_lines(hash_lines), note)


def parse_size_conflict(body: bytes) -> int:
    """Return the witness's tree size from a 409 reply whose content type is `SIZE_CONTENT_TYPE`."""
    return parse_decimal(body.removesuffix(b"\n"), "witness tree size")


def hash_origin(origin: str) -> str:
    """Return the path segment that names `origin` in `GET /<origin hash>/checkpoint`."""
    return sha256(origin.encode()).hexdigest()
