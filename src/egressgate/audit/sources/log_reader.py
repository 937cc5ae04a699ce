"""Follows a log's own replicas, and compares what they serve with what provably exists."""

import asyncio
import math
from abc import ABC, abstractmethod
from typing import ClassVar, Generic, Literal, TypeVar

from egressgate.audit.checks.log_copy import Copy, LogHistory, Position
from egressgate.audit.findings import Assessment, Finding, View
from egressgate.audit.sources.follower import LogFollower
from egressgate.audit.sources.peers import Peers, record_failure
from egressgate.audit.sources.witness_reader import WitnessReports, compare_witnesses
from egressgate.audit.store import AuditStore
from egressgate.errors import UnavailableError
from egressgate.transport.timing import CALL_TIMEOUT_SECONDS, STRAGGLER_SECONDS, draw_backoff_seconds

Head = TypeVar("Head")


class LogReader(ABC, Generic[Copy, Head]):
    role: ClassVar[Literal["gate", "model-log"]]

    def __init__(self, history: LogHistory[Copy], store: AuditStore, peers: Peers) -> None:
        self.history = history
        self.follower = LogFollower(history, store)
        self.has_quorum = False  # The last `refresh_view` was linearizable.
        self.is_reachable = False  # Some replica answered the last request for a head.
        self._store = store
        self._peers = peers
        self._follow_lock = asyncio.Lock()  # A poll and a cross-check extend the copy in turns.
        self._read_findings = Assessment()
        self._witness_findings = Assessment()
        self._has_witness_quorum = False  # It reported at the last `reconcile_witnesses`.
        self._quorum_finding: Finding | None = None
        self._last_head: Head | None = None
        self._served: Position = (0, 0)
        self._target: Position = (0, 0)  # What provably exists, so the replicas must serve it.

    @abstractmethod
    async def _read_head(self, is_linearizable: bool, timeout_seconds: float) -> Head: ...

    @abstractmethod
    async def _follow_head(self, head: Head, findings: Assessment, timeout_seconds: float) -> None:
        """Verify and store what `head` announces. Then set `_served`."""

    @property
    def is_current(self) -> bool:
        """Whether the copy reflects everything that the log acknowledged before the last `refresh_view`."""
        return self.has_quorum and self._read_findings.state == "ok" and self._served >= self._target

    @property
    def is_confirmed(self) -> bool:
        """Whether the copy is current by the word of both the log's quorum and its witnesses."""
        return self.is_current and self._has_witness_quorum

    @property
    def unread_entry_count(self) -> int:
        """How many entries provably exist that no party has served, so that a report omits them."""
        generation, size = self._target
        return size - self.history.get_size(generation) if self.history.position < self._target else 0

    async def poll_head(self, timeout_seconds: float) -> bool:
        """Ask one replica for its head, and follow it if it changed. Return whether anything did."""
        position = self.history.position  # A cross-check may extend the copy beyond the reply in flight.
        try:
            head = await self._read_head(False, timeout_seconds)
        except UnavailableError as error:
            self._record_outage(error)
            return True
        if head == self._last_head:
            return False
        self._target = max(self._target, position)
        await self._apply_head(head, timeout_seconds)
        return True

    async def refresh_view(self, timeout_seconds: float) -> None:
        """Follow the leader's head or, without a quorum, that of any verified replica."""
        try:
            head = await self._read_head(True, timeout_seconds)
            self.has_quorum, self._quorum_finding = True, None
        except UnavailableError as quorum_error:
            self.has_quorum = False
            self._quorum_finding = Finding("no-quorum", f"the {self.role} has no leader: {quorum_error}")
            try:
                head = await self._read_head(False, min(timeout_seconds, CALL_TIMEOUT_SECONDS))
            except UnavailableError as error:
                self._record_outage(error)
                return
        await self._apply_head(head, timeout_seconds)

    async def wait_for_position(
        self, position: Position, timeout_seconds: float, max_wait_seconds: float = math.inf
    ) -> None:
        """Refresh until the replicas serve `position` or lose their quorum, for up to `timeout_seconds`.

        `max_wait_seconds` shortens that time, but not the timeout of each request.
        """
        loop = asyncio.get_running_loop()
        deadline = loop.time() + min(timeout_seconds, max_wait_seconds)
        failure_count = 0
        while self._served < position and self.has_quorum and not self._is_unreadable():
            if failure_count:
                await asyncio.sleep(draw_backoff_seconds(failure_count, self._peers.random))
            is_last_attempt = loop.time() >= deadline
            await self.refresh_view(timeout_seconds)
            if is_last_attempt:
                return
            failure_count += 1

    async def reconcile_witnesses(self, reports: WitnessReports | None, timeout_seconds: float) -> None:
        """Wait for the replicas to serve everything that `reports` and the state directory prove to exist.

        A gap that remains is lag, however long it lasts. Witnesses cosign a checkpoint before the replicas
        store it, so a log that cannot receive their replies looks the same as one that hides entries.
        """
        self._target = self._compare_witnesses(reports)
        if self._has_witness_quorum:  # Without one, a log cannot finish a checkpoint.
            await self.wait_for_position(self._target, timeout_seconds)
        elif reports is not None and (size := reports.find_claimed_size()):
            position = max(self._target, (reports.roster.generation, size))
            await self.wait_for_position(position, timeout_seconds)
        if reports is not None and (size := reports.find_largest_claim()):
            # A new checkpoint may have reached only a minority, whose unsigned claim gets a short wait.
            await self.wait_for_position(
                (reports.roster.generation, size), timeout_seconds, STRAGGLER_SECONDS
            )
        # The copy has grown since the first comparison, so more of the checkpoints can now be checked.
        self._target = min(self._target, self._compare_witnesses(reports))

    def assess_view(self) -> Assessment:
        assessment = Assessment()
        size = self._served[1] if self.is_reachable else None
        detail = None if self.is_reachable else "no replica answered"
        assessment.views.append(
            View(log=self.history.name, role=self.role, name=self.role, size=size, detail=detail)
        )
        assessment.merge(self._read_findings)
        assessment.merge(self._witness_findings)
        if self._quorum_finding is not None and self.is_reachable:
            assessment.lags.append(self._quorum_finding)
        known = _describe_position(self._target)
        if self.is_reachable and self._served < self._target and not self._is_unreadable():
            detail = (
                f"the {self.role} serves {_describe_position(self._served)}, but {known} are known to exist"
            )
            assessment.lags.append(Finding("stale-view", detail))
        if self.unread_entry_count:
            detail = (
                f"the {self.history.name} log has {known}, and the last {self.unread_entry_count} could not "
                "be read"
            )
            assessment.lags.append(Finding("unread-entries", detail))
        return assessment

    def _compare_witnesses(self, reports: WitnessReports | None) -> Position:
        """Return the largest position that is proven to exist."""
        self._witness_findings = compare_witnesses(reports, self.follower, self._store)
        self.follower.merge_stored_cosignatures()
        self._has_witness_quorum = reports is not None and not self._witness_findings.lags
        with record_failure(self._witness_findings, "a stored checkpoint", self._store):
            return self.follower.find_known_position()
        return self.history.position

    async def _apply_head(self, head: Head, timeout_seconds: float) -> None:
        findings = Assessment()
        async with self._follow_lock:
            self.is_reachable, self._last_head = True, None
            with record_failure(findings, self.role, self._store):
                await self._follow_head(head, findings, timeout_seconds)
        self._read_findings = findings
        # A head that failed verification is remembered too, so that polls do not download it again.
        if all(finding.check != "unavailable" for finding in findings.lags):
            self._last_head = head

    def _record_outage(self, error: UnavailableError) -> None:
        """Keep earlier violations: a server cannot clear one by going silent."""
        self.is_reachable, self._last_head = False, None
        self._read_findings.lags = [Finding("unavailable", f"{self.role}: {error}")]

    def _is_unreadable(self) -> bool:
        return bool(self._read_findings.violations or self._read_findings.upgrades)


def _describe_position(position: Position) -> str:
    generation, size = position
    return f"{size} entries" + (f" of generation {generation}" if generation else "")
