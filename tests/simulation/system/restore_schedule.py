"""Beyond the fault bound: every replica of a site is restored at once, and the owner runs the recovery.

The log may then lose entries that no witness quorum saw, and replicas may serve an older view. What has left
the site must still hold: one payload for each key, no period over its cap, and one witnessed history.

A last phase restores the site once more, with every witness emptied and the shard down. The site may then
fork its log, but no second history may reach the shard.
"""

import asyncio
import contextlib
import datetime
import tempfile
from collections import Counter
from pathlib import Path
from unittest import mock

import msgspec

from egressgate.errors import ConflictError, RefusedError, UnavailableError
from egressgate.owner.archive import Archive, CommandCopy
from egressgate.owner.recovery import recover_log
from egressgate.owner.session import LogSession, fetch_policy
from egressgate.owner.signer import Signer, write_key_file
from egressgate.owner.stop import submit_resume
from egressgate.privacy.accounting import compute_rho_cap
from egressgate.signedlog.log import SignedLog
from egressgate.witness.registry import LogRegistry
from tests.simulation.outcome import RunSummary
from tests.simulation.runtime.disk import EMPTY_BACKUP
from tests.simulation.runtime.loop import get_loop_seconds
from tests.simulation.system.checks import compute_root, compute_week, require
from tests.simulation.system.clients import HEALED_TIMEOUT_SECONDS, TIMEOUTS_SECONDS
from tests.simulation.system.deployment import BUDGET
from tests.simulation.system.recorder import parse_claim
from tests.simulation.system.schedule import SystemSchedule, run_system_seed

WITNESS_CONFLICT_TEXT = "submitted a checkpoint that conflicts with the cosigned one"


