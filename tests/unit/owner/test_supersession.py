"""Only a branch's newest owner key can end it, and the successor keeps its revocations."""

import copy
from pathlib import Path

import pytest
from msgspec.structs import replace

from egressgate.api import shard
from egressgate.errors import AuthorizationError, VerificationError
from egressgate.ledger.chain import RosterChain, verify_chain
from egressgate.ledger.revocation import encode_revocation
from egressgate.ledger.roster import Replica, Roster, Supersession, TreeHead
from egressgate.owner.recovery import build_next_roster
from egressgate.owner.signer import (
    SignatureNeededError,
    Signer,
    read_unsigned_statement,
    write_detached_signature,
    write_key_file,
)
from egressgate.owner.supersession import supersede_branches
from egressgate.tlog.keys import KeyType, SigningKey
from tests.simulation.runtime.loop import wait_until
from tests.support.site_log import SiteLogBuilder, derive_key
from tests.unit.aggregator.test_site_rosters import (
    NEW_KEY,
    list_stored_notes,
    restart_hosts,
    send_chain,
    sign_rotation,
)
from tests.unit.aggregator.vendor import SimulatedVendor, simulate_vendor

NEXT_OWNER_KEY = derive_key("next-owner")


def build_successor_roster(site: SiteLogBuilder) -> Roster:
    chain = site.ledger.chain
    return build_next_roster(
        chain,
        generation=1,
        log_key=site.log_key.rename_key(chain.enrolment.format_origin(1)).verifier.encode(),
        last_witnessed=TreeHead(site.tree.size, site.tree.compute_root().hex()),
    )


def sign_supersession(site: SiteLogBuilder, branch: RosterChain, key: SigningKey) -> str:
    digest = build_successor_roster(site).compute_successor_digest()
    return Supersession(superseded_sha256=branch.head_sha256, successor_sha256=digest).sign_note(key)


def build_successor(site: SiteLogBuilder, supersession: str) -> SiteLogBuilder:
    successor = copy.copy(site)
    successor.log_key = site.log_key.rename_key(site.ledger.chain.enrolment.format_origin(1))
    note = replace(build_successor_roster(site), supersessions=(supersession,)).sign_note(site.owner_key)
    successor.start_log((*site.ledger.roster_notes, note))
    return successor


def test_supersession_does_not_cover_a_later_link_of_the_branch() -> None:
    branch = sign_rotation(site := SiteLogBuilder())
    chain = build_successor(site, sign_supersession(site, branch, NEXT_OWNER_KEY)).ledger.chain
    longer_branch = verify_chain((*branch.notes, build_next_roster(branch).sign_note(NEXT_OWNER_KEY)))
    assert chain.supersedes_branch(branch) and not chain.supersedes_branch(longer_branch)


def test_supersession_is_valid_only_in_the_successor_that_it_names() -> None:
    site = SiteLogBuilder()
    supersession = sign_supersession(site, sign_rotation(site), NEXT_OWNER_KEY)
    with pytest.raises(VerificationError, match="supersession for another link"):
        site.append_roster(supersessions=(supersession,))
    site.append_roster()
    with pytest.raises(VerificationError, match="supersession for another link"):
        build_successor(site, supersession)


def test_revoked_owner_key_cannot_copy_a_supersession_into_another_successor(tmp_path: Path) -> None:
    branch = sign_rotation(site := SiteLogBuilder())
    write_key_file(tmp_path / "owner.key", NEXT_OWNER_KEY)
    chain, signer = site.ledger.chain, Signer(tmp_path, tmp_path)
    roster = supersede_branches(signer, chain, build_successor_roster(site), [branch.notes])
    assert verify_chain((*chain.notes, roster.sign_note(site.owner_key))).supersedes_branch(branch)
    other_roster = replace(roster, owner_key=derive_key("other-owner").verifier.encode())
    with pytest.raises(VerificationError, match="supersession for another link"):
        verify_chain((*chain.notes, other_roster.sign_note(site.owner_key)))


