"""The interface of the store that holds a shard's payload files.

`disk_store.py` implements it on a replica's disk, and the modules `object_*.py` in an object store.

It has two halves, which may run on different machines. Workers move bytes through a `RangeStore`. The state
process decides, through each log's `UploadRegistry`, which of those bytes count. A worker may be paused
between any two steps, so an implementation must meet these rules:

1. A written range counts, and is read, only after `accept_chunks`.
2. A write under an upload that has ended changes no accepted byte, and leaves no erased byte for good. A
   store in which such a write can create an object must delete it, and must repeat each erasure.
3. A file belongs to the log whose `key` names it. No digest selects a file of another log.
"""

from typing import Protocol

import msgspec

from egressgate.ledger.payload_file import PayloadFile
from egressgate.shard.object_keys import ObjectPart

Position = tuple[int, int]  # The generation and the index of a leaf.


class ObjectTarget(msgspec.Struct, frozen=True, array_like=True):
    marker_key: str  # An object that only the right store has.
    leaf_label: str


class ReadGrant(msgspec.Struct, frozen=True, array_like=True):
    """Tells a worker where `file` is. Without `objects`, that is the disk of the granting replica."""

    key: str
    file: PayloadFile
    objects: list[ObjectPart] | None = None  # The accepted ones. They may overlap.


class WriteGrant(msgspec.Struct, frozen=True, array_like=True):
    """Lets a worker write chunks of `file`, which a stored leaf names and this replica lacks."""

    key: str  # The log's `Enrolment.origin`.
    position: Position
    file: PayloadFile
    upload_id: int
    objects: ObjectTarget | None = None  # With it, every replica that shares the store accepts the write.


class RangeStore(Protocol):
    """A worker's half. It verifies nothing, and raises `OSError` or `ObjectStoreError` on a failure."""

    async def write_range(self, grant: WriteGrant, start: int, data: memoryview) -> ObjectPart | None:
        """Write the chunks from index `start`, or raise `FileNotFoundError` if the upload has ended."""

    async def delete_part(self, grant: WriteGrant, part: ObjectPart) -> None:
        """Delete a result of `write_range` that the state process has refused. It raises nothing."""

    async def read_range(self, grant: ReadGrant, chunks: range) -> bytes:
        """Return `chunks` of a complete file, and fewer bytes if the store has no such file."""


class UploadRegistry(Protocol):
    """The state process's half, for the files of one log."""

    def has_file(self, file: PayloadFile) -> bool:
        """Return whether `file` is complete and durable. It reads no content."""

    def has_accepted_chunks(self, file: PayloadFile, chunks: range) -> bool:
        """Return whether the present upload already counts all of `chunks`."""

    async def list_missing_chunks(self, file: PayloadFile) -> list[int]:
        """Return the indexes of the chunks that are not accepted. If there is none, the file is durable."""

    async def open_upload(self, file: PayloadFile) -> int | None:
        """Return the ID of the file's present upload, or None if the file is complete or erased."""

    async def accept_chunks(self, file: PayloadFile, upload_id: int, chunks: range) -> list[int] | None:
        """Count the written `chunks`, and return `list_missing_chunks`, or None if the upload has ended."""
