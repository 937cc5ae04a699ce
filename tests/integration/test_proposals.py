"""The vendor proposes another shard, other witnesses or other URLs, and owners accept under load."""

import asyncio
import random
import shutil
import time
from pathlib import Path
from typing import Any

import pytest
from msgspec.structs import replace

from egressgate.admin.roster_changes import RosterEditor
from egressgate.aggregator.config import OperatorConfig
from egressgate.aggregator.registry import load_enrolments
from egressgate.api import shard
from egressgate.audit.config import AuditorConfig
from egressgate.audit.sources.peers import Peers
from egressgate.cluster.local import DEFAULT_PLAN
from egressgate.cluster.ports import allocate_ports
from egressgate.errors import AuthorizationError
from egressgate.gate.config import GateConfig
from egressgate.ledger.chain import RosterChain
from egressgate.ledger.statement import parse_statement
from egressgate.owner.client import Owner
from egressgate.provision.enrolment import EnrolmentResponse
from egressgate.provision.layout import SiteLayout
from egressgate.provision.site import REQUEST_FILE_NAME, initialize_site
from egressgate.provision.vendor import load_vendor_key, load_vendor_record
from egressgate.tlog.keys import SigningKey
from egressgate.transport.config import load_config, load_signing_key, write_config
from egressgate.transport.http_client import create_outbound_client
from egressgate.witness.config import WitnessConfig
from tests.integration.test_recovery import back_up_gate
from tests.support.cluster import SITE, run_cli, wait_until
from tests.support.machines import NGINX, Balancer, MachineCluster, allocate_addresses, provision_machines
from tests.support.release_load import LOAD_PLAN, run_audit_load, run_release_load

SECOND_SITE = "site-0001"
PLAN_TEXT = 'privacy_unit = "contract_id"\n[[query]]\nname = "count-0"\nkind = "count"\nclip_norm = 1\n'


def format_addresses(*machine_numbers: int) -> str:
    return ",".join(address.format_socket(0) for address in allocate_addresses(*machine_numbers))


def start_vendor_nodes(cluster: MachineCluster, *names: str) -> None:
    """Copy each new node's directory to its machine, and start it."""
    layout = load_vendor_record(cluster.directory / "vendor").layout
    for node in layout.list_nodes():
        if node.name in names:
            (template,) = cluster.topology.select_by_name(["shard-0-0" if node.group else "witness-0"])
            cluster.install_node(
                replace(
                    template,
                    name=node.name,
                    group=node.group,
                    config_file=f"vendor/{node.name}/node.toml",
                    host=node.address.host,
                    url=node.address.url,
                    metrics_address=node.address.format_socket(2, "127.0.0.1"),
                    runtime_directory=f"{layout.settings.runtime_root}/{node.name}",
                )
            )
    cluster.start_nodes(names)


def add_shard(cluster: MachineCluster) -> list[str]:
    cluster.run_as("operator", "vendor", "add-shard", format_addresses(15, 16, 17))
    start_vendor_nodes(cluster, *(names := [f"shard-1-{index}" for index in range(3)]))
    return names


def add_witness_group(cluster: MachineCluster) -> list[str]:
    result = cluster.run_as("operator", "vendor", "add-witness-group", format_addresses(15, 16, 17, 18))
    start_vendor_nodes(cluster, *result["nodes"])
    return list(result["nodes"])


def propose_services(cluster: MachineCluster, *options: object) -> Any:
    return cluster.run_as("operator", "vendor", "propose", *options)["pending_sites"]


def list_proposals(cluster: MachineCluster, site: str = SITE) -> dict[str, Any]:
    return {each["kind"]: each for each in cluster.run_as("owner", "policy", "show", site=site)["proposals"]}


def accept_proposal(cluster: MachineCluster, site: str = SITE, expected_exit_code: int = 0) -> Any:
    """Run the command that `policy show` prints."""
    arguments = list_proposals(cluster, site)["services"]["command"].split()[1:]
    return cluster.run_as("owner", *arguments, site=site, expected_exit_code=expected_exit_code)


def list_acceptances(cluster: MachineCluster, field: str = "services") -> list[str]:
    return [site[field] for site in cluster.run_as("operator", "fleet", "proposals")["sites"]]


