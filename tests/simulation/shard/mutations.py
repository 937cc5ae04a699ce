"""One defect for each rule of the shard's protocol. The simulator must catch each of them."""

import asyncio

from msgspec.structs import replace

from egressgate.ledger.chain import RosterChain, RosterNotes, verify_chain
from egressgate.shard import quorum, repair
from egressgate.shard.exchange import Exchanger
from egressgate.shard.peer_messages import Answer, Offer
from egressgate.shard.peers import Peer
from egressgate.shard.record_log import RecordLog
from egressgate.shard.records import DropBranch
from egressgate.shard.replica import ShardReplica
from egressgate.shard.site_access import SiteAccess
from egressgate.shard.snapshot import Snapshot
from egressgate.shard.verification import Verification
from tests.simulation.mutation_registry import MutationRegistry

MUTATIONS = MutationRegistry()
_confirm_state = ShardReplica.confirm_state
_answer_offer = Exchanger.answer_offer
_find_majority = quorum._Round._find_majority
_drop_minority_branches = quorum._Round.drop_minority_branches
_confirm_site = SiteAccess.confirm_site
_record_listing = Verification.record_listing


async def write_alone(replica: ShardReplica, key: str, record: bytes | None = None) -> Snapshot:
    if record is None:
        return await _confirm_state(replica, key)
    snapshot = replica.store.get_snapshot(key)
    await replica.log.wait_until_synced()
    return snapshot


async def read_alone(replica: ShardReplica, key: str, record: bytes | None = None) -> Snapshot:
    replica.require_service(key)
    return await _confirm_state(replica, key, record) if record else replica.store.get_snapshot(key)


def count_unverified_peers(attempt: quorum._Round, synced_index: int | None) -> Snapshot | None:
    attempt._outcomes = {
        peer: replace(outcome, is_peer_verified=True) for peer, outcome in attempt._outcomes.items()
    }
    return _find_majority(attempt, synced_index)


def count_unverified_peers_for_drop(attempt: quorum._Round) -> bool:
    attempt._outcomes = {
        peer: replace(outcome, is_peer_verified=True) if outcome.diverged_origins else outcome
        for peer, outcome in attempt._outcomes.items()
    }
    return _drop_minority_branches(attempt)


def answer_at_once(exchanger: Exchanger, peer: Peer, call_id: int, offer: Offer) -> Answer:
    return _answer_offer(exchanger, peer, call_id, offer) or exchanger._unsent_answers.pop()[-1]


def drop_any_diverged_branch(attempt: quorum._Round) -> bool:
    mirrors = [
        mirror
        for outcome in attempt._list_valid_outcomes()
        for mirror in outcome.snapshot.mirrors
        if mirror.origin in outcome.diverged_origins
    ]
    for mirror in mirrors:
        attempt._quorum.exchanger.store_record(DropBranch(mirror.origin, mirror.checkpoint))
    return bool(mirrors)


async def confirm_with_stale_chain(
    access: SiteAccess, notes: RosterNotes, record: bytes | None, *args: bool, **kwargs: bool
) -> tuple[Snapshot, RosterChain]:
    chain = access.select_chain(
        notes, access._store.get_snapshot(verify_chain(notes).enrolment.origin), *args, **kwargs
    )
    return (await _confirm_site(access, notes, record, *args, **kwargs))[0], chain


def trust_first_listing(verification: Verification, peer_id: int, keys: list[str]) -> None:
    verification.source_ids = frozenset({peer_id})
    verification._pending_keys.clear()
    _record_listing(verification, peer_id, keys)


def list_without_barrier(verification: Verification, peer_id: int) -> bool:
    return verification._lacks_listing(peer_id)


MUTATIONS.add_mutation("shard-write-without-majority", (ShardReplica, "confirm_state", write_alone))
MUTATIONS.add_mutation("shard-read-without-majority", (ShardReplica, "confirm_state", read_alone))
MUTATIONS.add_mutation(
    "shard-answer-before-sync",
    (Exchanger, "answer_offer", answer_at_once),
    (quorum._Round, "_find_majority", lambda attempt, _: _find_majority(attempt, None)),
)
MUTATIONS.add_mutation("shard-unverified-replica-counts", (Verification, "is_verified", lambda *_: True))
MUTATIONS.add_mutation(
    "shard-unverified-peer-counts", (quorum._Round, "_find_majority", count_unverified_peers)
)
MUTATIONS.add_mutation(
    "shard-unverified-replica-drops-branch",
    (quorum._Round, "drop_minority_branches", count_unverified_peers_for_drop),
)
MUTATIONS.add_mutation("shard-without-marker", (RecordLog, "_contains_marker", lambda *_: True))
MUTATIONS.add_mutation("shard-damage-keeps-verification", (ShardReplica, "_handle_loss", lambda _: None))
MUTATIONS.add_mutation("shard-catch-up-from-one-peer", (Verification, "record_listing", trust_first_listing))
MUTATIONS.add_mutation(
    "shard-drops-branch-without-majority", (quorum._Round, "drop_minority_branches", drop_any_diverged_branch)
)
MUTATIONS.add_mutation(
    "shard-authorises-by-stale-roster", (SiteAccess, "confirm_site", confirm_with_stale_chain)
)
MUTATIONS.add_mutation(
    "shard-without-repair", (repair.Repairer, "_exchange_differences", lambda _: asyncio.sleep(0))
)
MUTATIONS.add_mutation("shard-counts-earlier-incarnation", (Peer, "handle_restart", lambda *_: None))
MUTATIONS.add_mutation(
    "shard-lists-before-all-are-notified", (Verification, "needs_listing", list_without_barrier)
)
