"""The end of every run: all faults end, the runbook's commands run, and the site must work again."""

import datetime
import functools
import json
import re
from collections.abc import Callable

from egressgate.owner.archive import read_chain_file
from tests.simulation.admin import actions
from tests.simulation.admin.cluster import RECHECK_INTERVAL_SECONDS
from tests.simulation.admin.command_runner import CommandResult
from tests.simulation.admin.facts import Fact
from tests.simulation.admin.simulation import Simulation
from tests.simulation.admin.spend_check import check_lifetime_spend, compute_known_rho
from tests.simulation.runtime.disk import EMPTY_BACKUP
from tests.simulation.runtime.host import Host
from tests.simulation.system.checks import require

HEALED_TIMEOUT_SECONDS = 30.0
_ATTEMPT_COUNT = 3
_MAX_RUNS_PER_PERIOD = 4  # One more than any budget admits.
# The model log refuses the recovery's read of the usage, because the witnesses lack the roster or the log.
_UNCONFIRMED_AUDITOR_PATTERN = re.compile(
    "lost merged releases.*(its predecessor lack it|may have missed a revocation)"
)
# The same, because the witnesses are gone and the shard lacks the roster's entry.
_SILENT_WITNESSES_PATTERN = re.compile("lost merged releases.*no delivered entry has it")


def heal_and_check(simulation: Simulation) -> None:
    oracle = simulation.oracle
    simulation.timeout_seconds = HEALED_TIMEOUT_SECONDS
    actions.set_wrong_clock(simulation)
    actions.heal_links(simulation)
    actions.start_hosts(simulation)
    simulation.cluster.copy_gate_keys()  # If every party lost a replacement, the former key applies again.
    stored_entries, logged_releases = _list_stored_entries(simulation), _list_kept_releases(simulation)
    known_rho = compute_known_rho(simulation)

    # 1. The runbook recovers both logs, and finishes or cancels a roster change.
    if not simulation.cluster.groups["witnesses-0"]:
        _override_lost_witnesses(simulation)
    has_model_log = _recover_model_log(simulation)
    _recover_owner_access(simulation)
    _repeat_command("recover", lambda: _run_with_confirmation(simulation, lambda: _recover_gate(simulation)))
    actions.restart_hosts(simulation, "gate")  # A new leader asks the witnesses and the mirror again.
    _finish_roster_changes(simulation, has_model_log)

    # 2. Stops and revocations still bind.
    policy = _repeat_command("policy-show", lambda: simulation.run_as("owner", "policy", "show")).output
    is_closed, is_paused = policy["is_closed"], policy["is_paused"]
    require(is_closed or not oracle.list_held_facts("closure", "gate"), "closure-lost", f"{policy}")
    require(not is_closed or oracle.list_facts("closure"), "closed-without-command", f"{policy}")
    require(is_closed or is_paused or not oracle.list_held_facts("stop", "gate"), "stop-lost", f"{policy}")
    if is_paused and not is_closed:
        is_closed = _resume_or_close(simulation)
    actions.use_revoked_credentials(simulation)

    # 3. The releaser takes all the budget that it can get, and a new period has some.
    check_lifetime_spend(simulation, known_rho)
    _exhaust_budget(simulation)
    if not is_closed:
        _release_in_new_period(simulation)

    # 4. Nothing is lost, a merge succeeds, and the audit is proven.
    _check_deliveries(simulation, _list_expected_digests(simulation, stored_entries, logged_releases))
    if has_model_log:
        _check_lineage(simulation)


def _repeat_command(
    name: str, run_command: Callable[[], CommandResult], *other_exit_codes: int
) -> CommandResult:
    """Run a command again while it exits with 75, and require that it succeeds."""
    for _ in range(_ATTEMPT_COUNT):
        if (result := run_command()).exit_code != 75:
            break
    require(result.exit_code in (0, *other_exit_codes), f"healed-{name}-fails", str(result))
    return result


