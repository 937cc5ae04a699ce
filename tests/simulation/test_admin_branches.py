"""Recoveries after two restores, which leave the parties on different branches of the roster chain."""

import re

import pytest

from egressgate.admin.owner_audit import load_auditor_config
from egressgate.admin.revocation import send_to_vendor
from egressgate.api.witness import READ_KNOWN_CHECKPOINTS, LogQuery
from egressgate.authorization.link_confirmation import Confirmation, LinkConfirmer
from egressgate.ledger.chain import verify_chain
from egressgate.owner.client import Owner
from egressgate.owner.recovery import build_next_roster
from egressgate.signedlog.outbound import Outbound
from egressgate.tlog.keys import KeyType, generate_signing_key
from egressgate.transport.rpc import call_endpoint
from tests.simulation.admin import actions, schedule
from tests.simulation.admin.schedule import run_steps
from tests.simulation.admin.simulation import Simulation
from tests.simulation.admin.spend_check import check_lifetime_spend
from tests.simulation.admin.stale_reader import StaleReader
from tests.simulation.admin.steps import parse_steps
from tests.simulation.test_admin import format_fork_steps
from tests.simulation.test_lost_branches import compute_sent_rho

SUCCESSOR_STEPS = "backup s; down shard; release 5; restore s gate; up; recover; resume"


@pytest.mark.parametrize(("loss", "successor_count"), [("wait 1", 0), ("restore c gate", 1)])
def test_recovery_repeats_the_revocations_that_only_the_archive_holds(loss, successor_count):
    steps = format_fork_steps(
        "rotate-replicas 01; revoke-releaser",
        f"set-witnesses 0; backup c; down shard; release 5; {loss}; restore b owner",
    )
    assert (
        run_steps(1, parse_steps(f"{steps}; up; recover; resume; skip-days 100; use-revoked")).counts[
            "successors"
        ]
        == successor_count
    )


def test_shard_head_is_proven_by_rosters_before_the_last_receipt_of_the_gate():
    steps = format_fork_steps(
        "rotate-replicas 0; rotate-auditor; wait 1", "budget 4 week; wait 1; restore b shard-0"
    )
    assert run_steps(136, parse_steps(steps)).counts["successors"] == 1


def test_repeated_recovery_ignores_an_ended_generation_of_a_superseded_branch():
    steps = format_fork_steps(
        "set-witnesses 1; wait 1", f"rotate-auditor; {SUCCESSOR_STEPS}; restore b gate witnesses; recover"
    )
    assert run_steps(228, parse_steps(steps)).counts["successors"] == 2


def test_lifetime_spend_counts_the_releases_of_a_later_generation_on_another_branch():
    steps = format_fork_steps(
        "rotate-auditor; release 1", f"release 6; {SUCCESSOR_STEPS}; skip-days 100; release 0; restore b gate"
    )
    assert run_steps(1, parse_steps(steps)).counts["successors"] == 2


def test_recovery_reads_a_former_shard_after_both_branches_rotated_the_owner_key():
    steps = format_fork_steps(
        "release 4; rotate-owner; wait 1", "rotate-owner; propose shard-1; accept; restore b shard-0; recover"
    )
    assert run_steps(1, parse_steps(steps)).counts["successors"] == 1


def test_successor_keeps_a_lost_roster_that_only_the_witnesses_of_an_override_hold():
    steps = (
        "backup a; revoke-releaser; down witnesses 123; set-witnesses 1; destroy-witnesses; "
        "restore a gate shard-0 owner"
    )
    assert run_steps(1, parse_steps(steps)).counts["successors"] == 1


def add_action(monkeypatch, name: str, run) -> None:
    monkeypatch.setitem(actions.ACTIONS, name, actions.ACTIONS["recover"]._replace(run=run))


LEAVING_STEPS = "rotate-owner; propose shard-1; accept; restore b shard-0"
LOST_MOVE_STEPS = "propose shard-1; accept; set-witnesses 1"


