"""The simulators' own checks: states that they once reported wrongly, and defects that they once accepted."""

import asyncio
import datetime
import random
from types import SimpleNamespace
from unittest.mock import AsyncMock, patch

import pytest

from egressgate.gate import sequencer
from egressgate.ledger.commands import SetRetention
from egressgate.owner.recovery import command as recovery
from egressgate.owner.recovery.successor import draft_successor
from egressgate.raft.storage import ENTRY_FILE_NAME
from egressgate.shard.file_quorum import CompleteSizes, FileQuorum
from egressgate.signedlog.mirror_copy import CopyResult, MirrorCopier
from tests.simulation.admin.budget_check import Budget
from tests.simulation.admin.oracle import Oracle
from tests.simulation.admin.schedule import run_steps
from tests.simulation.admin.steps import parse_steps
from tests.simulation.outcome import ViolationError
from tests.simulation.runtime.disk import Drive
from tests.simulation.runtime.loop import run_simulation
from tests.simulation.system.file_schedule import FileSchedule, run_file_seed
from tests.simulation.system.recorder import SyncHistory

# They are not in `REGRESSION_CASES`, because each addition there changes the steps of a quarter of all seeds.
STEPS_BY_SEED = {
    6116879: "deploy own-witness; release 6; backup a; destroy-witnesses; restore a witnesses; "
    "restore empty gate shard-0",
    6107316: "down witnesses; retain 400; down shard-0 123; up witnesses; wait 1; backup a; release 0; "
    "backup b; restore a gate witnesses; up shard-0; set-witnesses 1; restore b witnesses",
    6103245: "down shard-0 123; release 0; restore empty gate; up shard-0; down shard-0 0; recover; "
    "remove-site",
    6106529: "backup a; down shard-0 123; release 0; restore a gate; up shard-0; down shard-0 0; remove-site",
    6104607: "deploy format-1; backup a; activate-format; erase 2 1; restore a gate witnesses shard-0 owner",
    9000174: "release 3; close; backup a; restore a shard-0 model-log",
    9001598: "deploy node-backup; backup a; down witnesses 12; rotate-auditor; restore a gate",
    9001763: "deploy node-backup; backup a; rotate-auditor; audit; restore a gate owner shard-0 witnesses; "
    "rotate-replicas 012",
    5100790: "deploy files; release 7; audit; down shard-0 0; erase 9 2; restore empty gate",
}


@pytest.mark.parametrize("seed", STEPS_BY_SEED)
def test_promises_hold_in_a_shrunk_sequence(seed: int) -> None:
    assert run_steps(seed, parse_steps(STEPS_BY_SEED[seed])).counts["commands with exit code 0"] > 0


def draft_without_retention(*arguments):
    draft = draft_successor(*arguments)
    return draft._replace(actions=[each for each in draft.actions if not isinstance(each[0], SetRetention)])


MUTATIONS_BY_CHECK = {
    "released-after-restore": (
        (sequencer, "is_restore_settled", lambda _: True),
        "deploy node-backup; backup a; restore a gate; wait 1; interrupt@11; release 4; wait 5",
    ),
    "retention-lost": (
        (recovery, "draft_successor", draft_without_retention),
        "retain 400; audit; backup a; down shard-0; retain 10; restore a gate",
    ),
    "log-forked": (
        (MirrorCopier, "copy_generation", AsyncMock(return_value=CopyResult())),
        "backup a; release 0; restore a gate",
    ),
}


@pytest.mark.parametrize("check", MUTATIONS_BY_CHECK)
def test_corrected_check_catches_a_planted_defect(check: str) -> None:
    patch_arguments, steps = MUTATIONS_BY_CHECK[check]
    run_steps(0, parse_steps(steps))
    with patch.object(*patch_arguments), pytest.raises(ViolationError, match=f"^{check}"):
        run_steps(0, parse_steps(steps))


def test_wait_for_repair_outlasts_damage_that_its_own_read_finds() -> None:
    assert run_file_seed(6009385).counts["release entries"] > 0


class NeedlessDeferralSchedule(FileSchedule):
    """Its only step merges while the shard calls a file missing that every replica has."""

    async def _run_step(self) -> list[asyncio.Task[None]]:
        site, confirm_sizes = self._sites[0], FileQuorum.confirm_sizes

        async def confirm_smaller_sizes(quorum: FileQuorum, snapshot, **options) -> dict[str, CompleteSizes]:
            sizes = await confirm_sizes(quorum, snapshot, **options)
            if site.site.origin in sizes:
                sizes[site.site.origin] = CompleteSizes(*[sizes[site.site.origin].majority - 1] * 2)
            return sizes

        if not self._history.releases:
            for window in (site.get_today() - datetime.timedelta(days=1), site.get_today()):
                await site.release_window(window, ["tasks", "update"], 30, "delivered")
            await asyncio.sleep(5)
            with patch.object(FileQuorum, "confirm_sizes", confirm_smaller_sizes):
                await self._operator.merge_version("first", 30)
        return []


def test_deferral_for_a_replicated_file_is_reported() -> None:
    with pytest.raises(ViolationError, match="needless-deferral"):
        run_file_seed(0, NeedlessDeferralSchedule)


def test_truncated_append_is_not_credited_at_the_next_sync() -> None:
    async def append_and_sync() -> list[float]:
        history = SyncHistory(SimpleNamespace(drive=(drive := Drive(random.Random(0)))))
        file = drive.attach_disk().open_file(ENTRY_FILE_NAME)
        file.append(b"kept, truncated")
        file.truncate(len(b"kept"))
        await file.sync()
        return [history.find_sync_time(content) for content in (b"kept", b"truncated")]

    kept_seconds, truncated_seconds = run_simulation(append_and_sync())
    assert kept_seconds < truncated_seconds == float("inf")


@pytest.mark.parametrize("is_loss_logged", [False, True])
def test_returned_file_is_excused_only_if_its_loss_was_logged_in_its_absence(is_loss_logged: bool) -> None:
    oracle = Oracle(Budget(1, "week"), lambda: 0.0)
    oracle.record_file(b"payload")
    oracle.record_remaining_files(set())
    (digest,) = oracle.destroyed_digests
    if is_loss_logged:
        oracle.record_logged_loss(digest)
    oracle.record_remaining_files({b"payload"})
    oracle.record_logged_loss(digest)
    assert bool(oracle.destroyed_digests) == is_loss_logged


def test_audit_that_retracts_a_delivery_is_reported() -> None:
    oracle = Oracle(Budget(1, "week"), lambda: 0.0)
    oracle.check_audited_deliveries([{"payload_sha256": "digest", "delivery": "delivered"}])
    with pytest.raises(ViolationError, match="delivery-retracted"):
        oracle.check_audited_deliveries([{"payload_sha256": "digest", "delivery": "lost"}])
