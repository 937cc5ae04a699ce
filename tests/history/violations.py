"""The kinds of violation, and the promise that each one breaks."""

import contextlib
import enum
from collections.abc import Iterator
from dataclasses import dataclass, field

import msgspec


class Kind(enum.Enum):
    UNLOGGED = "P1: data left the site, or reached the mirror, without a witnessed log entry"
    UNAUTHORISED = "P1: a log entry lacks the owner's approval"
    RENOISED = "P2: one release has two different payloads"
    DOUBLE_CHARGED = "P2: one release was charged twice, or a refused one was charged"
    OVER_CAP = "P2: spend exceeds the cap, a charge is too small, or a period opened early"
    FORK = "P3: a signed tree head is not a prefix of the final log"
    LOST = "P3: an acknowledged entry is not in the final log"
    WRONG_REPORT = "P3: a client's result disagrees with the log"
    DOUBLE_MERGED = "P4: a release was used twice"
    WRONG_LINEAGE = "P4: a model version does not list exactly the logged releases that it used"
    SENT_WITHOUT_QUORUM = "P5: a release was sent or acknowledged without a gate quorum"
    ROLLBACK = "P5: a view moved backwards, or missed an earlier delivery while a quorum was up"
    OPEN_SCHEMA = "P6: a message or entry is outside the closed schema"
    LEAK = "P6: a canary or an exact total left the site"
    UNDELIVERED = "P7: a charged release was not delivered"
    STALLED = "P7: a call made no progress while a healthy quorum of every group was reachable"
    INCOMPLETE = "the history lacks a record that the checks need"


@dataclass(frozen=True)
class Violation:
    kind: Kind
    site: str
    detail: str

    def __str__(self) -> str:
        return f"{self.site or 'vendor'}: {self.kind.name} ({self.kind.value}): {self.detail}"


@dataclass
class ViolationList:
    site: str
    items: list[Violation] = field(default_factory=list)

    def add(self, kind: Kind, detail: str) -> None:
        self.items.append(Violation(kind, self.site, detail))

    @contextlib.contextmanager
    def catch_invalid_data(self, kind: Kind, subject: str) -> Iterator[None]:
        """Report a parse or signature error in the block as a violation of `kind`."""
        try:
            yield
        except (ValueError, msgspec.DecodeError) as error:
            self.add(kind, f"{subject}: {error}")
