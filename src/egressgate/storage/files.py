"""Bounded file reads, and atomic, durable writes: after a crash, a file is wholly old or wholly new."""

import errno
import fcntl
import io
import logging
import mmap
import os
import re
import secrets
import stat
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import BinaryIO

from egressgate.errors import InputError

MAX_SETTINGS_FILE_SIZE_BYTES = 2**20
_LOCK_POLL_INTERVAL_SECONDS, _MAX_LOCK_POLL_COUNT = 0.01, 200
_MAX_SYMBOLIC_LINK_COUNT = 40  # The limit of Linux for one path.

logger = logging.getLogger(__name__)


def read_bounded_file(path: Path, kind: str, max_size_bytes: int = MAX_SETTINGS_FILE_SIZE_BYTES) -> bytes:
    """Read a configuration, key or certificate file. `kind` names it in the InputError of a failure."""
    try:
        with path.open("rb") as file:
            data = file.read(max_size_bytes + 1)
    except OSError as error:
        raise InputError(f"cannot read the {kind} {path}: {error.strerror}") from error
    if len(data) > max_size_bytes:
        raise InputError(f"the {kind} {path} is larger than the limit of {max_size_bytes} bytes")
    return data


def read_bounded_text(path: Path, kind: str) -> str:
    """Like `read_bounded_file`, without a byte-order mark or CRLF. Raises UnicodeDecodeError."""
    return io.TextIOWrapper(io.BytesIO(read_bounded_file(path, kind)), "utf-8-sig").read()


def read_descriptor_range(descriptor: int, offset: int, size_bytes: int) -> bytes:
    """Like `os.pread`, but short only at the end of the file. An unreadable page raises `OSError`."""
    data = os.pread(descriptor, size_bytes, offset)
    # Linux ends a read before its first unreadable page, and only the next read reports the error.
    while len(data) < size_bytes and (
        part := os.pread(descriptor, size_bytes - len(data), offset + len(data))
    ):
        data += part
    return data


def read_checksummed_range(descriptor: int, offset: int, size_bytes: int) -> bytes:
    """Like `os.pread`, with zeros for each unreadable page, which the caller's checksums report as damage.

    It raises if the file's first, middle and last pages are all unreadable. That is a fault of the whole
    device, which may pass, so nothing must be discarded for it.
    """
    if (data := _read_unless_unreadable(descriptor, offset, size_bytes)) and len(data) == size_bytes:
        return data
    file_size_bytes = os.fstat(descriptor).st_size
    content = bytearray(data or b"")  # Linux ends a read before its first unreadable page.
    while (start := offset + len(content)) < (end := min(offset + size_bytes, file_size_bytes)):
        part_size_bytes = min(end - start, mmap.PAGESIZE - start % mmap.PAGESIZE)
        if (part := _read_unless_unreadable(descriptor, start, part_size_bytes)) is None:
            _require_readable_device(descriptor, file_size_bytes)
            # A fault of the device may have ended since the first read.
            part = _read_unless_unreadable(descriptor, start, part_size_bytes)
        if part is None:
            logger.warning("the disk cannot read %d bytes at offset %d of a file", part_size_bytes, start)
        content += (part or b"").ljust(part_size_bytes, b"\0")
    return bytes(content)


def read_optional_file(path: Path) -> bytes:
    """Read all of `path`. An absent file is empty."""
    return path.read_bytes() if path.exists() else b""


def read_checksummed_file(path: Path) -> bytes:
    """Like `read_optional_file`, with the zeros of `read_checksummed_range`."""
    if not path.exists():
        return b""
    with path.open("rb") as file:
        return read_checksummed_range(file.fileno(), 0, os.fstat(file.fileno()).st_size)


