"""The table of steps. Each runs real commands or injects a fault, and tells the oracle what it established.

Every step is valid in every state, so any subsequence of a sequence can run.
"""

import datetime
import json
import re
import shutil
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import NamedTuple

import tomli_w
from msgspec.structs import replace

from egressgate.aggregator.config import OperatorConfig
from egressgate.node.restore import RESTORE_TIME_FILE_NAME
from egressgate.transport.certificates import read_identity
from egressgate.transport.config import load_config, load_signing_key, write_config
from tests.simulation.admin.budget_check import PERIOD_LENGTHS, Budget, compute_rho_cap
from tests.simulation.admin.cluster import SITE_NAME
from tests.simulation.admin.command_runner import CommandKilled, CommandResult
from tests.simulation.admin.directories import read_snapshot, write_files
from tests.simulation.admin.facts import HOLDERS, SHARDS, Fact, Selection
from tests.simulation.admin.recovery_check import (
    check_files_are_copied,
    check_successor_is_needed,
    record_recovery_start,
)
from tests.simulation.admin.simulation import ClusterBackup, Simulation
from tests.simulation.admin.stale_reader import StaleReader
from tests.simulation.runtime.disk import EMPTY_BACKUP, Backup
from tests.simulation.runtime.host import Host
from tests.simulation.system.checks import require
from tests.support.site_log import PLAN_TOML

SECONDS_PER_DAY = 86_400
PLANS = {"both": PLAN_TOML, "tasks": PLAN_TOML[: PLAN_TOML.rindex(b"[[query]]")]}
_MEMBER_IDS = ("0", "1", "2")


class Action(NamedTuple):
    run: Callable[..., object]  # It takes the `Simulation` and the step's arguments.
    weight: float  # Among the commands of a drawn sequence. With 0, only `generator.py` places it.
    argument_choices: tuple[Sequence[str], ...]
    message_count: int  # About how many HTTP messages it causes. Other steps are drawn to run inside it.
    related_actions: tuple[str, ...]  # A seed that draws this action also draws these.


ACTIONS: dict[str, Action] = {}


def register_action(
    name: str, *argument_choices: Sequence[str], weight: float = 0, message_count: int = 0, related: str = ""
):
    def add_action(function):
        ACTIONS[name] = Action(function, weight, argument_choices, message_count, tuple(related.split()))
        return function

    return add_action


@register_action("deploy")
def select_deployment(simulation: Simulation, *options: str) -> None:
    """`run_steps` applies the options `own-witness` and `format-1` before the first step.

    With `node-backup`, a restored node knows of its restore. Otherwise its disk is only an old one.
    """
    simulation.options.update(options)


# Releases, merges and audits.


@register_action("release", "00123466", message_count=40)
def release_window(simulation: Simulation, age_days: str) -> CommandResult:
    return simulation.release_window(simulation.oracle.get_today() - datetime.timedelta(int(age_days)))


@register_action("merge", weight=1, message_count=50)
def merge_releases(simulation: Simulation) -> CommandResult:
    simulation.counts["merges"] += 1
    simulation.oracle.begin_merge(label := f"version-{simulation.counts['merges']}")
    result = simulation.run_as("operator", "model", "merge", "--label", label)
    if result.exit_code == 0:
        check_version(simulation, result.output["version"])
    return result


def check_version(simulation: Simulation, version: int) -> None:
    if simulation.oracle.list_facts("withdrawal"):
        result = simulation.run_as("operator", "model", "show", version, "--releases")
        if result.exit_code == 0:
            simulation.oracle.check_version(result.output)


@register_action("audit", weight=1, message_count=60)
def audit_site(simulation: Simulation) -> CommandResult:
    result = simulation.run_as("auditor", "audit")
    simulation.oracle.check_audited_deliveries(result.output.get("releases", []))
    for row in result.output["releases"] if result.exit_code == 0 else ():
        simulation.oracle.audited_releases[row["payload_sha256"]] = row["window"], row["query"]
    return result


# The owner's policy.


def record_result(fact: Fact, result: CommandResult, *other_holders: str) -> CommandResult:
    if result.exit_code == 0:
        fact.confirm_holders("gate", "witnesses", "owner", *other_holders)
    return result


