"""The steps of an `admin` seed, with erasures and retention periods between them, and their checks."""

import base64
import datetime
import json
import random

from tests.simulation.admin.actions import copy_credentials, record_result, register_action
from tests.simulation.admin.cluster import RECHECK_INTERVAL_SECONDS, SITE_NAME
from tests.simulation.admin.facts import SHARDS, Selection
from tests.simulation.admin.generator import draw_steps
from tests.simulation.admin.simulation import Simulation
from tests.simulation.admin.steps import Step, parse_steps
from tests.simulation.runtime.host import Host
from tests.simulation.system.checks import require

_INSERTIONS = ("erase 9 0", "erase 9 2", "erase 5 0", "erase 2 1", "retain 3", "retain 10", "retain 400")
_ATTEMPT_COUNT = 5


@register_action("erase")
def erase_releases(simulation: Simulation, first_age_days: str, last_age_days: str) -> None:
    oracle = simulation.oracle
    first_window, last_window = (
        oracle.get_today() - datetime.timedelta(int(age)) for age in (first_age_days, last_age_days)
    )
    fact = oracle.add_fact("withdrawal", Selection(first_window, last_window, None, is_erasure=True))
    result = simulation.run_as(
        "owner", "policy", "erase", "--from", first_window, "--to", last_window, "--yes"
    )
    record_result(fact, result, "model-log", oracle.current_shard)
    if result.exit_code == 0 and fact.restored_holders.isdisjoint(SHARDS):
        simulation.counts["erasures"] += 1
        names = _list_holders(simulation, simulation.cluster.list_hosts(oracle.current_shard), fact.value)
        require(len(names) <= 1, "statement-before-removal", f"{names} hold payloads of {fact.value}")


@register_action("retain")
def set_retention(simulation: Simulation, days: str) -> None:
    fact = simulation.oracle.add_fact("retention", int(days))
    result = simulation.run_as("owner", "policy", "set-retention", "--days", days, "--yes")
    record_result(fact, result, simulation.oracle.current_shard)
    if result.exit_code == 0:
        entry = json.loads(base64.b64decode(result.output["proof"]["entry"]))
        logged_on = datetime.datetime.fromtimestamp(entry["time"], datetime.UTC).date()
        simulation.oracle.ended_windows[fact] = logged_on - datetime.timedelta(fact.value + 1)


@register_action("remove-site")
def remove_site(simulation: Simulation, *options: str) -> None:
    simulation.oracle.has_removal_command = True
    simulation.oracle.has_erasing_removal |= bool(options)
    fact = simulation.oracle.add_fact("removal", _list_majority_digests(simulation))
    if simulation.run_as("operator", "vendor", "remove-site", SITE_NAME, "--yes", *options).exit_code == 0:
        if fact.restored_holders.isdisjoint(SHARDS):
            simulation.oracle.kept_digests |= fact.value
        simulation.counts["removals"] += 1
        simulation.counts["removals with --erase"] += bool(options)


def _list_majority_digests(simulation: Simulation) -> set[str]:
    """Return the digests of the payloads that a majority of some shard holds."""
    return {
        digest
        for digest, payload in simulation.oracle.payloads.items()
        for shard in SHARDS
        if sum(_has_bytes(host, payload) for host in simulation.cluster.list_hosts(shard)) > 1
    }


def check_removal(simulation: Simulation) -> None:
    """After healing, a confirmed removal binds merges and pulls, and its erasure binds every disk."""
    if not simulation.counts["removals"]:
        return
    merge = simulation.run_as("operator", "model", "merge", "--label", "after-removal")
    is_halted = simulation.oracle.is_model_log_lost and "the log is halted" in str(merge)
    require(is_halted or merge.output.get("release_count") == 0, "removed-site-merged", f"{merge}")
    if not (is_halted or simulation.oracle.may_fork):
        arguments = ("model", "pull", "--output", simulation.cluster.directory / "model")
        pull = simulation.run_as("auditor", *arguments, directory=copy_credentials(simulation))
        require(pull.exit_code == 3, "removed-site-pulled", f"{pull}")
    if simulation.counts["removals with --erase"]:
        simulation.runner.advance_time(RECHECK_INTERVAL_SECONDS)
        selection = Selection(datetime.date.min, datetime.date.max, None)
        names = _list_holders(simulation, simulation.cluster.list_hosts("shard"), selection)
        require(not names, "removed-payload-kept", f"{names}")


