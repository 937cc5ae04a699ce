"""For each rule of exclusion, a schedule that loses a receipted leaf or file without that rule."""

import asyncio
import contextlib
from collections.abc import Callable, Collection
from unittest import mock

from egressgate.errors import UnavailableError
from egressgate.shard.log_rewrite import ENTRY_FILE_NAME
from egressgate.shard.membership import ViewPhase
from egressgate.shard.peer_messages import (
    MEMBER_STATE_REQUEST,
    ChangesRequest,
    FilesOffer,
    Offer,
    PeerRequest,
)
from egressgate.shard.timing import FORWARD_TIMEOUT_SECONDS
from tests.simulation.runtime.disk import EMPTY_BACKUP, Backup
from tests.simulation.runtime.loop import wait_until
from tests.simulation.shard.exclusion_schedule import get_membership
from tests.simulation.shard.file_schedule import FileSchedule
from tests.simulation.shard.fleet import SimulatedShard, build_branches
from tests.simulation.shard.scripted_schedules import hold_requests
from tests.simulation.system.checks import require

SETTLING_SECONDS = 8.0  # Longer than an exclusion, a readmission or a catch-up.


class ScriptedShard(SimulatedShard):
    """It keeps a backup of each member at the first record of each phase."""

    def __init__(self, seed: int = 0, member_count: int = 3, exclusion_timeout_seconds: float = 1.0) -> None:
        super().__init__(seed, member_count, exclusion_timeout_seconds=exclusion_timeout_seconds)
        self.branch, self.fork = build_branches(0)
        self.receipted_size = 0
        self.backups: dict[tuple[int, ViewPhase], Backup] = {}

    async def start_shard(self) -> "ScriptedShard":
        await self.start_hosts()
        await asyncio.sleep(0.1)
        for member_id, host in enumerate(self.hosts):
            host.drive.observe_sync = lambda _, member_id=member_id: self._keep_backup(member_id)
            self._keep_backup(member_id)
        return self

    def _keep_backup(self, member_id: int) -> None:
        if (key := (member_id, get_membership(self.hosts[member_id]).phase)) not in self.backups:
            self.backups[key] = self.hosts[member_id].drive.take_backup()

    def connect_members(self, *groups: Collection[int]) -> None:
        """Block every link whose ends are not in one of `groups`."""
        self.world.network.blocked_links = {
            (self.names[source], self.names[target])
            for source in range(len(self.hosts))
            for target in range(len(self.hosts))
            if not any(source in group and target in group for group in groups)
        }

    def has_view(self, included_ids: Collection[int]) -> bool:
        excluded_ids = tuple(
            member_id for member_id in range(len(self.hosts)) if member_id not in included_ids
        )
        states = [self.get_replica(member_id).exclusion.find_own_state() for member_id in included_ids]
        expected = (True, ViewPhase.COMPLETE if excluded_ids else ViewPhase.OPEN, excluded_ids)
        return all(
            state and (state.is_verified, state.membership.phase, state.membership.excluded_ids) == expected
            for state in states
        )

    async def form_view(self, *included_ids: int) -> None:
        self.connect_members(included_ids)
        await wait_until(lambda: self.has_view(included_ids))

    async def reboot_member(self, member_id: int, backup: Backup | None = None) -> None:
        host = self.hosts[member_id]
        host.cut_power()
        if backup is not None:
            host.restore_backup(backup)
        host.start_process()
        while not hasattr(self.get_replica(member_id)._group, "_handle_request"):  # noqa: ASYNC110
            await asyncio.sleep(0.0001)

    def hold_polls(self, member_id: int, *sender_ids: int) -> None:
        hold_requests(
            self, member_id, lambda sender, request: sender in sender_ids and request == MEMBER_STATE_REQUEST
        )

    def stop_repair(self) -> None:
        """Until its next start, no replica copies records in the background."""
        for member_id in range(len(self.hosts)):
            replica = self.get_replica(member_id)
            replica.transfers.fetch_mirrors = mock.AsyncMock()
            for repairer in replica._repairers:
                repairer._exchange_differences = mock.AsyncMock()

    async def try_delivery(self, member_id: int, *peer_ids: int) -> None:
        self.connect_members((member_id, *peer_ids))
        with contextlib.suppress(UnavailableError):
            self.receipted_size = (
                await self.deliver_range(member_id, self.branch, 0, self.branch.sizes[3])
            ).size

    async def check_receipt(self, *member_ids: int) -> int:
        """Connect only those members, and return how many of them answer."""
        self.connect_members(member_ids)
        await asyncio.sleep(SETTLING_SECONDS)
        answer_count = 0
        for member_id in member_ids:
            with contextlib.suppress(UnavailableError):
                head = await self.read_head(member_id, self.branch)
                require(head.size >= self.receipted_size, "P3-rollback", f"size {head.size} was read")
                require(self.branch.has_checkpoint(head.size, head.checkpoint), "P3-fork", "a fork was read")
                answer_count += 1
        return answer_count

    async def revive_pair(self, restored_id: int) -> None:
        self.connect_members((0, 1))
        await self.reboot_member(restored_id, self.backups[restored_id, ViewPhase.COMPLETE])
        await self.check_receipt(0, 1)