def _run_with_confirmation(simulation: Simulation, run_command: Callable[[], CommandResult]) -> CommandResult:
    """The operator may help only a restored shard, if former keys are deleted or witnesses deny a move."""
    result, counts = run_command(), simulation.counts
    has_lost_keys = "delete-retired-keys" in simulation.options and counts["restores of gate"]
    is_shard_restored = counts["restores of shard-0"] or counts["restores of shard-1"]
    is_denied = counts["restores of witnesses"] and "its predecessor lack it" in str(result)
    may_confirm = has_lost_keys or (
        is_denied and (_has_changed_witnesses(simulation) or _has_moved_with_new_keys(simulation))
    )
    if may_confirm and is_shard_restored and "vendor confirm-rosters" in str(result):
        _confirm_rosters(simulation)
        if not simulation.cluster.groups["witnesses-0"]:
            _override_lost_witnesses(simulation)
        return run_command()
    return result


def _has_changed_witnesses(simulation: Simulation) -> bool:
    rosters = read_chain_file(simulation.cluster.site_directory / "owner/archive/rosters.json").rosters
    return any(each.witnesses != rosters[-1].witnesses for each in rosters)


def _has_moved_with_new_keys(simulation: Simulation) -> bool:
    """Return whether a roster that names another shard has none of the first roster's replica keys."""
    first, *later = read_chain_file(simulation.cluster.site_directory / "owner/archive/rosters.json").rosters
    moved = next((each for each in later if each.mirror != first.mirror), None)
    return moved is not None and set(first.list_replica_keys()).isdisjoint(moved.list_replica_keys())


def _confirm_rosters(simulation: Simulation) -> None:
    chain_file = simulation.cluster.site_directory / "owner/archive/rosters.json"
    simulation.run_as("operator", "vendor", "confirm-rosters", chain_file)
    simulation.counts["confirmations by the operator"] += 1


def _list_stored_entries(simulation: Simulation) -> list[bytes]:
    """Return the entry of each release on a shard's disk."""
    return [
        entry
        for fact in simulation.oracle.list_facts("release")
        for entry in fact.value.sent_entries.values()
        if _has_entry(simulation.cluster.list_hosts("shard"), entry)
    ]


def _list_expected_digests(
    simulation: Simulation, stored_entries: list[bytes], logged_releases: list[Fact]
) -> set[str]:
    """An ended generation is final: the gate sends none that it has named, and moves only witnessed ones."""
    oracle, logs = simulation.oracle, [host.program.log for host in simulation.cluster.list_hosts("gate")]
    witnessed_entries = {
        log.store.read_leaf(generation, index)[0].entry
        for log in logs
        if log.is_loaded
        for generation, head in enumerate(log.store.heads)
        for index in range(head.witnessed_size)
    }
    may_stay_behind = simulation.counts["successors"] and oracle.list_facts("move")
    digests = {
        json.loads(entry)["payload_sha256"]
        for entry in stored_entries
        if not may_stay_behind
        or (entry in witnessed_entries and json.loads(entry)["window"] not in oracle.withheld_windows)
    }
    return digests.union(
        *(
            fact.value.logged_digests
            for fact in logged_releases
            if fact.value.window not in oracle.withheld_windows
        )
    )


def _list_kept_releases(simulation: Simulation) -> list[Fact]:
    return [
        each
        for each in simulation.oracle.list_held_facts("release", "gate")
        if "gate" not in each.former_holders
    ]


def _override_lost_witnesses(simulation: Simulation) -> None:
    """Each log is refilled first. The checks that follow show whether the overrides have succeeded."""
    simulation.timeout_seconds = HEALED_TIMEOUT_SECONDS / 2
    if simulation.counts["restores of model-log"]:
        actions.recover_model_log(simulation)
    actions.set_witnesses(simulation, "1", "override", "operator")
    _recover_owner_access(simulation)
    if simulation.counts["restores of gate"]:
        _recover_with_owner_access(simulation, "skip-lost-witnesses")
    for _ in range(_ATTEMPT_COUNT):
        if actions.set_witnesses(simulation, "1", "override").exit_code != 75:
            break
    simulation.timeout_seconds = HEALED_TIMEOUT_SECONDS


