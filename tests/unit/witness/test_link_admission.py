"""A witness stores no link that only the owner's key has signed for."""

import contextlib
import random

import pytest
from msgspec.structs import replace

from egressgate.api import witness as messages
from egressgate.errors import AuthorizationError, UnavailableError
from egressgate.ledger.chain import RosterChain, RosterNotes, verify_chain
from egressgate.ledger.roster import Replica, Supersession, TreeHead
from egressgate.owner.recovery import build_next_roster
from egressgate.tlog.keys import KeyType
from egressgate.tlog.note import cosign_text, parse_note
from egressgate.transport.interfaces import Response
from egressgate.transport.rpc import call_endpoint
from tests.support.known_issues import mark_known_issue, require_promise
from tests.support.site_log import START_TIME_SECONDS, VENDOR_KEY, derive_key
from tests.unit.witness.fleet import EMPTY_REPLY, SHARD_URL, WITNESS_URLS, Fleet, SubmittingLog, with_fleet

THIEF_KEY = derive_key("thief", KeyType.COSIGNATURE)


def sign_next_link(log: SubmittingLog, auditor_name: str) -> RosterNotes:
    link = log.builder.sign_roster(auditor_keys=(derive_key(auditor_name).verifier.encode(),))
    return (*log.roster_notes, link)


async def post_unsigned(fleet: Fleet, index: int, notes: RosterNotes) -> None:
    await call_endpoint(
        fleet, WITNESS_URLS[index], messages.ADD_ROSTER, messages.AddRoster(roster_notes=notes), 1
    )


async def read_notes(fleet: Fleet, index: int, log: SubmittingLog) -> RosterNotes:
    return (await fleet.report_log(index, log.origin)).roster_notes


@with_fleet
async def test_link_needs_a_replica_key_of_the_stored_roster(fleet: Fleet, log: SubmittingLog) -> None:
    await fleet.cosign_tree(log, range(4), 0, 5)
    roster = log.builder.ledger.chain.roster
    replicas = (Replica(THIEF_KEY.verifier.encode()), *roster.replicas[1:])
    page = messages.AddRoster(roster_notes=(*log.roster_notes, log.builder.sign_roster(replicas=replicas)))
    witness, generator = replace(roster.witnesses[0], url=WITNESS_URLS[0]), random.Random(0)
    with pytest.raises(AuthorizationError, match="roster 1 of site-0000 is not endorsed"):
        await messages.send_endorsed_links(
            fleet, witness, page, [THIEF_KEY, log.builder.owner_key], generator, 1
        )
    assert await read_notes(fleet, 0, log) == log.roster_notes
    await messages.send_endorsed_links(
        fleet, witness, page, [THIEF_KEY, log.builder.replica_keys[0]], generator, 1
    )
    await post_unsigned(fleet, 1, page.roster_notes)  # A peer holds it now.
    assert [await read_notes(fleet, index, log) for index in range(2)] == [page.roster_notes] * 2


@with_fleet
async def test_refusal_of_a_model_log_link_advises_model_recover(fleet: Fleet, log: SubmittingLog) -> None:
    chain = log.builder.ledger.chain
    roster = replace(chain.roster, enrolment=replace(chain.enrolment, slot=None).sign_note(VENDOR_KEY))
    log.roster_notes = (roster.sign_note(log.builder.owner_key),)
    await fleet.cosign_tree(log, range(4), 0, 5)
    link = build_next_roster(verify_chain(log.roster_notes)).sign_note(log.builder.owner_key)
    with pytest.raises(AuthorizationError, match=r"not endorsed.*`egressgate model recover`"):
        await post_unsigned(fleet, 0, (*log.roster_notes, link))


@with_fleet
async def test_emptied_witness_accepts_only_the_links_of_its_peers(fleet: Fleet, log: SubmittingLog) -> None:
    await fleet.cosign_tree(log, range(4), 0, 5)
    other_first_link = replace(log.builder.ledger.chain.roster, auditor_keys=()).sign_note(
        log.builder.owner_key
    )
    for notes in ((other_first_link,), sign_next_link(log, "thief")):
        await fleet.erase_witness(0)
        with pytest.raises(AuthorizationError, match="not endorsed"):
            await post_unsigned(fleet, 0, notes)
        assert await read_notes(fleet, 0, log) == log.roster_notes


