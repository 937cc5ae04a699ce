"""In-memory snapshots of the real directories that commands read and write."""

import os
from collections.abc import Collection
from pathlib import Path

Snapshot = dict[str, bytes]  # By relative path.


def read_snapshot(directory: Path, excluded_names: Collection[str] = ()) -> Snapshot:
    snapshot: Snapshot = {}

    def read_files(path: str, prefix: str) -> None:
        for entry in sorted(os.scandir(path), key=lambda each: each.name):
            if entry.name in excluded_names or entry.is_symlink():
                continue
            if entry.is_dir():
                read_files(entry.path, f"{prefix}{entry.name}/")
            else:
                snapshot[prefix + entry.name] = Path(entry.path).read_bytes()

    read_files(str(directory), "")
    return snapshot


def write_files(directory: Path, snapshot: Snapshot) -> None:
    for parent in {name.rpartition("/")[0] for name in snapshot}:
        (directory / parent).mkdir(parents=True, exist_ok=True)
    for name, content in snapshot.items():
        descriptor = os.open(f"{directory}/{name}", os.O_WRONLY | os.O_CREAT | os.O_TRUNC, 0o600)
        os.write(descriptor, content)
        os.close(descriptor)


def restore_snapshot(directory: Path, snapshot: Snapshot, excluded_names: Collection[str] = ()) -> None:
    """An unchanged file keeps its metadata, as it does when a disk snapshot is restored."""
    current = read_snapshot(directory, excluded_names)
    for name in current.keys() - snapshot.keys():
        (directory / name).unlink()
    write_files(directory, {name: data for name, data in snapshot.items() if current.get(name) != data})