def test_successor_keeps_the_revocations_of_a_branch_that_an_offline_key_ends(tmp_path: Path) -> None:
    site, signer = SiteLogBuilder(), Signer(tmp_path, tmp_path)
    chain, replica = site.ledger.chain, Replica(derive_key("new", KeyType.COSIGNATURE).verifier.encode(), 1)
    auditor_keys = (NEW_KEY.verifier.encode(), encode_revocation("releaser", 3))
    replicas = (replica, *chain.roster.replicas[1:])
    branches = [(*chain.notes, site.sign_roster(auditor_keys=auditor_keys, replicas=replicas))]
    with pytest.raises(SignatureNeededError) as error:
        supersede_branches(signer, chain, build_next_roster(chain), branches)
    (file,) = error.value.statement_files
    write_detached_signature(read_unsigned_statement(file), file, site.owner_key)
    roster = supersede_branches(signer, chain, build_next_roster(chain), branches)
    assert (roster.auditor_keys, roster.replicas) == (auditor_keys, replicas)


@pytest.mark.parametrize("is_delegated", [False, True], ids=["direct", "delegated"])
@pytest.mark.parametrize("names_current_key", [False, True], ids=["ends-with-former", "ends-with-current"])
def test_successor_adopts_no_key_that_only_a_revoked_owner_key_authorized(
    tmp_path: Path, caplog: pytest.LogCaptureFixture, is_delegated: bool, names_current_key: bool
) -> None:
    chain = sign_rotation(site := SiteLogBuilder())
    write_key_file(tmp_path / "owner.key", NEXT_OWNER_KEY)
    branch, signing_key = site.ledger.chain, derive_key("thief") if is_delegated else site.owner_key
    link = build_next_roster(
        branch, owner_key=signing_key.verifier.encode(), auditor_keys=chain.roster.auditor_keys
    )
    branch = verify_chain((*branch.notes, link.sign_note(site.owner_key)))
    replica = Replica(derive_key("thief-replica", KeyType.COSIGNATURE).verifier.encode(), 1)
    auditor_key = derive_key("thief-auditor").verifier.encode()
    link = build_next_roster(
        branch,
        owner_key=(NEXT_OWNER_KEY if names_current_key else site.owner_key).verifier.encode(),
        replicas=(replica, *chain.roster.replicas[1:]),
        auditor_keys=(auditor_key,),
    )
    branches = [(*branch.notes, link.sign_note(signing_key))]
    roster = supersede_branches(Signer(tmp_path, tmp_path), chain, build_next_roster(chain), branches)
    assert roster.replicas == chain.roster.replicas and auditor_key not in roster.auditor_keys
    assert "repeat that rotation" in caplog.text


@simulate_vendor()
async def test_shard_leaves_a_branch_only_for_its_newest_owner_key(vendor: SimulatedVendor) -> None:
    await vendor.deliver_log(site := vendor.sites[0])
    branch = sign_rotation(site)
    assert await send_chain(vendor, branch) == []
    await wait_until(lambda: list_stored_notes(vendor) == [branch.notes] * 3)
    with pytest.raises(VerificationError, match="roster-fork"):
        await vendor.deliver_log(build_successor(site, sign_supersession(site, branch, site.owner_key)))

    vendor.shards[0][2].kill_process()
    await vendor.deliver_log(
        successor := build_successor(site, sign_supersession(site, branch, NEXT_OWNER_KEY))
    )
    await restart_hosts(vendor, vendor.shards[0])
    await wait_until(lambda: list_stored_notes(vendor) == [successor.ledger.roster_notes] * 3)
    assert len(await send_chain(vendor, branch)) == 2
    request = shard.MirrorRequest(roster_notes=site.ledger.roster_notes, generation=0)
    with pytest.raises(AuthorizationError, match="not a current key"):
        await vendor.call_shard(site, shard.READ_MIRROR_HEAD, request, NEW_KEY)