def read_chain(cluster: MachineCluster, site: str = SITE) -> RosterChain:
    return Owner(cluster.get_config("owner", site)).archive.read_chain()


def move_without_probe(cluster: MachineCluster) -> None:
    """Produce the state after an acceptance whose target, shard-1, stopped right after the probe."""
    config = load_config(cluster.operator_config, OperatorConfig)
    enrolment = replace(read_chain(cluster).enrolment, mirror=config.shards[1])
    RosterEditor(cluster.get_config("owner")).set_enrolment(enrolment.sign_note(load_vendor_key(config)))


def rotate_replica_keys(cluster: MachineCluster, *, is_shard_down: bool = False) -> None:
    """Replace every replica's key, and restart the gate without the retired keys."""

    def copy_keys(name: str) -> None:
        config_file = Path(cluster.get_node(name).config_file)
        target = load_config(config_file, GateConfig).key_directory
        shutil.rmtree(target)
        shutil.copytree(cluster.directory / "sites" / SITE / config_file.parent.name / target.name, target)

    for name in (names := cluster.list_members(f"{SITE}-gate")):
        arguments = ("owner", "roster", "rotate-key", "replica", "--member", name[-1])
        cluster.run_as(*arguments, "--prepare")
        copy_keys(name)
        if is_shard_down:
            result = cluster.run_as(*arguments, "--timeout", 10, expected_exit_code=75)
            assert "in force at the gate" in result["error"]["message"]
        else:
            cluster.run_as(*arguments)
        copy_keys(name)
    cluster.kill_nodes(*names)
    cluster.start_nodes(names)


def is_mirror_served(cluster: MachineCluster, chain: RosterChain, key: SigningKey) -> bool:
    async def read_page() -> shard.MirrorPage:
        async with create_outbound_client(
            load_config(cluster.get_config("auditor"), AuditorConfig).outbound
        ) as http:
            client = Peers(http, http, key, random.Random(0)).get_shard_client(chain.list_mirrors()[-1])
            request = shard.MirrorReadRequest(roster_notes=chain.notes, generation=0, start=0)
            return await client.call(shard.READ_MIRROR, request, 60)

    try:
        return bool(asyncio.run(read_page()).leaves)
    except AuthorizationError:
        return False


def check_merge(cluster: MachineCluster, label: str, *sites: str) -> None:
    """Merge, and check that each of `sites` has all its releases in a version and no warning."""
    result = cluster.run_as("operator", "model", "merge", "--label", label)
    assert (result["deferred_sites"], result["unchecked_sites"]) == ({}, [])
    for site in sites:
        report = cluster.run_as("auditor", "audit", site=site)
        assert report["warnings"] == []
        assert all(row["model_version"] for row in report["releases"])


def test_site_moves_to_a_new_shard_and_back_under_load(tmp_path: Path) -> None:
    with provision_machines(tmp_path, [LOAD_PLAN] * 2) as cluster:
        cluster.restart_nodes()
        (plan_file := tmp_path / "plan.toml").write_text(PLAN_TEXT)
        plan_sha256 = cluster.run_as("operator", "plan", "propose", plan_file)["plan_sha256"]
        first_chain = read_chain(cluster)
        first_key = load_signing_key(load_config(cluster.get_config("auditor"), AuditorConfig).key_file)
        with run_release_load(cluster) as load, run_release_load(cluster, SECOND_SITE):
            cluster.run_as("operator", "model", "merge", "--label", "before")
            assert is_mirror_served(cluster, first_chain, first_key)
            new_replicas = add_shard(cluster)
            assert list(propose_services(cluster, "--site", SITE, "--shard", "shard-1")) == [SITE]
            assert list_acceptances(cluster) == ["pending", "not-proposed"]
            assert list(propose_services(cluster)) == [SITE]  # It keeps the pending move.
            with run_audit_load(cluster):
                accept_proposal(cluster)
                load.wait_for_progress()
            assert list_acceptances(cluster) == ["accepted", "accepted"]
            assert list_acceptances(cluster, "shard") == ["shard-1", "shard-0"]
            assert [each["sha256"] for each in list_proposals(cluster).values()] == [plan_sha256]

            cluster.run_as("owner", "roster", "rotate-key", "auditor")
            wait_until(lambda: not is_mirror_served(cluster, first_chain, first_key))
            for name in new_replicas:
                cluster.kill_nodes(name)
                cluster.start_nodes([name])
                cluster.wait_until_ready()
        check_merge(cluster, "moved", SITE, SECOND_SITE)

        assert cluster.run_as("operator", "vendor", "rebuild-registry")["moved_sites"] == [SITE]
        config = load_config(cluster.operator_config, OperatorConfig)
        assert (
            load_enrolments(config.registry_directory, config.vendor_key)[0] == read_chain(cluster).enrolment
        )

        propose_services(cluster, "--site", SITE, "--shard", "shard-0")
        accept_proposal(cluster)
        cluster.run_release(34, "--query", "count-199")
        check_merge(cluster, "returned", SITE)
        assert list_acceptances(cluster, "shard") == ["shard-0", "shard-0"]


