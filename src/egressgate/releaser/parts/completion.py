"""What completing a day means to OutcomeWriter, in a file system and in an object store."""

from pathlib import PurePath

from egressgate.errors import ConflictError
from egressgate.releaser.sources.file_names import is_ignored_path
from egressgate.releaser.sources.marker import Marker
from egressgate.releaser.sources.store import Store


def build_marker(store: Store, directory: str, base_version: int | None) -> Marker:
    """Return a marker that lists the outcome files that are now under `directory`."""
    paths = (entry.path for entry in store.list_files(directory) if not is_ignored_path(entry.path))
    return Marker(
        base_version=base_version, parts=tuple(path.removeprefix(f"{directory}/") for path in paths)
    )


def build_completion_error(directory: PurePath) -> ConflictError:
    return ConflictError(f"{directory} is already complete; write to a later window")
