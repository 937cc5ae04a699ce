"""Candidates, their rollout and their decision, with the real auditor, across crashes and restores."""

import asyncio
import contextlib
import dataclasses
from collections.abc import Awaitable, Callable, Iterator
from typing import Any

import pytest

from egressgate.aggregator.candidates import (
    fetch_rollout,
    promote_candidate,
    reject_candidate,
    roll_out_candidate,
)
from egressgate.aggregator.inspection import fetch_model, list_versions, recompute_version
from egressgate.aggregator.session import Session
from egressgate.aggregator.versions import initialize_model, merge_releases, publish_model, revert_model
from egressgate.api import model_log, vendor
from egressgate.api.candidates import CHANGE_CANDIDATE, READ_ROLLOUT, CandidateChange
from egressgate.api.log import Empty
from egressgate.errors import (
    ActionNeededError,
    AuthorizationError,
    ConflictError,
    InputError,
    NotFoundError,
    UnavailableError,
    UpgradeNeededError,
)
from egressgate.lineage.candidates import VersionState
from egressgate.privacy.plan import decode_plan
from egressgate.transport.interfaces import Request
from tests.simulation.runtime.disk import EMPTY_BACKUP
from tests.simulation.system.clients import SiteClients
from tests.simulation.system.deployment import PLAN, Deployment
from tests.simulation.test_model_recovery import Operator, restore_hosts, start_with_one_version
from tests.simulation.test_system import simulate_deployment, wait_until_ready
from tests.unit.aggregator.vendor import intercept_requests

TIMEOUT_SECONDS = 60


@dataclasses.dataclass
class Trial:
    """Version 1 is stable, and version 2 is a candidate."""

    deployment: Deployment
    clients: SiteClients
    operator: Operator

    @property
    def session(self) -> Session:
        return self.operator.open_session(TIMEOUT_SECONDS)

    async def pull_version(self, version: int | None = None, *, is_candidate: bool = False) -> int:
        pull = self.clients.auditor.pull_model(version, TIMEOUT_SECONDS, is_candidate=is_candidate)
        return (await pull)[0].version

    async def roll_out(self) -> None:
        await roll_out_candidate(self.session, 2, [self.clients.site.name])

    async def list_states(self) -> list[VersionState]:
        return [version.state for version in await list_versions(self.session)]


def simulate_trial(scenario: Callable[[Trial], Awaitable[None]]) -> Any:
    async def start_trial(deployment: Deployment, clients: SiteClients) -> None:
        trial = Trial(deployment, clients, await start_with_one_version(deployment, clients))
        await clients.release_window(clients.get_today().replace(day=1), ["tasks", "update"], 30, "delivered")
        result = await merge_releases(trial.session, "second", is_candidate=True)
        assert (result.version, result.state, result.release_count) == (2, "candidate", 2)
        await scenario(trial)

    return simulate_deployment(start_trial)


@simulate_trial
async def test_only_a_rollout_or_a_promotion_makes_a_candidate_the_default(trial: Trial) -> None:
    assert (await trial.pull_version(), await trial.pull_version(is_candidate=True)) == (1, 2)
    assert await trial.pull_version(2) == 2
    assert await fetch_model(trial.session) == await fetch_model(trial.session, 1)
    await trial.roll_out()
    assert (await trial.pull_version(), await fetch_rollout(trial.session)) == (2, [trial.clients.site.name])
    await roll_out_candidate(trial.session, 2, [])
    assert (await trial.pull_version(), await fetch_rollout(trial.session)) == (1, [])
    await roll_out_candidate(trial.session, 2, iter([trial.clients.site.name]))
    assert await trial.pull_version() == 2
    for _ in range(2):
        assert (await promote_candidate(trial.session, 2)).state == "stable"
    assert (await trial.pull_version(), await trial.list_states()) == (2, ["stable", "stable"])
    with pytest.raises(NotFoundError, match="no undecided candidate"):
        await trial.pull_version(is_candidate=True)
    with pytest.raises(ConflictError, match=r"is promoted.*model revert 1"):
        await reject_candidate(trial.session, 2)
    assert (await merge_releases(trial.session, "second", is_candidate=True)).duplicate
    assert (await recompute_version(trial.session, 2)).summary.release_count == 2
    await revert_model(trial.session, "undo", 1)
    assert await trial.list_states() == ["stable"] * 3