@with_fleet
async def test_checkpoint_endorses_an_unsigned_link(fleet: Fleet, log: SubmittingLog) -> None:
    await fleet.cosign_tree(log, range(4), 0, 5)
    notes, submission = sign_next_link(log, "auditor"), log.build_submission(5, 6)
    with pytest.raises(AuthorizationError):  # It must not wait for the gate's checkpoint.
        await post_unsigned(fleet, 0, sign_next_link(log, "thief"))
    for index in range(4):
        assert (await fleet.submit_checkpoint(index, submission, epoch=1)).status == 403
        await post_unsigned(fleet, index, notes)
        assert await read_notes(fleet, index, log) == (notes if index else log.roster_notes)
        assert (await fleet.submit_checkpoint(index, submission, epoch=1)).status == 200
        assert await read_notes(fleet, index, log) == notes


@with_fleet
async def test_checkpoint_endorses_neither_of_two_unsigned_links(fleet: Fleet, log: SubmittingLog) -> None:
    await fleet.cosign_tree(log, range(4), 0, 5)
    notes, submission = sign_next_link(log, "auditor"), log.build_submission(5, 6)
    assert (await fleet.submit_checkpoint(0, submission, epoch=1)).status == 403
    await post_unsigned(fleet, 0, sign_next_link(log, "thief"))
    with pytest.raises(AuthorizationError, match="two unsigned requests differ"):
        await post_unsigned(fleet, 0, notes)
    assert (await fleet.submit_checkpoint(0, submission, epoch=1)).status == 403
    await fleet.add_roster(0, notes)
    assert (await fleet.submit_checkpoint(0, submission, epoch=1)).status == 200
    assert await read_notes(fleet, 0, log) == notes


@pytest.mark.parametrize("peer_size", [6, 7])
def test_replayed_checkpoint_endorses_no_link(peer_size: int) -> None:
    @with_fleet
    async def replay_checkpoint(fleet: Fleet, log: SubmittingLog) -> None:
        await fleet.cosign_tree(log, range(4), 0, 5)
        await fleet.cosign_tree(log, [1], 5, peer_size)
        submission = log.build_submission(5, 6)
        assert (await fleet.submit_checkpoint(0, submission, epoch=1)).status == 403
        await post_unsigned(fleet, 0, sign_next_link(log, "thief"))
        assert (await fleet.submit_checkpoint(0, submission, epoch=1)).status == 403
        assert await read_notes(fleet, 0, log) == log.roster_notes

    replay_checkpoint()


@pytest.mark.parametrize("forgery", ["own keys", "fast clock"])
def test_postdated_replay_endorses_no_link(forgery: str) -> None:
    @with_fleet
    async def replay_checkpoint(fleet: Fleet, log: SubmittingLog) -> None:
        await fleet.cosign_tree(log, range(4), 0, 5)
        await fleet.cosign_tree(log, [1], 5, 7)
        keys, notes = log.builder.replica_keys, sign_next_link(log, "thief")
        if forgery == "own keys":
            keys = [THIEF_KEY, derive_key("other-thief", KeyType.COSIGNATURE)]
            replicas = tuple(Replica(key.verifier.encode()) for key in (log.builder.replica_keys[0], *keys))
            notes = (*log.roster_notes, log.builder.sign_roster(replicas=replicas))
        else:
            await fleet.submit_checkpoint(1, log.build_submission(7, 7, witness_indexes=[1, 2, 3]))
        note = parse_note(log.sign_note(6, replica_count=0))
        lines = [cosign_text(note.text, key, START_TIME_SECONDS + 100) for key in keys]
        submission = replace(log.build_submission(5, 6), note=note.add_signatures(lines).encode())
        assert (await fleet.submit_checkpoint(0, submission, epoch=1)).status == 403
        await post_unsigned(fleet, 0, notes)
        assert (await fleet.submit_checkpoint(0, submission, epoch=1)).status == 403
        assert await read_notes(fleet, 0, log) == log.roster_notes

    replay_checkpoint()


