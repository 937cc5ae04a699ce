"""Reads the roster chain from a replica majority. It needs no leader, and waits for no disk.

A majority has applied and cosigned each acknowledged roster. So every majority holds it, if it counts only
members that have caught up with a complete log since their start: any other may have an old disk.
"""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable
from typing import Any

import msgspec

from egressgate.errors import EgressGateError, UnavailableError
from egressgate.ledger.chain import RosterNotes
from egressgate.node.waiting import ChangeSignal, open_task_scope
from egressgate.signedlog.replica import LogReplica
from egressgate.transport.timing import MIN_PAUSE_SECONDS, POLL_INTERVAL_SECONDS

_PAGE_LINK_COUNT = 32


class _LaterRostersRequest(msgspec.Struct, frozen=True, array_like=True, tag="later-rosters/1"):
    start_epoch: int


class RosterQuorum:
    def __init__(self, replica: LogReplica[Any], confirm_copy: Callable[[], Awaitable[object]]) -> None:
        self._replica = replica
        self._confirm_copy = confirm_copy
        self._has_caught_up = False
        replica.calls.add_handler(_LaterRostersRequest, self._list_later_rosters)

    async def catch_up(self) -> None:
        """A task of every replica, which does not count before it returns."""
        delay_seconds = POLL_INTERVAL_SECONDS / 10
        while not self._has_caught_up:
            await asyncio.sleep(delay_seconds)
            delay_seconds = min(2 * delay_seconds, MIN_PAUSE_SECONDS / 2)
            with contextlib.suppress(EgressGateError):
                await self._confirm_copy()
                self._has_caught_up = True

    async def fetch_chains(self, known_notes: RosterNotes, add_chain: Callable[[RosterNotes], None]) -> bool:
        """Pass on each member's unverified chain, and return whether a majority has sent all of its own."""
        node, changes, outcomes = self._replica.node, ChangeSignal(), list[bool]()
        request, majority_count = _LaterRostersRequest(len(known_notes)), node.member_count // 2 + 1

        async def ask_member(member_id: int) -> None:
            try:
                if member_id == node.member_id:
                    reply = await self._list_later_rosters(member_id, request)
                else:
                    reply = await node.call_member(
                        member_id, msgspec.msgpack.encode(request), MIN_PAUSE_SECONDS
                    )
                later_notes = msgspec.msgpack.decode(reply, type=RosterNotes)
                add_chain(known_notes + later_notes)
                outcomes.append(len(later_notes) < _PAGE_LINK_COUNT)
            except (EgressGateError, msgspec.DecodeError):
                outcomes.append(False)
            changes.notify_waiters()

        with open_task_scope() as spawn:
            for member_id in range(node.member_count):
                spawn(ask_member(member_id))
            await changes.wait_until(lambda: max(map(outcomes.count, (True, False))) >= majority_count)
        return outcomes.count(True) >= majority_count

    async def _list_later_rosters(self, _sender_id: int, request: _LaterRostersRequest) -> bytes:
        node = self._replica.node
        if not (self._has_caught_up and node.is_loaded and node.is_verified):
            raise UnavailableError("this replica has not caught up with a complete log")
        notes = self._replica.store.state.roster_notes
        return msgspec.msgpack.encode(notes[request.start_epoch : request.start_epoch + _PAGE_LINK_COUNT])