@register_action(
    "budget", ("1", "4", "8", "12"), PERIOD_LENGTHS, ("1e-6", "1e-6", "1e-8"), weight=2, message_count=20
)
def set_budget(simulation: Simulation, epsilon: str, period_length: str, delta: str = "1e-6") -> None:
    fact = simulation.oracle.add_fact(
        "budget", Budget(compute_rho_cap(float(epsilon), float(delta)), period_length)
    )
    options = ("--epsilon", epsilon, "--period", period_length, "--delta", delta)
    record_result(fact, simulation.run_as("owner", "policy", "set-budget", *options, "--yes"))
    simulation.oracle.record_budget(fact)


@register_action("lifetime-cap", ("8", "10", "14"), weight=0.7, message_count=30)
def set_lifetime_cap(simulation: Simulation, epsilon: str) -> CommandResult:
    # The cap has the budget's delta, of which 1e-6 is the largest.
    fact = simulation.oracle.add_fact("lifetime-cap", compute_rho_cap(float(epsilon), 1e-6))
    result = simulation.run_as("owner", "policy", "set-budget", "--lifetime-epsilon", epsilon, "--yes")
    return record_result(fact, result)


@register_action("plan", tuple(PLANS), weight=0.7, message_count=20)
def approve_plan(simulation: Simulation, name: str) -> None:
    (plan_file := simulation.cluster.directory / "plan.toml").write_bytes(PLANS[name])
    simulation.run_as("owner", "policy", "approve-plan", plan_file, "--yes")


@register_action("activate-format", message_count=20)
def activate_format(simulation: Simulation) -> None:
    simulation.run_as("owner", "policy", "activate-format")


@register_action("pause", weight=2.5, related="resume resume", message_count=20)
def pause_releases(simulation: Simulation) -> None:
    fact = simulation.oracle.add_fact("stop")
    result = simulation.run_as("owner", "policy", "pause")
    if result.exit_code == 0:
        fact.confirm_holders("gate", "owner", *(["witnesses"] if result.output["proof"] else []))


@register_action("resume", message_count=20)
def resume_releases(simulation: Simulation) -> CommandResult:
    for fact in simulation.oracle.list_facts("stop"):
        fact.is_void = True  # Even a resume that fails may be logged. It must end no later stop.
    return simulation.run_as("owner", "policy", "resume")


@register_action(
    "withdraw",
    "259",
    "0012",
    ("all", "all", "tasks", "update"),
    weight=2.5,
    related="merge",
    message_count=50,
)
def withdraw_releases(
    simulation: Simulation, first_age_days: str, last_age_days: str, query: str = "all"
) -> None:
    today = simulation.oracle.get_today()
    first_window, last_window = (
        today - datetime.timedelta(int(age)) for age in (first_age_days, last_age_days)
    )
    selection = Selection(first_window, last_window, None if query == "all" else query)
    fact = simulation.oracle.add_fact("withdrawal", selection)
    options = ("--from", first_window, "--to", last_window, *(("--query", query) if selection.query else ()))
    result = simulation.run_as("owner", "policy", "withdraw", *options)
    record_result(fact, result, "model-log", simulation.oracle.current_shard)


@register_action("close", weight=0.4, message_count=50)
def close_site(simulation: Simulation) -> CommandResult:
    fact, bundle_file = simulation.oracle.add_fact("closure"), simulation.cluster.directory / "final.jsonl"
    return record_result(
        fact, simulation.run_as("owner", "site", "close", "--confirm", SITE_NAME, "--export", bundle_file)
    )


# Keys, witnesses and shards.


def copy_credentials(simulation: Simulation) -> Path:
    """Return a copy of the site's directory for its releaser and a new auditor."""
    site_directory = simulation.cluster.site_directory
    files = read_snapshot(site_directory, ("state", "owner", "log", "gate-0", "gate-1", "gate-2"))
    write_files(copy_directory := site_directory.with_name(f"copy-{len(simulation.oracle.facts)}"), files)
    return copy_directory


def _begin_key_revocation(simulation: Simulation, key_files: Sequence[Path]) -> Fact:
    return simulation.oracle.add_fact(
        "keys", {load_signing_key(each).verifier.encode() for each in key_files}
    )