def _recover_model_log(simulation: Simulation) -> bool:
    """Return whether the model log works. It has no remedy if its mirror has lost the same entries."""
    if simulation.oracle.is_model_log_lost:
        return actions.recover_model_log(simulation).exit_code == 0
    if simulation.counts["restores of model-log"]:
        result = _repeat_command("model-recover", lambda: actions.recover_model_log(simulation), 3)
        if result.exit_code != 0:  # A witness can answer a request from before the restore meanwhile.
            require(simulation.oracle.is_model_log_lost, "healed-model-recover-fails", str(result))
            return False
    return True


def _recover_gate(simulation: Simulation) -> CommandResult:
    """If no shard majority holds either branch of a fork, the vendor empties a replica with the other one."""
    result, cluster = _recover_with_owner_access(simulation), simulation.cluster
    if simulation.oracle.may_site_fork and "replicas hold conflicting branches" in str(result):
        entries = [
            each
            for each in simulation.oracle.sent_site_entries
            if not _has_entry(cluster.list_hosts("gate"), each)
        ]
        for host in cluster.list_hosts("shard"):
            if any(_has_entry([host], entry) for entry in entries):
                host.restore_backup(EMPTY_BACKUP)
                host.start_process()
                break
    if "state_directory away" in result.output.get("unfinished_reason", ""):
        actions.remove_auditor_state(simulation)  # No backup has the owner's archive of that time.
    # The new witnesses have shown a loss after the first override, or the shard's fork prevented it.
    needs_override = any(text in str(result) for text in ("--skip-lost-witnesses", "no witness quorum"))
    if needs_override and not cluster.groups["witnesses-0"]:
        _override_lost_witnesses(simulation)
    return result


def _recover_with_owner_access(simulation: Simulation, option: str = "") -> CommandResult:
    result, counts = actions.recover_gate(simulation, option), simulation.counts
    if "revoked this owner certificate" in str(result):  # This run's successor has revealed the revocation.
        _recover_owner_access(simulation)
        result = actions.recover_gate(simulation, option)
    has_restore_record = "node-backup" in simulation.options and counts["restores of a member of model-log"]
    if has_restore_record and "the model log was restored from a backup" in str(result):
        # One replica's restore record counts for its group, if a majority reboots before it is cleared.
        _repeat_command("model-recover", lambda: actions.recover_model_log(simulation))
        result = actions.recover_gate(simulation, option)
    # A gate that `node backup` has restored delivers no entry after a release until it is recovered.
    is_delivery_blocked = "node-backup" in simulation.options and counts["restores of gate"]
    if (counts["restores of witnesses"] and _UNCONFIRMED_AUDITOR_PATTERN.search(str(result))) or (
        not simulation.cluster.groups["witnesses-0"]
        and (counts["restores of shard-0"] or counts["restores of shard-1"] or is_delivery_blocked)
        and _SILENT_WITNESSES_PATTERN.search(str(result))
    ):
        _confirm_rosters(simulation)
        result = actions.recover_gate(simulation, option)
    return result


def _has_entry(hosts: list[Host], entry: bytes) -> bool:
    return any(entry in file.content for host in hosts for file in host.drive.files.values())


def _recover_owner_access(simulation: Simulation) -> None:
    """A restored directory may have a revoked certificate, which a refill can reveal too."""
    may_be_revoked = (
        simulation.oracle.list_facts("owner-certificate") and simulation.counts["restores of owner"]
    )
    if may_be_revoked and "revoked" in str(actions.recover_gate(simulation)):
        actions.cancel_roster_change(simulation)
        actions.revoke_owner_certificate(simulation)