class RestoreSchedule(SystemSchedule):
    def __init__(self, seed: int, cleanup: contextlib.ExitStack) -> None:
        super().__init__(seed, cleanup)
        self._clients = self._sites[0]
        # A leader of 0.5.0 logs all but releases before it has read the mirror, and so can fork the log.
        self._logs_before_mirror_check = seed % 2 == 0
        self._site = site = self._clients.site
        self._snapshots = [[EMPTY_BACKUP] * len(site.hosts)]
        self._recovery_lock = asyncio.Lock()  # The owner's command holds a file lock.
        directory = Path(cleanup.enter_context(tempfile.TemporaryDirectory()))
        write_key_file(directory / "owner.key", site.owner_key)
        self._signer, self._archive = Signer(directory, directory), Archive(directory, site.chain.anchor)
        self._archive.extend_chain(site.bootstrap.roster_notes)
        for note, payload in site.bootstrap.commands:
            self._archive.store_command(0, CommandCopy(note=note, payload=payload))
        self._recorder.is_rollback_allowed = True
        for host in site.hosts:
            host.expected_exit_texts.append("conflicts with committed entry")

    def is_expected_error(self, message: str) -> bool:
        """A restored site may sign again a size that fewer than a quorum had cosigned, and they must say so.

        `_check_sent_leaves` requires that only one of the two trees was witnessed.
        """
        is_conflict = message == f"site {self._site.name} {WITNESS_CONFLICT_TEXT}"
        self._history.counts["witness conflicts"] += is_conflict
        return is_conflict and self._history.counts["restores"] > 0

    def _weigh_operations(self, site):
        return {
            site.release_random_window: 12,
            self._operator.merge_random_version: 1,
            self._take_snapshot: 2,
            self._restore_snapshot: 1,
            self._try_recovery: 3,
        }

    async def _take_snapshot(self) -> None:
        self._snapshots.append([host.drive.take_backup() for host in self._site.hosts])

    async def _restore_snapshot(self) -> None:
        """Restore one snapshot on all hosts, or a snapshot of another age on each."""
        snapshot, is_mixed = self._random.choice(self._snapshots), self._random.random() < 0.3
        for member_id, host in enumerate(self._site.hosts):
            host.cut_power()
            host.restore_backup((self._random.choice(self._snapshots) if is_mixed else snapshot)[member_id])
        for host in self._site.hosts:
            host.drive.is_full = False
            host.start_process()
        self._history.counts["restores"] += 1

    async def _recover_log(self, timeout_seconds: float) -> None:
        async with self._recovery_lock, asyncio.timeout(timeout_seconds):
            deadline_seconds = get_loop_seconds() + timeout_seconds
            session = LogSession(self._clients.owner, self._signer, self._archive, deadline_seconds)
            recovery = await recover_log(session)
            if (
                await fetch_policy(session)
            ).ledger.is_paused:  # An earlier attempt may have started the successor.
                await submit_resume(session, None)
        self._history.counts.update(
            refills=int(recovery.refilled_count > 0), successors=int(bool(recovery.successor))
        )

    async def _try_recovery(self) -> None:
        with contextlib.suppress(UnavailableError, TimeoutError, ConflictError, RefusedError):
            await self._recover_log(self._random.choice(TIMEOUTS_SECONDS))

    async def _run_healed_phase(self) -> RunSummary:
        await self._recover_and_check()
        skipped_check = mock.patch.object(SignedLog, "mirror_delay_reason", None)
        with (
            skipped_check if self._logs_before_mirror_check else contextlib.nullcontext(),
            # An emptied witness of 0.5.0 accepts the log without its shard, as one without peers still does.
            mock.patch.object(LogRegistry, "has_peers", False),
        ):
            await self._restore_without_witnesses()
        await self._recover_and_check()
        counts = self._history.counts + Counter(faults=self._nemesis.fault_count)
        return RunSummary(self.world.compute_run_digest(), counts)

    async def _restore_without_witnesses(self) -> None:
        """Lose a delivered window everywhere but in the mirror, and perhaps release it again."""
        deployment, clients = self.deployment, self._clients
        snapshot = [host.drive.take_backup() for host in self._site.hosts]
        if self._random.random() < 0.3:
            snapshot = self._random.choice(self._snapshots)
        windows = [clients.get_today() - datetime.timedelta(days=age_days) for age_days in (1, 2, 3)]
        for window in windows[: self._random.randint(1, 2)]:
            await clients.release_window(window, ["tasks", "update"], HEALED_TIMEOUT_SECONDS)
        await self._wait_for_delivery(clients)

        for host in deployment.shard_hosts:
            host.kill_process()
        self._recorder.are_gate_replies_recorded = False
        for host, backup in zip(self._site.hosts, snapshot, strict=True):
            host.restore_backup(backup)
        for host in deployment.witness_hosts:
            host.restore_backup(EMPTY_BACKUP)
        for host in (*deployment.witness_hosts, *self._site.hosts):
            host.start_process()
        for window in windows[: self._random.choice((0, 0, 1, 2, 3))]:
            await clients.release_window(window, ["tasks", "update"], 8)
        await asyncio.sleep(5)
        for host in deployment.shard_hosts:
            host.start_process()
        await asyncio.sleep(self._random.uniform(0, 10))
        await clients.release_window(windows[0], ["tasks", "update"], 8)

    async def _recover_and_check(self) -> None:
        # A witness that was slow or down during one rollback check may halt the log at the next.
        for _ in range(3):
            await asyncio.sleep(6)
            for host in self._site.hosts:
                if not host.is_running:  # Its snapshot was of a history that the other snapshots had left.
                    host.restore_backup(EMPTY_BACKUP)
                    host.start_process()
            await self._recover_log(HEALED_TIMEOUT_SECONDS)
        await self._release_and_merge_after_healing()
        self._check_sent_leaves()

    def _check_sent_leaves(self) -> None:
        """The recorder has already refused any second payload for a key."""
        entries: dict[tuple[str, int], bytes] = {}
        spend: Counter[int] = Counter()
        for origin, index, entry, _ in self._recorder.sent_leaves:
            if origin.startswith(self._site.origin):
                require(
                    entries.setdefault((origin, index), entry) == entry, "P3-fork", f"{origin} at {index}"
                )
                fields = msgspec.json.decode(entry)
                spend[compute_week(fields["time"])] += fields.get("rho", 0)
        require(
            max(spend.values()) <= compute_rho_cap(BUDGET.epsilon, BUDGET.delta), "P2-over-cap", f"{spend}"
        )
        roots: dict[tuple[str, int], bytes] = {}
        for origin, size, root in map(parse_claim, self._recorder.acknowledged_notes):
            require(roots.setdefault((origin, size), root) == root, "P3-fork", f"two trees of size {size}")
            # An ended generation may have witnessed entries that were lost before they were delivered.
            prefix = [entries.get((origin, index)) for index in range(size)]
            require(None in prefix or compute_root(prefix) == root, "P3-fork", f"{origin} at size {size}")


def run_restore_seed(seed: int) -> RunSummary:
    return run_system_seed(seed, RestoreSchedule)