@simulate_trial
async def test_rejection_adds_one_revert_and_the_audit_lists_what_the_candidate_used(trial: Trial) -> None:
    await trial.roll_out()
    results = [await reject_candidate(trial.session, 2) for _ in range(2)]
    assert [(each.version, each.parent_version, each.duplicate) for each in results] == [
        (3, 1, False),
        (3, 1, True),
    ]
    assert (await trial.pull_version(), await trial.list_states()) == (3, ["stable", "rejected", "stable"])
    for operation in (
        promote_candidate(trial.session, 2),
        trial.roll_out(),
        revert_model(trial.session, "undo", 2),
    ):
        with pytest.raises(ConflictError, match="version 2 is rejected"):
            await operation
    report = await trial.clients.run_audit(TIMEOUT_SECONDS)
    assert report.ok and [version.release_count for version in report.versions] == [2, 2, 0]
    assert (await recompute_version(trial.session, 3)).summary.kind == "revert"


@simulate_trial
async def test_every_other_new_version_waits_for_the_decision(trial: Trial) -> None:
    session, model = trial.session, await fetch_model(trial.session, 1)
    for operation in (
        merge_releases(session, "third"),
        merge_releases(session, "third", is_candidate=True),
        publish_model(session, "third", model, 2),
        initialize_model(session, "third", decode_plan(PLAN)),
        revert_model(session, "third", 1),
    ):
        with pytest.raises(ActionNeededError, match="model promote 2"):
            await operation
    with pytest.raises(ConflictError, match="other parameters"):
        await merge_releases(session, "second")
    with pytest.raises(ConflictError, match="version 1 was not logged as a candidate"):
        await promote_candidate(session, 1)
    with pytest.raises(NotFoundError, match="'absent'"):
        await roll_out_candidate(session, 2, ["absent"])
    assert await trial.list_states() == ["stable", "candidate"]


@simulate_trial
async def test_leader_refuses_a_version_whose_client_ignores_the_candidate(trial: Trial) -> None:
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr("egressgate.aggregator.version_attempt.check_next_role", lambda *_: None)
        with pytest.raises(ActionNeededError, match="model promote 2"):
            await merge_releases(trial.session, "third")


@simulate_deployment
async def test_first_version_is_never_a_candidate(deployment: Deployment, _clients: SiteClients) -> None:
    await wait_until_ready(deployment)
    with pytest.raises(InputError, match="model init"):
        await merge_releases(Operator(deployment).open_session(TIMEOUT_SECONDS), "first", is_candidate=True)


@simulate_trial
async def test_requests_of_release_0_6_get_no_undecided_or_rejected_version(trial: Trial) -> None:
    await trial.roll_out()
    await trial.pull_version()
    reader, notes = trial.clients.auditor._model, trial.clients.site.chain.notes[:1]
    calls = (
        (model_log.DESCRIBE_MODEL, model_log.ModelRequest(roster_notes=notes, version=2)),
        (
            model_log.READ_MODEL_CHUNKS,
            model_log.ModelChunksRequest(roster_notes=notes, version=2, start=0, end=1),
        ),
    )
    for description in ("an undecided candidate", "rejected"):
        for endpoint, request in calls:
            with pytest.raises(UpgradeNeededError, match=f"{description}.*--version 1"):
                await reader._call_signed(endpoint, request, TIMEOUT_SECONDS)
        await reject_candidate(trial.session, 2)


@simulate_trial
async def test_site_can_neither_read_nor_change_the_rollout(trial: Trial) -> None:
    await trial.roll_out()
    digest = (await list_versions(trial.session))[1].manifest_sha256
    change = CandidateChange(manifest_sha256=digest, state="stable")
    for endpoint, message in ((READ_ROLLOUT, Empty()), (CHANGE_CANDIDATE, change)):
        with pytest.raises(AuthorizationError):
            await trial.clients.auditor._model.client.call(endpoint, message, TIMEOUT_SECONDS)
    assert await trial.list_states() == ["stable", "candidate"]


