"""The history format: JSON lines, one file for each recording process, optionally compressed with xz.

The first line of a file is a `Header`. Times are POSIX seconds from the recording machine's real clock.
Bytes are stored as Latin-1 strings, so that xz matches an entry in a delivery with the same entry in a log.
"""

import datetime
import zlib
from collections.abc import Iterable, Sequence
from typing import Any, Literal

import msgspec

FORMAT_VERSION = 1

# The `site` of events that belong to the vendor.
VENDOR = ""

PeerRole = Literal["witness", "shard", "unknown"]


def encode_body(body: bytes) -> str:
    return body.decode("latin-1")


def decode_body(text: str) -> bytes:
    return text.encode("latin-1")


def inflate_body(headers: Iterable[Sequence[str]], body: bytes) -> bytes:
    """Return a request's body without its content coding."""
    if ("content-encoding", "deflate") not in map(tuple, headers):
        return body
    try:
        return zlib.decompress(body)
    except zlib.error as error:
        raise ValueError(f"the body is not a zlib stream: {error}") from None


class Header(msgspec.Struct, forbid_unknown_fields=True):
    history_format: int


class Event(msgspec.Struct, tag=True):
    site: str


class Anchor(msgspec.Struct):
    """One table of trust.toml."""

    origin: str
    owner_key: str


class Trust(Event):
    """The site's trust.toml. Every site in a history needs one."""

    site_log: Anchor
    model_log: Anchor


class Secrets(Event):
    """Strings and exact totals that were planted in the site's outcomes and must never leave it."""

    canaries: list[str]
    totals: list[int]


class QuorumLoss(Event):
    """Throughout this interval, no majority of the site's gate replicas could communicate."""

    started_at: float
    ended_at: float


class FileDeletion(Event):
    """The test has deleted every copy of some payload files, so the site may log their loss."""


class Stop(Event):
    """From the acknowledgement of the owner's `policy pause` to the invocation of `policy resume`."""

    started_at: float
    ended_at: float


class NodeFault(Event):
    """The nodes at `urls` were down, slow, cut off or had a wrong clock. The `site` is `VENDOR`.

    An injector may record one fault twice, with its planned and its actual end.
    """

    kind: str
    urls: list[str]
    started_at: float
    ended_at: float
    is_reboot: bool = False  # The nodes returned unverified: after a power loss, or with another disk.


class Dependencies(Event):
    """The members' URLs of each group whose quorum a release needs, and of those that only an audit needs."""

    release_groups: list[list[str]]
    audit_groups: list[list[str]]
    # For each release group, the epochs of the rosters that name it. If this is empty, all rosters do.
    release_group_epochs: list[list[int]] = []


class ScheduledDay(Event):
    """A day was marked complete for `releaser serve`, whose schedule may add `max_delay_seconds`."""

    window: str
    queries: list[str]
    marked_at: float
    max_delay_seconds: float
    expected_counts: dict[str, int] = {}  # The exact total of each count query, if it is known.


class Withdrawal(Event):
    """The owner's `policy withdraw` of all queries of these windows succeeded."""

    first_window: datetime.date
    last_window: datetime.date
    acknowledged_at: float
    is_erasure: bool = False  # The command was `policy erase`.


class ClientFailure(Event):
    """A client raised an error other than a timeout or a refusal, such as a failed verification."""

    detail: str


class Call(Event):
    invoked_at: float
    completed_at: float


class ReleaseRow(msgspec.Struct, omit_defaults=True):
    query: str
    status: Literal["delivered", "logged", "lost", "pending", "refused", "unconfirmed"]
    duplicate: bool | None = None
    index: int | None = None
    payload_sha256: str | None = None
    rho: int | None = None
    sigma: float | None = None
    values: list[float] | None = None
    reason: str | None = None

    @property
    def is_acknowledged(self) -> bool:
        return self.status in ("delivered", "logged", "lost", "unconfirmed")


class ReleaseCall(Call):
    """One `egressgate release`. A call that returned no result has a pending row for each query."""

    window: str
    releases: list[ReleaseRow]


class AuditRow(msgspec.Struct):
    index: int
    window: str
    query: str
    payload_sha256: str
    rho: int
    delivered_at: Any
    model_version: int | None
    usage: str | None = None


class AuditPeriod(msgspec.Struct):
    rho_cap: int
    rho_spent: int


class AuditCall(Call):
    """One `egressgate audit`. `changed_releases` omits rows equal to those of the previous report."""

    is_quorum_up: bool
    ok: bool  # The verdict is "proven".
    violations: list[Any]
    tree_size: int
    root_hash: str | None  # None if the audit verified no entry.
    periods: list[AuditPeriod]
    release_count: int
    changed_releases: list[AuditRow]
    exit_code: int = 0
    warnings: list[Any] = []
    version_count: int | None = None  # None in a history that did not record it.


class MergeCall(Call):
    """One `egressgate model merge` that returned a version."""

    is_quorum_up: bool
    version: int
    label: str
    release_count: int
    model_sha256: str


class Exchange(Call):
    """One request that left the site through the recording proxy. `status` is null without a response."""

    sender: str
    peer: str
    peer_role: PeerRole
    method: str
    path: str
    headers: list[tuple[str, str]]
    body: str
    status: int | None
    response_body: str
    is_deferred: bool = False  # The server sent heartbeats before its response.


class CheckpointRead(Event):
    """A checkpoint of the site's log, as the replica or witness `source` served it."""

    source: str
    checkpoint: str


class FinalLog(Event):
    """One generation of the site's log, read in full after the last call. Leaves are (entry, payload)."""

    source: Literal["gate", "mirror"]
    generation: int
    checkpoint: str | None
    leaves: list[tuple[str, str]]
    files: dict[int, str] = msgspec.field(default_factory=dict)  # The gate's, by index, except lost ones.


class LineageItem(msgspec.Struct):
    entry: bytes
    manifest: bytes | None
    record: bytes | None
    proof: list[bytes]


class FinalLineage(Event):
    """The model log as it was served to this site after the last merge."""

    checkpoint: str
    items: list[LineageItem]


AnyEvent = (
    Trust
    | Secrets
    | QuorumLoss
    | FileDeletion
    | Stop
    | NodeFault
    | Dependencies
    | ScheduledDay
    | Withdrawal
    | ClientFailure
    | ReleaseCall
    | AuditCall
    | MergeCall
    | Exchange
    | CheckpointRead
    | FinalLog
    | FinalLineage
)
