"""A releaser accepts only a fresh proof, by a witness quorum, that no replica of its roster is replaced."""

import asyncio
from pathlib import Path
from unittest.mock import AsyncMock, patch

import pytest
from msgspec.structs import replace

from egressgate.api.log import CHANGE_ROSTER, RosterChange
from egressgate.api.roster_proof import PROVE_ROSTER, RosterChallenge, RosterProof
from egressgate.api.rosters import CONFIRM_ROSTERS, ChainRequest
from egressgate.api.witness import REPORT_LOG
from egressgate.errors import UnavailableError, VerificationError
from egressgate.ledger.chain import verify_chain
from egressgate.ledger.commands import Pause, Withdraw
from egressgate.ledger.roster import Replica
from egressgate.owner.recovery import build_next_roster
from egressgate.releaser import client
from egressgate.releaser.results import Diagnostics, ReadTotals
from egressgate.releaser.sending import totals_sender
from egressgate.releaser.sending.roster_confirmation import verify_roster_proof
from egressgate.releaser.sources.files import find_outcome_files
from egressgate.signedlog import roster_prover
from egressgate.tlog.keys import KeyType, parse_verifier_key
from egressgate.transport.group_client import ShardClient
from egressgate.transport.interfaces import PeerIdentity
from egressgate.transport.signed import NONCE_HEADER
from tests.simulation.runtime.host import Host
from tests.simulation.runtime.loop import wait_until
from tests.support.site_log import START_DATE, derive_key
from tests.support.witness_links import send_endorsed_chain
from tests.unit.gate.site import SHARD_KEY, SimulatedSite, simulate_site
from tests.unit.gate.test_policy_version import create_releaser, release_window
from tests.unit.gate.test_stop import DELIVERED, REFUSED
from tests.unit.releaser.site import CSV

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


@pytest.mark.parametrize("standard_count", [2, 4])
@pytest.mark.parametrize("omits_shard_report", [False, True])
def test_standard_witnesses_confirm_no_replaced_replicas(
    standard_count, omits_shard_report, monkeypatch
) -> None:
    @simulate_site()
    async def run_scenario(site: SimulatedSite) -> None:
        roster = site.keys.ledger.chain.roster
        witnesses = tuple(
            replace(each, is_standard=index < standard_count) for index, each in enumerate(roster.witnesses)
        )
        chain = verify_chain((*site.keys.ledger.roster_notes, site.keys.sign_roster(witnesses=witnesses)))
        for host in site.witnesses:
            await send_endorsed_chain(site.world.create_client("operator"), host.url, chain.notes)
        await site.call_gate("owner", CHANGE_ROSTER, RosterChange(roster=chain.notes[-1]))
        site.witnesses[2].kill_process()  # It and the standard ones have cosigned the replacement below.
        verify_roster_proof(await fetch_proof(site), chain, CHALLENGE)

        keys = (derive_key(f"replacement-{index}", KeyType.COSIGNATURE) for index in range(3))
        replicas = tuple(Replica(key.verifier.encode(), serial=1) for key in keys)
        note = build_next_roster(chain, replicas=replicas).sign_note(site.keys.owner_key)
        client = ShardClient(
            site.world.create_client("operator", PeerIdentity("operator", "operator")),
            chain.roster.mirror.urls,
        )
        await client.call(CONFIRM_ROSTERS, ChainRequest(roster_notes=(*chain.notes, note)), 30)
        if omits_shard_report:  # As an altered gate does.
            monkeypatch.setattr(roster_prover, "needs_shard_report", lambda *_: False)
        with pytest.raises(UnavailableError, match="standard witnesses cannot confirm the roster"):
            verify_roster_proof(await fetch_proof(site), chain, CHALLENGE)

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


def count_proofs(requests: list) -> int:
    return len({each.headers[NONCE_HEADER] for _, each in requests if each.path == REPORT_LOG.path})


def delay_requests(hosts: list[Host], delay_seconds: float) -> None:
    for host in hosts:

        async def handle_request(request, handle_original=host.program.handle_request):
            await asyncio.sleep(delay_seconds)
            return await handle_original(request)

        host.program.handle_request = handle_request