async def run_delivery_with_excluded_member(member_id: int, peer_id: int) -> None:
    shard = await ScriptedShard().start_shard()
    await shard.form_view(0, 1)
    await shard.try_delivery(member_id, peer_id)
    await shard.revive_pair(0)


async def run_exclusion_beside_lagging_member() -> None:
    shard = await ScriptedShard().start_shard()
    shard.stop_repair()
    await shard.try_delivery(0, 2)
    await shard.form_view(0, 1)
    await shard.reboot_member(0, EMPTY_BACKUP)
    require(await shard.check_receipt(0, 1) == 2, "P7-stall", "the pair has not resumed")


async def run_exclusion_before_file_copy() -> None:
    with mock.patch("tests.simulation.shard.file_schedule.SimulatedShard", ScriptedShard):
        schedule = FileSchedule(0)
    shard, index = await schedule.shard.start_shard(), min(schedule._files)
    await schedule.deliver_entries(0)
    shard.connect_members((0, 2))
    await schedule.send_chunks(0, index, range(3))
    require((await schedule.read_head(0)).receipted_size is None, "schedule", "the file has no receipt")
    shard.hosts[2].cut_power()
    await asyncio.sleep(2 * FORWARD_TIMEOUT_SECONDS)
    repairer = shard.get_replica(1).file_repairer
    with mock.patch.multiple(
        repairer, _exchange_differences=mock.AsyncMock(), _search_peers=mock.AsyncMock()
    ):
        is_held = True
        hold_requests(shard, 1, lambda _, request: is_held and isinstance(request, FilesOffer))
        shard.connect_members((0, 1))
        await asyncio.sleep(SETTLING_SECONDS)
        is_held = False
    await shard.form_view(0, 1)
    await shard.reboot_member(0, EMPTY_BACKUP)
    await asyncio.sleep(SETTLING_SECONDS)
    holders = schedule._list_holders(index)
    require(holders == set(shard.names), "receipt-without-file", f"only {holders} have the file")


async def run_release_that_the_partner_misses() -> None:
    shard = await ScriptedShard().start_shard()
    await shard.form_view(0, 1)
    shard.hold_polls(0, 1)
    shard.connect_members((0, 1), (0, 2))
    await asyncio.sleep(SETTLING_SECONDS)
    await shard.try_delivery(0, 2)
    await shard.revive_pair(0)


async def run_power_loss_during_release() -> None:
    """Member 1 loses its unsynced record, which is no loss of a disk."""
    shard = await ScriptedShard().start_shard()
    await shard.form_view(0, 1)
    drive = shard.hosts[1].drive
    drive.wait_for_sync = lambda: asyncio.sleep(60)
    shard.connect_members((0, 1, 2))
    await asyncio.sleep(SETTLING_SECONDS)
    await shard.try_delivery(0, 2)
    drive.wait_for_sync = drive._sleep_for_sync
    await shard.reboot_member(1, shard.backups[1, ViewPhase.COMPLETE])
    await shard.revive_pair(0)


async def run_restore_after_readmission() -> None:
    shard = await ScriptedShard().start_shard()
    await shard.form_view(0, 1)
    await shard.form_view(0, 1, 2)
    await shard.try_delivery(0, 2)
    await shard.revive_pair(0)


async def run_catch_up_beside_complete_partner() -> None:
    """Member 1 returns to a record that ends the pair. It reaches all, but member 0 does not notice."""
    shard = await ScriptedShard().start_shard()
    await shard.form_view(0, 1)
    await shard.reboot_member(1, shard.backups[1, ViewPhase.BOUND])
    shard.hold_polls(1, 0)
    shard.connect_members((0, 1), (1, 2))
    await asyncio.sleep(SETTLING_SECONDS)
    await shard.try_delivery(1, 2)
    await shard.revive_pair(1)


