"""Schedules that random search rarely reaches. Each raises `ViolationError` if a receipt is not kept."""

import asyncio
import contextlib
from collections.abc import Callable

from egressgate.api.shard import READ_MIRROR_HEAD
from egressgate.errors import AuthorizationError, UnavailableError
from egressgate.shard.log_rewrite import ENTRY_FILE_NAME
from egressgate.shard.peer_messages import (
    MEMBER_STATE_REQUEST,
    ChangesRequest,
    Offer,
    PeerReply,
    PeerRequest,
    Restart,
)
from egressgate.shard.peers import Peer
from tests.simulation.outcome import ViolationError
from tests.simulation.runtime.disk import EMPTY_BACKUP
from tests.simulation.runtime.loop import wait_until
from tests.simulation.shard.fleet import Branch, SimulatedShard, build_branches
from tests.simulation.system.checks import require


def hold_requests(
    shard: SimulatedShard, member_id: int, is_held: Callable[[int, PeerRequest], bool]
) -> Callable[[], None]:
    """Delay the member's matching requests, as a network can. Return the function that delivers them."""
    group = shard.get_replica(member_id)._group
    handle_request, held = group._handle_request, []

    def hold_request(peer: Peer, call_id: int, request: PeerRequest) -> PeerReply | None:
        return (
            held.append((peer, call_id, request))
            if is_held(peer.member_id, request)
            else handle_request(peer, call_id, request)
        )

    def deliver_requests() -> None:
        for peer, call_id, request in held:
            if (reply := handle_request(peer, call_id, request)) is not None:
                peer.send_message(call_id, reply)

    group._handle_request = hold_request
    return deliver_requests


async def run_answer_from_lost_disk(delayed_type: type[Restart | ChangesRequest]) -> None:
    """Of five members, 1 answers member 0 and loses its disk. Then 2 answers, and 0 loses its disk as well.

    Member 1 meanwhile catches up with all members except 0, which delays its requests of `delayed_type`.
    As beside replicas of 0.6.0, it checks no source's incarnation, which would also prevent the loss.
    """
    shard, branch = SimulatedShard(0, 5), build_branches(0)[0]
    await shard.start_hosts()
    hosts, network = shard.hosts, shard.world.network
    for member_id in (3, 4):
        hold_requests(
            shard,
            member_id,
            lambda _, request: isinstance(request, Offer) and request != MEMBER_STATE_REQUEST,
        )
    deliver_offer = hold_requests(
        shard, 2, lambda sender_id, request: sender_id == 0 and isinstance(request, Offer)
    )
    hold_requests(shard, 0, lambda sender_id, request: isinstance(request, (ChangesRequest, delayed_type)))
    hold_requests(shard, 1, lambda _, request: isinstance(request, ChangesRequest))
    delivery = asyncio.create_task(shard.deliver_range(0, branch, 0, branch.sizes[0]))
    await wait_until(lambda: shard.get_stored_size(1, branch))
    await asyncio.sleep(0.02)

    hosts[1].cut_power()
    hosts[1].restore_backup(EMPTY_BACKUP)
    hosts[1].start_process()
    await asyncio.sleep(0.3)
    shard.get_replica(1).verification.record_unverified_incarnation = lambda *_: None
    # From here on, member 2 lists nothing more, and it stores and answers the delayed offer.
    hold_requests(shard, 2, lambda _, request: isinstance(request, ChangesRequest))
    deliver_offer()
    with contextlib.suppress(UnavailableError):
        receipted_size = (await delivery).size
        network.block_links(shard.names[2:3], shard.names)
        hosts[0].restore_backup(EMPTY_BACKUP)
        for member_id in (0, 3, 4):
            hosts[member_id].start_process()
        await asyncio.sleep(10)
        size = (await shard.read_head(3, branch)).size
        require(
            size >= receipted_size,
            "P3-rollback",
            f"size {size} was read after a receipt for {receipted_size}",
        )


async def _leave_member_behind(shard: SimulatedShard, branch: Branch) -> None:
    """Deliver the whole branch to members 0 and 1 of three. Member 2 never learns of it by itself."""
    await shard.start_hosts()
    for member_id in (0, 1):
        hold_requests(
            shard, member_id, lambda sender_id, request: sender_id == 2 and not isinstance(request, Offer)
        )
    shard.world.network.block_links(shard.names[2:], shard.names)
    await shard.deliver_range(0, branch, 0, branch.sizes[-1])


async def run_empty_disk_beside_lagging_member() -> None:
    """Member 1 returns with an empty disk while member 0, the other holder of the leaves, is down."""
    shard, branch = SimulatedShard(0, 3), build_branches(0)[0]
    await _leave_member_behind(shard, branch)
    shard.hosts[1].restore_backup(EMPTY_BACKUP)
    shard.world.network.heal_links()
    hold_requests(
        shard, 0, lambda _, request: not isinstance(request, Restart) and request != MEMBER_STATE_REQUEST
    )
    shard.hosts[1].start_process()
    await asyncio.sleep(10)
    with contextlib.suppress(UnavailableError):
        size = (await shard.read_head(2, branch)).size
        require(size == branch.sizes[-1], "P3-rollback", f"size {size} was read after a larger receipt")