@with_fleet
async def test_abandoned_larger_tree_blocks_no_unsigned_link(fleet: Fleet, log: SubmittingLog) -> None:
    await fleet.cosign_tree(log, range(4), 0, 5)
    await fleet.cosign_tree(log, [1], 5, 9)
    note = parse_note(log.sign_note(6, replica_count=0))
    lines = [cosign_text(note.text, key, START_TIME_SECONDS + 1) for key in log.builder.replica_keys]
    submission = replace(log.build_submission(5, 6), note=note.add_signatures(lines).encode())
    assert (await fleet.submit_checkpoint(0, submission, epoch=1)).status == 403
    await post_unsigned(fleet, 0, sign_next_link(log, "auditor"))
    assert (await fleet.submit_checkpoint(0, submission, epoch=1)).status == 200


async def replace_first_replica(
    fleet: Fleet, log: SubmittingLog, *, rotates_log_key: bool = True
) -> RosterChain:
    """Return the chain that witness 0 then holds."""
    await fleet.cosign_tree(log, range(4), 0, 5)
    first = log.builder.ledger.chain
    replacement = Replica(derive_key("replacement", KeyType.COSIGNATURE).verifier.encode(), serial=1)
    next_log_key = derive_key("next-log").rename_key(log.origin).verifier.encode()
    link = log.builder.sign_roster(
        replicas=(replacement, *first.roster.replicas[1:]),
        log_key=next_log_key if rotates_log_key else first.roster.log_key,
    )
    await fleet.add_roster(0, (chain := verify_chain((*first.notes, link))).notes)
    return chain


def sign_successor(log: SubmittingLog, superseded: RosterChain) -> RosterNotes:
    """Return a successor of the first link, with the first log key."""
    builder, first = log.builder, log.builder.ledger.chain
    builder.log_key = builder.log_key.rename_key(first.enrolment.format_origin(1))
    head = TreeHead(5, log.tree.compute_root(5).hex())
    roster = build_next_roster(
        first, generation=1, last_witnessed=head, log_key=builder.log_key.verifier.encode()
    )
    supersession = Supersession(
        superseded_sha256=superseded.head_sha256, successor_sha256=roster.compute_successor_digest()
    )
    roster = replace(roster, supersessions=(supersession.sign_note(builder.owner_key),))
    return (*first.notes, roster.sign_note(builder.owner_key))


@with_fleet
async def test_replaced_replica_key_endorses_no_successor(fleet: Fleet, log: SubmittingLog) -> None:
    chain, builder = await replace_first_replica(fleet, log), log.builder
    page = messages.AddRoster(roster_notes=sign_successor(log, chain))
    witness = replace(chain.roster.witnesses[0], url=WITNESS_URLS[0])
    keys = [builder.replica_keys[0], builder.log_key]
    with pytest.raises(AuthorizationError, match="not endorsed"):
        await messages.send_endorsed_links(fleet, witness, page, keys, random.Random(0), 1)
    assert await read_notes(fleet, 0, log) == chain.notes
    await messages.send_endorsed_links(fleet, witness, page, builder.replica_keys[1:], random.Random(0), 1)
    assert await read_notes(fleet, 0, log) == page.roster_notes


@with_fleet
async def test_replaced_replica_key_endorses_no_successor_before_the_log_key_is_rotated(
    fleet: Fleet, log: SubmittingLog
) -> None:
    chain = await replace_first_replica(fleet, log, rotates_log_key=False)
    page = messages.AddRoster(roster_notes=sign_successor(log, chain))
    witness, keys = replace(chain.roster.witnesses[0], url=WITNESS_URLS[0]), log.builder.replica_keys[:1]
    with pytest.raises(AuthorizationError, match="not endorsed"):
        await messages.send_endorsed_links(fleet, witness, page, keys, random.Random(0), 1)
    assert await read_notes(fleet, 0, log) == chain.notes


@with_fleet
async def test_rebooted_witness_learns_of_a_revocation_first(fleet: Fleet, log: SubmittingLog) -> None:
    chain = await replace_first_replica(fleet, log)
    for index in (1, 2):
        await fleet.add_roster(index, chain.notes)
    await fleet.restart_witness(3, fleet.disks[3].lose_power)
    page, witness = messages.AddRoster(roster_notes=sign_next_link(log, "thief")), chain.roster.witnesses[3]
    with pytest.raises(AuthorizationError, match="not endorsed"):
        await messages.send_endorsed_links(
            fleet, witness, page, log.builder.replica_keys[:1], random.Random(0), 1
        )
    assert await read_notes(fleet, 3, log) == chain.notes


