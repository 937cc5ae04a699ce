"""Only a branch's newest owner key can end it, and the successor keeps its revocations."""

import copy
import functools
from pathlib import Path

import pytest
from msgspec.structs import replace

from egressgate.admin.key_files import install_auditor_key, replace_key
from egressgate.api import shard
from egressgate.errors import AuthorizationError, VerificationError
from egressgate.ledger.chain import RosterChain, verify_chain
from egressgate.ledger.revocation import encode_revocation
from egressgate.ledger.roster import Replica, Roster, Supersession, TreeHead
from egressgate.owner.recovery import build_next_roster, refill
from egressgate.owner.signer import (
    SignatureNeededError,
    Signer,
    read_unsigned_statement,
    write_detached_signature,
    write_key_file,
)
from egressgate.owner.supersession import ReplaceKey, supersede_branches
from egressgate.provision.organisation import Organisation
from egressgate.tlog.keys import KeyType, SigningKey
from egressgate.transport.config import load_signing_key
from tests.simulation.admin.cluster import SITE_LAYOUT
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


def bind_key_files(directory: Path) -> ReplaceKey:
    site = Organisation(directory, SITE_LAYOUT, owner_signer=Signer(directory, directory))
    return functools.partial(replace_key, site)


def list_keys(roster: Roster) -> list[str]:
    return [roster.owner_key, roster.log_key, *roster.auditor_keys, *(each.key for each in roster.replicas)]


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
    roster = supersede_branches(
        signer, chain, build_successor_roster(site), [branch.notes], bind_key_files(tmp_path)
    )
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
        supersede_branches(signer, chain, build_next_roster(chain), branches, bind_key_files(tmp_path))
    (file,) = error.value.statement_files
    write_detached_signature(read_unsigned_statement(file), file, site.owner_key)
    roster = supersede_branches(signer, chain, build_next_roster(chain), branches, bind_key_files(tmp_path))
    assert (roster.auditor_keys[1:], roster.replicas[1:]) == (auditor_keys[1:], replicas[1:])
    assert roster.replicas[0].serial == 1
    assert {*chain.roster.auditor_keys, chain.roster.replicas[0].key}.isdisjoint(list_keys(roster))


def test_successor_replaces_each_key_that_both_branches_rotated(tmp_path: Path) -> None:
    site, chains = SiteLogBuilder(), []
    first_chain = site.ledger.chain
    for name in ("own", "other"):
        write_key_file(tmp_path / f"{name}.key", owner_key := derive_key(f"{name}-owner"))
        replica = Replica(derive_key(f"{name}-replica", KeyType.COSIGNATURE).verifier.encode())
        link = build_next_roster(
            first_chain,
            owner_key=owner_key.verifier.encode(),
            log_key=derive_key(f"{name}-log").rename_key(first_chain.roster.origin).verifier.encode(),
            auditor_keys=(derive_key(f"{name}-auditor").verifier.encode(),),
            replicas=(replica, *first_chain.roster.replicas[1:]),
        )
        chains.append(verify_chain((*first_chain.notes, link.sign_note(site.owner_key))))
    (chain, branch), signer = chains, Signer(tmp_path, tmp_path)
    roster = refill.build_successor_roster(chain, TreeHead(site.tree.size, site.tree.compute_root().hex()))
    former_keys = [*list_keys(roster), *list_keys(branch.roster)]
    roster = supersede_branches(signer, chain, roster, [branch.notes], bind_key_files(tmp_path))
    new_keys = set(list_keys(roster)).difference(former_keys)
    assert len(new_keys) == 4 and roster.replicas[1:] == chain.roster.replicas[1:]
    assert new_keys == {load_signing_key(path).verifier.encode() for path in tmp_path.rglob("*-2-*.key")}
    successor = verify_chain((*chain.notes, *signer.sign_statements([roster], chain.roster.owner_key)))
    install_auditor_key(Organisation(tmp_path, SITE_LAYOUT), successor)
    assert (load_signing_key(tmp_path / "auditor/auditor.key").verifier.encode(),) == roster.auditor_keys
    assert successor.supersedes_branch(branch)


