"""Step 4 of a release: the witnesses cosign a checkpoint that a replica majority has signed."""

import asyncio
import collections
import contextlib
from typing import Any, NamedTuple

from egressgate.errors import AuthorizationError, UnavailableError, UnreachableError, VerificationError
from egressgate.ledger.log_state import LogState
from egressgate.ledger.period import SECONDS_PER_DAY
from egressgate.ledger.roster import Witness
from egressgate.node.waiting import Spawn, open_timeout_scope
from egressgate.signedlog.outbound import Outbound, WitnessAttempt
from egressgate.signedlog.store import LogStore
from egressgate.tlog.keys import parse_verifier_key
from egressgate.tlog.merkle import build_consistency_proof
from egressgate.tlog.note import Note, parse_note, parse_signature_lines, select_signatures, verify_signatures
from egressgate.tlog.witness_protocol import SIZE_CONTENT_TYPE, parse_size_conflict
from egressgate.transport.error_body import decode_error
from egressgate.transport.interfaces import Response
from egressgate.transport.timing import DATE_STRAGGLER_SECONDS

# Attempts can find a missing roster, another size and an abandoned branch. One is spare, for a lost reply.
_MAX_ATTEMPT_COUNT = 5


def read_conflict_size(response: Response) -> int | None:
    """Return the witness's size from a 409 reply. Without this content type, a 409 reports a fork."""
    if response.status == 409 and response.headers.get("content-type", "").startswith(SIZE_CONTENT_TYPE):
        return parse_size_conflict(response.body)
    return None


def describe_status(witness: Witness, response: Response, log_key: str) -> str:
    text = f"it answered HTTP {response.status}"
    if witness.is_standard and response.status in (403, 404):
        return f"{text}; its operator must register the origin and key {log_key}"
    return text


class _WitnessSubmission(NamedTuple):
    state: LogState
    note: Note
    size: int  # Of `note`, which may be a prefix of `state`.