def test_unreachable_or_unreviewed_target_changes_nothing(tmp_path: Path) -> None:
    with provision_machines(tmp_path, [DEFAULT_PLAN]) as cluster:
        cluster.restart_nodes()
        cluster.run_release()
        new_nodes = (add_shard(cluster)[0], add_witness_group(cluster)[0])
        superseded = propose_services(cluster, "--site", SITE, "--shard", "shard-1")[SITE]
        sha256 = propose_services(cluster, "--site", SITE, "--witness-group", 1)[SITE]
        error = cluster.run_as("owner", "roster", "accept-proposal", superseded, expected_exit_code=None)[
            "error"
        ]
        assert "newest proposal is not" in error["message"]
        for name in new_nodes:
            cluster.kill_nodes(name)
            assert cluster.get_node(name).url in accept_proposal(cluster, SITE, 75)["error"]["message"]
            cluster.start_nodes([name])
        assert cluster.run_as("owner", "roster", "show")["epoch"] == 0

        for expected_change_count in (5, 0):
            result = cluster.run_as("owner", "roster", "accept-proposal", sha256)
            assert (result["roster"]["epoch"], len(result["changes"])) == (1, expected_change_count)
        cluster.run_release(1)
        check_merge(cluster, "first", SITE)

        cluster.run_as("operator", "vendor", "add-witness-group", format_addresses(15, 16, 17, 18, 19))
        for options, expected_text in (
            (("--shard", "shard-0"), "need at least one --site"),
            (("--site", "absent"), "no site named absent"),
            (("--site", SITE, "--shard", "shard-2"), "no shard named shard-2"),
            (("--site", SITE, "--witness-group", 3), "groups are 0 to 2"),
            (("--site", SITE, "--witness-group", 2), "cannot change a quorum"),
        ):
            result = cluster.run_as("operator", "vendor", "propose", *options, expected_exit_code=None)
            assert expected_text in result["error"]["message"]


@pytest.mark.parametrize("are_keys_rotated", [False, True])
def test_former_shard_that_was_down_during_the_move_learns_of_it_later(
    tmp_path: Path, are_keys_rotated: bool
) -> None:
    with provision_machines(tmp_path, [DEFAULT_PLAN]) as cluster:
        cluster.restart_nodes()
        cluster.run_release()
        chain = read_chain(cluster)
        key = load_signing_key(load_config(cluster.get_config("auditor"), AuditorConfig).key_file)
        add_shard(cluster)
        sha256 = propose_services(cluster, "--site", SITE, "--shard", "shard-1")[SITE]
        cluster.kill_nodes(*cluster.list_members("shard-0"))
        cluster.run_as("owner", "roster", "accept-proposal", sha256)
        cluster.run_release(1)
        if are_keys_rotated:
            rotate_replica_keys(cluster)

        cluster.start_nodes(cluster.list_members("shard-0"))
        wait_until(lambda: not is_mirror_served(cluster, chain, key))
        check_merge(cluster, "first", SITE)
        cluster.run_as("auditor", "audit")