def _finish_roster_changes(simulation: Simulation, has_model_log: bool) -> None:
    exit_codes = () if has_model_log else (75,)  # A revocation waits for the model log.
    if simulation.unfinished_replacement is not None:
        actions.finish_replacement(simulation, "--resume")
    if (member_id := simulation.unfinished_replacement) is not None:
        actions.cancel_roster_change(simulation)
        actions.run_replacement(simulation, member_id)
    if simulation.oracle.list_facts("keys"):
        # The log may have lost the auditor's key, or have one that an interrupted command did not install.
        def rotate_auditor_key() -> CommandResult:
            actions.cancel_roster_change(simulation)
            return simulation.run_as("owner", "roster", "rotate-key", "auditor")

        _repeat_command(
            "rotation", lambda: _run_with_confirmation(simulation, rotate_auditor_key), *exit_codes
        )


def _resume_or_close(simulation: Simulation) -> bool:
    """Return whether the site is closed. A closure that a log has shown is finished, and never undone."""
    exit_codes = (3,) if simulation.oracle.list_facts("closure") else ()
    result = _repeat_command("resume", lambda: actions.resume_releases(simulation), *exit_codes)
    if result.exit_code != 0:
        require("`egressgate site close` again" in str(result), "healed-resume-fails", str(result))
        exit_codes = (
            (1, 75) if simulation.oracle.may_fork or simulation.oracle.is_model_log_lost else ()
        )  # Of its audit.
        _repeat_command("close", lambda: actions.close_site(simulation), *exit_codes)
    return result.exit_code != 0


def _exhaust_budget(simulation: Simulation) -> None:
    for window in sorted({fact.value.window for fact in simulation.oracle.list_facts("release")}):
        simulation.release_window(datetime.date.fromisoformat(window))
    actions.skip_days(simulation, "8")
    for age_days in range(_MAX_RUNS_PER_PERIOD):
        if actions.release_window(simulation, str(age_days)).exit_code != 0:
            break


def _release_in_new_period(simulation: Simulation) -> None:
    oracle = simulation.oracle
    actions.skip_days(simulation, str((oracle.compute_latest_period_end() - oracle.get_today()).days + 4))
    # A releaser that has seen a pause makes a restored gate repeat it.
    if (
        simulation.counts["restores of gate"]
        and simulation.run_as("owner", "policy", "show").output["is_paused"]
    ):
        _repeat_command("resume", lambda: actions.resume_releases(simulation))
    if oracle.list_facts("lifetime-cap"):
        for age_days in range(1, _MAX_RUNS_PER_PERIOD - 1):
            actions.release_window(simulation, str(age_days))
        if simulation.run_as("owner", "policy", "show").output.get("lifetime_cap"):
            _repeat_command("lifetime-cap", lambda: actions.set_lifetime_cap(simulation, "1000"))
    _repeat_command("release", lambda: actions.release_window(simulation, "0"))


def _list_lost_positions(report: dict) -> set[tuple[int, int]]:
    return {
        (int(generation), int(index))
        for each in report.get("warnings", ())
        if each["check"] == "payload-lost"
        for index, generation in re.findall(r"entry (\d+) of generation (\d+)", each["detail"])
    }


def _check_deliveries(simulation: Simulation, expected_digests: set[str]) -> None:
    if simulation.oracle.may_site_fork:
        return
    directory = actions.copy_credentials(simulation)  # No stored copy makes up for a lost entry.
    for _ in range(_ATTEMPT_COUNT):
        report = simulation.run_as("auditor", "audit", directory=directory).output
        releases, lost_positions = report.get("releases", ()), _list_lost_positions(report)
        for each in releases:  # A row stays `delivered` after a loss, which must still have a cause.
            if (each["generation"], each["index"]) in lost_positions and each["usage"] != "merged":
                each["delivery"] = "lost"
        deliveries = {release["payload_sha256"]: release["delivery"] for release in releases}
        lost_digests = {
            each for each in simulation.oracle.destroyed_digests if deliveries.get(each) == "lost"
        }
        lost_digests |= {  # A receipt passes a payload that is erased, or that the shard declines.
            each["payload_sha256"]
            for each in releases
            if each["delivery"] == "unconfirmed" and simulation.oracle.may_remove_payload(each)
        }
        if all(deliveries.get(digest) == "delivered" for digest in expected_digests - lost_digests):
            return
        simulation.runner.advance_time(RECHECK_INTERVAL_SECONDS)
    require(
        expected_digests <= deliveries.keys(),
        "release-lost",
        f"{sorted(expected_digests - deliveries.keys())}",
    )
    require(False, "release-undelivered", f"{[each for each in releases if each['delivery'] != 'delivered']}")


