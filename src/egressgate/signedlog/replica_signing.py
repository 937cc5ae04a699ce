"""Step 3 of a release: each replica cosigns a committed prefix of its own tree, with its own key."""

import asyncio
from typing import Any

import msgspec

from egressgate.errors import UnavailableError
from egressgate.ledger.log_state import LogState
from egressgate.ledger.period import SECONDS_PER_DAY
from egressgate.node.environment import Environment
from egressgate.node.waiting import open_timeout_scope
from egressgate.raft.node import RaftNode
from egressgate.signedlog.keyring import Keyring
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
from egressgate.transport.call_history import CallHistory, Candidate
from egressgate.transport.calls import Attempt, run_call
from egressgate.transport.timing import CALL_TIMEOUT_SECONDS, DATE_STRAGGLER_SECONDS

_MISSING_KEY_REASON = "key_directory of member {} lacks its replica key"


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
        self._random = environment.random
        self._last_signer_ids: list[int] = []

    async def collect_cosignatures(
        self, state: LogState, *, is_broadcast: bool, size: int | None = None, waits_for_all: bool = False
    ) -> Note:
        """Return the checkpoint of the committed `state`, signed by the log key and a replica majority.

        With `size`, the keys that are in force in `state` sign the checkpoint of that prefix instead.
        With `waits_for_all`, the other replicas get `DATE_STRAGGLER_SECONDS` after the first majority.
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

        def is_complete() -> bool:
            """A majority must share the date, or one slow clock within tolerance would decide it."""
            if not has_majority() or (time_seconds := rosters[-1].find_replica_time(timestamps)) is None:
                return False
            if waits_for_all:
                return all(key in timestamps for key in rosters[-1].list_replica_keys())
            day = time_seconds // SECONDS_PER_DAY
            return rosters[-1].has_replica_quorum(
                [key for key, timestamp in timestamps.items() if timestamp // SECONDS_PER_DAY == day]
            )

        async def request_cosignature(attempt: Attempt[int]) -> None:
            nonlocal note
            reply = await self._node.call_member(attempt.target, request, attempt.timeout_seconds)
            if not is_complete():
                if not reply:
                    raise UnavailableError(_MISSING_KEY_REASON.format(attempt.target))
                signatures = select_signatures(parse_signature_lines(reply), keys)
                timestamps.update(verify_signatures(Note(text, signatures), keys))
                note = note.add_signatures(signatures)
                if has_majority() and not is_complete() and rosters[-1].find_replica_time(timestamps):
                    start_timeout()

        # A follower that has synced the entry can sign at once. Among those, the last signers were fastest.
        current_ids, needed_count = self._node.list_current_followers(), rosters[-1].replica_majority - 1
        history = CallHistory(self._random)
        follower_ids = sorted(
            history.shuffle_targets(set(range(len(rosters[-1].replicas))) - {self._member_id}),
            key=lambda member_id: (member_id not in current_ids, member_id not in self._last_signer_ids),
        )
        asks_all = is_broadcast or not needed_count <= len(self._last_signer_ids) <= len(current_ids)
        async with open_timeout_scope(DATE_STRAGGLER_SECONDS) as start_timeout:
            answers = await run_call(
                history,
                [Candidate(member_id) for member_id in follower_ids],
                request_cosignature,
                CALL_TIMEOUT_SECONDS,
                needed_count=needed_count,
                is_enough=lambda _: is_complete(),
                fan_out="all" if asks_all else "needed",
                fails_fast=True,
            )
            self._last_signer_ids = list(answers.replies)
            if not has_majority():
                reasons = [answers.describe_errors()]
                if not self._cosign_text(state, text):
                    reasons.append(_MISSING_KEY_REASON.format(self._member_id))
                raise UnavailableError(f"no replica majority cosigned: {'; '.join(reasons)}")
        return note

    async def handle_cosign_request(self, leader_id: int, request: CosignRequest) -> bytes:
        try:
            async with asyncio.timeout(CALL_TIMEOUT_SECONDS):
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
