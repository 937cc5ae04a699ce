"""The keys of a shard's objects, below its `payload_uri`.

    SHARD/replicas/ID                                                       a replica's marker
    SHARD/write-check                                                       a test after a failure
    SHARD/payloads-LOG/FIRST_LAST/GENERATION-INDEX-FILE/START-END-NONCE     chunks of a payload file

LOG is a digest of the log's origin, FIRST and LAST are the release's windows, and FILE is `PayloadFile.name`.
A key determines its bytes, and is written only once.
"""

import datetime
import random
import re
from collections.abc import Iterable
from typing import NamedTuple

import msgspec

Windows = tuple[datetime.date | None, datetime.date]

SCRATCH_KEY = "write-check"  # Its content has no reader, so an aborted overwrite may delete it.
_NO_WINDOWS = "model"
_PART_PATTERN = re.compile(
    rf"(?P<leaf_label>(?:{_NO_WINDOWS}|(?P<first>\d{{4}}-\d\d-\d\d)?_(?P<last>\d{{4}}-\d\d-\d\d))"
    r"/(?P<generation>\d+)-(?P<index>\d+))-(?P<name>[0-9a-f]{64})"
    r"/(?P<start>\d+)-(?P<end>\d+)-(?P<nonce>[0-9a-f]{16})"
)


class ObjectPart(msgspec.Struct, frozen=True, array_like=True, order=True, gc=False):
    """One object, with the chunks from `start` up to `end` of a file."""

    start: int
    end: int
    nonce: int  # Random for each write, so that a writer can neither replace nor delete another's object.
    leaf_label: str

    @property
    def chunks(self) -> range:
        return range(self.start, self.end)

    def build_key(self, directory: str, file_name: str) -> str:
        return f"{directory}/{self.leaf_label}-{file_name}/{self.start:04}-{self.end:04}-{self.nonce:016x}"


class ParsedKey(NamedTuple):
    part: ObjectPart
    file_name: str
    generation: int
    leaf_index: int
    windows: Windows | None


def build_leaf_label(generation: int, leaf_index: int, windows: Windows | None) -> str:
    prefix = _NO_WINDOWS if windows is None else f"{windows[0] or ''}_{windows[1]}"
    return f"{prefix}/{generation}-{leaf_index}"


def draw_part(chunks: range, leaf_label: str, random_source: random.Random) -> ObjectPart:
    return ObjectPart(chunks.start, chunks.stop, random_source.getrandbits(64), leaf_label)


def parse_key(directory: str, key: str) -> ParsedKey | None:
    """Return None for an object that no shard has written."""
    if (match := _PART_PATTERN.fullmatch(key.removeprefix(f"{directory}/"))) is None:
        return None
    try:
        first, last = (
            datetime.date.fromisoformat(text) if text else None for text in match.group("first", "last")
        )
    except ValueError:
        return None
    part = ObjectPart(int(match["start"]), int(match["end"]), int(match["nonce"], 16), match["leaf_label"])
    windows = (first or None, last) if last else None
    return ParsedKey(part, match["name"], int(match["generation"]), int(match["index"]), windows)


def select_parts(parts: Iterable[ObjectPart], chunks: range) -> list[tuple[ObjectPart, range]] | None:
    """Return the fewest parts that cover `chunks`, each with the chunks to read from it, or None."""
    selection: list[tuple[ObjectPart, range]] = []
    candidates = [part for part in parts if part.start < chunks.stop and chunks.start < part.end]
    start = chunks.start
    while start < chunks.stop:
        part = max(
            (part for part in candidates if part.start <= start < part.end), key=_get_end, default=None
        )
        if part is None:
            return None
        selection.append((part, range(start, start := min(part.end, chunks.stop))))
    return selection


def _get_end(part: ObjectPart) -> int:
    return part.end
