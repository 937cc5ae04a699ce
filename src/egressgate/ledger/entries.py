"""The entry types that only a site log has."""

import datetime
from typing import Annotated, Literal

import msgspec

from egressgate.errors import VerificationError
from egressgate.ledger.canonical import Count, encode_canonical
from egressgate.ledger.commands import BranchCharge, Command, StopId
from egressgate.ledger.log_state import Entry, Leaf, compute_payload_digest
from egressgate.ledger.payload_file import ChunkList, PayloadFile
from egressgate.ledger.statement import parse_statement

ModelVersion = Annotated[int, msgspec.Meta(ge=0, le=65_535)]
StopRole = Literal["owner", "releaser"]
_ComparedText = Annotated[str, msgspec.Meta(max_length=64)]


def format_release_key(window: datetime.date, query: str) -> str:
    return f"release/{window}/{query}"


def format_command_key(sequence: int) -> str:
    return f"command/{sequence}"


def format_stop_key(stop_id: str) -> str:
    return f"stop/{stop_id}"


def format_plan_key(plan_sha256: str) -> str:
    return f"plan/{plan_sha256}"


def format_loss_key(generation: int, index: int) -> str:
    return f"payload-lost/{generation}/{index}"


class ReleaseEntry(Entry, frozen=True, kw_only=True, tag="release"):
    """One charge. The noised values are the leaf's payload, or else `file`."""

    is_payload_applied = False

    # The ledger checks the four strings, so they need no pattern, which would triple the time to decode
    # an entry.
    payload_sha256: _ComparedText | None = None
    window: datetime.date
    query: _ComparedText
    plan_sha256: _ComparedText
    rho: Count  # In units of 1e-12.
    grid_sigma: Count  # The discrete Gaussian's scale, in grid units.
    base_version: ModelVersion | None
    first_window: datetime.date | msgspec.UnsetType = msgspec.UNSET  # The Monday of a weekly release.
    file: ChunkList | msgspec.UnsetType = msgspec.UNSET
    # Present exactly in format 4: the digest of the encrypted replay record, or else random.
    replay_sha256: _ComparedText | msgspec.UnsetType = msgspec.UNSET

    def get_first_window(self) -> datetime.date | None:
        return None if self.first_window is msgspec.UNSET else self.first_window

    @property
    def payload_file(self) -> PayloadFile | None:
        if (file := self.file) is msgspec.UNSET:
            return None
        return PayloadFile(
            size_bytes=file.size_bytes, chunk_digests=file.chunk_digests, sha256=self.payload_sha256 or ""
        )

    def build_file_leaf(self, file: PayloadFile) -> Leaf:
        """Return the leaf that binds `file` to this entry."""
        chunks = ChunkList(size_bytes=file.size_bytes, chunk_digests=file.chunk_digests)
        return Leaf(encode_canonical(msgspec.structs.replace(self, payload_sha256=file.sha256, file=chunks)))

    def list_lookup_keys(self) -> tuple[str, ...]:
        return (format_release_key(self.window, self.query),)


def verify_inline_payload(entry: ReleaseEntry, payload: bytes, size_bytes: int) -> None:
    """Check the `payload` of a release's leaf. `size_bytes` is the size that the plan fixes."""
    is_inline = entry.file is msgspec.UNSET
    if compute_payload_digest(payload) != (entry.payload_sha256 if is_inline else None):
        detail = f"the payload of {entry.query} for {entry.window} does not match its entry"
        raise VerificationError("payload-digest", detail)
    if is_inline and len(payload) != size_bytes:
        detail = f"the payload of {entry.query} for {entry.window} has {len(payload)} bytes, not {size_bytes}"
        raise VerificationError("charge", detail)


def verify_retained_payload(entry: ReleaseEntry, payload: bytes, size_bytes: int) -> None:
    """Like `verify_inline_payload`, but accept a leaf whose payload was erased or has expired."""
    if payload or entry.payload_sha256 is None:
        verify_inline_payload(entry, payload, size_bytes)


class PayloadLostEntry(Entry, frozen=True, kw_only=True, tag="payload-lost"):
    """No replica and no shard has the file of an earlier release. The release stays charged."""

    generation: Count
    index: Count

    def list_lookup_keys(self) -> tuple[str, ...]:
        return (format_loss_key(self.generation, self.index),)


class BranchSpendEntry(Entry, frozen=True, kw_only=True, tag="branch-spend"):
    """Adds to the lifetime spend the releases of an ended generation that appeared after its end."""

    charge: BranchCharge


class CommandEntry(Entry, frozen=True, kw_only=True, tag="command"):
    """An owner-signed `Command`. The leaf's payload is the plan that it approves, if any."""

    command: str

    def parse_command(self) -> Command:
        """Return the command. `SiteLedger` has checked the signature of any entry that it applied."""
        return parse_statement(self.command, Command).body

    def list_lookup_keys(self) -> tuple[str, ...]:
        plan_keys = (format_plan_key(self.payload_sha256),) if self.payload_sha256 else ()
        return (format_command_key(self.parse_command().sequence), *plan_keys)


class StopEntry(Entry, frozen=True, kw_only=True, tag="stop"):
    """A pause without the owner's signature. Only a resume that names `stop_id` ends it."""

    stop_id: StopId
    requester: StopRole  # A releaser requests only the repetition of a stop that the gate has lost.

    def list_lookup_keys(self) -> tuple[str, ...]:
        return (format_stop_key(self.stop_id),)


class PeriodEntry(Entry, frozen=True, kw_only=True, tag="period"):
    """The opening of the period that contains `time`, which the cosignatures on `checkpoint` prove."""

    checkpoint: str
