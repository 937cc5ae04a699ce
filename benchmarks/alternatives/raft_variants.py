"""Raft designs that the product does not use.

`benchmarks.raft_group` and `benchmarks.cold_operations` compare them with the product. The results are in
journal/raft-batching.md, journal/raft-failure-detection.md and journal/cold-operations.md.
"""

import asyncio
from collections.abc import Callable

from egressgate.node.disk import LocalFile
from egressgate.raft.core import RaftCore
from egressgate.raft.driver import RaftDriver
from egressgate.raft.follower import Followership
from egressgate.raft.leader import Leadership
from egressgate.raft.messages import Message


def delay_proposals(delay_seconds: float) -> None:
    """Patch this process, so that a leader collects proposals for `delay_seconds` after the first one."""
    schedule_flush_at_once = RaftDriver.schedule_flush

    def schedule_flush(driver: RaftDriver) -> None:
        if not isinstance(driver.core.role, Leadership):
            schedule_flush_at_once(driver)
        elif not driver._is_flush_scheduled:
            driver._is_flush_scheduled = True
            asyncio.get_running_loop().call_later(
                delay_seconds, driver._run_step, driver._clear_scheduled_flush
            )

    RaftDriver.schedule_flush = schedule_flush


def skip_grace_period() -> None:
    """Patch this process, so that a follower starts its pre-vote before it reads pending frames."""
    suspect_leader = RaftCore._suspect_leader

    def suspect_leader_at_once(core: RaftCore, role: Followership, _first_pre_vote_seconds: float) -> None:
        now_seconds = asyncio.get_running_loop().time()
        suspect_leader(core, role, min(now_seconds, core.deadline_seconds))
        core.handle_timer(now_seconds)

    RaftCore._suspect_leader = suspect_leader_at_once


def sync_on_event_loop() -> None:
    """Patch this process, so that a sync blocks its event loop instead of a thread."""

    async def sync(file: LocalFile) -> None:
        file._sync_in_thread()

    LocalFile.sync = sync


def replicate_to_quorum_first() -> None:
    """Patch this process, so that the last follower gets its entries and reads only with the heartbeats."""
    collect_messages, handle_timer = Leadership.collect_messages, Leadership.handle_heartbeat_timer

    def handle_heartbeat_timer(leadership: Leadership, get_reply_delay_seconds: Callable[[], float]) -> bool:
        leadership.is_heartbeat_due = True
        return handle_timer(leadership, get_reply_delay_seconds)

    def collect_quorum_messages(leadership: Leadership) -> list[tuple[int, Message]]:
        followers = leadership._followers
        if vars(leadership).pop("is_heartbeat_due", False) or not followers[-1][1].is_verified:
            return collect_messages(leadership)
        leadership._followers = followers[:-1]
        messages = collect_messages(leadership)
        leadership._followers, leadership.is_heartbeat_replaced = followers, False
        return messages

    Leadership.handle_heartbeat_timer = handle_heartbeat_timer
    Leadership.collect_messages = collect_quorum_messages
