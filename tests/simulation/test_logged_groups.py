"""The vendor's commands take their shards and witnesses from the logs, and not only from its directory."""

import json
import shutil

import pytest
from msgspec.structs import replace

from egressgate.aggregator.config import OperatorConfig
from egressgate.provision.vendor import load_vendor_record, write_vendor_record
from egressgate.transport.config import load_config, write_config
from tests.simulation.admin import vendor_credentials
from tests.simulation.admin.cluster import NODES_BY_GROUP, SITE_NAME
from tests.simulation.admin.fixed_sequences import run_check_after
from tests.simulation.admin.simulation import Simulation

MOVE_STEPS = "propose shard-1; accept; release 0; merge"
COMMANDS = {
    "erasure": ("vendor", "remove-site", SITE_NAME, "--erase", "--yes"),
    "revocation": ("roster", "revoke-certificate", "operator"),
}


def remove_second_shard(simulation: Simulation, *, is_retired: bool = False) -> None:
    """Without `is_retired`, leave the directory as it was before `vendor add-shard`."""
    config_file = simulation.cluster.vendor_directory / "operator.toml"
    config, record = load_config(config_file, OperatorConfig), load_vendor_record(config_file.parent)
    write_config(config_file, replace(config, shards=config.shards[:1]))
    if not is_retired:
        layout = replace(record.layout, shards=record.layout.shards[:1])
        write_vendor_record(config_file.parent, replace(record, layout=layout))


def kill_hosts(simulation: Simulation, group: str, member_ids: str = "") -> None:
    for host in simulation.cluster.list_hosts(group, member_ids):
        host.kill_process()


def revoke_from_restored_directory(simulation: Simulation, *, is_site_unknown: bool) -> None:
    """Raise `ViolationError` if a node still accepts the revoked certificate."""
    directory = simulation.cluster.vendor_directory
    shards = load_config(directory / "operator.toml", OperatorConfig).shards
    remove_second_shard(simulation)
    if is_site_unknown:  # As for a site that joined the newer shard. Only the model log can name it.
        kill_hosts(simulation, "gate")
        shutil.rmtree(directory / "registry")
        (directory / "registry").mkdir()
    vendor_credentials.revoke_operator_certificate(simulation)
    assert simulation.counts["revoked operators"] == 1
    stolen_file = simulation.cluster.directory / "stolen/operator.toml"
    write_config(stolen_file, replace(load_config(stolen_file, OperatorConfig), shards=shards))
    vendor_credentials.use_stolen_certificate(simulation)


@pytest.mark.parametrize("is_site_unknown", [False, True])
def test_operator_revocation_from_a_restored_directory_reaches_a_newer_shard(is_site_unknown: bool) -> None:
    @run_check_after(MOVE_STEPS + "; restore empty shard-0; wait 5; recover-model" * is_site_unknown)
    def check_revocation(simulation: Simulation) -> None:
        revoke_from_restored_directory(simulation, is_site_unknown=is_site_unknown)

    check_revocation()


@run_check_after("propose shard-1; accept; release 0; restore empty shard-0; wait 5; recover-model")
def test_operator_revocation_reaches_the_newer_shard_of_an_unmerged_site(simulation: Simulation) -> None:
    revoke_from_restored_directory(simulation, is_site_unknown=True)


@run_check_after("release 0; propose shard-0")  # It changes nothing, but shard-1 then runs.
def test_operator_revocation_reaches_the_newer_shard_of_a_new_site(simulation: Simulation) -> None:
    request = json.loads((simulation.cluster.site_directory / "enrolment-request.json").read_bytes())
    (request_file := simulation.cluster.directory / "request.json").write_text(
        json.dumps(request | {"site": "other"})
    )
    options = "--shard", "shard-1", "--output", request_file.with_name("response.txt")
    assert simulation.run_as("operator", "vendor", "enrol", request_file, *options).exit_code == 0
    revoke_from_restored_directory(simulation, is_site_unknown=True)


@run_check_after(MOVE_STEPS)
def test_erasure_from_a_restored_directory_reaches_a_newer_shard(simulation: Simulation) -> None:
    remove_second_shard(simulation)
    assert simulation.run_as("operator", *COMMANDS["erasure"]).output["shards"] == ["shard-0", "shard-1"]


@pytest.mark.parametrize("command", COMMANDS)
@pytest.mark.parametrize("is_retired", [False, True])
def test_silent_shard_that_operator_toml_lacks_blocks_unless_it_is_retired(
    command: str, is_retired: bool, caplog: pytest.LogCaptureFixture
) -> None:
    @run_check_after(MOVE_STEPS)
    def check_command(simulation: Simulation) -> None:
        remove_second_shard(simulation, is_retired=is_retired)
        kill_hosts(simulation, "shard-1")
        result = simulation.run_as("operator", *COMMANDS[command])
        assert result.exit_code == (0 if is_retired else 75)
        assert (
            "shard-1 is a former or retired shard" in caplog.text if is_retired else "shard-1" in str(result)
        )

    check_command()


@run_check_after(f"{MOVE_STEPS}; wait 5")
def test_move_of_a_former_shard_lists_the_sites_that_have_left_it(simulation: Simulation) -> None:
    assert simulation.run_as("operator", "vendor", "rebuild-registry").output["moved_sites"] == [SITE_NAME]
    node = NODES_BY_GROUP["shard-0"][0]
    for silent_group in ("shard-0", "shard-1"):
        kill_hosts(simulation, silent_group)
        arguments = "node", "move", node.name, "other-host:1", "--disk-destroyed"
        assert f"including {SITE_NAME}" in str(simulation.run_as("operator", *arguments))


@pytest.mark.parametrize("is_directory_restored", [False, True])
@pytest.mark.parametrize(("stopped_ids", "exit_code"), [("0", 0), ("01", 75)])
def test_rotation_of_the_vendor_key_needs_a_majority_of_the_witnesses(
    stopped_ids: str, exit_code: int, is_directory_restored: bool
) -> None:
    @run_check_after("release 0; propose shard-1; accept; set-witnesses 1")
    def check_rotation(simulation: Simulation) -> None:
        kill_hosts(simulation, "witnesses-1", stopped_ids)
        if is_directory_restored:  # It predates `vendor add-witness-group`.
            record = load_vendor_record(directory := simulation.cluster.vendor_directory)
            write_vendor_record(directory, replace(record, witness_groups=record.witness_groups[:1]))
        result = simulation.run_as("operator", "vendor", "rotate-key")
        assert (result.exit_code, "witness-5 has not confirmed" in str(result)) == (
            exit_code,
            exit_code == 75,
        )

    check_rotation()