@pytest.mark.parametrize(
    ("first_branch", "second_branch", "needs_acceptance"),
    [
        ("set-witnesses 1; release 4", LEAVING_STEPS, False),
        ("set-witnesses 1; rotate-replicas 01; release 4; withdraw 5 3", LEAVING_STEPS, True),
        (f"{LOST_MOVE_STEPS}; release 4", "rotate-owner; release 2", False),
        (f"{LOST_MOVE_STEPS}; rotate-replicas 01; release 4", "rotate-owner; release 2", True),
    ],
    ids=["former-shard", "former-shard-without-proof", "lost-move", "lost-move-without-proof"],
)
def test_recovery_counts_a_branch_that_a_rotated_owner_key_began(
    monkeypatch, first_branch, second_branch, needs_acceptance
):
    def recover_and_check(simulation: Simulation) -> None:
        result = simulation.run_as("owner", "gate", "recover")
        assert result.exit_code == (75 if needs_acceptance else 0)
        assert ("--accept-branch" in str(result)) == needs_acceptance
        assert actions.recover_gate(simulation).exit_code == 0
        check_lifetime_spend(simulation, compute_sent_rho(simulation))
        assert simulation.run_as("owner", "gate", "recover").exit_code == 0
        chain = Owner(simulation.cluster.site_directory / "owner.toml").archive.read_chain()
        assert (chain.roster.generation, bool(chain.roster.supersessions)) == (1, True)

    add_action(monkeypatch, "recover-and-check", recover_and_check)
    run_steps(1, parse_steps(f"{format_fork_steps(first_branch, second_branch)}; recover-and-check"))


@pytest.mark.parametrize("rotates_key", [False, True])
def test_branch_of_a_stolen_former_owner_key_changes_nothing(monkeypatch, rotates_key):
    forged_chains = []

    async def confirm_every_link(_confirmer, chain, *_arguments, **_options) -> Confirmation:
        return Confirmation(len(chain.notes))

    def sign_branch(simulation: Simulation) -> None:
        owner = Owner(simulation.cluster.site_directory / "owner.toml")
        chain, key = (
            owner.archive.read_chain(),
            generate_signing_key("thief", KeyType.ED25519).verifier.encode(),
        )
        roster = build_next_roster(chain, **{"owner_key": key} if rotates_key else {"auditor_keys": (key,)})
        notes = owner.signer.sign_statements([roster], chain.roster.owner_key)
        forged_chains.append(verify_chain((*chain.notes, *notes)))

    def store_branch_and_recover(simulation: Simulation) -> None:
        archive = Owner(simulation.cluster.site_directory / "owner.toml").archive
        expected_notes, http = archive.read_chain().notes, simulation.world.create_client("thief")
        deadline = simulation.runner.loop.time() + 3
        urls = load_auditor_config(simulation.cluster.site_directory / "owner.toml").model_log_urls
        with monkeypatch.context() as patch:  # As a shard of 0.5.0, which asked no witness.
            patch.setattr(LinkConfirmer, "confirm_links", confirm_every_link)
            simulation.runner.run_coroutine(send_to_vendor(http, urls, forged_chains[0], deadline))
        for options in ((), ("--accept-branch", "0" * 64)):
            result = simulation.run_as("owner", "gate", "recover", *options)
            assert result.exit_code == 75
            assert set(re.findall(r"--accept-branch (\w+)", str(result))) == {forged_chains[0].head_sha256}
        assert actions.release_window(simulation, "1").exit_code == 0
        result = simulation.run_as("owner", "gate", "recover", "--skip-former-shard")
        assert (result.exit_code, result.output["successor"]) == (0, None)
        assert archive.read_chain().notes == expected_notes
        assert actions.release_window(simulation, "0").exit_code == 0

    add_action(monkeypatch, "sign-branch", sign_branch)
    add_action(monkeypatch, "store-branch-and-recover", store_branch_and_recover)
    monkeypatch.setattr(schedule, "heal_and_check", lambda _: None)  # It would accept the branch.
    run_steps(1, parse_steps(f"release 4; sign-branch; backup b; {LEAVING_STEPS}; store-branch-and-recover"))


def test_proposed_shard_holds_the_first_link_before_the_site_accepts(monkeypatch):
    def check_first_link(simulation: Simulation) -> None:
        chain = Owner(simulation.cluster.site_directory / "owner.toml").archive.read_chain()
        http, query = simulation.world.create_client("any"), LogQuery(origin=chain.enrolment.origin)
        call = call_endpoint(http, "https://shard-1-0:1", READ_KNOWN_CHECKPOINTS, query, 5)
        assert simulation.runner.run_coroutine(call).roster_notes == chain.notes[:1]

    add_action(monkeypatch, "check-first-link", check_first_link)
    run_steps(1, parse_steps("rotate-owner; release 1; propose shard-1; wait 5; check-first-link; accept"))


def audit_superseded_branch(monkeypatch, first_branch: str) -> dict:
    reports = []
    add_action(monkeypatch, "record-audit", lambda each: reports.append(actions.audit_site(each).output))
    steps = format_fork_steps(
        f"{first_branch}; wait 1", "revoke-owner; skip-days 1; release 2; restore b shard-0"
    )
    run_steps(1, parse_steps(f"{steps}; recover; resume; wait 5; record-audit"))
    return reports[0]