def test_retry_verifies_the_former_shards_receipt_while_the_new_shard_is_down(tmp_path: Path) -> None:
    with provision_machines(tmp_path, [DEFAULT_PLAN]) as cluster:
        cluster.restart_nodes()
        first = cluster.run_release()["releases"]
        cluster.run_as("operator", "vendor", "add-shard", format_addresses(15, 16, 17))
        move_without_probe(cluster)

        assert cluster.run_release()["releases"] == [release | {"duplicate": True} for release in first]


def test_gate_that_loses_every_disk_after_a_move_recovers_from_its_new_shard(tmp_path: Path) -> None:
    with provision_machines(tmp_path, [DEFAULT_PLAN]) as cluster:
        cluster.restart_nodes()
        cluster.run_release()
        add_shard(cluster)
        add_witness_group(cluster)
        propose_services(cluster, "--site", SITE, "--shard", "shard-1", "--witness-group", 1)
        accept_proposal(cluster)
        cluster.run_release(1)

        cluster.erase_disks(
            *cluster.list_members(f"{SITE}-gate")
        )  # The bootstrap file names the old services.
        cluster.start_nodes(cluster.list_members(f"{SITE}-gate"))
        cluster.run_as("owner", "gate", "recover")
        cluster.run_release(2)
        report = cluster.run_as("auditor", "audit")
        assert (report["generation"], len(report["releases"])) == (0, 6)


def test_refill_after_a_move_does_not_postdate_an_unmerged_release(tmp_path: Path) -> None:
    with provision_machines(tmp_path, [DEFAULT_PLAN]) as cluster:
        cluster.restart_nodes()
        cluster.run_release()
        expected_time = cluster.run_as("auditor", "audit")["releases"][0]["delivered_at"]
        time.sleep(1)  # The resolution of a receipt's time.
        add_shard(cluster)
        propose_services(cluster, "--site", SITE, "--shard", "shard-1")
        accept_proposal(cluster)
        cluster.run_release(1)

        cluster.erase_disks(*(gates := cluster.list_members(f"{SITE}-gate")))
        cluster.start_nodes(gates)
        cluster.run_as("owner", "gate", "recover")
        shutil.rmtree(load_config(cluster.get_config("auditor"), AuditorConfig).state_directory)
        delivered_at = cluster.run_as("auditor", "audit")["releases"][0]["delivered_at"]
        if delivered_at not in (expected_time, None):
            pytest.fail(f"delivered_at is {delivered_at}, expected {expected_time} or null")


@pytest.mark.parametrize("are_keys_rotated", [False, True])
def test_gate_that_loses_every_disk_during_a_move_needs_a_successor(
    tmp_path: Path, are_keys_rotated: bool
) -> None:
    with provision_machines(tmp_path, [DEFAULT_PLAN]) as cluster:
        cluster.restart_nodes()
        cluster.run_release()
        cluster.kill_nodes(*(new_names := add_shard(cluster)))
        move_without_probe(cluster)
        cluster.run_release()
        if are_keys_rotated:
            rotate_replica_keys(cluster, is_shard_down=True)

        cluster.erase_disks(*(gate_names := cluster.list_members(f"{SITE}-gate")))
        cluster.kill_nodes(*cluster.list_members("shard-0"))
        cluster.start_nodes([*gate_names, *new_names])
        result = cluster.run_as("owner", "gate", "recover", "--timeout", 15, expected_exit_code=75)
        assert "--skip-former-shard" in result["error"]["message"]

        cluster.start_nodes(cluster.list_members("shard-0"))
        assert cluster.run_as("owner", "gate", "recover")["successor"]["forfeited_until"]
        assert cluster.run_as("auditor", "audit", expected_exit_code=None)["violations"] == []
        assert cluster.run_as("operator", "model", "merge", "--label", "first")["release_count"] == 0


def test_emptied_former_shard_does_not_block_a_gate_with_rotated_keys(tmp_path: Path) -> None:
    with provision_machines(tmp_path, [DEFAULT_PLAN]) as cluster:
        cluster.restart_nodes()
        cluster.run_release()
        new_names = add_shard(cluster)
        move_without_probe(cluster)
        rotate_replica_keys(cluster)

        names = [*cluster.list_members("shard-0"), *new_names, *cluster.list_members(f"{SITE}-gate")]
        cluster.erase_disks(*names)
        cluster.start_nodes(names)
        assert cluster.run_as("owner", "gate", "recover", "--timeout", 30)["successor"]


