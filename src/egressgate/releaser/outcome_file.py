"""One file of outcome rows, as the readers receive it."""

from collections.abc import Mapping
from dataclasses import dataclass, field

import pyarrow as pa
from pyarrow.fs import FileSystem, LocalFileSystem

from egressgate.errors import InputError
from egressgate.releaser.file_names import FileFormat


@dataclass(frozen=True)
class OutcomeFile:
    filesystem: FileSystem = field(hash=False)  # pyarrow's file systems are not hashable.
    path: str
    size_bytes: int
    format: FileFormat
    codec: str | None
    # The Hive partition columns in `path`. They supply the columns that the file lacks.
    partition_values: Mapping[str, str | None] = field(default_factory=dict, compare=False)

    @property
    def is_local(self) -> bool:
        return isinstance(self.filesystem, LocalFileSystem)

    def open_stream(self) -> pa.NativeFile:
        """Open the decompressed content for sequential reading."""
        return self.filesystem.open_input_stream(self.path, compression=self.codec)

    def open_random_access(self) -> pa.NativeFile:
        if self.codec is not None:
            raise InputError(f"{self.format} files compress their own columns; remove the {self.codec} layer")
        return self.filesystem.open_input_file(self.path)