class WitnessClient:
    """One leader's dealings with the witnesses."""

    def __init__(self, store: LogStore[Any], outbound: Outbound, spawn: Spawn) -> None:
        self.has_conflict = False  # A witness claimed another history. Its proof has not been examined yet.
        self._store = store
        self._outbound = outbound
        self._spawn = spawn
        self._sizes: dict[tuple[str, int], int] = {}  # By witness key and generation.
        self._claimed_sizes: dict[int, dict[str, int]] = collections.defaultdict(dict)
        self._locks: dict[tuple[str, int | None], asyncio.Lock] = collections.defaultdict(asyncio.Lock)
        self._attempted_sizes: dict[str, int] = {}  # By witness key.
        self._sent_links: set[tuple[str, str]] = set()  # A witness's key, and the digest of a link.
        self._newest_request: _WitnessSubmission | None = None

    def get_claimed_sizes(self) -> dict[str, int]:
        """Return, by witness key, the size beyond this generation's own with which each refused it."""
        return self._claimed_sizes[self._store.generation]

    def get_largest_size(self) -> int:
        """Return the largest size within this generation's log that a witness has cosigned or reported."""
        generation = self._store.generation
        return max((size for key, size in self._sizes.items() if key[1] == generation), default=0)

    async def collect_cosignatures(self, state: LogState, replica_note: Note, size: int) -> Note:
        """Ask every witness. Return `replica_note` with the first quorum's cosignatures, for each roster."""
        rosters = state.list_active_rosters()
        note = replica_note
        timestamps = verify_signatures(note, rosters[-1].list_replica_keys())
        self._newest_request = request = _WitnessSubmission(
            state, self._select_note(state, replica_note), size
        )

        def has_quorum() -> bool:
            return all(roster.has_witness_quorum(timestamps) for roster in rosters)

        def is_complete() -> bool:
            """A period opens only with a quorum that has reached the replicas' date."""
            replica_seconds = rosters[-1].find_replica_time(timestamps) or 0
            midnight_seconds = replica_seconds - replica_seconds % SECONDS_PER_DAY
            return has_quorum() and rosters[-1].find_agreed_time(timestamps, midnight_seconds) is not None

        async def request_cosignature(witness: Witness, attempt: WitnessAttempt) -> None:
            nonlocal note
            if self._attempted_sizes.get(witness.key) == size > self._store.head.witnessed_size:
                self._outbound.open_mirror_connection()  # The shard may return together with this witness.
            self._attempted_sizes[witness.key] = size
            reply = await self._request_cosignature(request, witness, attempt)
            if not is_complete():
                key = parse_verifier_key(witness.key)
                try:
                    lines = select_signatures(parse_signature_lines(reply), [key])
                    timestamps.update(verify_signatures(Note(note.text, lines), [key]))
                except VerificationError as error:  # Such as a proxy's block page.
                    raise UnreachableError(f"its reply is no valid cosignature: {error}") from error
                note = note.add_signatures(lines)
                if has_quorum() and not is_complete() and rosters[-1].find_agreed_time(timestamps):
                    start_timeout()

        async with open_timeout_scope(DATE_STRAGGLER_SECONDS) as start_timeout:
            answers = await self._outbound.call_witnesses(
                state.list_active_rosters(), request_cosignature, is_complete, self._spawn, operation="cosign"
            )
            if not has_quorum():
                raise UnavailableError(f"no witness quorum cosigned: {answers.describe_errors()}")
        return note

    async def _request_cosignature(
        self, request: _WitnessSubmission, witness: Witness, attempt: WitnessAttempt
    ) -> bytes:
        """A slow witness skips to the newest checkpoint. A repeat does not wait for the first attempt."""
        if attempt.needs_new_connection:
            self._locks.clear()  # An attempt on a dead connection must not hold up later rounds either.
        async with self._locks[witness.key, attempt.via]:
            self._require_newest(request)
            return await self._add_checkpoint(witness, attempt, request)

    def _require_newest(self, request: _WitnessSubmission) -> None:
        if request is not self._newest_request:
            raise UnreachableError("a newer checkpoint replaced this one")

    def _select_note(self, state: LogState, note: Note) -> Note:
        """Show the witnesses that an unchanged tree reached its quorum, so that they can tell their peers.

        Every recheck then has the same body, and so needs no record of its own in the send journal.
        """
        stored = self._store.head.checkpoint
        if stored is None or stored.size != state.size:
            return note
        stored_note = parse_note(stored.note)
        return stored_note if state.outgoing_epoch is None else stored_note.add_signatures(note.signatures)

    async def _send_unwitnessed_links(
        self, witness: Witness, attempt: WitnessAttempt, state: LogState
    ) -> None:
        """Precede their first checkpoint. A witness that has refused that one accepts unsigned links too."""
        sent_link = (witness.key, state.chain.head_sha256)
        is_witnessed = state.roster_notes == self._store.get_witnessed_chain().notes
        if not (is_witnessed or witness.is_standard or sent_link in self._sent_links):
            with contextlib.suppress(
                AuthorizationError, VerificationError
            ):  # The checkpoint shows the cause.
                await self._outbound.send_roster(attempt, witness)
            self._sent_links.add(sent_link)

    async def _send_witnessed_branch(
        self, witness: Witness, attempt: WitnessAttempt, witness_size: int
    ) -> None:
        """Show a quorum's cosignatures to a witness whose own tree may be on an abandoned branch."""
        if (stored := self._store.head.checkpoint) is not None:
            read_subtree = self._store.get_subtree_reader(stored.generation)
            proof = build_consistency_proof(witness_size, stored.size, read_subtree)
            with contextlib.suppress(VerificationError):  # Its keys are being rotated, or the chains diverge.
                await self._outbound.send_checkpoint(attempt, parse_note(stored.note), witness_size, proof)
                await self._outbound.send_roster(attempt, witness)

    async def _add_checkpoint(
        self, witness: Witness, attempt: WitnessAttempt, request: _WitnessSubmission
    ) -> bytes:
        state, note, size = request
        generation = state.chain.roster.generation
        size_key, may_follow_quorum = (witness.key, generation), not witness.is_standard
        await self._send_unwitnessed_links(witness, attempt, state)
        for _ in range(_MAX_ATTEMPT_COUNT):
            old_size = min(self._sizes.get(size_key, self._store.head.witnessed_size), size)
            proof = build_consistency_proof(old_size, size, self._store.get_subtree_reader(generation))
            response = await self._outbound.send_checkpoint(attempt, note, old_size, proof)
            if response.status == 200:
                self._sizes[size_key] = max(size, self._sizes.get(size_key, 0))
                return response.body
            self._require_newest(request)  # A newer checkpoint may have overtaken it, which is no conflict.
            witness_size = read_conflict_size(response)
            if response.status in (403, 404) and not witness.is_standard:
                self.has_conflict |= response.status == 403
                await self._outbound.send_roster(attempt, witness)
            elif witness_size is not None and witness_size <= state.size:
                self._sizes[size_key] = witness_size
                if witness_size > size:
                    break
            elif response.status == 422 and may_follow_quorum and old_size <= self._store.head.witnessed_size:
                self.has_conflict, may_follow_quorum = True, False
                await self._send_witnessed_branch(witness, attempt, old_size)
                self._sizes.pop(size_key, None)
            else:
                self.has_conflict |= response.status in (409, 422)
                self._claimed_sizes[generation][witness.key] = witness_size or 0
                break
        # The reply is unsigned, so any other may be that of a proxy on this path.
        is_own_error = response.status == 503 and not isinstance(decode_error(response), UnreachableError)
        error_type = UnavailableError if is_own_error or response.status in (409, 422) else UnreachableError
        raise error_type(describe_status(witness, response, state.chain.roster.log_key))
