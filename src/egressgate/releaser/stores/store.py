"""What a local file system and an object store have in common. It imports neither pyarrow nor a client."""

from collections.abc import Hashable, Iterator, Sequence
from contextlib import contextmanager
from typing import NamedTuple, Protocol

from egressgate.errors import FileChangedError, InputError, UnavailableError

MAX_FILE_COUNT = 1_000_000


class BadRequestError(OSError):
    """HTTP status 400. S3 gives it for an expired session token, and names no cause in a reply to HEAD."""


class TransientStoreError(OSError):
    """A request timed out, lost its connection, or got a status that asks for a retry."""


class StoreOutageError(InputError):
    """An object store is unreachable or overloaded. A reader holds the day back, as for a damaged file."""


class RetryableStoreError(UnavailableError, InputError):
    """What a producer gets for an outage. A handler of either base class catches it."""


class FileEntry(NamedTuple):
    path: str
    size_bytes: int
    version: str  # It changes when the content does: an ETag, or a file's times and inode.
    identity: Hashable = None  # Equal for every path that leads to one file.
    target_path: str | None = None  # Where `path` leads, if it has a symbolic link.
    named_path: str | None = None  # The path that the caller named, if resolving it gave another `path`.


class Store(Protocol):
    """A failure is an OSError whose message has no credential. Any thread may call the blocking methods."""

    is_local: bool

    def find_file(self, path: str) -> FileEntry | None:
        """Return None if `path` is absent or a directory."""

    def is_directory(self, path: str) -> bool: ...

    def list_files(self, directory: str) -> list[FileEntry]:
        """Return the files under `directory`, recursively and sorted by path; none if it is no directory."""

    def list_file_names(self, directory: str) -> list[str]:
        """Return the sorted names of the files that are directly in `directory`, without examining them."""

    def list_directory_names(self, directory: str) -> list[str]:
        """Return the names of the directories that are directly in `directory`."""

    def list_modification_times(self, directory: str) -> dict[str, float]:
        """Return the seconds since the epoch, by the path of each file under `directory`."""

    def read_file(self, entry: FileEntry, start: int = 0, end: int | None = None) -> bytes:
        """Return a slice of exactly the version in `entry`, or raise FileChangedError."""

    async def fetch_range(self, entry: FileEntry, start: int, end: int) -> memoryview:
        """Like `read_file`, on the loop of `concurrency.start_request`, for a range that is not empty."""

    def has_latency(self, entries: Sequence[FileEntry]) -> bool:
        """Return whether reads of `entries` mostly wait, so that they should be prefetched."""


def build_change_error(path: str) -> FileChangedError:
    return FileChangedError(f"{path} was changed or removed after it was listed")


def check_file_count(directory: str, file_count: int) -> None:
    if file_count > MAX_FILE_COUNT:
        raise InputError(f"{directory}: the directory has more than the limit of {MAX_FILE_COUNT} files")


@contextmanager
def convert_file_errors(name: str) -> Iterator[None]:
    """Turn an error of a store into an InputError that starts with `name`."""
    try:
        yield
    except TransientStoreError as error:
        raise StoreOutageError(f"{name}: {error}") from None
    except (OSError, ValueError) as error:
        raise InputError(f"{name}: {error}") from None


@contextmanager
def make_outages_retryable() -> Iterator[None]:
    """Distinguish an outage from invalid rows, which a producer would discard."""
    try:
        yield
    except StoreOutageError as error:
        raise RetryableStoreError(str(error)) from None
