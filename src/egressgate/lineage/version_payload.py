"""The payload of a version, which only the vendor may read, and its stored forms."""

from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from hashlib import sha256
from typing import Annotated, Literal, NamedTuple, TypeVar

import msgspec

from egressgate.errors import FormatError
from egressgate.ledger.canonical import Count, Digest, Name
from egressgate.ledger.payload_file import PayloadFile
from egressgate.lineage.candidates import VersionRole
from egressgate.lineage.manifest import FormatHeader
from egressgate.lineage.recipe import OptimizerSettings
from egressgate.lineage.usage import UsageRange
from egressgate.tlog.merkle import Frontier

MAX_SLOT_COUNT = 65_536
SALT_SEED_SIZE_BYTES = 32
FILE_VERSION_FORMAT = 3
# A state has parts, which are hashed and copied concurrently, unless release 0.6.0 could have logged it.
MAX_WHOLE_STATE_BYTES = 512 * 2**20
STATE_PART_SIZE_BYTES = 64 * 2**20
MAX_STATE_PART_COUNT = 128
_METADATA_PREFIX = b'{"__metadata__"'  # Only the state of a rounded model has metadata.

Value = TypeVar("Value")
SaltSeed = Annotated[bytes, msgspec.Meta(min_length=SALT_SEED_SIZE_BYTES)]


class ModelFiles(NamedTuple):
    """The safetensors files of a version."""

    model: bytes
    # With the float64 weights of a rounded model. Empty if there is none. No site downloads it.
    # A function that derives another version from these files may overwrite a `bytearray`.
    optimizer_state: bytes | bytearray = b""


def split_state(state: bytes | bytearray) -> list[memoryview]:
    """Return the content of each file that stores `state`."""
    has_parts = len(state) > MAX_WHOLE_STATE_BYTES or state.startswith(_METADATA_PREFIX, 8)
    size_bytes = STATE_PART_SIZE_BYTES if has_parts else MAX_WHOLE_STATE_BYTES
    return [memoryview(state)[start : start + size_bytes] for start in range(0, len(state), size_bytes)]


def combine_state_digests(part_digests: Sequence[str]) -> str | None:
    if len(part_digests) < 2:
        return next(iter(part_digests), None)
    return sha256(bytes.fromhex("".join(part_digests))).hexdigest()


def compute_state_digest(state: bytes | bytearray) -> str | None:
    with ThreadPoolExecutor() as pool:
        return combine_state_digests([digest.hexdigest() for digest in pool.map(sha256, split_state(state))])


class RosterHead(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    epoch: Count
    sha256: Digest  # `RosterChain.head_sha256`.


class SiteUsage(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True, gc=False):
    """The source of one site's usage record, and the cursor at which the next merge starts."""

    slot: Annotated[int, msgspec.Meta(ge=0, lt=MAX_SLOT_COUNT)]
    site: Name
    origin: str
    ranges: tuple[UsageRange, ...] = ()
    frontiers: tuple[Frontier, ...] = ()  # Of the site log at the end of each range.
    release_count: Count = 0
    roster_head: RosterHead | None = None  # The site's newest known roster. Earlier keys cannot read.


class FleetUsage(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """The source of all usage records of a version."""

    salt_seed: SaltSeed
    sites: tuple[SiteUsage, ...]  # By increasing slot.
    excluded_sites: tuple[Name, ...] = ()

    @property
    def release_count(self) -> int:
        return sum(usage.release_count for usage in self.sites)


class VersionPayload(FleetUsage, frozen=True, kw_only=True):
    """Everything in one version. A small one is its leaf's payload, and any other becomes a `FileVersion`."""

    format: Literal[1, 2] = 1  # 2 if the model has `ModelMetadata`, which the next merge must continue.
    manifest: bytes
    model: bytes
    # Format 1 lacks these. Only a merge has `optimizer`, a copy of its model's metadata for listings.
    optimizer: OptimizerSettings | msgspec.UnsetType = msgspec.UNSET
    optimizer_state: bytes | msgspec.UnsetType = msgspec.UNSET
    role: VersionRole | msgspec.UnsetType = msgspec.UNSET

    @property
    def files(self) -> ModelFiles:
        return ModelFiles(self.model, self.optimizer_state or b"")


class FileVersion(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """The payload of a leaf whose version is in files beside the log."""

    format: Literal[3] = 3
    manifest: bytes
    release_count: Count
    optimizer: OptimizerSettings | None
    # The usage, the model, and the parts of the optimizer's state.
    payload_files: Annotated[
        tuple[PayloadFile, ...], msgspec.Meta(min_length=2, max_length=2 + MAX_STATE_PART_COUNT)
    ]
    role: VersionRole | msgspec.UnsetType = msgspec.UNSET

    @property
    def usage_file(self) -> PayloadFile:
        return self.payload_files[0]

    @property
    def model_file(self) -> PayloadFile:
        return self.payload_files[1]

    @property
    def state_files(self) -> tuple[PayloadFile, ...]:
        return self.payload_files[2:]


StoredVersion = VersionPayload | FileVersion


class _FileList(msgspec.Struct, frozen=True):
    payload_files: list[PayloadFile] = []


def decode_version_payload(data: bytes) -> StoredVersion:
    header = decode_version_part(data, FormatHeader)
    header.verify_format("a model version", FILE_VERSION_FORMAT)
    if header.format == FILE_VERSION_FORMAT:
        return decode_version_part(data, FileVersion)
    return decode_version_part(data, VersionPayload)


def list_version_files(payload: bytes) -> list[PayloadFile]:
    """Return the files of any leaf of the model log. It reads no other field, so any format is accepted."""
    try:
        return decode_version_part(payload, _FileList).payload_files
    except FormatError:  # The leaf is no version.
        return []


def decode_version_part(data: bytes, value_type: type[Value]) -> Value:
    try:
        return msgspec.msgpack.decode(data, type=value_type)
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
        raise FormatError(f"invalid model version: {error}") from error