def check_erasures(simulation: Simulation) -> None:
    """After healing, the policy has every command, no shard has what it erases, and they have all else."""
    oracle = simulation.oracle
    if not oracle.has_erasure_commands():
        return
    # 1. A recovery has kept each command.
    policy = simulation.run_as("owner", "policy", "show").output
    ranges = [
        Selection(
            *(datetime.date.fromisoformat(each[name]) for name in ("first_window", "last_window")), None
        )
        for each in policy["erasures"]
    ]
    for selection in oracle.list_erasures("gate"):
        is_kept = any(
            each.first_window <= selection.first_window and selection.last_window <= each.last_window
            for each in ranges
        )
        require(is_kept, "erasure-lost", f"{selection} is not in {ranges}")
    days, expected_days = policy["retention_days"], oracle.list_possible_values("retention", None)
    require(days in expected_days or oracle.may_fork, "retention-lost", f"{days}")
    simulation.counts[f"final retentions of {days} days"] += days is not None
    if oracle.may_fork:
        return
    if days is not None:
        ranges.append(Selection(datetime.date.min, oracle.get_today() - datetime.timedelta(days + 1), None))
    for fact, window in oracle.ended_windows.items():  # No longer period, and no recovery, revives a window.
        if fact.is_held_by("owner") and "owner" not in fact.former_holders:
            ranges.append(Selection(datetime.date.min, window, None))

    # 2. Every replica of every shard removes the payloads, and each shard signs.
    hosts, directory = simulation.cluster.list_hosts("shard"), copy_credentials(simulation)
    for _ in range(_ATTEMPT_COUNT):
        names = [name for each in ranges for name in _list_holders(simulation, hosts, each)]
        report = simulation.run_as("auditor", "audit", directory=directory).output
        if (
            not (unconfirmed := [each for each in report["erasures"] if each["status"] != "erased"])
            and not names
        ):
            break
        simulation.runner.advance_time(RECHECK_INTERVAL_SECONDS)
    require(not names, "erased-payload-kept", f"{names} hold payloads of {ranges}")
    require(not unconfirmed, "erasure-unconfirmed", f"{unconfirmed}")

    # 3. Nothing else was removed.
    for row in report["releases"]:
        is_permitted = row["vendor_copy"] != "erased" or oracle.may_remove_payload(row)
        require(is_permitted, "erased-without-command", f"{row}")
        if row["vendor_copy"] == "stored" and not oracle.may_erase(row["window"]):
            payload = oracle.payloads[row["payload_sha256"]]
            require(any(_has_bytes(host, payload) for host in hosts), "stored-payload-missing", f"{row}")


def _has_bytes(host: Host, payload: bytes) -> bool:
    return any(payload in file.content for file in host.drive.files.values())


def _list_holders(simulation: Simulation, hosts: list[Host], selection: Selection) -> list[str]:
    payloads = simulation.oracle.list_sent_payloads(selection)
    return [host.name for host in hosts if any(_has_bytes(host, payload) for payload in payloads)]


def draw_erasure_steps(seed: int) -> list[Step]:
    """Each withdrawal becomes an erasure. Half of the seeds have payload files, and a quarter a removal."""
    generator = random.Random(f"erasure-steps-{seed}")
    steps = [
        step._replace(action="erase", arguments=step.arguments[:2]) if step.action == "withdraw" else step
        for step in draw_steps(seed)
    ]
    for text in generator.choices(_INSERTIONS, k=generator.randint(1, 3)):
        interruption = f"interrupt@{generator.randint(1, 50)}" if generator.random() < 0.15 else ""
        index = generator.randint(0, len(steps))
        steps[index:index] = parse_steps(f"{interruption}; {text}; {generator.choice(('', '', 'merge'))}")
    if (removal_generator := random.Random(f"removal-steps-{seed}")).random() < 0.25:
        index = removal_generator.randint(0, len(steps))
        steps[index:index] = parse_steps(removal_generator.choice(("remove-site", "remove-site --erase")))
    return [*parse_steps(generator.choice(("deploy files; release 7", "release 7"))), *steps]