@with_fleet
async def test_other_replicas_endorse_the_successor_of_a_leader_with_revoked_keys(
    fleet: Fleet, log: SubmittingLog
) -> None:
    log.roster_notes = sign_successor(log, await replace_first_replica(fleet, log))
    submission = log.build_submission(0, 1)
    assert (await fleet.submit_checkpoint(0, submission, epoch=1)).status == 404
    await fleet.add_roster(0, log.roster_notes)
    assert (await fleet.submit_checkpoint(0, submission, epoch=1)).status == 200


async def erase_all_witnesses(fleet: Fleet, log: SubmittingLog) -> RosterNotes:
    """Return another first link, which only the owner's key has signed."""
    await fleet.cosign_tree(log, range(4), 0, 5)
    for index in range(4):
        await fleet.erase_witness(index)
    return (replace(log.builder.ledger.chain.roster, auditor_keys=()).sign_note(log.builder.owner_key),)


@with_fleet
async def test_owner_key_claims_no_lost_log_while_its_shard_is_down(fleet: Fleet, log: SubmittingLog) -> None:
    notes = await erase_all_witnesses(fleet, log)
    with pytest.raises(UnavailableError, match="its shard must answer first"):
        await post_unsigned(fleet, 0, notes)
    fleet.fixed_replies[SHARD_URL] = replace(EMPTY_REPLY, roster_notes=log.roster_notes)
    with pytest.raises(AuthorizationError, match="not endorsed"):
        await post_unsigned(fleet, 0, notes)
    await post_unsigned(fleet, 0, log.roster_notes)
    assert await read_notes(fleet, 0, log) == log.roster_notes


@mark_known_issue("the first request of a new site is the same, and no server has a chain to compare")
@with_fleet
async def test_owner_key_claims_no_log_that_its_witnesses_and_shard_have_lost(
    fleet: Fleet, log: SubmittingLog
) -> None:
    notes = await erase_all_witnesses(fleet, log)
    fleet.fixed_replies[SHARD_URL] = EMPTY_REPLY
    with contextlib.suppress(AuthorizationError):
        await post_unsigned(fleet, 0, notes)
    require_promise(await read_notes(fleet, 0, log) != notes, "the witness stored another first link")


async def answer_challenge_without_peers(fleet: Fleet, log: SubmittingLog, peer_size: int) -> Response:
    """Submit size 6 and an unsigned link to witness 0, after two peers with `peer_size` have stopped."""
    await fleet.cosign_tree(log, range(4), 0, 5)
    await fleet.cosign_tree(log, [2, 3], 5, peer_size)
    for index in (2, 3):
        await fleet.stop_witness(index)
    fleet.fixed_replies[SHARD_URL] = replace(EMPTY_REPLY, roster_notes=log.roster_notes)
    submission = log.build_submission(5, 6)
    assert (await fleet.submit_checkpoint(0, submission, epoch=1)).status == 403
    await post_unsigned(fleet, 0, sign_next_link(log, "auditor"))
    return await fleet.submit_checkpoint(0, submission, epoch=1)


@with_fleet
async def test_checkpoint_of_silent_peers_endorses_no_link(fleet: Fleet, log: SubmittingLog) -> None:
    assert (await answer_challenge_without_peers(fleet, log, 6)).status == 403
    with pytest.raises(AuthorizationError, match="too few of the witness's peers answer"):
        await post_unsigned(fleet, 0, sign_next_link(log, "auditor"))
    assert await read_notes(fleet, 0, log) == log.roster_notes


@pytest.mark.parametrize("remedy", ["upgrade", "peer"])
def test_challenge_without_peers_blocks_no_later_endorsement(remedy: str) -> None:
    @with_fleet
    async def endorse_link(fleet: Fleet, log: SubmittingLog) -> None:
        await answer_challenge_without_peers(fleet, log, 5)
        if remedy == "upgrade":
            await fleet.add_roster(0, sign_next_link(log, "auditor"))
        else:
            await fleet.start_witness(2)
        assert (await fleet.submit_checkpoint(0, log.build_submission(5, 6), epoch=1)).status == 200

    endorse_link()
