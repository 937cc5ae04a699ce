"""The whole system under seeded faults, with and without mutations, and the defects that this has found."""

import asyncio
import contextlib
import os
import subprocess
import sys
from pathlib import Path

import pytest

from egressgate.api.gate import READ_RECEIPTS, ReceiptsRequest
from egressgate.api.log import CHANGE_ROSTER, RosterChange
from egressgate.errors import ConflictError
from egressgate.ledger.commands import Pause
from egressgate.signedlog.send_journal import JOURNAL_FILE_NAME
from tests.simulation.outcome import ViolationError
from tests.simulation.path_faults import Fault, ReleaseTopology, list_path_faults
from tests.simulation.runtime.host import World
from tests.simulation.runtime.loop import run_simulation, wait_until
from tests.simulation.system.clients import ClientHistory, OperatorClient, SiteClients
from tests.simulation.system.deployment import Deployment
from tests.simulation.system.mutations import MUTATIONS
from tests.simulation.system.path_schedule import run_path_seed
from tests.simulation.system.schedule import run_system_seed
from tests.support.site_log import START_TIME_SECONDS

SEED_COUNT = 300
SEEDS_PER_TEST = 50
JOB_COUNT = min(8, len(os.sched_getaffinity(0)))
CHECK_BY_MUTATION = {
    "re-noising-on-retry": "P2-second-payload",
    "noise-not-added": "P1-not-noised",
    "draw-used-twice": "P2-noise-used-twice",
    "signing-before-commit": "P1-signed-before-commit",
    "signing-version-before-commit": "P3-witnessed-before-mirrored",
    "sending-before-quorum": "P1-unwitnessed-send",
    "earlier-resume-ends-stop": "released-after-stop",
    "cursor-moves-back": "P4-used-twice",
    "two-witnesses-suffice": "P1-unwitnessed-acknowledgement",
}


def run_simulator_command(*arguments: object, **variables: str) -> str:
    """Run at a low priority, so that the simulator cannot starve tests that have real timeouts."""
    command = ["nice", sys.executable, "-m", "tests.simulation", *map(str, arguments)]
    result = subprocess.run(
        command,
        cwd=Path(__file__).parents[2],
        env=os.environ | variables,
        capture_output=True,
        text=True,
        check=False,
    )
    assert result.returncode == 0, result.stdout + result.stderr
    return result.stdout


@pytest.mark.parametrize("first_seed", range(0, SEED_COUNT, SEEDS_PER_TEST))
def test_promises_hold_under_random_faults(first_seed):
    output = run_simulator_command("run", first_seed, first_seed + SEEDS_PER_TEST, "--jobs", JOB_COUNT)
    assert f"{SEEDS_PER_TEST} seeds, 0 failed" in output


def test_promises_hold_under_random_faults_in_formats_3_and_4():
    output = run_simulator_command(
        "run", 0, SEEDS_PER_TEST, "--simulator", "new-formats", "--jobs", JOB_COUNT
    )
    assert f"{SEEDS_PER_TEST} seeds, 0 failed" in output and "stops" in output


def test_nothing_leaves_twice_or_over_the_cap_after_whole_site_restores():
    output = run_simulator_command("run", 0, SEEDS_PER_TEST, "--simulator", "restore", "--jobs", JOB_COUNT)
    assert f"{SEEDS_PER_TEST} seeds, 0 failed" in output and "successors" in output


@pytest.mark.parametrize("seed", [4005525, 4011727, 4053299, 6037041])
def test_five_replicas_deliver_in_time_and_with_at_most_one_election(seed: int) -> None:
    assert run_path_seed(seed).counts["faults"] > 0


def test_audit_continues_after_an_empty_page_of_a_lagging_replica() -> None:
    assert run_path_seed(9500240).counts["faults"] > 0