def _require_readable_device(descriptor: int, file_size_bytes: int) -> None:
    os.posix_fadvise(descriptor, 0, 0, os.POSIX_FADV_DONTNEED)  # A cached page is always readable.
    offsets = (0, file_size_bytes // 2, file_size_bytes - 1)
    if not any(_read_unless_unreadable(descriptor, offset, 1) for offset in offsets):
        raise OSError(errno.EIO, os.strerror(errno.EIO))


def _read_unless_unreadable(descriptor: int, offset: int, size_bytes: int) -> bytes | None:
    try:
        return os.pread(descriptor, size_bytes, offset)
    except OSError as error:
        if error.errno != errno.EIO:
            raise
        return None


def resolve_output_path(path: Path) -> Path:
    if path.exists() and not path.is_file():
        raise InputError(f"the output path {path} exists and is not a regular file")
    if _is_redirected_file(path):
        raise InputError(
            f"the output path {path} is an open file descriptor or the file of stdout or stderr, "
            "which cannot be replaced; name another file"
        )
    target = path.resolve()
    if not target.parent.is_dir():
        raise InputError(f"the directory of the output path {path} does not exist")
    return target


def _is_redirected_file(path: Path) -> bool:
    """A rename over such a file would discard its content, and every later write to the descriptor."""
    for descriptor in (1, 2):
        with suppress(OSError):
            if os.path.samestat(path.stat(), os.fstat(descriptor)):
                return True
    for _ in range(_MAX_SYMBOLIC_LINK_COUNT):
        if not path.is_symlink():
            break
        if re.fullmatch(r"/proc/[0-9]+(/task/[0-9]+)?/fd", str(path.parent.resolve())):
            return True
        path = path.parent / path.readlink()
    return False


def is_mount_point(path: Path) -> bool:
    """Unlike `os.path.ismount`, detect a bind mount of a file. No rename can replace one."""
    escaped_path = re.sub(rb"[ \t\n\\]", lambda match: b"\\%03o" % match[0][0], bytes(path.resolve()))
    with suppress(OSError):  # See proc_pid_mountinfo(5).
        lines = Path("/proc/self/mountinfo").read_bytes().split(b"\n")
        return any(line.split(b" ")[4:5] == [escaped_path] for line in lines)
    return False


@contextmanager
def open_output_file(
    path: Path, *, is_secret: bool = False, keeps_permissions: bool = False
) -> Iterator[BinaryIO]:
    """Yield a file that replaces `path` if the block completes. Otherwise `path` is left unchanged.

    With `keeps_permissions`, it has the mode of an existing `path`, and its owner and group where permitted.
    """
    target = resolve_output_path(path)
    former_status = target.stat() if keeps_permissions and target.exists() else None
    with open_temporary_file(path, target, 0o600 if is_secret or former_status else 0o644) as (file, source):
        if former_status:
            _copy_permissions(former_status, file.fileno())
        yield file
        file.flush()
        os.fsync(file.fileno())
        source.replace(target)
        sync_directory(target.parent)


@contextmanager
def open_temporary_file(path: Path, target: Path, mode: int) -> Iterator[tuple[BinaryIO, Path]]:
    """Yield a new file beside `target`, which the block renames. A failure deletes it, and names `path`."""
    temporary_path = target.with_name(f".egressgate-{secrets.token_hex(8)}.tmp")
    with _set_error_filename(path, temporary_path):
        descriptor = os.open(temporary_path, os.O_WRONLY | os.O_CREAT | os.O_EXCL, mode)
        try:
            with os.fdopen(descriptor, "wb") as file:
                yield file, temporary_path
        except BaseException:
            temporary_path.unlink(missing_ok=True)
            raise


def _copy_permissions(status: os.stat_result, descriptor: int) -> None:
    with suppress(OSError):  # Only root and the group's members can assign a group.
        os.fchown(descriptor, -1, status.st_gid)
    with suppress(OSError):  # Some file systems have no modes.
        os.fchmod(descriptor, status.st_mode & 0o777)
    with suppress(OSError):  # Only root can assign an owner.
        os.fchown(descriptor, status.st_uid, -1)


@contextmanager
def _set_error_filename(path: Path, temporary_path: Path) -> Iterator[None]:
    """Make a system call's error name `path`, if it names `temporary_path` or no file."""
    try:
        yield
    except OSError as error:
        if error.errno is not None and error.filename in (None, str(temporary_path)):
            error.filename = str(path)
        raise


def write_file(path: Path, data: bytes, *, is_secret: bool = False) -> None:
    """Create or replace `path`, and create its directory if that is absent."""
    create_directory(path.parent)
    with open_output_file(path, is_secret=is_secret) as file:
        file.write(data)


def write_state_file(path: Path, data: bytes, *, is_secret: bool = False) -> None:
    """Like `write_file`, but the owner and any group that may write the directory can read the file."""
    create_directory(path.parent)
    with open_output_file(path, is_secret=is_secret) as file:
        file.write(data)
        directory_status = path.resolve().parent.stat()
        if directory_status.st_mode & stat.S_IWGRP:
            with suppress(OSError):  # Only root and the group's members can assign a group.
                os.fchown(file.fileno(), -1, directory_status.st_gid)
                os.fchmod(file.fileno(), stat.S_IMODE(os.fstat(file.fileno()).st_mode) | stat.S_IRGRP)
        with suppress(OSError):  # Other users, and some file systems, cannot change an owner.
            os.fchown(file.fileno(), directory_status.st_uid, -1)


def create_directory(directory: Path, mode: int = 0o755) -> None:
    """Durably create `directory` and its ancestors, where they are absent."""
    if not directory.exists():
        create_directory(directory.parent, mode)
        directory.mkdir(mode, exist_ok=True)
        sync_directory(directory.parent)


def delete_file(path: Path) -> None:
    """Durably delete `path`, if it exists."""
    with suppress(FileNotFoundError):
        path.unlink()
        sync_directory(path.parent)


def sync_directory(directory: Path) -> None:
    """Syncing a file does not make its directory entry durable; see fsync(2)."""
    descriptor = os.open(directory, os.O_RDONLY | os.O_DIRECTORY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)


@contextmanager
def hold_directory_lock(directory: Path) -> Iterator[None]:
    """Serialize concurrent writers. Continue without the lock if it is unsupported, or after a timeout."""
    descriptor = os.open(directory, os.O_RDONLY | os.O_DIRECTORY)
    try:
        for _ in range(_MAX_LOCK_POLL_COUNT):
            try:
                fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
            except BlockingIOError:
                time.sleep(_LOCK_POLL_INTERVAL_SECONDS)
                continue
            except OSError:
                pass
            break
        yield
    finally:
        os.close(descriptor)
