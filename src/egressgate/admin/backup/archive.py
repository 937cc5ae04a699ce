"""The backup's format: an uncompressed POSIX tar archive of one directory, `data/`.

The first file is the JSON `BackupHeader`. The last is one line: a checksum, a space and the JSON
`BackupManifest`, which has the SHA-256 of every other file. The checksum is the SHA-256 of all tar headers
and padding before that line, and of the rest of the line. Only zeros follow, so every byte is covered.
"""

import contextlib
import datetime
import hashlib
import os
import tarfile
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import BinaryIO, NamedTuple

import msgspec

from egressgate.admin.backup.contents import NodeContents
from egressgate.admin.backup.file_view import FileView, SourceChangedError
from egressgate.admin.backup.node_state import NodeState
from egressgate.errors import UpgradeNeededError, VerificationError
from egressgate.ledger.roster import TreeHead
from egressgate.node.restore import HEADER_FILE_NAME, MANIFEST_FILE_NAME
from egressgate.storage.group_identity import GroupIdentity

BACKUP_FORMAT = 1
_ROOT_PREFIX = "data/"
_CHECKSUM_SIZE_BYTES = 64
_MAX_HEADER_SIZE_BYTES = 2**16
_MAX_MANIFEST_SIZE_BYTES = 2**30  # About six million files.
# `tarfile` passes on the errors of an invalid number, size or nesting depth in an extended header.
_PARSE_ERRORS = (tarfile.TarError, SourceChangedError, ValueError, OverflowError, MemoryError, RecursionError)


class _VersionedHeader(msgspec.Struct, frozen=True):
    format: int


class BackupHeader(_VersionedHeader, frozen=True):
    node: str
    identity: GroupIdentity
    time: datetime.datetime
    version: str  # Of the program that wrote it.


class BackupManifest(msgspec.Struct, frozen=True):
    log_sizes: dict[str, int]  # By origin.
    digests: dict[str, str]  # By the path in the data directory.
    damaged_index: int | None  # The archive omits a damaged last record, so a replay cannot find that.
    node_state: NodeState = NodeState()  # Release 0.5.0 stored none.
    log_heads: dict[str, TreeHead] = {}  # Like `NodeContents.log_heads`. Release 0.5.0 stored none.


class ArchiveWriter:
    """Every member gets the owner of `data_directory`, which `tar` restores if root runs it."""

    def __init__(self, output: BinaryIO, header: BackupHeader, data_directory: Path) -> None:
        self.digests: dict[str, str] = {}
        self._output = output
        self._checksum = hashlib.sha256()
        self._directory_names: set[str] = set()
        self._member = member = tarfile.TarInfo()
        status = data_directory.stat()
        member.uid, member.gid, member.mtime = status.st_uid, status.st_gid, int(header.time.timestamp())
        with contextlib.suppress(KeyError):  # A container's user may have no name.
            member.uname, member.gname = data_directory.owner(), data_directory.group()
        content = msgspec.json.encode(header) + b"\n"
        self.add_file(HEADER_FILE_NAME, len(content), [content])

    def add_file(self, name: str, size_bytes: int, blocks: Iterable[bytes]) -> None:
        if (directory_name := name.rpartition("/")[0]) not in self._directory_names:
            self._directory_names.add(directory_name)
            self._write_member_header(directory_name, 0, tarfile.DIRTYPE)
        self._write_member_header(name, size_bytes, tarfile.REGTYPE)
        digest = hashlib.sha256()
        for block in blocks:
            digest.update(block)
            self._output.write(block)
        self.digests[name] = digest.hexdigest()

    @contextlib.contextmanager
    def roll_back_on_change(self) -> Iterator[None]:
        offset = self._output.tell()
        state = self.digests.copy(), self._checksum.copy(), self._directory_names.copy()
        try:
            yield
        except SourceChangedError:
            self.digests, self._checksum, self._directory_names = state
            self._output.truncate(self._output.seek(offset))
            raise

    def finish_archive(self, contents: NodeContents, node_state: NodeState) -> None:
        manifest = BackupManifest(
            contents.log_sizes, self.digests, contents.damaged_index, node_state, contents.log_heads
        )
        content = b" %b\n" % msgspec.json.encode(manifest)
        self._write_member_header(MANIFEST_FILE_NAME, _CHECKSUM_SIZE_BYTES + len(content), tarfile.REGTYPE)
        self._checksum.update(content)
        self._output.write(self._checksum.hexdigest().encode() + content)
        self._output.write(_build_trailer(self._output.tell()))

    def _write_member_header(self, name: str, size_bytes: int, member_type: bytes) -> None:
        member = self._member
        member.name, member.size, member.type = _ROOT_PREFIX + name, size_bytes, member_type
        member.mode = 0o700 if member.isdir() else 0o600
        framing = bytes(-self._output.tell() % tarfile.BLOCKSIZE) + member.tobuf(tarfile.PAX_FORMAT)
        self._checksum.update(framing)
        self._output.write(framing)