def _list_replica_keys(simulation: Simulation, member_id: str) -> list[Path]:
    return list((simulation.cluster.directory / f"gate-{member_id}/keys").glob("replica-*.key"))


def _record_revocation(fact: Fact, result: CommandResult) -> CommandResult:
    if result.exit_code == 0:
        if fact.kind == "keys":  # An interrupted command may have prepared the new key already.
            fact.value -= {replica["key"] for replica in result.output["roster"]["replicas"]}
        enrolment = json.loads(result.output["roster"]["enrolment"].split("\n")[1])
        record_result(fact, result, "model-log", enrolment["mirror"]["shard"])
    return result


@register_action("rotate-auditor", weight=1.5, related="use-revoked cancel resume-change", message_count=40)
def rotate_auditor_key(simulation: Simulation) -> CommandResult:
    fact = _begin_key_revocation(simulation, [simulation.cluster.site_directory / "auditor/auditor.key"])
    reader = StaleReader(simulation.cluster)
    result = _record_revocation(fact, simulation.run_as("owner", "roster", "rotate-key", "auditor"))
    if result.exit_code == 0:
        simulation.revoked_readers.append(reader)
    return result


@register_action("rotate-owner", weight=1, message_count=40)
def rotate_owner_key(simulation: Simulation) -> None:
    simulation.run_as("owner", "roster", "rotate-key", "owner")


def _rotate_gate_key(simulation: Simulation, *arguments: str) -> CommandResult:
    result = simulation.run_as("owner", "roster", "rotate-key", *arguments, "--prepare")
    if result.exit_code != 0:
        return result
    simulation.cluster.copy_gate_keys()
    result = simulation.run_as("owner", "roster", "rotate-key", *arguments)
    if result.exit_code == 0 and "delete-retired-keys" in simulation.options:
        simulation.cluster.delete_retired_gate_keys()
    return result


@register_action("rotate-log", weight=1, related="cancel resume-change", message_count=40)
def rotate_log_key(simulation: Simulation) -> None:
    _rotate_gate_key(simulation, "log")


@register_action("rotate-replicas", ("0", "1", "01", "12", "012"), weight=1.5, message_count=60)
def rotate_replica_keys(simulation: Simulation, member_ids: str) -> None:
    for member_id in member_ids:
        fact = _begin_key_revocation(simulation, _list_replica_keys(simulation, member_id))
        _record_revocation(fact, _rotate_gate_key(simulation, "replica", "--member", member_id))


@register_action("revoke-releaser", weight=1, related="use-revoked cancel resume-change", message_count=40)
def revoke_releaser_certificate(simulation: Simulation) -> CommandResult:
    identity = read_identity(simulation.cluster.site_directory / "releaser/tls/certificate.pem")
    fact = simulation.oracle.add_fact("certificate", identity.serial)
    copy_directory = copy_credentials(simulation)
    result = _record_revocation(fact, simulation.run_as("owner", "roster", "revoke-certificate", "releaser"))
    if result.exit_code == 0:
        simulation.revoked_releaser_directory = copy_directory
    return result


@register_action("revoke-owner", weight=0.5, message_count=40)
def revoke_owner_certificate(simulation: Simulation) -> CommandResult:
    simulation.oracle.add_fact("owner-certificate")
    return simulation.run_as("owner", "roster", "revoke-certificate", "owner")


@register_action("use-revoked")
def use_revoked_credentials(simulation: Simulation) -> None:
    """Run the clients that missed a revocation. The oracle judges the replies that they get."""
    if directory := simulation.revoked_releaser_directory:
        simulation.release_window(simulation.oracle.get_today(), directory)
    for reader in simulation.revoked_readers:
        simulation.runner.run_coroutine(reader.send_requests(simulation.world))


@register_action("replace", _MEMBER_IDS, weight=1, message_count=40)
def replace_replica(simulation: Simulation, member_id: str) -> None:
    """Replace a machine, unless that would leave a majority without its data or its keys."""
    if simulation.unfinished_replacement is None and _are_other_members_ready(simulation, "gate", member_id):
        run_replacement(simulation, member_id)


