"""One file of outcome rows, as the readers receive it."""

import io
import os
from collections.abc import Iterator, Mapping, Sequence
from contextlib import AbstractContextManager, contextmanager
from dataclasses import dataclass, field
from typing import BinaryIO

import pyarrow as pa

from egressgate.errors import InputError
from egressgate.releaser.sources.bzip2_stream import Bzip2Stream
from egressgate.releaser.sources.download_log import DownloadLog
from egressgate.releaser.sources.file_names import FileFormat
from egressgate.releaser.sources.prefetch import PrefetchedFile, SegmentRanges
from egressgate.releaser.sources.range_file import RangeFile
from egressgate.releaser.sources.running_digest import RunningDigest
from egressgate.releaser.stores.local_store import open_listed_file
from egressgate.releaser.stores.store import FileEntry, Store

MAX_SMALL_FILE_SIZE_BYTES = 2**20


@dataclass(frozen=True, slots=True)
class OutcomeFile:
    """Each way to open it raises FileChangedError, at the latest on closing, unless it read `version`."""

    store: Store
    path: str
    size_bytes: int
    version: str
    format: FileFormat
    codec: str | None
    # The Hive partition columns in `path`. They supply the columns that the file lacks.
    partition_values: Mapping[str, str | None] = field(default_factory=dict, compare=False)
    prefetched: PrefetchedFile | None = field(default=None, compare=False)
    digest: RunningDigest | None = field(default=None, compare=False)  # `read_range` adds to it.
    table: str | None = None  # None is the main table.
    downloads: DownloadLog | None = field(default=None, compare=False)  # `read_range` adds to it.

    def __hash__(self) -> int:
        return hash(self.path)

    @property
    def is_local(self) -> bool:
        return self.store.is_local

    @property
    def is_in_memory(self) -> bool:
        """Whether it is a caller's table, which may have only some columns of its outcomes."""
        return False

    @property
    def entry(self) -> FileEntry:
        return FileEntry(self.path, self.size_bytes, self.version)

    @property
    def is_small(self) -> bool:
        return self.size_bytes <= MAX_SMALL_FILE_SIZE_BYTES

    def forecast_ranges(self, ranges: Sequence[range] | None = None) -> SegmentRanges:
        """Return what a Prefetcher needs for a segment that reads `ranges`, by default the whole file."""
        if self.prefetched is None:
            return []
        return [(self.prefetched, [range(self.size_bytes)] if ranges is None else ranges)]

    def read_range(self, start: int, end: int) -> bytes | memoryview:
        """Return stored bytes, without decompression."""
        if self.prefetched is not None:
            return self.prefetched.read_range(start, end)
        data = self.store.read_file(self.entry, start, end)
        if self.downloads is not None:
            self.downloads.add_download(start, data)
        if self.digest is not None:
            self.digest.add_range(start, data)
        return data

    @contextmanager
    def open_raw(self) -> Iterator[pa.NativeFile]:
        """Open the stored bytes, without decompression, for random access."""
        if self.is_local and self.prefetched is None:
            with open_listed_file(self.entry) as descriptor, pa.OSFile(os.dup(descriptor)) as source:
                yield source
        elif self.is_small:
            yield pa.BufferReader(self.read_range(0, self.size_bytes))
        else:
            yield pa.PythonFile(RangeFile(self.size_bytes, self.read_range), "r")

    @contextmanager
    def open_stream(self) -> Iterator[pa.NativeFile]:
        """Open the decompressed content for sequential reading."""
        with self.open_raw() as source:
            if self.codec == "bz2":
                yield pa.PythonFile(Bzip2Stream(source), "r")
            else:
                yield source if self.codec is None else pa.CompressedInputStream(source, self.codec)

    def open_small_stream(self) -> AbstractContextManager[BinaryIO]:
        """Like `open_stream`, but a small plain file is read at once, with fewer waits for the GIL."""
        if self.codec is None and self.is_small:
            return io.BytesIO(self.read_range(0, self.size_bytes))
        return self.open_stream()

    def open_random_access(self) -> AbstractContextManager[pa.NativeFile]:
        if self.codec is not None:
            raise InputError(f"{self.format} files compress their own columns; remove the {self.codec} layer")
        return self.open_raw()
