"""C2SP tlog-checkpoint: the note text that commits a log to one tree."""

import binascii

import msgspec

from egressgate.errors import FormatError
from egressgate.tlog.encoding import check_size, parse_decimal, parse_hash, parse_utf8

MAX_CHECKPOINT_BYTES = 2048


class Checkpoint(msgspec.Struct, frozen=True, gc=False):
    origin: str
    size: int
    root: bytes

    def encode(self) -> bytes:
        return b"%b\n%d\n%b" % (self.origin.encode(), self.size, binascii.b2a_base64(self.root))


def parse_checkpoint(text: bytes) -> Checkpoint:
    """Parse a note's text. Extension lines are refused: they would be signed bytes that no audit covers."""
    check_size(text, MAX_CHECKPOINT_BYTES, "checkpoint")
    lines = text.split(b"\n")
    if len(lines) != 4 or lines[3] or not lines[0]:
        raise FormatError("checkpoint must have exactly three lines: origin, tree size and root hash")
    return Checkpoint(
        parse_utf8(lines[0], "origin"),
        parse_decimal(lines[1], "tree size"),
        parse_hash(lines[2], "root hash"),
    )
