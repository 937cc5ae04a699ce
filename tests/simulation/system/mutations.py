"""Defects in the release, signing, delivery and merge logic. The simulator must catch each of them."""

import contextlib
import dataclasses
import functools

from msgspec.structs import replace

from egressgate.aggregator import version_attempt
from egressgate.errors import EgressGateError
from egressgate.gate import commands, payload_builder, pending_stop, release
from egressgate.ledger.roster import Roster
from egressgate.ledger.site_ledger import SiteLedger
from egressgate.lineage import model_ledger
from egressgate.node.waiting import open_task_scope
from egressgate.privacy.noise import NoiseSource, Sampler, add_noise
from egressgate.signedlog import shard_requests
from egressgate.signedlog.replica import LogReplica
from egressgate.tlog.checkpoint import parse_checkpoint
from egressgate.tlog.keys import KeyType
from egressgate.tlog.note import Note, cosign_text, parse_note, sign_text
from tests.simulation.mutation_registry import MutationRegistry
from tests.simulation.system.deployment import derive_key

MUTATIONS = MutationRegistry()
_find_releases = release._find_releases
_commit_draft = LogReplica.commit_draft
_start_attempt = version_attempt.start_attempt


def find_no_earlier_release(log, request, queries):
    return {} if queries is request.totals else _find_releases(log, request, queries)


@functools.lru_cache(maxsize=16)
def create_shared_source(sampler: Sampler, value_count: int, sigma: int) -> NoiseSource:
    return sampler(value_count, sigma)


def add_repeated_noise(sampler: Sampler, *arguments):
    return add_noise(functools.partial(create_shared_source, sampler), *arguments)


async def end_stop_at_any_command(log, _note):
    await pending_stop.commit_stop(log, None)


async def sign_then_commit(replica, draft, state_type=SiteLedger):
    """Act as if the followers cosigned whichever tree the leader proposes, and submit it to a witness."""
    if isinstance(draft.state, state_type) and draft.base_state.size > 0:
        state, roster = draft.state, draft.state.chain.roster
        text = state.build_checkpoint().encode()
        cosignatures = [
            cosign_text(text, derive_key(key.name, KeyType.COSIGNATURE), 1)
            for key in roster.list_replica_keys()
        ]
        note = Note(text, (sign_text(text, derive_key(roster.origin)), *cosignatures))
        with open_task_scope() as spawn:
            await replica.outbound.call_witnesses(
                state.list_active_rosters(),
                lambda _, attempt: replica.outbound.send_checkpoint(attempt, note, 0, []),
                lambda: False,
                spawn,
                operation="cosign",
            )
    await _commit_draft(replica, draft)


async def send_then_commit(replica, draft):
    state, checkpoint = replica.store.state, replica.store.head.checkpoint
    if isinstance(state, SiteLedger) and checkpoint is not None:
        with contextlib.suppress(EgressGateError):
            await replica.outbound.send_leaves(state.frontier, draft.leaves, checkpoint)
    await _commit_draft(replica, draft)


def skip_leaf_verification(_chain, _frontier, _leaves, witnessed):
    return parse_checkpoint(parse_note(witnessed.note).text)


async def start_attempt_from_zero(session, history):
    attempt = await _start_attempt(session, history)
    return dataclasses.replace(
        attempt, cursors=[replace(cursor, ranges=(), frontiers=()) for cursor in attempt.cursors]
    )


MUTATIONS.add_mutation(
    "re-noising-on-retry",
    (release, "_find_releases", find_no_earlier_release),
    (SiteLedger, "is_released", lambda *_: False),
)
MUTATIONS.add_mutation(
    "earlier-resume-ends-stop",
    (commands, "get_pending_stop", lambda _: None),
    (commands, "end_stop", end_stop_at_any_command),
)
MUTATIONS.add_mutation("noise-not-added", (payload_builder, "add_noise", lambda _, totals, *__: totals))
MUTATIONS.add_mutation("draw-used-twice", (payload_builder, "add_noise", add_repeated_noise))
MUTATIONS.add_mutation("signing-before-commit", (LogReplica, "commit_draft", sign_then_commit))
MUTATIONS.add_mutation(
    "signing-version-before-commit",
    (
        LogReplica,
        "commit_draft",
        functools.partialmethod(sign_then_commit, state_type=model_ledger.ModelLedger),
    ),
)
MUTATIONS.add_mutation(
    "sending-before-quorum",
    (LogReplica, "commit_draft", send_then_commit),
    (shard_requests, "_verify_leaves", skip_leaf_verification),
)
MUTATIONS.add_mutation(
    "cursor-moves-back",
    (version_attempt, "start_attempt", start_attempt_from_zero),
    (model_ledger, "verify_ranges", lambda *_: None),
)
MUTATIONS.add_mutation(
    "two-witnesses-suffice",
    (
        Roster,
        "has_witness_quorum",
        lambda roster, keys: sum(key in keys for key in roster.list_witness_keys()) >= 2,
    ),
)