def test_recovery_during_a_move_does_not_wait_for_a_removed_former_shard(tmp_path: Path) -> None:
    with provision_machines(tmp_path, [DEFAULT_PLAN]) as cluster:
        cluster.restart_nodes()
        cluster.run_release()
        cluster.kill_nodes(*cluster.list_members("shard-0"), *(new_names := add_shard(cluster)))
        cluster.run_as("owner", "policy", "pause")  # It is witnessed, and no shard has it.
        gate_names = back_up_gate(cluster, tmp_path / "backup")
        move_without_probe(cluster)

        cluster.erase_disks(*gate_names)
        for name in gate_names:
            shutil.copytree(tmp_path / "backup" / name, cluster.get_node(name).data_dir, dirs_exist_ok=True)
        cluster.start_nodes([*gate_names, *new_names])
        cluster.run_as("owner", "gate", "recover", "--skip-former-shard")
        key = load_signing_key(load_config(cluster.get_config("auditor"), AuditorConfig).key_file)
        wait_until(lambda: is_mirror_served(cluster, read_chain(cluster), key))


def test_lost_witness_is_replaced_and_a_site_changes_its_group_under_load(tmp_path: Path) -> None:
    with provision_machines(tmp_path, [LOAD_PLAN] * 2) as cluster:
        cluster.restart_nodes()
        first_roster = read_chain(cluster).roster
        replacement = ("operator", "vendor", "replace-witness", "witness-1", format_addresses(19))
        with (
            run_release_load(cluster) as first,
            run_release_load(cluster, SECOND_SITE) as second,
            run_audit_load(cluster),
        ):
            assert "may be running" in cluster.run_as(*replacement, expected_exit_code=3)["error"]["message"]
            cluster.erase_disks("witness-1")
            assert cluster.run_as(*replacement)["needs_roster_update"]
            start_vendor_nodes(cluster, "witness-1")
            cluster.run_as("operator", "node", "update-roster")
            assert list(propose_services(cluster)) == [SITE, SECOND_SITE]
            accept_proposal(cluster)
            assert list_acceptances(cluster) == ["accepted", "pending"]
            accept_proposal(cluster, SECOND_SITE)

            cluster.kill_nodes("witness-2")  # Every quorum now needs the new witness.
            first.wait_for_progress()
            second.wait_for_progress()
            cluster.run_as("operator", "model", "merge", "--label", "first")
            cluster.start_nodes(["witness-2"])

            add_witness_group(cluster)
            propose_services(cluster, "--site", SITE, "--witness-group", 1)
            (witness_file,) = accept_proposal(cluster)["changed_files"]
        check_merge(cluster, "second", SITE, SECOND_SITE)

        groups, roster = load_vendor_record(tmp_path / "vendor").witness_groups, read_chain(cluster).roster
        assert roster.witnesses == (*groups[1], first_roster.witnesses[-1])
        assert roster.witness_threshold == first_roster.witness_threshold
        assert load_config(Path(witness_file), WitnessConfig).peer_urls == tuple(
            each.url for each in groups[1]
        )

        initialize_site(tmp_path / "late", SiteLayout(name="late", replicas=allocate_addresses(21, 22, 23)))
        response_file = tmp_path / "response.txt"
        cluster.run_as(
            "operator", "vendor", "enrol", tmp_path / "late" / REQUEST_FILE_NAME, "--output", response_file
        )
        witnesses = parse_statement(response_file.read_text(), EnrolmentResponse).body.witnesses
        assert witnesses == read_chain(cluster, SECOND_SITE).roster.witnesses
        assert first_roster.witnesses[1].key not in [witness.key for witness in witnesses]