@simulate_trial
async def test_interrupted_rejection_ends_the_rollout_and_can_be_finished(trial: Trial) -> None:
    async def refuse_submission(request: Request) -> None:
        if request.path == vendor.SUBMIT_VERSION.path:
            raise UnavailableError("the connection was lost")

    await trial.roll_out()
    with pytest.raises(UnavailableError, match="connection was lost"):
        await reject_candidate(intercept_requests(trial.session, refuse_submission), 2)
    assert (await trial.pull_version(), await trial.list_states()) == (1, ["stable", "rejected"])
    with pytest.raises(ActionNeededError, match="model reject 2` again"):
        await merge_releases(trial.session, "third")
    assert (await reject_candidate(trial.session, 2)).version == 3


@simulate_trial
async def test_one_of_two_concurrent_decisions_succeeds(trial: Trial) -> None:
    decisions = (promote_candidate(trial.session, 2), reject_candidate(trial.session, 2))
    failures = [
        isinstance(each, ConflictError) for each in await asyncio.gather(*decisions, return_exceptions=True)
    ]
    assert sorted(failures) == [False, True]
    assert (await trial.list_states())[1] == ("rejected" if failures[0] else "stable")


@simulate_trial
async def test_rollout_survives_a_failover_and_restarts_but_no_power_cut(trial: Trial) -> None:
    await trial.roll_out()
    hosts = trial.operator.hosts
    hosts[hosts[0].program.log.leader_id].kill_process()
    assert await trial.pull_version() == 2
    for host in hosts:
        host.start_process()
    assert await trial.pull_version() == 2
    for host in hosts:  # Monthly patches.
        host.cut_power()
        host.start_process()
        await wait_until_ready(trial.deployment)
    assert await trial.pull_version() == 2
    for host in hosts:
        host.cut_power()
        host.start_process()
    assert (await trial.pull_version(), await fetch_rollout(trial.session)) == (1, [])


@simulate_trial
async def test_snapshot_does_not_revive_a_replaced_rollout(trial: Trial) -> None:
    """No entry is lost, so the log does not halt, and nobody runs `model recover`."""
    await trial.roll_out()
    backups = trial.operator.take_backups()
    await roll_out_candidate(trial.session, 2, [])
    restore_hosts(trial.operator.hosts, backups)
    assert (await trial.pull_version(), await fetch_rollout(trial.session)) == (1, [])
    await trial.roll_out()
    assert await trial.pull_version() == 2


@simulate_trial
async def test_restored_log_never_advises_a_rejected_version(trial: Trial) -> None:
    await trial.roll_out()
    backups = trial.operator.take_backups()
    await reject_candidate(trial.session, 2)
    restore_hosts(trial.operator.hosts, backups)
    with contextlib.suppress(UnavailableError):
        assert await trial.pull_version() != 2
    await trial.operator.recover_log()
    assert (await trial.pull_version(), await trial.list_states()) == (3, ["stable", "rejected", "stable"])


@contextlib.contextmanager
def roll_back_log_and_mirror(trial: Trial) -> Iterator[None]:
    """Take disk snapshots before the block, and restore them after it."""
    hosts = trial.operator.hosts + trial.deployment.shard_hosts
    backups = [host.drive.take_backup() for host in hosts]
    yield
    restore_hosts(hosts, backups)


@simulate_trial
async def test_witnesses_show_a_rejection_that_the_log_and_its_mirror_lost(trial: Trial) -> None:
    await trial.roll_out()
    with roll_back_log_and_mirror(trial):
        await reject_candidate(trial.session, 2)
    for _ in range(2):  # The second pull finds a halted log.
        with pytest.raises(UnavailableError):
            await trial.pull_version()


@simulate_trial
async def test_snapshots_of_the_log_and_its_mirror_do_not_revive_a_rollout(trial: Trial) -> None:
    await trial.roll_out()
    with roll_back_log_and_mirror(trial):
        await roll_out_candidate(trial.session, 2, [])
    assert await trial.pull_version() == 1
    await trial.operator.recover_log()
    assert await trial.pull_version() == 1


@simulate_trial
async def test_emptied_log_knows_its_candidate_from_the_mirror(trial: Trial) -> None:
    await trial.roll_out()
    restore_hosts(trial.operator.hosts, [EMPTY_BACKUP] * 3)
    await trial.operator.recover_log()
    assert (await trial.pull_version(), await trial.list_states()) == (1, ["stable", "candidate"])
    await promote_candidate(trial.session, 2)
    assert await trial.pull_version() == 2