def run_replacement(simulation: Simulation, member_id: str) -> CommandResult:
    fact = _begin_key_revocation(simulation, _list_replica_keys(simulation, member_id))
    result = simulation.run_as("owner", "roster", "replace-replica", member_id, "--prepare")
    if result.exit_code == 0:
        simulation.unfinished_replacement = member_id
        simulation.cluster.install_gate_replica(int(member_id))
        start_hosts(simulation, "gate", member_id)
        return _record_revocation(fact, finish_replacement(simulation))
    return result


def finish_replacement(simulation: Simulation, *options: str) -> CommandResult:
    result = simulation.run_as(
        "owner", "roster", "replace-replica", simulation.unfinished_replacement, *options
    )
    if result.exit_code == 0:
        simulation.unfinished_replacement = None
    return result


@register_action("resume-change", message_count=40)
def resume_roster_change(simulation: Simulation) -> None:
    if simulation.last_roster_change:
        simulation.run_as("owner", *simulation.last_roster_change, "--resume")


@register_action("cancel")
def cancel_roster_change(simulation: Simulation) -> None:
    simulation.run_as("owner", "roster", "cancel")


@register_action("set-witnesses", "110", ("", "", "override"), weight=1, message_count=70)
def set_witnesses(
    simulation: Simulation, group_index: str, mode: str = "", role: str = "owner"
) -> CommandResult:
    cluster = simulation.cluster
    groups = json.loads((cluster.vendor_directory / "vendor.json").read_bytes())["witness_groups"]
    witness_file = cluster.directory / "witnesses.toml"
    witness_file.write_text(tomli_w.dumps({"witness": groups[int(group_index)]}))
    if mode == "override":
        simulation.oracle.begin_override()
    result = simulation.run_as(
        role, "roster", "set-witnesses", witness_file, *([f"--{mode}"] if mode else [])
    )
    restart_hosts(simulation, "witnesses-site")  # The command has changed its peers.
    return result


@register_action("propose")
def propose_shard(simulation: Simulation, shard: str) -> None:
    result = simulation.run_as("operator", "vendor", "propose", "--site", SITE_NAME, "--shard", shard)
    if result.exit_code == 0:
        simulation.oracle.add_fact("proposal", shard)
        simulation.proposal_sha256 = result.output["pending_sites"].get(SITE_NAME)


@register_action("accept", weight=4, related="merge", message_count=80)
def accept_proposal(simulation: Simulation) -> None:
    if simulation.proposal_sha256 is not None:
        simulation.oracle.add_fact("move")
        simulation.run_as("owner", "roster", "accept-proposal", simulation.proposal_sha256)


# Recovery.


