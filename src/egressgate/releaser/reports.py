"""What the releaser reports. `egressgate release --json` prints these structs."""

import datetime
import reprlib
from typing import Literal

import msgspec

from egressgate.errors import RefusedError, UnavailableError
from egressgate.releaser.results import Diagnostics

ReleaseStatus = Literal["delivered", "logged", "lost", "pending", "refused", "unconfirmed"]
DECLINED_REASON = (
    "the vendor has removed this site and declined the payload, so the release is charged and never merged"
)


class Release(msgspec.Struct, frozen=True, kw_only=True):
    """One query's result. The fields from `index` to `values` are set only after the proof was verified."""

    query: str
    status: ReleaseStatus
    # True if the key already had a release: this is the original, and the input was not used.
    # None if that is unknown, because it was logged during the call and the gate was then refilled.
    duplicate: bool | None = False
    index: int | None = None
    payload_sha256: str | None = None
    rho: int | None = None  # In units of 1e-12.
    sigma: float | None = None  # In the query's own units, like `values`.
    values: list[float] | None = (
        None  # Also None for a query with `tensors`, and if a file's download failed.
    )
    reason: str | None = None

    def __repr__(self) -> str:
        """Abbreviate `values`: `asyncio.run` formats its result, and a million floats take seconds."""
        fields = (
            f"{name}={reprlib.repr(value) if name == 'values' else repr(value)}"
            for name, value in msgspec.structs.asdict(self).items()
        )
        return f"Release({', '.join(fields)})"


class ReleaseReport(msgspec.Struct, frozen=True, kw_only=True):
    site: str
    window: datetime.date
    releases: list[Release]  # In plan order.
    warnings: list[str] = []
    diagnostics: Diagnostics | None = None

    @property
    def exit_code(self) -> int:
        """0 if everything was delivered or erased, 75 if anything is unfinished, and otherwise 3."""
        statuses = {release.status for release in self.releases}
        if statuses & {"pending", "logged"}:
            return UnavailableError.exit_code
        return RefusedError.exit_code if statuses & {"refused", "lost"} else 0


class Estimate(msgspec.Struct, frozen=True, kw_only=True):
    """What a release of one query would do now. `rho` and `sigma` are set if it would be charged."""

    query: str
    status: Literal["admissible", "duplicate", "refused"]
    rho: int | None = None
    sigma: float | None = None
    reason: str | None = None


class DryRunReport(msgspec.Struct, frozen=True, kw_only=True):
    site: str
    window: datetime.date
    dry_run: Literal[True] = True
    estimates: list[Estimate]
    rho: int  # The total charge.
    rho_remaining: int  # In the period, before this charge.
    warnings: list[str]
    diagnostics: Diagnostics

    @property
    def exit_code(self) -> int:
        return RefusedError.exit_code if any(item.status == "refused" for item in self.estimates) else 0
