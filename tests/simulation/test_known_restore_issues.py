"""Open bugs that follow a restore. Each test asserts the promised behaviour, and is expected to fail."""

import json

from msgspec.structs import replace

from egressgate.aggregator.config import OperatorConfig
from egressgate.transport.config import load_config, write_config
from tests.simulation.admin import actions
from tests.simulation.admin.cluster import SITE_NAME
from tests.simulation.admin.fixed_sequences import run_check_after
from tests.simulation.admin.simulation import Simulation
from tests.simulation.admin.spend_check import check_lifetime_spend, compute_sent_rho
from tests.simulation.outcome import ViolationError
from tests.support.known_issues import BrokenPromiseError, mark_known_issue, require_promise

SITE_GROUPS = "gate witnesses shard-0"
LOST_WITHDRAWAL_STEPS = "withdraw 2 0; down gate; restore a shard-0 model-log"


def list_sent_digests(simulation: Simulation, query: str) -> set[str]:
    facts = simulation.oracle.list_facts("release")
    entries = (json.loads(entry) for fact in facts for entry in fact.value.sent_entries.values())
    return {entry["payload_sha256"] for entry in entries if entry["query"] == query}


def merge_after_withdrawal(simulation: Simulation) -> dict:
    assert simulation.oracle.list_facts("withdrawal")[0].is_confirmed
    return simulation.run_as("operator", "model", "merge", "--label", "after-restores").output


@mark_known_issue("a restored gate releases without `gate recover` if no witness or shard is ahead of it")
@run_check_after(f"backup a; release 0; restore a {SITE_GROUPS}")
def test_gate_restored_with_its_witnesses_and_shard_noises_no_window_again(simulation: Simulation) -> None:
    assert len(list_sent_digests(simulation, "tasks")) == 1
    actions.release_window(simulation, "0")
    digests = list_sent_digests(simulation, "tasks")
    require_promise(len(digests) == 1, f"{len(digests)} payloads of one window and query were sent")


@mark_known_issue("only the owner's archive has the stop, and the restored gate does not wait for it")
@run_check_after("backup a; down witnesses; pause; restore a gate; up")
def test_restore_keeps_an_unwitnessed_stop(simulation: Simulation) -> None:
    assert simulation.oracle.list_facts("stop")[0].is_confirmed
    actions.release_window(simulation, "0")
    require_promise(not list_sent_digests(simulation, "tasks"), "a payload was sent after `policy pause`")


@mark_known_issue("`gate recover` reads only the shards that some source names")
@run_check_after(f"backup a; propose shard-1; accept; release 0; restore a {SITE_GROUPS} model-log owner")
def test_recovery_counts_the_spend_after_a_move_that_no_source_names(simulation: Simulation) -> None:
    sent_rho = compute_sent_rho(simulation)
    assert sent_rho > 0
    assert actions.recover_gate(simulation).exit_code == 0
    try:
        check_lifetime_spend(simulation, sent_rho)
    except ViolationError as error:
        assert "spend-omitted" in str(error)
        raise BrokenPromiseError(error) from error


@mark_known_issue("after a restore of the model log, a merge does not defer a site that it cannot check")
@run_check_after(f"set-witnesses 1; release 0; backup a; {LOST_WITHDRAWAL_STEPS}")
def test_merge_after_two_restores_uses_no_withdrawn_release_of_an_unchecked_site(
    simulation: Simulation,
) -> None:
    config_file = simulation.cluster.vendor_directory / "operator.toml"
    # The site's witnesses are then not the vendor's.
    write_config(config_file, replace(load_config(config_file, OperatorConfig), other_witness_urls=()))
    output = merge_after_withdrawal(simulation)
    assert output.get("unchecked_sites", [SITE_NAME]) == [SITE_NAME]
    require_promise(not output.get("release_count"), output)


@mark_known_issue("the overridden witnesses still run, and confirm the restored mirror")
@run_check_after(f"release 0; backup a; set-witnesses 1 override; {LOST_WITHDRAWAL_STEPS}")
def test_merge_of_a_mirror_that_predates_an_override_lists_its_site_as_unchecked(
    simulation: Simulation,
) -> None:
    output = merge_after_withdrawal(simulation)
    require_promise(not output.get("release_count") or output["unchecked_sites"], output)


@mark_known_issue("`gate recover` starts no successor on the branch of the owner's archive")
@run_check_after(
    f"backup a; rotate-owner; backup b; restore a {SITE_GROUPS} model-log owner; "
    "revoke-releaser; restore b owner"
)
def test_recovery_succeeds_after_a_lost_rotation_of_the_owner_key(simulation: Simulation) -> None:
    result = actions.recover_gate(simulation)
    require_promise(result.exit_code != 1, result)
    assert result.exit_code == 0
