"""What pyiceberg omits when it reads a table's metadata."""

import itertools
import posixpath
from collections.abc import Sequence

from pyiceberg.catalog.noop import NoopCatalog
from pyiceberg.io import load_file_io
from pyiceberg.manifest import DataFileContent, ManifestContent
from pyiceberg.serializers import FromByteStream, GzipCompressor
from pyiceberg.table import FileScanTask, StaticTable, Table

from egressgate.errors import InputError

METADATA_SUFFIXES = (".metadata.json", ".gz.metadata.json", ".metadata.json.gz")


def find_current_metadata(directory: str, properties: dict[str, str]) -> str:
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
    if not tasks or (snapshot := table.current_snapshot()) is None:
        return False
    partitions = {(task.file.spec_id, task.file.partition) for task in tasks}
    return any(
        entry.data_file.content == DataFileContent.EQUALITY_DELETES
        and (
            table.specs()[manifest.partition_spec_id].is_unpartitioned()
            or (manifest.partition_spec_id, entry.data_file.partition) in partitions
        )
        for manifest in snapshot.manifests(table.io)
        if manifest.content == ManifestContent.DELETES
        for entry in manifest.fetch_manifest_entry(table.io)
    )
