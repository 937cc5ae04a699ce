"""A releaser accepts only a fresh proof, by a witness quorum, that no replica of its roster is replaced."""

import asyncio

import pytest
from msgspec.structs import replace

from egressgate.api.roster_proof import PROVE_ROSTER, RosterChallenge, RosterProof
from egressgate.errors import UnavailableError, VerificationError
from egressgate.ledger.commands import Pause
from egressgate.releaser.sending import totals_sender
from egressgate.releaser.sending.roster_confirmation import verify_roster_proof
from egressgate.signedlog import roster_prover
from egressgate.tlog.keys import parse_verifier_key
from tests.unit.gate.site import SHARD_KEY, SimulatedSite, simulate_site
from tests.unit.gate.test_policy_version import create_releaser, release_window
from tests.unit.gate.test_stop import DELIVERED, REFUSED

CHALLENGE = bytes(range(16))


async def fetch_proof(site: SimulatedSite) -> RosterProof:
    return await site.call_gate("releaser", PROVE_ROSTER, RosterChallenge(challenge=CHALLENGE))


def record_all_requests(site: SimulatedSite) -> list:
    requests = []
    site.world.network.request_observers.append(lambda _, target, request: requests.append((target, request)))
    return requests


@simulate_site()
async def test_proof_needs_its_challenge_and_a_quorum(site: SimulatedSite) -> None:
    requests, chain = record_all_requests(site), site.keys.ledger.chain
    proof = await fetch_proof(site)
    verify_roster_proof(proof, chain, CHALLENGE)
    assert CHALLENGE.hex() not in [each.headers.get("egressgate-nonce") for _, each in requests]
    with pytest.raises(UnavailableError, match="no valid signature"):
        verify_roster_proof(proof, chain, bytes(16))
    with pytest.raises(VerificationError, match="no witness quorum"):
        verify_roster_proof(replace(proof, reports=dict(list(proof.reports.items())[:2])), chain, CHALLENGE)


@pytest.mark.parametrize("max_unchunked_bytes", [0, 2**20])
@pytest.mark.parametrize("changed_field", ["replicas", "witnesses"])
def test_altered_copy_of_a_gate_gets_no_totals(changed_field, max_unchunked_bytes, monkeypatch) -> None:
    monkeypatch.setattr(roster_prover, "confirms_roster", lambda *_: True)
    monkeypatch.setattr(totals_sender, "MAX_UNCHUNKED_BYTES", max_unchunked_bytes)

    @simulate_site()
    async def run_scenario(site: SimulatedSite) -> None:
        chain = site.keys.ledger.chain
        new_witness = replace(
            chain.roster.witnesses[0], key=create_witness_key(chain.roster.witnesses[0].key)
        )
        values = {
            "replicas": tuple(replace(each, serial=1) for each in chain.roster.replicas),
            "witnesses": (new_witness, *chain.roster.witnesses[1:]),
        }
        note = site.keys.sign_roster(**{changed_field: values[changed_field]})
        for host in site.witnesses:  # The original gate has logged this roster.
            host.program._logs.add_chain((*chain.notes, note))
        requests = record_all_requests(site)
        with pytest.raises(VerificationError, match="no witness quorum confirms"):
            await release_window(site, create_releaser(site))
        assert site.build_request().totals["update"] not in b"".join(each.body for _, each in requests)

    run_scenario()


def create_witness_key(vkey: str) -> str:
    return replace(parse_verifier_key(vkey), public_key=SHARD_KEY.verifier.public_key).encode()


@simulate_site()
async def test_refused_run_causes_no_request_to_a_witness(site: SimulatedSite) -> None:
    await site.submit_action(Pause())
    await asyncio.sleep(5)
    requests = record_all_requests(site)
    assert await release_window(site, create_releaser(site)) == REFUSED
    assert not [target for target, _ in requests if "witness" in target]


@simulate_site()
async def test_path_check_spares_the_release_its_proof(site: SimulatedSite) -> None:
    releaser = create_releaser(site)
    await releaser.request_path_check(0.75)
    await asyncio.sleep(1.5)
    requests = record_all_requests(site)
    assert await release_window(site, releaser) == DELIVERED
    assert PROVE_ROSTER.path not in [each.path for _, each in requests]