@register_action(
    "recover", ("",) * 7 + ("skip-former-shard",) * 2 + ("skip-lost-witnesses",), weight=0.3, message_count=90
)
def recover_gate(simulation: Simulation, option: str = "", *flags: str) -> CommandResult:
    oracle = simulation.oracle
    witnesses = simulation.cluster.list_hosts("witnesses")
    if option == "skip-lost-witnesses" and not all(host.is_running for host in witnesses):
        oracle.begin_override()
    for fact in oracle.list_facts("restore"):
        fact.is_void = True  # Even a recovery that fails may have ended the wait.
    recovery = record_recovery_start(simulation)
    arguments = ("gate", "recover", *([f"--{option}"] if option else []), *flags)
    key_files = set(simulation.cluster.site_directory.glob("gate-*/keys/*"))
    result = simulation.run_as("owner", *arguments)
    # The runbook permits the option in these two cases.
    may_skip = oracle.is_model_log_lost or not oracle.list_facts("move")
    # It also does if the model log refuses the read, because it knows a roster that every other party lost.
    lacks_roster = (
        "restore any newer archive" in _get_advice(result) and simulation.counts["restores of owner"]
    )
    if lacks_roster or (
        may_skip and "retry when it answers, or pass --skip-model-log" in _get_advice(result)
    ):
        result = simulation.run_as("owner", *(arguments := (*arguments, "--skip-model-log")))
    # The runbook's step for a shard that has started since the witnesses were lost.
    if not simulation.cluster.groups["witnesses-0"] and "may have missed a revocation" in str(result):
        chain_file = simulation.cluster.site_directory / "owner/archive/rosters.json"
        simulation.run_as("operator", "vendor", "confirm-rosters", chain_file)
        result = simulation.run_as("owner", *arguments)
    while (match := re.search(r"--accept-branch (\w+)", _get_advice(result))) and match[1] not in arguments:
        arguments = (*arguments, "--accept-branch", match[1])  # No owner key is stolen here.
        if "repeats the rotation" in str(result):
            require(oracle.may_site_fork, "false-accusation", str(result))
            _copy_former_owner_keys(simulation)
        result = simulation.run_as("owner", *arguments)
    is_waiting = any(text in str(result) for text in ("successor's new keys", "because key_directory"))
    if is_waiting or not key_files.issuperset(simulation.cluster.site_directory.glob("gate-*/keys/*")):
        simulation.cluster.copy_gate_keys()  # The command has named the new files.
    if is_waiting:
        result = simulation.run_as("owner", *arguments)
    for fact in oracle.list_facts("restore"):
        fact.is_void = True
    if "successor" in result.output:  # It can exit with 75 after all but the copies has finished.
        if not recovery.restored_holders:
            oracle.record_recovery("owner", *(() if option else SHARDS))
            if result.exit_code == 0:
                check_files_are_copied(simulation)
        oracle.withheld_windows |= {each["window"] for each in result.output.get("withheld_releases", ())}
        if result.output["successor"]:
            simulation.counts["successors"] += 1
            oracle.record_successor()
            if result.output["successor"]["full_forfeit_reasons"] == []:
                simulation.counts["bounded successors"] += 1
                is_first = result.output["successor"]["origin"].endswith("/1")
                require(
                    not (is_first and result.output.get("withheld_releases")),
                    "needless-withholding",
                    f"{result.output}",
                )
            require(simulation.counts["restores of gate"], "needless-successor", f"{result.output}")
            check_successor_is_needed(simulation, recovery, result.output)
    return result


def _copy_former_owner_keys(simulation: Simulation) -> None:
    for name, backup in simulation.backups.items():
        keys = (key for path, key in backup.owner_files.items() if path.startswith("owner/keys/"))
        for index, key in enumerate(keys):
            write_files(simulation.cluster.site_directory, {f"owner/keys/{name}-{index}.key": key})


def _get_advice(result: CommandResult) -> str:
    return f"{result} {result.output.get('unfinished_reason', '')}"


@register_action("recover-model", message_count=40)
def recover_model_log(simulation: Simulation) -> CommandResult:
    """It waits for each shard in operator.toml, so the file lists only those that exist."""
    cluster, config_file = simulation.cluster, simulation.cluster.vendor_directory / "operator.toml"
    config, content = load_config(config_file, OperatorConfig), config_file.read_bytes()
    shards = tuple(each for each in config.shards if cluster.list_hosts(each.shard))
    write_config(config_file, replace(config, shards=shards))
    result = simulation.run_as("operator", "model", "recover")
    config_file.write_bytes(content)
    return result


# Faults.


@register_action("interrupt")
def kill_command(_: Simulation) -> None:
    raise CommandKilled


@register_action("down")
def stop_hosts(simulation: Simulation, group: str, member_ids: str = "") -> None:
    for host in simulation.cluster.list_hosts(group, member_ids):
        host.kill_process()


@register_action("up")
def start_hosts(simulation: Simulation, group: str = "", member_ids: str = "") -> None:
    for host in simulation.cluster.list_hosts(group, member_ids):
        if not host.is_running:
            host.start_process()


@register_action("partition")
def block_links(simulation: Simulation, source: str, group: str) -> None:
    """Drop the packets between `group` and `source`, which is another group or `client`."""
    sources, destinations = (
        [host.name for host in simulation.cluster.list_hosts(each)] for each in (source, group)
    )
    simulation.world.network.block_links(sources or [source], destinations)


@register_action("reconnect")
def heal_links(simulation: Simulation) -> None:
    simulation.world.network.heal_links()