@pytest.mark.parametrize("seed", [1, 3, 6037041])
def test_partitioned_leader_of_five_does_not_wait_for_a_slow_follower(seed: int, monkeypatch) -> None:
    def list_faults(topology: ReleaseTopology, _generator: object, leader: str) -> list[Fault]:
        _, slow_name, *unreachable_names = (name for name in topology.gates if name != leader)
        return [*list_path_faults("drop", [leader], unreachable_names), Fault("slow-disk", slow_name)]

    monkeypatch.setattr(ReleaseTopology, "draw_faults", list_faults)
    assert run_path_seed(seed).counts["elections"] == 1


@pytest.mark.parametrize("first_seed", [0, 450])  # The second range has seeds that once stalled.
def test_release_finishes_with_at_most_one_election_while_it_has_a_path(first_seed):
    end_seed = first_seed + SEEDS_PER_TEST
    output = run_simulator_command("run", first_seed, end_seed, "--simulator", "paths", "--jobs", JOB_COUNT)
    assert f"{SEEDS_PER_TEST} seeds, 0 failed" in output


def test_seed_replays_identically_in_another_process():
    first, second = (run_simulator_command("replay", 4, PYTHONHASHSEED=value) for value in ("1", "2"))
    assert first == second and run_system_seed(4).digest in first


@pytest.mark.parametrize("name", MUTATIONS)
def test_mutation_is_caught_by_the_check_of_its_promise(name):
    failed_checks = []
    with MUTATIONS[name]():
        for seed in range(10):
            try:
                run_system_seed(seed)
            except ViolationError as error:
                failed_checks.append(error.check)
                if error.check == CHECK_BY_MUTATION[name]:
                    break
    assert CHECK_BY_MUTATION[name] in failed_checks


def simulate_deployment(scenario):
    """Turn `async def test(deployment, clients)` into a test on one site whose hosts have just started."""

    async def run_scenario() -> None:
        deployment = Deployment(World(0, START_TIME_SECONDS), site_count=1, replica_count=3)
        for host in deployment.hosts:
            host.start_process()
        with contextlib.ExitStack() as cleanup:
            await scenario(deployment, SiteClients(deployment, deployment.sites[0], ClientHistory(), cleanup))

    def run_test() -> None:
        run_simulation(run_scenario())

    return run_test


async def wait_until_ready(deployment: Deployment) -> None:
    await wait_until(lambda: all(host.program.is_ready() for host in deployment.hosts))


@simulate_deployment
async def test_concurrent_duplicates_of_a_roster_change_are_both_acknowledged(deployment, clients):
    await wait_until_ready(deployment)
    change = RosterChange(roster=clients.site.chain.notes[1])
    first, second = await asyncio.gather(*(clients.owner.call(CHANGE_ROSTER, change, 30) for _ in range(2)))
    assert first.index == second.index


@simulate_deployment
async def test_early_owner_command_does_not_displace_the_bootstrap_budget(deployment, clients):
    for host in deployment.witness_hosts:
        host.clock_skew_seconds = 3600  # Bootstrap commands need an agreed time, and a pause does not.
    pause = asyncio.create_task(clients.submit_action(Pause(), 30))
    await asyncio.sleep(5)
    for host in deployment.witness_hosts:
        host.clock_skew_seconds = 0
    with pytest.raises(ConflictError):
        await pause
    await wait_until_ready(deployment)
    assert (await clients.fetch_ledger(30)).period is not None


@simulate_deployment
async def test_gate_starts_with_a_flipped_bit_in_the_version_of_its_send_journal(deployment, clients):
    await wait_until_ready(deployment)
    host = clients.site.hosts[1]
    version_offset = host.drive.files[JOURNAL_FILE_NAME].content.index(b"/v1") + 2
    host.drive.flip_bit(JOURNAL_FILE_NAME, 8 * version_offset + 2)
    host.start_process()
    await wait_until_ready(deployment)