async def run_reboot_after_forgetting_a_view() -> None:
    """Member 1 has caught up with an empty disk. Its reboot must not look like the loss of its record."""
    shard = await ScriptedShard().start_shard()
    await shard.form_view(0, 1)
    await shard.form_view(0, 1, 2)
    await shard.reboot_member(1, EMPTY_BACKUP)
    await shard.form_view(0, 1, 2)
    await shard.try_delivery(0, 2)
    await shard.reboot_member(1)
    await shard.revive_pair(0)


async def run_delivery_after_catch_up_from_partner() -> None:
    shard = await ScriptedShard().start_shard()
    await shard.form_view(0, 1)
    await shard.reboot_member(1, EMPTY_BACKUP)
    shard.hold_polls(1, 0)
    await asyncio.sleep(SETTLING_SECONDS)
    await shard.try_delivery(1, 2)
    await shard.revive_pair(1)


async def run_restore_before_exclusion() -> None:
    shard = await ScriptedShard().start_shard()
    await shard.try_delivery(0, 2)
    shard.connect_members()
    await shard.reboot_member(0, shard.backups[0, ViewPhase.OPEN])
    await shard.check_receipt(0, 1)


async def run_damage_before_the_partner_has_copied() -> None:
    shard = await ScriptedShard().start_shard()
    shard.stop_repair()
    await shard.try_delivery(0, 2)
    hold_requests(shard, 0, lambda _, request: isinstance(request, ChangesRequest))
    shard.connect_members((0, 1))
    await wait_until(lambda: (0, ViewPhase.COMPLETE) in shard.backups)
    shard.hosts[0].kill_process()
    drive = shard.hosts[0].drive
    drive.flip_bit(
        ENTRY_FILE_NAME, 8 * drive.files[ENTRY_FILE_NAME].content.index(shard.branch.leaves[1].entry)
    )
    await shard.reboot_member(0, Backup(drive.take_backup().files, {}))
    is_held = True
    hold_requests(shard, 0, lambda _, request: is_held and request == MEMBER_STATE_REQUEST)
    await asyncio.sleep(SETTLING_SECONDS)
    is_held = False
    await shard.check_receipt(0, 1)


async def run_exclusion_with_conflicting_branches() -> None:
    shard = await ScriptedShard().start_shard()
    shard.connect_members((0, 2))
    with contextlib.suppress(UnavailableError):
        await shard.deliver_range(1, shard.fork, 0, shard.fork.sizes[3])
    await shard.try_delivery(0, 2)
    await shard.form_view(0, 1)
    await shard.reboot_member(0, EMPTY_BACKUP)
    await shard.check_receipt(0, 1)
    other_branch = build_branches(1)[0]
    await shard.deliver_range(0, other_branch, 0, other_branch.sizes[0])
    await shard.check_receipt(0, 1, 2)


async def run_answer_from_before_a_readmission() -> None:
    """Members 3 and 4 are excluded. 4 answers 3, loses its disk, and catches up without telling 3."""
    shard = await ScriptedShard(member_count=5).start_shard()
    shard.stop_repair()
    is_held = True

    def is_delivery(sender_id: int, request: PeerRequest) -> bool:
        return sender_id == 3 and isinstance(request, Offer) and request.key == shard.branch.origin

    deliver_offers: list[Callable[[], None]] = [hold_requests(shard, each, is_delivery) for each in range(3)]
    deliver_polls, _ = [
        hold_requests(shard, each, lambda _, request: is_held and request == MEMBER_STATE_REQUEST)
        for each in (3, 4)
    ]
    await wait_until(lambda: shard.has_view((0, 1, 2)))
    delivery = asyncio.create_task(shard.deliver_range(3, shard.branch, 0, shard.branch.sizes[0]))
    await wait_until(lambda: shard.get_stored_size(4, shard.branch))
    await asyncio.sleep(0.02)
    shard.connect_members((0, 1, 2, 3), (0, 1, 2, 4))
    await shard.reboot_member(4, EMPTY_BACKUP)
    await wait_until(lambda: shard.get_replica(4).verification.is_complete)
    is_held = False
    deliver_polls()
    await wait_until(lambda: shard.has_view(range(5)))
    deliver_offers[0]()
    with contextlib.suppress(UnavailableError):
        shard.receipted_size = (await delivery).size
    await shard.check_receipt(1, 2, 4)