@pytest.mark.parametrize("release_count", [0, 4])
def test_audit_reports_a_superseded_branch_with_other_keys_as_a_fork_of_the_log(monkeypatch, release_count):
    release_steps = "".join(f"; release {age_days + 1}" for age_days in range(release_count))
    report = audit_superseded_branch(monkeypatch, f"rotate-log{release_steps}")
    details = {each["check"]: each["detail"] for each in report["violations"]}
    assert details.keys() - {"last-witnessed"} == {"roster-fork"}
    assert "signed two histories" in details["roster-fork"]


# Only a generation that the selected chain lacks is read under the shard's own branch.
BRANCH_SUCCESSOR_STEPS = "down shard-0; release 1; restore empty gate; up; recover"


@pytest.mark.parametrize("rotations", [["01"], ["012"] * 8], ids=["several", "many"])
def test_audit_verifies_the_reads_under_a_superseded_branch_of_rosters(monkeypatch, rotations):
    create_client, branch_lengths = Outbound._create_note_client, []

    def create_recorded_client(outbound, via, note, description, earlier_notes=()):
        branch_lengths.append(len(earlier_notes))
        return create_client(outbound, via, note, description, earlier_notes)

    monkeypatch.setattr(Outbound, "_create_note_client", create_recorded_client)
    rotation_steps = "; ".join(f"rotate-replicas {node_ids}" for node_ids in rotations)
    report = audit_superseded_branch(monkeypatch, f"{rotation_steps}; {BRANCH_SUCCESSOR_STEPS}")
    assert max(branch_lengths) >= len(rotations)
    assert "unverifiable-send" not in [each["check"] for each in report["warnings"]]


def test_audit_verifies_the_reads_of_a_branch_through_a_relay(monkeypatch):
    create_client, relay_ids = Outbound._create_note_client, []

    def create_relayed_client(outbound, via, note, description, earlier_notes=()):
        if earlier_notes and via is None and outbound._list_relay_ids():  # Only a leader has relays.
            relay_ids.append(via := outbound._list_relay_ids()[0])
        return create_client(outbound, via, note, description, earlier_notes)

    monkeypatch.setattr(Outbound, "_create_note_client", create_relayed_client)
    report = audit_superseded_branch(monkeypatch, f"rotate-replicas 01; {BRANCH_SUCCESSOR_STEPS}")
    checks = {each["check"] for each in report["warnings"] + report["violations"]}
    assert relay_ids and checks.isdisjoint({"unverifiable-send", "undecided-send", "unjustified-send"})


@pytest.mark.parametrize("holder", ["shard-0", "owner"], ids=["successor", "roster"])
def test_recovery_reports_a_missing_key_file_before_its_timeout(monkeypatch, holder):
    def recover_without_key(simulation: Simulation) -> None:
        simulation.timeout_seconds, start_time = 300, simulation.runner.loop.time()
        result = simulation.run_as("owner", "gate", "recover")
        assert (result.exit_code, "key_directory of" in str(result)) == (75, True)
        assert simulation.runner.loop.time() - start_time < 10  # In virtual time.

    add_action(monkeypatch, "recover-without-key", recover_without_key)
    steps = format_fork_steps("rotate-log; wait 1", f"revoke-releaser; wait 1; restore b {holder}")
    run_steps(1, parse_steps(f"{steps}; recover-without-key"))


def test_model_log_refuses_an_auditor_key_that_only_a_lost_move_lists(monkeypatch):
    add_action(monkeypatch, "copy-key", lambda each: each.revoked_readers.append(StaleReader(each.cluster)))
    steps = format_fork_steps(
        "propose shard-1; accept; release 1; rotate-auditor; copy-key",
        "rotate-auditor; recover; wait 5; use-revoked",
    )
    run_steps(1, parse_steps(steps))


def test_recovery_sends_an_override_to_the_witnesses_that_it_replaced():
    """Otherwise they deny it to the restored shard, which knows no key of the successor."""
    steps = "backup a; set-witnesses 1 override; rotate-replicas 012; release 5; restore a gate shard-0"
    assert run_steps(1, parse_steps(f"{steps}; recover; recover; resume")).counts["successors"] == 1


def test_model_log_refills_an_emptied_shard_after_an_override_and_rotations(monkeypatch):
    def rotate_model_log_keys(simulation: Simulation) -> None:
        for member_id in range(3):
            arguments = ("roster", "rotate-key", "replica", "--member", member_id)
            assert simulation.run_as("operator", *arguments).exit_code == 0

    add_action(monkeypatch, "rotate-model-log", rotate_model_log_keys)
    steps = "release 4; merge; set-witnesses 1 override operator; rotate-model-log; restore empty shard-0"
    run_steps(1, parse_steps(f"{steps}; wait 5; recover-model; release 5; merge"))
