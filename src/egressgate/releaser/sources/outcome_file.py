"""One file of outcome rows, as the readers receive it."""

import io
from collections.abc import Mapping
from dataclasses import dataclass, field
from typing import BinaryIO, cast

import pyarrow as pa
from pyarrow.fs import FileSystem, LocalFileSystem

from egressgate.errors import InputError
from egressgate.releaser.sources.file_names import FileFormat


@dataclass(frozen=True, slots=True)
class OutcomeFile:
    filesystem: FileSystem
    path: str
    size_bytes: int
    format: FileFormat
    codec: str | None
    # The Hive partition columns in `path`. They supply the columns that the file lacks.
    partition_values: Mapping[str, str | None] = field(default_factory=dict, compare=False)

    def __hash__(self) -> int:
        return hash(self.path)

    @property
    def is_local(self) -> bool:
        return isinstance(self.filesystem, LocalFileSystem)

    def open_stream(self) -> pa.NativeFile:
        """Open the decompressed content for sequential reading."""
        return self.filesystem.open_input_stream(self.path, compression=self.codec)

    def open_small_stream(self) -> BinaryIO:
        """Like `open_stream`, but a plain local file is read at once, with fewer waits for the GIL."""
        if self.codec is not None or not self.is_local:
            return cast(BinaryIO, self.open_stream())
        with open(self.path, "rb", buffering=0) as source:  # noqa: PTH123
            return io.BytesIO(source.read())

    def open_random_access(self) -> pa.NativeFile:
        if self.codec is not None:
            raise InputError(f"{self.format} files compress their own columns; remove the {self.codec} layer")
        return self.filesystem.open_input_file(self.path)
