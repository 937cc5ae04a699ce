"""What an audit concludes: its state, the findings behind it, and each party's view of the logs."""

from typing import Literal

import msgspec

from egressgate.errors import VerificationError

# In increasing order of severity.
AuditState = Literal["ok", "lagging", "upgrade-needed", "violation"]
Verdict = Literal["proven", "incomplete", "violated"]
LogName = Literal["site", "model"]


class Finding(msgspec.Struct, frozen=True):
    check: str  # The stable name of the check.
    detail: str
    evidence_file: str | None = None

    @classmethod
    def from_error(cls, error: VerificationError, source: str) -> "Finding":
        return cls(error.check, f"{source}: {error.detail}")


class View(msgspec.Struct, frozen=True, kw_only=True):
    """What one party last showed of one log. `size` is None if it showed nothing verifiable."""

    log: LogName
    role: Literal["gate", "shard", "model-log", "witness"]
    name: str
    size: int | None = None
    detail: str | None = None  # Why the view is missing or incomplete.


class PendingProposal(msgspec.Struct, frozen=True):
    """A proposal of the vendor that the site has not accepted. It is not a finding."""

    kind: Literal["plan", "services", "vendor-key", "authority"]
    sha256: str
    changes: list[str]
    command: str  # The owner's next step.


class Coverage(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """Whether the verified copies are complete. What a copy that is not current lacks is unknown."""

    is_site_log_current: bool = False
    is_model_log_current: bool = False
    unread_entry_count: int = 0  # Entries of both logs that provably exist, and that the copies lack.


class Assessment(msgspec.Struct, kw_only=True):
    """Findings by consequence. Only `warnings` and `acknowledged` leave the state unchanged."""

    violations: list[Finding] = []
    upgrades: list[Finding] = []
    lags: list[Finding] = []  # A view is old or missing, and nothing contradicts the verified copy.
    warnings: list[Finding] = []
    acknowledged: list[Finding] = []  # Former warnings that the owner has signed for.
    views: list[View] = []

    @property
    def state(self) -> AuditState:
        if self.violations:
            return "violation"
        if self.upgrades:
            return "upgrade-needed"
        return "lagging" if self.lags else "ok"

    def require_coverage(self, coverage: Coverage) -> None:
        """Make the state `lagging` if it is `ok` without both logs current. No finding is not yet a proof."""
        is_current = {"site": coverage.is_site_log_current, "model": coverage.is_model_log_current}
        if self.state == "ok":
            self.lags += [
                Finding("unfinished", f"no quorums have confirmed that the {name} log is current")
                for name in is_current
                if not is_current[name]
            ]

    def list_warnings(self) -> list[Finding]:
        """Return every finding that is not a violation, the most severe first."""
        return self.upgrades + self.lags + self.warnings

    def merge(self, other: "Assessment") -> None:
        for field in self.__struct_fields__:
            items = getattr(self, field)
            items += [item for item in getattr(other, field) if item not in items]