def _run_with_format_3(simulation: Simulation, run_command: Callable[[], CommandResult]) -> CommandResult:
    """The restore that lost an erasure may also have lost the activation of its log format."""
    result = run_command()
    if "format-1" in simulation.options and "`egressgate policy activate-format`" in str(result):
        actions.activate_format(simulation)
        return run_command()
    return result


def _merge_and_repeat_withdrawals(simulation: Simulation) -> CommandResult:
    """A merge names each withdrawal that the site's log has lost, and that its owner must repeat."""
    result = actions.merge_releases(simulation)
    is_unconfirmed = simulation.counts["restores of model-log"] and "confirms the mirror" in str(
        result.output
    )
    if is_unconfirmed and simulation.run_as("owner", "policy", "show").output.get("is_closed"):
        # An open site has released since. This is the manual's step for a closed one.
        arguments = ["policy", "withdraw", "--to", "2000-01-01"]
        _repeat_command("withdraw", functools.partial(simulation.run_as, "owner", *arguments))
        result = actions.merge_releases(simulation)
    commands = re.findall(r"`egressgate (policy (?:withdraw|erase) [^`]*)`", str(result.output))
    for command in commands:
        arguments = command.split() + ["--yes"] * ("erase" in command)
        run_command = functools.partial(simulation.run_as, "owner", *arguments)
        _repeat_command("withdraw", functools.partial(_run_with_format_3, simulation, run_command))
    return actions.merge_releases(simulation) if commands else result


def _audit_and_acknowledge_erased_sends(simulation: Simulation) -> CommandResult:
    """A delivery is unverifiable once the shard has erased its payload, and the gate has lost it."""
    result = actions.audit_site(simulation)
    details = [
        each["detail"] for each in result.output.get("warnings", ()) if each["check"] == "unverifiable-send"
    ]
    may_lack_payloads = simulation.oracle.has_erasure_commands() and simulation.counts["restores of gate"]
    if may_lack_payloads and details and all("the gate lacks the payload" in detail for detail in details):
        simulation.run_as("owner", "policy", "acknowledge-gap", "--reason", "restored after an erasure")
    return result


def _check_lineage(simulation: Simulation) -> None:
    oracle = simulation.oracle
    if oracle.may_fork:
        _merge_and_repeat_withdrawals(simulation)
        return
    merge = _repeat_command("merge", lambda: _merge_and_repeat_withdrawals(simulation)).output
    require(not merge["deferred_sites"], "healed-merge-defers", f"{merge['deferred_sites']}")
    for version in range(1, merge["version"]):
        actions.check_version(simulation, version)
        if not oracle.is_delivery_lost:
            verify = functools.partial(simulation.run_as, "operator", "model", "verify", version)
            may_lack_inputs = bool(oracle.destroyed_digests) or oracle.has_erasure_commands()
            result = _repeat_command("model-verify", verify, *[2] * may_lack_inputs)
            is_erased = oracle.has_erasure_commands() and "since erased" in str(result)
            is_lost = oracle.destroyed_digests and "logged its loss" in str(result)
            require(
                not result.exit_code or is_lost or is_erased,
                "healed-model-verify-fails",
                str(result),
            )
    _repeat_command("audit", lambda: _audit_and_acknowledge_erased_sends(simulation))