@simulate_site()
async def test_hedged_requests_share_one_proof(site: SimulatedSite) -> None:
    delay_requests(site.witnesses, 1)
    requests = record_all_requests(site)
    await fetch_proof(site)
    assert sum(each.path == PROVE_ROSTER.path for _, each in requests) > 1
    assert count_proofs(requests) == 1


@simulate_site()
async def test_concurrent_releases_share_one_proof(site: SimulatedSite) -> None:
    delay_requests(site.witnesses, 0.5)
    releaser, requests = create_releaser(site), record_all_requests(site)
    assert await asyncio.gather(*(release_window(site, releaser) for _ in range(20))) == [DELIVERED] * 20
    assert count_proofs(requests) == 1


async def release_file(site: SimulatedSite, directory: Path, read_seconds: float) -> list[str]:
    async def compute_totals(*_, **__) -> ReadTotals:
        await asyncio.sleep(read_seconds)
        site.sent_paths.append("end of reading")
        return ReadTotals(site.build_request().totals, Diagnostics(0, 0, 0, {}))

    (path := directory / "outcomes.csv").write_text(CSV)
    find_files = AsyncMock(return_value=find_outcome_files(path))  # Virtual time has no threads.
    with (
        patch.object(client, "compute_totals_in_thread", compute_totals),
        patch.object(client.ReleaseClient, "_find_files", find_files),
    ):
        return [each.status for each in (await create_releaser(site).release(path, START_DATE)).releases]


@pytest.mark.parametrize(("read_seconds", "delay_seconds"), [(0.05, 0.1), (3, 0.1), (3, 4)])
def test_one_proof_follows_the_reading_and_so_hides_its_duration(
    tmp_path: Path, read_seconds: float, delay_seconds: float
) -> None:
    @simulate_site()
    async def run_scenario(site: SimulatedSite) -> None:
        delay_requests(site.witnesses, delay_seconds)
        requests = record_all_requests(site)
        site.sent_paths.clear()
        assert await release_file(site, tmp_path, read_seconds) == DELIVERED
        assert site.sent_paths[0] == "end of reading"
        assert count_proofs(requests) == 1

    run_scenario()


@pytest.mark.parametrize("action", [Pause(), Withdraw(), None])
def test_reading_for_a_refused_or_repeated_run_causes_no_request(tmp_path: Path, action) -> None:
    @simulate_site()
    async def run_scenario(site: SimulatedSite) -> None:
        await (site.submit_action(action) if action else site.release_window())
        await asyncio.sleep(5)
        site.sent_paths.clear()
        assert await release_file(site, tmp_path, 1) == (REFUSED if action else DELIVERED)
        assert site.sent_paths == ["end of reading"]

    run_scenario()


def test_failed_proof_permits_no_totals(tmp_path: Path, monkeypatch) -> None:
    monkeypatch.setattr(roster_prover, "confirms_roster", lambda *_: True)

    @simulate_site()
    async def run_scenario(site: SimulatedSite) -> None:
        chain = site.keys.ledger.chain
        note = site.keys.sign_roster(
            replicas=tuple(replace(each, serial=1) for each in chain.roster.replicas)
        )
        for host in site.witnesses:
            host.program._logs.add_chain((*chain.notes, note))
        delay_requests(site.witnesses, 0.1)
        requests = record_all_requests(site)
        with pytest.raises(VerificationError, match="no witness quorum confirms"):
            await release_file(site, tmp_path, 0.05)
        assert site.build_request().totals["update"] not in b"".join(each.body for _, each in requests)

    run_scenario()


@simulate_site()
async def test_failed_proof_reports_the_delay_until_the_witnesses_return(site: SimulatedSite) -> None:
    collect_metrics = site.find_leader().program.collect_metrics
    for host in site.witnesses[:2]:
        host.kill_process()
    assert await release_window(site, create_releaser(site)) == ["pending"] * 2
    assert collect_metrics()["is_delayed"] == 1
    site.witnesses[0].start_process()
    await wait_until(lambda: not collect_metrics()["is_delayed"])