@pytest.mark.skipif(NGINX is None, reason="nginx is not installed")
def test_site_adopts_the_public_url_and_then_a_new_witness_key_at_the_same_url(tmp_path: Path) -> None:
    public_url = f"https://localhost:{allocate_ports(1)[0]}"
    with provision_machines(tmp_path, [LOAD_PLAN]) as cluster:
        cluster.restart_nodes()
        cluster.run_as("operator", "vendor", "write-balancer", "--public-url", public_url)
        with Balancer(cluster, public_url) as balancer:
            with run_release_load(cluster) as load, run_audit_load(cluster):
                propose_services(cluster)
                accept_proposal(cluster)
                chain = read_chain(cluster)
                urls = (
                    *chain.list_mirrors()[-1].urls,
                    *(witness.url for witness in chain.roster.witnesses[:-1]),
                    *load_config(cluster.get_config("auditor"), AuditorConfig).model_log_urls,
                )
                assert all(url.startswith(f"{public_url}/") for url in urls)

                cluster.run_as("operator", "vendor", "rebuild-registry")
                assert cluster.move_node("shard-0-0", 15)["direct_sites"] == []
                cluster.erase_disks("witness-3")
                cluster.run_as("operator", "vendor", "replace-witness", "witness-3", format_addresses(15))
                start_vendor_nodes(cluster, "witness-3")
                balancer.reload_routes()
                cluster.run_as("operator", "node", "update-roster")
                load.wait_for_progress()
                propose_services(cluster)
                assert len(accept_proposal(cluster)["changes"]) == 1
            check_merge(cluster, "first", SITE)


def test_owner_sees_proposals_in_policy_audits_and_events_until_they_are_accepted(tmp_path: Path) -> None:
    with provision_machines(tmp_path, [DEFAULT_PLAN]) as cluster:
        cluster.restart_nodes()
        cluster.run_release()
        assert list_proposals(cluster) == {}
        assert list_acceptances(cluster, "plan") == ["not-proposed"]
        (plan_file := tmp_path / "plan.toml").write_text(PLAN_TEXT)
        plan_sha256 = cluster.run_as("operator", "plan", "propose", plan_file)["plan_sha256"]
        assert cluster.read_new_events("proposal")[-1]["sha256"] == plan_sha256
        add_shard(cluster)
        sha256 = propose_services(cluster, "--site", SITE, "--shard", "shard-1")[SITE]
        assert cluster.read_new_events("proposal")[-1]["sha256"] == sha256

        page = tmp_path / "report.html"
        report = cluster.run_as("auditor", "audit", "--html", page)
        assert (report["warnings"], report["proposals"]) == ([], list(list_proposals(cluster).values()))
        for text in (
            run_cli("policy", "show", "--config", cluster.get_config("owner")).stdout,
            run_cli("audit", "--config", cluster.get_config("auditor")).stdout,
            page.read_text(),
        ):
            assert "policy review-proposal" in text
            assert f"roster accept-proposal {sha256}" in text
        assert list_acceptances(cluster, "plan") == ["pending"]

        # A backup's copy must not replace a proposal that was published again since.
        propose_services(cluster, "--site", SITE, "--shard", "shard-0")
        propose_services(cluster, "--site", SITE, "--shard", "shard-1")
        archive_file = cluster.directory / "vendor/registry/proposals/services-0.json"
        backup = archive_file.read_bytes()
        propose_services(cluster, "--site", SITE, "--shard", "shard-0")
        archive_file.write_bytes(backup)
        assert list_acceptances(cluster) != ["pending"]
        assert propose_services(cluster) == {}
        assert propose_services(cluster, "--site", SITE, "--shard", "shard-1") == {SITE: sha256}

        # No mirror holds a proposal, so the operator's commands restore them.
        for names, command in (
            (cluster.list_members("model-log"), ("model", "recover")),
            (cluster.list_members("shard-0"), ("fleet", "proposals")),
        ):
            cluster.erase_disks(*names)
            cluster.start_nodes(names)
            if command == ("model", "recover"):
                arguments = ("roster", "accept-proposal", sha256, "--timeout", 3)
                cluster.run_as("owner", *arguments, expected_exit_code=75)
            cluster.run_as("operator", *command)
            assert list(list_proposals(cluster).values()) == report["proposals"]

        cluster.run_as("owner", "policy", "approve-plan", "--proposal", plan_sha256, "--yes")
        accept_proposal(cluster)
        assert list_proposals(cluster) == {}
        assert cluster.run_as("auditor", "audit")["proposals"] == []
        assert list_acceptances(cluster, "plan") == list_acceptances(cluster) == ["accepted"]

        # No log shows whether the owner has accepted other URLs of the model log.
        operator = load_config(operator_file := cluster.directory / "vendor/operator.toml", OperatorConfig)
        for urls, expected_state in (
            (operator.model_log_urls, "accepted"),
            (operator.model_log_urls[::-1], "unknown"),
        ):
            write_config(operator_file, replace(operator, model_log_urls=urls))
            assert propose_services(cluster) == {}
            assert list_acceptances(cluster) == [expected_state]

        cluster.kill_nodes(*cluster.list_members("model-log"))
        assert cluster.run_as("owner", "policy", "show")["proposals"] is None