@pytest.mark.parametrize("is_delegated", [False, True], ids=["direct", "delegated"])
@pytest.mark.parametrize("names_current_key", [False, True], ids=["ends-with-former", "ends-with-current"])
def test_successor_adopts_no_key_that_only_a_revoked_owner_key_authorized(
    tmp_path: Path, is_delegated: bool, names_current_key: bool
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
    roster = supersede_branches(
        Signer(tmp_path, tmp_path), chain, build_next_roster(chain), branches, bind_key_files(tmp_path)
    )
    assert {replica.key, auditor_key}.isdisjoint(list_keys(roster))
    assert roster.owner_key == chain.roster.owner_key


def test_revoked_owner_key_cannot_revoke_the_certificate_of_every_replica(tmp_path: Path) -> None:
    """The gate refuses a successor that revokes a running replica, so no majority could start this one."""
    chain = sign_rotation(site := SiteLogBuilder())
    write_key_file(tmp_path / "owner.key", NEXT_OWNER_KEY)
    replicas = tuple(replace(each, serial=2**53 - 1) for each in chain.roster.replicas)
    branches = [(*site.ledger.chain.notes, site.sign_roster(replicas=replicas))]
    roster = supersede_branches(
        Signer(tmp_path, tmp_path), chain, build_next_roster(chain), branches, bind_key_files(tmp_path)
    )
    assert roster.replicas == chain.roster.replicas


@pytest.mark.parametrize(
    ("branch_serials", "owner_serial", "is_kept"),
    [
        ([(1, 0, 0)], 1, True),
        ([(1, 1, 0)], 1, False),
        ([(1, 0, 0), (0, 1, 0)], 1, False),
        ([(2**53 - 1, 0, 0)], 1, False),
        ([(0, 0, 0)], 2**53 - 1, False),
    ],
)
def test_successor_keeps_serials_of_a_revoked_owner_key_only_if_certificates_can_be_reissued(
    tmp_path: Path, branch_serials: list[tuple[int, ...]], owner_serial: int, is_kept: bool
) -> None:
    chain = sign_rotation(site := SiteLogBuilder())
    write_key_file(tmp_path / "owner.key", NEXT_OWNER_KEY)
    keys = [each.key for each in chain.roster.replicas]
    auditor_keys = (*chain.roster.auditor_keys, encode_revocation("owner", owner_serial))
    links = [
        site.sign_roster(replicas=tuple(map(Replica, keys, serials)), auditor_keys=auditor_keys)
        for serials in branch_serials
    ]
    branches = [(*site.ledger.chain.notes, link) for link in links]
    roster = supersede_branches(
        Signer(tmp_path, tmp_path), chain, build_next_roster(chain), branches, bind_key_files(tmp_path)
    )
    expected = verify_chain(branches[0]).roster if is_kept else chain.roster
    assert (roster.replicas, roster.auditor_keys) == (expected.replicas, expected.auditor_keys)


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


def sign_read_grant(site: SiteLogBuilder, branch: RosterChain, key: SigningKey) -> RosterChain:
    roster = build_next_roster(site.ledger.chain)
    statement = Supersession(
        superseded_sha256=branch.head_sha256, successor_sha256=roster.compute_successor_digest()
    )
    note = replace(roster, supersessions=(statement.sign_note(key),)).sign_note(site.owner_key)
    return verify_chain((*site.ledger.roster_notes, note))


@simulate_vendor()
async def test_read_grant_needs_the_newest_owner_key_and_permits_only_reads(vendor: SimulatedVendor) -> None:
    await vendor.deliver_log(site := vendor.sites[0])
    branch = sign_rotation(site)
    assert await send_chain(vendor, branch) == []

    async def call_shard(endpoint, chain: RosterChain):
        return await vendor.call_shard(
            site, endpoint, shard.MirrorRequest(roster_notes=chain.notes, generation=0)
        )

    with pytest.raises(VerificationError, match="roster-fork"):
        await call_shard(shard.READ_MIRROR_HEAD, sign_read_grant(site, branch, site.owner_key))
    grant = sign_read_grant(site, branch, NEXT_OWNER_KEY)
    assert (await call_shard(shard.READ_MIRROR_HEAD, grant)).size == site.tree.size
    with pytest.raises(VerificationError, match="roster-fork"):
        await call_shard(shard.READ_PROPOSAL, grant)
    assert len(await send_chain(vendor, grant)) == 2