async def audit_unstored_delivery(
    deployment: Deployment, clients: SiteClients, is_restored: bool, is_power_cut: bool = True
) -> str:
    """Reboot the gate after a delivery that no shard replica stores, and return its audited `delivery`."""
    await wait_until_ready(deployment)
    await clients.run_audit(10, keeps_state=True)
    await clients.release_window(clients.get_today(), ["tasks"], 30)
    await asyncio.sleep(5)  # Its delivery completes.
    network, gates = deployment.world.network, clients.site.hosts
    network.block_links([host.name for host in gates], [host.name for host in deployment.shard_hosts])
    backups = [host.drive.take_backup() for host in gates]

    def count_deliveries() -> list[int]:
        return [host.drive.files[JOURNAL_FILE_NAME].content.count(b"/deliver") for host in gates]

    counts = count_deliveries()
    release = asyncio.create_task(clients.release_window(clients.get_today(), ["update"], 10))
    await wait_until(lambda: count_deliveries() != counts)
    await asyncio.sleep(0.1)  # The record is synced, and no follower has relayed the request yet.
    for host, backup, count, new_count in zip(gates, backups, counts, count_deliveries(), strict=True):
        if is_power_cut:
            host.cut_power()
        if is_restored and new_count > count:
            host.restore_backup(backup)
        host.start_process()
    await release
    _, row = (await clients.run_audit(10, keeps_state=True)).releases
    return row.delivery


@simulate_deployment
async def test_unstored_delivery_is_sent_after_a_reboot(deployment, clients):
    assert await audit_unstored_delivery(deployment, clients, is_restored=False) == "sent"


@simulate_deployment
async def test_unstored_delivery_is_not_reported_as_never_sent_after_a_restore(deployment, clients):
    assert await audit_unstored_delivery(deployment, clients, is_restored=True) == "no-receipt"


@simulate_deployment
async def test_unstored_delivery_has_no_receipt_after_a_restore_without_a_gap(deployment, clients):
    delivery = await audit_unstored_delivery(deployment, clients, is_restored=True, is_power_cut=False)
    assert (delivery, (await clients.run_audit(10, keeps_state=True)).warnings) == ("no-receipt", [])


@simulate_deployment
async def test_shard_that_lost_a_plan_row_rebuilds_instead_of_deferring_the_site(deployment, clients):
    await wait_until_ready(deployment)
    await clients.release_window(clients.get_today(), ["tasks", "update"], 30)
    await asyncio.sleep(10)
    for database in deployment.shard_hosts[0].program.replica.environment.disk.databases.values():
        database.execute("DELETE FROM plans")
    result = await OperatorClient(deployment, ClientHistory()).merge_version("first", 60)
    assert (result.release_count, result.deferred_sites) == (2, {})


@simulate_deployment
async def test_gate_that_lost_a_roster_row_rebuilds_instead_of_refusing_the_retry(deployment, clients):
    await wait_until_ready(deployment)
    change = RosterChange(roster=clients.site.chain.notes[1])
    first = await clients.owner.call(CHANGE_ROSTER, change, 30)
    await asyncio.sleep(10)
    for database in clients.site.hosts[0].program.log.environment.disk.databases.values():
        database.execute("DELETE FROM leaf_indexes")
    assert (await clients.owner.call(CHANGE_ROSTER, change, 30)).index == first.index


@simulate_deployment
async def test_gate_that_lost_any_receipt_row_rebuilds_instead_of_serving_the_rest(deployment, clients):
    await wait_until_ready(deployment)
    for query in ("tasks", "update"):
        await clients.release_window(clients.get_today(), [query], 30)
        await asyncio.sleep(1)
    request = ReceiptsRequest(generation=0, after_size=0)
    expected = await clients.owner.call(READ_RECEIPTS, request, 30)
    assert len(expected.receipts) >= 3
    for offset in range(len(expected.receipts)):
        for database in clients.site.hosts[1].program.log.environment.disk.databases.values():
            database.execute(
                "DELETE FROM receipts WHERE key = (SELECT key FROM receipts ORDER BY key LIMIT 1 OFFSET ?)",
                (offset,),
            )
        clients.owner.leader_id = 1
        assert await clients.owner.call(READ_RECEIPTS, request, 30) == expected
        await wait_until_ready(deployment)