def test_target_that_only_the_gate_cannot_reach_changes_nothing(tmp_path: Path) -> None:
    with provision_machines(tmp_path, [DEFAULT_PLAN]) as cluster:
        for name in cluster.list_members(f"{SITE}-gate"):
            # Any host that is added later is behind a proxy that does not run.
            config = load_config(path := Path(cluster.get_node(name).config_file), GateConfig)
            outbound = replace(
                config.outbound,
                proxy_url=f"http://127.0.0.1:{allocate_ports(1)[0]}",
                direct_hosts=tuple({node.host for node in cluster.nodes}),
            )
            write_config(path, replace(config, outbound=outbound))
        cluster.restart_nodes()
        cluster.run_release()
        add_witness_group(cluster)
        propose_services(cluster, "--site", SITE, "--witness-group", 1)

        assert accept_proposal(cluster, SITE, 75)["error"]["message"].count("from the gate") == 4
        assert cluster.run_as("owner", "roster", "show")["epoch"] == 0
        cluster.run_release(1)
        assert cluster.run_as("auditor", "audit")["warnings"] == []


def test_former_shard_learns_of_the_move_from_a_successor(tmp_path: Path) -> None:
    with provision_machines(tmp_path, [DEFAULT_PLAN]) as cluster:
        cluster.restart_nodes()
        cluster.run_release()
        chain = read_chain(cluster)
        key = load_signing_key(load_config(cluster.get_config("auditor"), AuditorConfig).key_file)
        new_names = add_shard(cluster)
        sha256 = propose_services(cluster, "--site", SITE, "--shard", "shard-1")[SITE]
        cluster.kill_nodes(*cluster.list_members("shard-0"))
        cluster.run_as("owner", "roster", "accept-proposal", sha256)
        cluster.kill_nodes(*new_names)
        cluster.run_as("owner", "policy", "pause")  # It is witnessed, and no shard has it.
        cluster.erase_disks(*(gate_names := cluster.list_members(f"{SITE}-gate")))
        cluster.start_nodes([*gate_names, *new_names])
        assert cluster.run_as("owner", "gate", "recover", "--skip-former-shard")["successor"]

        cluster.start_nodes(cluster.list_members("shard-0"))
        wait_until(lambda: not is_mirror_served(cluster, chain, key))
        assert cluster.run_as("operator", "model", "merge", "--label", "first")["release_count"] == 0
        assert cluster.run_as("auditor", "audit")["violations"] == []


def test_recovery_with_an_outdated_registry_restores_no_cancelled_move(tmp_path: Path) -> None:
    with provision_machines(tmp_path, [DEFAULT_PLAN]) as cluster:
        cluster.restart_nodes()
        cluster.run_release()
        add_shard(cluster)
        for name in ("shard-0", "shard-1"):
            propose_services(cluster, "--site", SITE, "--shard", name)
        archive_file = cluster.directory / "vendor/registry/proposals/services-0.json"
        backup = archive_file.read_bytes()
        propose_services(cluster, "--site", SITE, "--shard", "shard-0")
        archive_file.write_bytes(backup)
        assert list_proposals(cluster) == {}
        cluster.run_as("operator", "model", "recover")
        assert list_proposals(cluster) == {}

        # A higher serial in the registry is the state after a restore of the model log.
        for serial, is_cancelled in ((10, True), (20, False)):
            archive_file.write_bytes(backup.replace(b'"serial":2', b'"serial":%d' % serial))
            if is_cancelled:
                propose_services(cluster, "--site", SITE, "--shard", "shard-0")
            cluster.run_as("operator", "model", "recover")
            assert len(list_proposals(cluster)) == (0 if is_cancelled else 1)