@register_action("destroy-witnesses")
def destroy_witnesses(simulation: Simulation) -> None:
    """Lose the first witness group for good."""
    stop_hosts(simulation, "witnesses-0")
    simulation.cluster.groups["witnesses-0"] = []
    simulation.oracle.begin_override()


@register_action("restart")
def restart_hosts(simulation: Simulation, group: str, mode: str = "") -> None:
    for host in simulation.cluster.list_hosts(group):
        if mode == "reboot":
            host.cut_power()
        host.start_process()


@register_action("wait")
def wait_seconds(simulation: Simulation, seconds: str) -> None:
    simulation.runner.advance_time(float(seconds))


@register_action("skip-days")
def skip_days(simulation: Simulation, day_count: str) -> None:
    simulation.world.time_offset_seconds += int(day_count) * SECONDS_PER_DAY


@register_action("clock")
def set_wrong_clock(simulation: Simulation, group: str = "", hours: str = "0", member_ids: str = "") -> None:
    """Correct every other clock, because no promise holds if the site's and the witnesses' are both wrong."""
    skew_seconds, wrong_hosts = float(hours) * 3600, simulation.cluster.list_hosts(group, member_ids)
    simulation.runner.clock_skew_seconds = skew_seconds if group == "owner" else 0.0
    for host in simulation.cluster.list_hosts():
        host.clock_skew_seconds = skew_seconds if host in wrong_hosts else 0.0


@register_action("backup")
def take_backup(simulation: Simulation, name: str) -> None:
    simulation.backups[name] = ClusterBackup(
        {host.name: host.drive.take_backup() for host in simulation.cluster.list_hosts()},
        simulation.cluster.back_up_owner(),
        {holder: simulation.oracle.back_up_holder(holder) for holder in HOLDERS},
    )


@register_action("restore")
def restore_backup(simulation: Simulation, name: str, *holders: str) -> None:
    """Restore and start each of `holders`. The backup `empty` erases disks, and leaves the owner's alone."""
    backup = simulation.backups.get(name)
    if backup is None and name != "empty":
        return
    for holder in holders:
        if holder == "owner":
            if backup is None:
                continue
            simulation.cluster.restore_owner(backup.owner_files)
        for host in simulation.cluster.list_hosts(holder):
            restore_host(simulation, host, backup)
            host.drive.marker = None
        start_hosts(simulation, holder)
        simulation.oracle.restore_holder(holder, backup.facts[holder] if backup else set())
        simulation.counts[f"restores of {holder}"] += 1
        if holder == "gate":
            simulation.checkpoints_before_restore = set(simulation.sent_checkpoints)
        if holder == "gate" and backup and "node-backup" in simulation.options:
            simulation.oracle.add_fact("restore").confirm_holders("gate")
    simulation.oracle.record_loss()


@register_action("empty-auditor")
def remove_auditor_state(simulation: Simulation) -> None:
    for directory in list(simulation.cluster.site_directory.rglob("state")):
        shutil.rmtree(directory)
    simulation.oracle.forget_audits()


@register_action("restore-member")
def restore_member(simulation: Simulation, name: str, group: str, member_id: str) -> None:
    """Give one replica an old or empty disk. That is within the fault bound, so the group loses no fact."""
    backup = simulation.backups.get(name)
    if _are_other_members_ready(simulation, group, member_id):
        for host in simulation.cluster.list_hosts(group, member_id):
            restore_host(simulation, host, backup)
            host.start_process()
            simulation.counts[f"restores of a member of {group}"] += 1


def restore_host(simulation: Simulation, host: Host, backup: ClusterBackup | None) -> None:
    disk = backup.disks[host.name] if backup else EMPTY_BACKUP
    if backup and "node-backup" in simulation.options:
        time_seconds = simulation.world.get_time_seconds()
        disk = Backup({**disk.files, RESTORE_TIME_FILE_NAME: b"%d" % time_seconds}, disk.databases)
    host.restore_backup(disk)


def _are_other_members_ready(simulation: Simulation, group: str, member_id: str) -> bool:
    other_ids = "".join(each for each in _MEMBER_IDS if each != member_id)
    return all(
        host.is_running and host.program.is_ready()
        for host in simulation.cluster.list_hosts(group, other_ids)
    )