async def run_revoked_key_at_lagging_member() -> None:
    shard, branch = SimulatedShard(0, 3), build_branches(0)[0]
    await _leave_member_behind(shard, branch)
    shard.world.network.heal_links()
    with contextlib.suppress(AuthorizationError):
        await shard.call_signed(2, READ_MIRROR_HEAD, branch.build_request(), branch.replaced_key)
        raise ViolationError("revoked-key", "a replaced key got an answer")


async def run_receipted_branch_beside_minority_branch() -> None:
    """Members 1 and 2 receipt one branch. Member 1 then meets only member 0, which holds another."""
    shard, (branch, fork) = SimulatedShard(0, 3), build_branches(0)
    await shard.start_hosts()
    shard.world.network.block_links(shard.names[:1], shard.names)
    with contextlib.suppress(UnavailableError):
        await shard.deliver_range(0, fork, 0, fork.sizes[3])
    await shard.deliver_range(1, branch, 0, branch.sizes[3])
    shard.hosts[2].process.pause()
    hold_requests(shard, 1, lambda _, request: isinstance(request, ChangesRequest))
    shard.world.network.heal_links()
    for _ in range(2):
        with contextlib.suppress(UnavailableError):
            head = await shard.read_head(1, branch)
            require(branch.has_checkpoint(head.size, head.checkpoint), "P3-fork", "a second branch was read")


async def run_restore_after_acknowledging_a_recovered_tail() -> None:
    """Member 1 crashes between a write and its marker, acknowledges that write, and is then restored."""
    shard, branch = SimulatedShard(0, 3), build_branches(0)[0]
    await shard.start_hosts()
    host, network = shard.hosts[1], shard.world.network
    await wait_until(lambda: host.drive.marker and shard.hosts[2].drive.marker)
    backup = host.drive.take_backup()
    network.block_links(shard.names[2:], shard.names)
    wait_for_sync, host.drive.wait_for_sync = host.drive.wait_for_sync, lambda: asyncio.sleep(60)
    with contextlib.suppress(UnavailableError):
        await shard.deliver_range(0, branch, 0, branch.sizes[0])
    host.drive.wait_for_sync = wait_for_sync
    host.start_process()
    await asyncio.sleep(5)
    receipted_size = (await shard.read_head(0, branch)).size
    require(receipted_size == branch.sizes[0], "schedule", "the delivery got no receipt")

    shard.hosts[0].kill_process()
    host.restore_backup(backup)
    host.start_process()
    network.heal_links()
    await asyncio.sleep(5)
    with contextlib.suppress(UnavailableError):
        size = (await shard.read_head(2, branch)).size
        require(size >= receipted_size, "P3-rollback", f"size {size} was read after a larger receipt")


async def lose_both_holders(shard: SimulatedShard, branch: Branch) -> None:
    """Of the two members that hold `branch`, stop member 0 and empty member 1. Member 2 is verified."""
    await _leave_member_behind(shard, branch)
    shard.hosts[0].kill_process()
    shard.hosts[1].restore_backup(EMPTY_BACKUP)
    shard.world.network.heal_links()
    shard.hosts[1].start_process()
    await asyncio.sleep(1)


async def run_read_beside_unverified_member() -> None:
    shard, branch = SimulatedShard(0, 3), build_branches(0)[0]
    await lose_both_holders(shard, branch)
    for member_id in (1, 2):
        with contextlib.suppress(UnavailableError):
            size = (await shard.read_head(member_id, branch)).size
            raise ViolationError("P3-rollback", f"size {size} was read after a larger receipt")


async def run_second_branch_beside_unverified_member() -> None:
    """Members 1 and 2 cannot know of the first branch, and store a second. Member 0 must keep the first."""
    shard, (branch, fork) = SimulatedShard(0, 3), build_branches(0)
    await lose_both_holders(shard, branch)
    with contextlib.suppress(UnavailableError):
        await shard.deliver_range(2, fork, 0, fork.sizes[3])
        raise ViolationError("P3-fork", "a second branch got a receipt")
    shard.hosts[0].start_process()
    await asyncio.sleep(10)
    for member_id in range(3):
        with contextlib.suppress(UnavailableError):
            head = await shard.read_head(member_id, branch)
            require(branch.has_checkpoint(head.size, head.checkpoint), "P3-fork", "a second branch was read")
    require(shard.get_stored_size(0, branch) == branch.sizes[-1], "P3-lost", "the first branch was dropped")


async def run_damaged_record_beside_lagging_member() -> None:
    """Member 0 skips a damaged record while member 1, the other holder of that record, is down."""
    shard, branch = SimulatedShard(0, 3), build_branches(0)[0]
    await shard.start_hosts()
    await asyncio.sleep(2)
    shard.hosts[2].kill_process()
    receipted_size = (await shard.deliver_range(0, branch, 0, branch.sizes[0])).size
    shard.hosts[1].kill_process()
    shard.hosts[0].drive.files[ENTRY_FILE_NAME].content[100] ^= 1
    await asyncio.sleep(30)
    require(shard.get_replica(0).store.totals.damaged_indexes, "schedule", "no scrub found the damage")
    shard.hosts[2].start_process()
    await asyncio.sleep(30)
    with contextlib.suppress(UnavailableError):
        size = (await shard.read_head(0, branch)).size
        require(size >= receipted_size, "P3-rollback", f"size {size} was read after a larger receipt")
