"""The production clients of a site and of the vendor, and the record of what they were told."""

import asyncio
import contextlib
import datetime
import tempfile
from collections import Counter, defaultdict
from dataclasses import dataclass, field
from pathlib import Path

import msgspec
from msgspec.structs import replace

from egressgate.aggregator.results import VersionResult
from egressgate.aggregator.session import Session
from egressgate.aggregator.versions import merge_releases
from egressgate.api import gate
from egressgate.api.log import CHANGE_ROSTER, Empty, RosterChange
from egressgate.api.stop import STOP
from egressgate.audit.auditor import Auditor
from egressgate.audit.config import AuditorConfig
from egressgate.audit.reports.report import AuditReport
from egressgate.errors import ConflictError, InputError, RefusedError, UnavailableError
from egressgate.ledger.commands import Action, Pause, Resume, Withdraw
from egressgate.ledger.period import convert_to_date
from egressgate.ledger.site_ledger import SiteLedger
from egressgate.privacy.payload import encode_grid_values
from egressgate.releaser.client import ReleaseClient
from egressgate.releaser.config import ReleaserConfig
from egressgate.releaser.reports import ReleaseReport
from egressgate.releaser.sending.totals_sender import needs_chunks
from egressgate.storage.files import write_file
from egressgate.transport.group_client import GroupClient
from egressgate.transport.interfaces import PeerIdentity
from egressgate.transport.rpc import call_endpoint
from tests.simulation.outcome import ViolationError
from tests.simulation.runtime.loop import get_loop_seconds
from tests.simulation.system.deployment import BUDGET, PLAN, UNUSED_PATH, UNUSED_TLS, Deployment, LogGroup
from tests.simulation.system.recorder import parse_claim

# A short timeout is a client that crashes: the servers must finish its work unprompted.
TIMEOUTS_SECONDS = (0.01, 0.5, 3.0, 8.0)
HEALED_TIMEOUT_SECONDS = 120.0


@dataclass
class ClientHistory:
    releases: dict[str, list[tuple[int, str]]] = field(default_factory=lambda: defaultdict(list))
    entries: dict[str, list[tuple[int, bytes]]] = field(default_factory=lambda: defaultdict(list))
    merges: list[tuple[VersionResult, float]] = field(default_factory=list)  # With the time of the call.
    # By site, the times of the call and of the reply.
    stops: dict[str, list[tuple[float, float]]] = field(default_factory=lambda: defaultdict(list))
    signing_times: dict[str, float] = field(default_factory=dict)  # By command note.
    counts: Counter[str] = field(default_factory=Counter)


def create_auditor(deployment: Deployment, site: LogGroup, cleanup: contextlib.ExitStack) -> Auditor:
    """The auditor alone keeps its state in real files. No fault is injected into them."""
    world, directory = deployment.world, Path(cleanup.enter_context(tempfile.TemporaryDirectory()))
    config = AuditorConfig(
        site=site.name,
        gate_urls=site.urls,
        tls=UNUSED_TLS,
        trust_file=directory / "trust.toml",
        key_file=directory / "auditor.key",
        state_directory=directory / "state",
        model_log_urls=deployment.model_log.urls,
        cross_check_interval_seconds=1.0,
    )
    config.trust_file.write_bytes(msgspec.toml.encode(deployment.get_trust(site)))
    write_file(config.key_file, site.auditor_key.encode().encode(), is_secret=True)
    http = world.create_client(f"{site.name}-auditor", PeerIdentity("auditor", "auditor"))
    return cleanup.enter_context(contextlib.closing(Auditor(config, http, http, world.create_generator())))


