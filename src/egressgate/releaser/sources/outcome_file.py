"""One file of outcome rows, as the readers receive it."""

import io
import os
from collections.abc import Iterator, Mapping
from contextlib import AbstractContextManager, contextmanager
from dataclasses import dataclass, field
from functools import partial
from typing import BinaryIO

import pyarrow as pa

from egressgate.errors import InputError
from egressgate.releaser.sources.file_names import FileFormat
from egressgate.releaser.sources.local_store import open_listed_file
from egressgate.releaser.sources.range_file import RangeFile
from egressgate.releaser.sources.store import FileEntry, Store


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

    def __hash__(self) -> int:
        return hash(self.path)

    @property
    def is_local(self) -> bool:
        return self.store.is_local

    @property
    def entry(self) -> FileEntry:
        return FileEntry(self.path, self.size_bytes, self.version)

    @contextmanager
    def open_raw(self) -> Iterator[pa.NativeFile]:
        """Open the stored bytes, without decompression, for random access."""
        if self.is_local:
            with open_listed_file(self.entry) as descriptor, pa.OSFile(os.dup(descriptor)) as source:
                yield source
        else:
            yield pa.PythonFile(RangeFile(self.size_bytes, partial(self.store.read_file, self.entry)), "r")

    @contextmanager
    def open_stream(self) -> Iterator[pa.NativeFile]:
        """Open the decompressed content for sequential reading."""
        with self.open_raw() as source:
            yield source if self.codec is None else pa.CompressedInputStream(source, self.codec)

    def open_small_stream(self) -> AbstractContextManager[BinaryIO]:
        """Like `open_stream`, but a plain file is read at once, with fewer waits for the GIL."""
        return io.BytesIO(self.store.read_file(self.entry)) if self.codec is None else self.open_stream()

    def open_random_access(self) -> AbstractContextManager[pa.NativeFile]:
        if self.codec is not None:
            raise InputError(f"{self.format} files compress their own columns; remove the {self.codec} layer")
        return self.open_raw()
