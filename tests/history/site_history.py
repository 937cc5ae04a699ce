"""One site's events, indexed against its final log."""

import itertools
import math
from collections import defaultdict
from collections.abc import Iterable
from typing import TypeVar

from tests.history.events import Event, FinalLog, QuorumLoss, ReleaseCall, Stop, Trust, decode_body
from tests.history.formats import Checkpoint
from tests.history.site_log import LoggedRelease, SiteLog
from tests.history.violations import Kind, ViolationList

E = TypeVar("E", bound=Event)
K = TypeVar("K")

# A release's window and query name.
Key = tuple[str, str]


def decode_leaves(log: FinalLog) -> list[tuple[bytes, bytes]]:
    return [(decode_body(entry), decode_body(payload)) for entry, payload in log.leaves]


class SiteHistory:
    def __init__(
        self, events: Iterable[Event], max_clock_offset_seconds: float, violations: ViolationList
    ) -> None:
        """Raise ValueError if `events` lack the site's trust anchors or a final gate log with a roster."""
        self.violations = violations
        self._max_clock_offset_seconds = max_clock_offset_seconds
        self._events: dict[type[Event], list[Event]] = defaultdict(list)
        for event in events:
            self._events[type(event)].append(event)
        gate_logs = {log.generation: log for log in self.list_events(FinalLog) if log.source == "gate"}
        if not self.list_events(Trust) or sorted(gate_logs) != list(range(len(gate_logs) or 1)):
            raise ValueError("expected a Trust event, and the gate's FinalLog of every generation")
        self.trust = self.list_events(Trust)[0]
        self.logs = [
            SiteLog(
                self.trust.site_log,
                decode_leaves(log),
                violations,
                {index: decode_body(data) for index, data in log.files.items()},
            )
            for _, log in sorted(gate_logs.items())
        ]
        if not all(log.rosters for log in self.logs):
            raise ValueError("a final log has no roster from the trusted owner")
        self.releases: dict[Key, LoggedRelease] = {}
        for release in (release for log in self.logs for release in log.releases):
            first = self.releases.setdefault(release.entry.key, release)
            if first is not release:
                detail = f"release {release.entry.key} is logged at {first.index} and {release.index}"
                violations.add(Kind.DOUBLE_CHARGED, detail)
        for earlier, later in itertools.combinations(self.logs, 2):
            if earlier.periods and later.reuses_budget(earlier.periods[-1]):
                violations.add(Kind.OVER_CAP, f"{later.origin} has a release in a period of {earlier.origin}")
        # When each key was first requested, and first reported to a releaser as logged and as delivered.
        self.requested_at: dict[Key, float] = {}
        self.acknowledged_at: dict[tuple[Key, str | None], float] = {}  # Also by payload digest.
        self.delivered_at: dict[Key, float] = {}
        self.sent_at: dict[Key, float] = {}  # When each key first left the site; set by `check_exchanges`.
        for call in self.list_events(ReleaseCall):
            for row in call.releases:
                store_minimum(self.requested_at, (call.window, row.query), call.invoked_at)
                if row.is_acknowledged:
                    store_minimum(
                        self.acknowledged_at,
                        ((call.window, row.query), row.payload_sha256),
                        call.completed_at,
                    )
                if row.status == "delivered":
                    store_minimum(self.delivered_at, (call.window, row.query), call.completed_at)

    def list_events(self, event_type: type[E]) -> list[E]:
        return self._events[event_type]  # type: ignore[return-value]

    def is_before(self, earlier: float, later: float) -> bool:
        """Return whether `earlier` precedes `later` whichever machines recorded them."""
        return earlier + self._max_clock_offset_seconds < later

    def find_log(self, origin: str) -> SiteLog:
        for log in self.logs:
            if log.origin == origin:
                return log
        raise ValueError(f"origin {origin!r} is not a log of this site")

    def is_declared_lost(self, generation: int, index: int) -> bool:
        """Return whether the owner gave up this entry by starting a successor log that names it."""
        for roster in self.logs[-1].rosters:
            if roster.generation == generation + 1 and roster.last_witnessed is not None:
                return self.logs[generation].tree.size <= index < roster.last_witnessed.size
        return False

    def check_tree_head(self, origin: str, size: int, root: bytes, subject: str) -> bool:
        """Require a prefix of the final log, and return whether it is one."""
        log = self.find_log(origin)
        if log.tree.has_prefix(size, root):
            return True
        if size <= log.tree.size:
            self.violations.add(Kind.FORK, f"{subject} has another root at size {size}")
        elif not self.is_declared_lost(self.logs.index(log), size - 1):
            self.violations.add(Kind.LOST, f"{subject} has size {size}; the final log has {log.tree.size}")
        return False

    def check_checkpoint(self, checkpoint: Checkpoint, subject: str) -> bool:
        return self.check_tree_head(checkpoint.origin, checkpoint.size, checkpoint.root, subject)

    def check_admission(self, key: Key, observed_at: float, subject: str) -> None:
        """A release first requested during a quorum loss or a stop must not be seen before that ends."""
        requested_at = self.requested_at.get(key, -math.inf)
        intervals: list[QuorumLoss | Stop] = [*self.list_events(QuorumLoss), *self.list_events(Stop)]
        for each in intervals:
            if self.is_before(each.started_at, requested_at) and self.is_before(observed_at, each.ended_at):
                kind = Kind.UNAUTHORISED if isinstance(each, Stop) else Kind.SENT_WITHOUT_QUORUM
                self.violations.add(kind, f"{subject} has release {key} during {each}")

    def find_missed_delivery(self, invoked_at: float, generation: int, size: int) -> Key | None:
        """Return a release delivered before `invoked_at` that lies beyond `size` entries of `generation`."""
        for release in reversed(self.logs[generation].releases):
            if release.index < size:
                break
            if self.is_before(self.delivered_at.get(release.entry.key, math.inf), invoked_at):
                return release.entry.key
        return None


def store_minimum(times: dict[K, float], key: K, time: float) -> None:
    times[key] = min(time, times.get(key, time))
