"""Step 3 of a release: each replica cosigns a committed prefix of its own tree, with its own key."""

import asyncio
from collections.abc import Awaitable
from typing import Any

import msgspec

from egressgate.errors import UnavailableError
from egressgate.ledger.log_state import LogState
from egressgate.node.environment import Environment
from egressgate.node.waiting import Spawn
from egressgate.raft.node import RaftNode
from egressgate.signedlog.keyring import Keyring
from egressgate.signedlog.quorum_client import QuorumClient
from egressgate.signedlog.store import LogStore
from egressgate.tlog.keys import VerifierKey
from egressgate.tlog.note import (
    Note,
    NoteSignature,
    cosign_text,
    parse_signature_lines,
    select_signatures,
    sign_text,
    verify_signatures,
)

COSIGN_TIMEOUT_SECONDS = 3.0


class CosignRequest(msgspec.Struct, frozen=True, array_like=True, tag="cosign/1"):
    """It names no root: a follower signs only what it computed itself."""

    record_index: int  # A committed Raft record at which the log had `size` leaves or more.
    generation: int
    size: int


class ReplicaSigner:
    def __init__(
        self,
        member_id: int,
        node: RaftNode,
        store: LogStore[Any],
        keyring: Keyring,
        environment: Environment,
    ) -> None:
        self._member_id = member_id
        self._node = node
        self._store = store
        self._keyring = keyring
        self._get_time_seconds = environment.get_time_seconds
        self._followers: QuorumClient[int] = QuorumClient(environment.random)

    async def collect_cosignatures(
        self, state: LogState, spawn: Spawn, *, is_broadcast: bool, size: int | None = None
    ) -> Note:
        """Return the checkpoint of the committed `state`, signed by the log key and a replica majority.

        With `size`, the keys that are in force in `state` sign the checkpoint of that prefix instead.
        """
        rosters = state.list_active_rosters()
        checkpoint = state.build_checkpoint() if size is None else self._store.build_checkpoint(size)
        text = checkpoint.encode()
        note = Note(text, (*self._sign_with_log_keys(state, text), *self._cosign_text(state, text)))
        keys = [key for roster in rosters for key in roster.list_replica_keys()]
        timestamps: dict[VerifierKey, int] = verify_signatures(note, keys)
        request = msgspec.msgpack.encode(
            CosignRequest(self._node.applied_index, rosters[-1].generation, checkpoint.size)
        )

        def has_majority() -> bool:
            return all(roster.has_replica_quorum(timestamps) for roster in rosters)

        def request_cosignature(member_id: int) -> Awaitable[bytes]:
            return self._node.call_member(member_id, request, COSIGN_TIMEOUT_SECONDS)

        def add_cosignature(_: int, reply: bytes) -> bool:
            nonlocal note
            signatures = select_signatures(parse_signature_lines(reply), keys)
            timestamps.update(verify_signatures(Note(text, signatures), keys))
            note = note.add_signatures(signatures)
            return has_majority() and rosters[-1].find_replica_time(timestamps) is not None

        follower_ids = [index for index in range(len(rosters[-1].replicas)) if index != self._member_id]
        requests = await self._followers.collect_replies(
            spawn,
            follower_ids,
            request_cosignature,
            add_cosignature,
            [] if is_broadcast else self._node.list_current_followers(),
        )
        if not has_majority():
            raise UnavailableError(f"no replica majority cosigned: {requests.describe_errors()}")
        return note

    async def handle_cosign_request(self, leader_id: int, request: CosignRequest) -> bytes:
        try:
            async with asyncio.timeout(COSIGN_TIMEOUT_SECONDS):
                await self._node.wait_until_applied(request.record_index)
        except TimeoutError:
            raise UnavailableError(f"member {self._member_id} is catching up") from None
        if not self._node.is_verified or leader_id != self._node.leader_id:
            raise UnavailableError(f"member {self._member_id} is unverified or follows another leader")
        if request.generation != self._store.generation or request.size > self._store.state.size:
            raise UnavailableError(f"member {self._member_id} has not committed size {request.size}")
        text = self._store.build_checkpoint(request.size).encode()
        return b"".join(line.encode() for line in self._cosign_text(self._store.state, text))

    def _cosign_text(self, state: LogState, text: bytes) -> list[NoteSignature]:
        vkeys = dict.fromkeys(roster.replicas[self._member_id].key for roster in state.list_active_rosters())
        time_seconds = max(1, int(self._get_time_seconds()))
        return [
            cosign_text(text, key, time_seconds) for vkey in vkeys if (key := self._keyring.find_key(vkey))
        ]

    def _sign_with_log_keys(self, state: LogState, text: bytes) -> list[NoteSignature]:
        signatures = []
        for vkey in dict.fromkeys(roster.log_key for roster in state.list_active_rosters()):
            if (key := self._keyring.find_key(vkey)) is None:
                raise UnavailableError(f"key_directory of member {self._member_id} lacks the log key {vkey}")
            signatures.append(sign_text(text, key))
        return signatures