class SiteClients:
    def __init__(
        self, deployment: Deployment, site: LogGroup, history: ClientHistory, cleanup: contextlib.ExitStack
    ) -> None:
        self.site = site
        self._history = history
        self._world = world = deployment.world
        self._random = world.create_generator()
        self._acknowledged_size = 0
        self._owner_http = world.create_client(f"{site.name}-owner", PeerIdentity("owner", "owner"))
        self.owner = GroupClient(self._owner_http, site.urls)
        releaser_http = world.create_client(f"{site.name}-releaser", PeerIdentity("releaser", "releaser"))
        self._releaser = ReleaseClient(
            ReleaserConfig(site=site.name, gate_urls=site.urls, tls=UNUSED_TLS, trust_file=UNUSED_PATH),
            http=releaser_http,
            trust=deployment.get_trust(site),
            random_source=world.create_generator(),
        )

        self._deployment = deployment
        self.auditor = create_auditor(deployment, site, cleanup)

    def get_today(self) -> datetime.date:
        return convert_to_date(int(self._world.get_time_seconds()))

    async def release_window(
        self, window: datetime.date, queries: list[str], timeout_seconds: float, wait_for: str | None = None
    ) -> ReleaseReport:
        """Submit new random totals, so that every retry of a key also has changed input."""
        sizes = {"tasks": 1, "update": 4}
        totals = {
            query: encode_grid_values(
                [self._random.randrange(2**38, 2**39) // sizes[query] for _ in range(sizes[query])]
            )
            for query in queries
        }
        for query, payload in totals.items():
            self._deployment.submitted_totals[window.isoformat(), query].append(payload)
        wait_for = wait_for or self._random.choice(("logged", "delivered"))
        if needs_chunks(totals) and self._random.random() < 0.5:
            await self._prepare_totals(totals, window, timeout_seconds)
        report = await self._releaser.submit_totals(
            PLAN, totals, window, wait_for=wait_for, timeout_seconds=timeout_seconds
        )
        for release in report.releases:
            self._history.counts[
                "retried releases" if release.duplicate else f"{release.status} replies"
            ] += 1
            if release.index is not None:
                self._history.releases[self.site.name].append((release.index, release.payload_sha256))
                self._acknowledged_size = max(self._acknowledged_size, release.index + 1)
        return report

    async def _prepare_totals(
        self, totals: dict[str, bytes], window: datetime.date, lead_seconds: float
    ) -> None:
        """Sometimes the day changes afterwards, and then the prepared totals must never leave."""
        if has_changed := self._random.random() < 0.25:
            totals = {query: encode_grid_values([2**41] * (len(data) // 8)) for query, data in totals.items()}
        lead_seconds *= self._random.choice((0.01, 0.1, 1))
        with contextlib.suppress(UnavailableError, TimeoutError):
            async with asyncio.timeout(lead_seconds):
                await self._releaser.prepare_totals(PLAN, totals, window, lead_seconds)
                self._history.counts["abandoned preparations" if has_changed else "preparations"] += 1
                await asyncio.sleep(lead_seconds)

    async def release_random_window(self) -> None:
        window = self.get_today() - datetime.timedelta(days=self._random.choice((0, 0, 1, 2, 9, 20)))
        queries = self._random.choice((["tasks", "update"], ["tasks", "update"], ["tasks"], ["update"]))
        try:
            await self.release_window(window, queries, self._random.choice(TIMEOUTS_SECONDS))
        except InputError as error:
            # The simulated time skips whole days, and a gate may still be finishing a round from before.
            if "is in the future" not in str(error):
                raise

    async def fetch_ledger(self, timeout_seconds: float) -> SiteLedger:
        return (await self.owner.call(gate.GET_POLICY, Empty(), timeout_seconds)).ledger

    async def sign_action(self, action: Action, timeout_seconds: float) -> str:
        ledger = await self.fetch_ledger(timeout_seconds)
        if isinstance(action, Resume):
            action = Resume(stop_id=ledger.stop_id)
        note = ledger.build_command(action).sign_note(self.site.owner_key)
        self._history.signing_times[note] = get_loop_seconds()
        return note

    async def submit_action(self, action: Action, timeout_seconds: float) -> None:
        await self.submit_note(await self.sign_action(action, timeout_seconds), timeout_seconds)

    async def submit_note(self, note: str, timeout_seconds: float) -> None:
        request = gate.CommandRequest(command=note)
        acknowledgement = await self.owner.call(gate.SUBMIT_COMMAND, request, timeout_seconds)
        self._history.entries[self.site.name].append((acknowledgement.index, acknowledgement.entry))

    async def resume_releases(self) -> None:
        """Take the next sequence number, so that no pause that is still in flight can be logged later."""
        try:
            with contextlib.suppress(ConflictError):
                await self.submit_action(Withdraw(queries=("unused",)), HEALED_TIMEOUT_SECONDS)
        except UnavailableError as error:  # A withdrawal waits for its delivery.
            raise ViolationError("P7-undelivered", f"{self.site.name} after healing: {error}") from error
        if (await self.fetch_ledger(HEALED_TIMEOUT_SECONDS)).is_paused:
            for action in (Pause(), Resume()):  # The pause replaces any stop, or waits for its entry.
                await self.submit_action(action, HEALED_TIMEOUT_SECONDS)

    async def stop_releases(self) -> None:
        """Stop beside a release, replay a resume that was signed earlier, release again, and then resume."""
        timeout_seconds = self._random.choice(TIMEOUTS_SECONDS[1:])
        with contextlib.suppress(UnavailableError, ConflictError, RefusedError):
            earlier_resume = await self.sign_action(Resume(), timeout_seconds)
            release = asyncio.create_task(self.release_random_window())
            try:
                await asyncio.sleep(self._random.uniform(1e-6, 0.002))
                start_seconds = get_loop_seconds()
                await self.owner.call(STOP, Empty(), timeout_seconds)
                self._history.stops[self.site.name].append((start_seconds, get_loop_seconds()))
                self._history.counts["stops"] += 1
            finally:
                await release
            with contextlib.suppress(ConflictError, RefusedError):
                await self.submit_note(earlier_resume, timeout_seconds)
            await self.release_random_window()
            for action in (Pause(), Resume()):
                await self.submit_action(action, timeout_seconds)

    async def poll_auditor(self) -> None:
        """Every party is honest, so the auditor may report lag but never a violation."""
        with contextlib.suppress(UnavailableError):
            status = await self.auditor.poll(timeout_seconds=1.0)
            if status.state not in ("ok", "lagging"):
                raise ViolationError("P3-false-alarm", f"{status}")

    async def run_audit(self, timeout_seconds: float | None = None, keeps_state: bool = False) -> AuditReport:
        """No verdict is "violated", and "proven" covers everything that was acknowledged before the call."""
        history = self._history
        indexes = [
            index for index, _ in (*history.releases[self.site.name], *history.entries[self.site.name])
        ]
        expected_size = max(indexes, default=-1) + 1
        expected_version = max((result.version for result, _ in history.merges), default=0)
        with contextlib.ExitStack() as cleanup:
            # In a first audit, no stored copy makes up for a stale source.
            is_first_audit = not keeps_state and self._random.random() < 0.5
            auditor = create_auditor(self._deployment, self.site, cleanup) if is_first_audit else self.auditor
            report = await auditor.run_audit(timeout_seconds or self._random.choice(TIMEOUTS_SECONDS[:3]))
        history.counts[f"{report.verdict} audits"] += 1
        if report.exit_code not in (0, UnavailableError.exit_code):
            raise ViolationError("P3-false-alarm", f"{report.violations}")
        if report.ok and (report.tree_size < expected_size or len(report.versions) < expected_version):
            detail = f"size {report.tree_size} and {len(report.versions)} versions"
            raise ViolationError("P3-false-proof", f"{detail}, after {expected_size} and {expected_version}")
        return report

    async def require_clean_audit(self, tree_size: int, model_version: int) -> None:
        await self.auditor.run_audit(HEALED_TIMEOUT_SECONDS)
        status = await self.auditor.poll(HEALED_TIMEOUT_SECONDS)
        summary = (status.state, status.tree_size, status.delivered_size, status.model_version)
        if summary != ("ok", tree_size, tree_size, model_version):
            raise ViolationError("P3-false-alarm", f"after healing, with {tree_size} entries: {status}")

    async def change_policy(self) -> None:
        budget = replace(BUDGET, epsilon=self._random.choice(("4", "8", "12")))
        actions = self._random.choice(((Pause(), Resume()), (budget,), (Withdraw(queries=("update",)),)))
        for action in actions:
            with contextlib.suppress(UnavailableError, ConflictError, RefusedError):
                await self.submit_action(action, self._random.choice(TIMEOUTS_SECONDS[1:]))

    async def change_roster(self) -> None:
        timeout_seconds = self._random.choice(TIMEOUTS_SECONDS[1:])
        with contextlib.suppress(UnavailableError):
            epoch = len((await self.fetch_ledger(timeout_seconds)).roster_notes)
            for note in self.site.chain.notes[epoch : epoch + 1]:
                acknowledgement = await self.owner.call(
                    CHANGE_ROSTER, RosterChange(roster=note), timeout_seconds
                )
                self._history.entries[self.site.name].append((acknowledgement.index, acknowledgement.entry))

    async def read_head(self) -> None:
        """Ask one replica. The recorder checks that its view never rolls back."""
        is_linearizable, expected_size = self._random.random() < 0.5, self._acknowledged_size
        url, request = self._random.choice(self.site.urls), gate.HeadRequest(is_linearizable=is_linearizable)
        with contextlib.suppress(UnavailableError):
            reply = await call_endpoint(self._owner_http, url, gate.READ_HEAD, request, TIMEOUTS_SECONDS[-1])
            size = parse_claim(reply.heads[-1].checkpoint).size if reply.heads else 0
            if is_linearizable and size < expected_size:
                raise ViolationError("P3-stale-read", f"{url} served size {size} after {expected_size}")
            if reply.halt_reason is not None:
                raise ViolationError("P7-halted", reply.halt_reason)


class OperatorClient:
    def __init__(self, deployment: Deployment, history: ClientHistory) -> None:
        self._deployment = deployment
        self._history = history
        self._random = deployment.world.create_generator()
        self.http = deployment.world.create_client("operator", PeerIdentity("operator", "operator"))

    def open_session(self, timeout_seconds: float) -> Session:
        model_log, sites = self._deployment.model_log, self._deployment.sites
        enrolments = {site.enrolment.slot: site.enrolment for site in sites}
        return Session(
            self.http,
            model_log.chain.anchor,
            model_log.urls,
            lambda: enrolments,
            timeout_seconds,
            self._random,
            load_enrolment_notes=lambda: {
                site.enrolment.origin: site.chain.roster.enrolment for site in sites
            },
        )

    async def merge_version(self, label: str, timeout_seconds: float) -> VersionResult:
        start_seconds = get_loop_seconds()
        result = await merge_releases(self.open_session(timeout_seconds), label)
        self._history.merges.append((result, start_seconds))
        return result

    async def merge_random_version(self) -> None:
        """Use one of two labels for the next version, so that both retries and rival merges occur."""
        label = f"version-{len(self._history.merges)}-{self._random.randrange(2)}"
        with contextlib.suppress(UnavailableError):
            await self.merge_version(label, self._random.choice(TIMEOUTS_SECONDS))
