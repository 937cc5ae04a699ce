"""What pyiceberg omits when it reads a table's metadata."""

import itertools
import posixpath
import re
from collections.abc import Iterator, Sequence
from typing import cast

from pyarrow.fs import FileSelector
from pyiceberg.catalog.noop import NoopCatalog
from pyiceberg.io import load_file_io
from pyiceberg.io.pyarrow import PyArrowFileIO
from pyiceberg.manifest import DataFile, DataFileContent, ManifestContent
from pyiceberg.serializers import FromByteStream, GzipCompressor
from pyiceberg.table import FileScanTask, StaticTable, Table

from egressgate.errors import InputError

METADATA_SUFFIXES = (".metadata.json", ".gz.metadata.json", ".metadata.json.gz")
# The temporary file of a Hadoop commit is named by a UUID, which may start with eight digits.
_CATALOG_NAME = re.compile(r"(\d{1,7})-.+\.metadata\.json(\.gz)?")


def load_hadoop_table(directory: str, properties: dict[str, str]) -> Table:
    """Another catalog that has registered the table commits under other names, and leaves the hint."""
    table = load_static_table(_find_current_metadata(directory, properties), properties)
    directory = posixpath.dirname(table.metadata_location)
    scheme, netloc, path = PyArrowFileIO.parse_location(directory, properties)
    files = cast(PyArrowFileIO, table.io).fs_by_scheme(scheme, netloc).get_file_info(FileSelector(path))
    versions = [
        (int(match[1]), match[0]) for file in files if (match := _CATALOG_NAME.fullmatch(file.base_name))
    ]
    for _, name in sorted(versions)[-1:]:
        other = load_static_table(f"{directory}/{name}", properties)
        if other.metadata.last_updated_ms > table.metadata.last_updated_ms:
            raise InputError(
                f"a catalog wrote {name} after the version in version-hint.text; "
                "name the table in that catalog, or its current *.metadata.json"
            )
    return table


def _find_current_metadata(directory: str, properties: dict[str, str]) -> str:
    """A Hadoop catalog commits by creating the next version's file, and may fail to update the hint."""
    file_io, directory = load_file_io(properties, directory), posixpath.join(directory, "metadata")
    with file_io.new_input(f"{directory}/version-hint.text").open() as stream:
        if not (hint := stream.read().strip()).isdigit():
            raise InputError(
                "the table's version-hint.text is not a number, so its current version is unknown; "
                "name its current *.metadata.json, or its name in a catalog"
            )
    current = f"{directory}/v{int(hint)}{METADATA_SUFFIXES[0]}"
    for version in itertools.count(int(hint)):
        locations = (f"{directory}/v{version}{suffix}" for suffix in METADATA_SUFFIXES)
        if (location := next((each for each in locations if file_io.new_input(each).exists()), None)) is None:
            break
        current = location
    return current


def load_static_table(location: str, properties: dict[str, str]) -> Table:
    """`StaticTable.from_metadata` knows only one of the two suffixes of compressed metadata."""
    if not location.endswith(".gz"):
        return StaticTable.from_metadata(location, properties)
    with load_file_io(properties, location).new_input(location).open() as stream:
        metadata = FromByteStream.table_metadata(stream, compression=GzipCompressor())
    file_io = load_file_io(properties | metadata.properties, location)
    return StaticTable((location,), metadata, location, file_io, NoopCatalog(location))


def has_equality_deletes(table: Table, tasks: Sequence[FileScanTask]) -> bool:
    """pyiceberg's plan omits a delete file by the bounds of columns that are not in its `equality_ids`."""
    partitions = {(task.file.spec_id, task.file.partition) for task in tasks}
    return bool(tasks) and any(
        file.content == DataFileContent.EQUALITY_DELETES
        and (table.specs()[spec_id].is_unpartitioned() or (spec_id, file.partition) in partitions)
        for spec_id, file in _list_delete_files(table)
    )


def refuse_nan_deletes(table: Table, tasks: Sequence[FileScanTask]) -> None:
    """pyiceberg finds a partition's delete files by equality, and NaN differs from itself."""

    def has_nan(file: DataFile) -> bool:
        return any(file.partition[index] != file.partition[index] for index in range(len(file.partition)))

    if any(has_nan(task.file) for task in tasks) and any(
        has_nan(file) for _, file in _list_delete_files(table)
    ):
        raise InputError(
            "pyiceberg cannot apply the deletes of a partition whose value is NaN; compact the table"
        )


def _list_delete_files(table: Table) -> Iterator[tuple[int, DataFile]]:
    """Yield each with the ID of its partition spec."""
    for manifest in snapshot.manifests(table.io) if (snapshot := table.current_snapshot()) else ():
        if manifest.content == ManifestContent.DELETES:
            for entry in manifest.fetch_manifest_entry(table.io):
                yield manifest.partition_spec_id, entry.data_file