class ArchiveListing(NamedTuple):
    header: BackupHeader
    manifest: BackupManifest
    files: dict[str, FileView]  # The keys are those of `manifest.digests`.


def list_archive(file: BinaryIO) -> ArchiveListing:
    """Verify all but the content of the files."""
    try:
        return _list_archive(file)
    except _PARSE_ERRORS as error:
        detail = f"the file is truncated, damaged or not a backup: {error}"
        raise VerificationError("backup-archive", detail) from error


def _list_archive(file: BinaryIO) -> ArchiveListing:
    descriptor, checksum, end_offset = file.fileno(), hashlib.sha256(), 0
    files: dict[str, FileView] = {}
    with tarfile.open(fileobj=file, mode="r:") as archive:
        for member in archive:
            if member.size < 0:
                raise ValueError(f"{member.name} has a negative size")
            if member.isfile():
                for block in FileView(
                    descriptor, end_offset, member.offset_data - end_offset
                ).iterate_blocks():
                    checksum.update(block)
                name = member.name.removeprefix(_ROOT_PREFIX)
                files[name] = FileView(descriptor, member.offset_data, member.size)
                end_offset = member.offset_data + member.size
    # 1. It has both ends, and every file that its manifest lists.
    _require_files(files, (HEADER_FILE_NAME, MANIFEST_FILE_NAME))
    line = files.pop(MANIFEST_FILE_NAME).read(0, _MAX_MANIFEST_SIZE_BYTES)
    manifest = msgspec.json.decode(line[_CHECKSUM_SIZE_BYTES:], type=BackupManifest)
    _require_files(files, manifest.digests)
    # 2. The bytes outside those files are unchanged.
    checksum.update(line[_CHECKSUM_SIZE_BYTES:])
    if checksum.hexdigest().encode() != line[:_CHECKSUM_SIZE_BYTES] or len(files) != len(manifest.digests):
        raise ValueError("its tar headers and manifest do not match their checksum")
    trailer = _build_trailer(end_offset)
    if os.pread(descriptor, len(trailer) + 1, end_offset) != trailer:
        raise ValueError(f"it does not end with {len(trailer)} zero bytes")
    # 3. The header is intact, so a format that differs is not a flipped bit.
    verify_digest(HEADER_FILE_NAME, files[HEADER_FILE_NAME], manifest)
    content = files[HEADER_FILE_NAME].read(0, _MAX_HEADER_SIZE_BYTES)
    if (backup_format := msgspec.json.decode(content, type=_VersionedHeader).format) != BACKUP_FORMAT:
        raise UpgradeNeededError(f"upgrade needed: the backup has format {backup_format}")
    return ArchiveListing(msgspec.json.decode(content, type=BackupHeader), manifest, files)


def verify_digest(name: str, file: FileView, manifest: BackupManifest) -> None:
    digest = hashlib.sha256()
    for block in file.iterate_blocks():
        digest.update(block)
    if digest.hexdigest() != manifest.digests[name]:
        raise VerificationError("backup-digest", f"{name} in the backup does not match its SHA-256")


def _require_files(files: dict[str, FileView], names: Iterable[str]) -> None:
    for name in names:
        if name not in files:
            raise ValueError(f"it lacks {name}")


def _build_trailer(offset: int) -> bytes:
    """Return the last file's padding, two empty blocks, and the padding to a whole record."""
    size_bytes = 2 * tarfile.BLOCKSIZE
    return bytes(size_bytes + -(offset + size_bytes) % tarfile.RECORDSIZE)
