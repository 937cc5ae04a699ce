"""Runs the commands and examples in the docs of 0.6.0 with both versions, and compares the results."""

import json
import re
import shlex
import tomllib
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from egressgate.cluster.ports import allocate_ports
from tests.support.cluster import START_TIME
from tests.upgrade.fleet import OUTCOMES, PLAN, Fleet, Version

# The last word is the role whose configuration is passed, or `-`.
COMMANDS = """
cluster status --dir . -
release outcomes.jsonl --window 2030-02-10 --dry-run releaser
release outcomes.jsonl --window 2030-02-10 releaser
release outcomes.jsonl --window 2030-02-10 --query tasks --timeout 30 releaser
release absent.csv --window 2030-02-10 releaser
release absent.csv --window 2030-02-11 releaser
release outcomes.jsonl --window 2031-02-10 releaser
model merge --label week-1 operator
model merge --label week-1 operator
model merge --label week-1 --recipe recipe.toml operator
model pull --output model.safetensors auditor
python_examples.py -
release outcomes.jsonl --window 2030-02-11 --base-version 1 releaser
policy withdraw --from 2030-02-11 --to 2030-02-11 --query tasks owner
model merge --label week-2 --recipe recipe.toml --exclude-site site-0001 operator
model merge --label week-3 operator
model revert 1 --label back operator
model init --plan plan.toml operator
model publish model.safetensors --parent 1 --label stale operator
model merge --label preview --dry-run --output preview.safetensors operator
model recover operator
model list operator
model show 1 operator
model show 3 --releases operator
model verify 1 operator
model verify 99 operator
stats export --version 1 --csv stats.csv operator
stats export --from 1 --to 2 --updates --output stats.parquet operator
fleet status --window 2030-02-10 operator
fleet status --window 2030-02-15 operator
plan propose new.toml operator
plan simulate plan.toml --sites 340 --units 1000 --epsilon 8 -
plan simulate plan.toml --fleet fleet.toml -
plan explain plan.toml --epsilon 8 -
plan explain owner
plan diff new.toml owner
policy review-proposal owner
policy approve-plan new.toml owner
policy show owner
policy set-budget --epsilon 4 owner
policy activate-format owner
policy set-budget --lifetime-epsilon 50 owner
policy set-budget --epsilon 9 owner
policy pause owner
release outcomes.jsonl --window 2030-02-12 releaser
policy resume owner
audit --html report.html --csv releases.csv --export bundle.jsonl auditor
audit --model-version 1 --inherited --since 2030-02-01 --until 2030-02-12 --all auditor
audit show 7 --payload payload --proof proof --policy policy auditor
policy acknowledge-gap --reason none owner
budget auditor
verify bundle.jsonl --trust sites/site-0000/trust.toml -
verify bundle.jsonl --trust sites/site-0001/trust.toml -
site doctor owner
site doctor --config sites/site-0000/gate-0/node.toml -
roster show owner
roster show --epoch 0 --policy owner
roster rotate-key replica --member 1 --prepare owner
roster rotate-key replica --member 1 owner
roster rotate-key log --prepare owner
roster cancel owner
roster rotate-key auditor owner
roster rotate-key owner owner
roster revoke-certificate releaser owner
roster rotate-key log operator
roster set-witnesses witnesses.out owner
gate recover owner
site renew-certificates owner
vendor renew-certificates operator
policy create-key owner.key -
vendor init --dir v --name v.example --witnesses {witnesses} --shard {shard} --model-log {model_log} -
site init --dir acme --name acme --replicas {replicas} --witness 127.0.0.1:7490 -
vendor enrol acme/enrolment-request.json --output response.txt operator
site join response.txt --dir acme --vendor-key {vendor_key} --plan plan.toml --epsilon 8 -
vendor add-shard {replicas} --config v/operator.toml -
roster replace-replica 1 --prepare --config sites/site-0001/owner.toml -
site close --confirm site-0000 --export final.jsonl owner
cluster clock 2030-04-01T02:00:00Z --dir . -
cluster start site-0000-gate-0 --dir . -
cluster down --dir . -
"""
# Each is in CHANGELOG.md, or has no effect. The key is a pattern for the start of a difference.
EXPECTED_DIFFERENCES = {
    r"/metrics/site-0000-gate-0/reserved_noise_values: ": "The gate draws no noise in advance",
    r"/metrics/site-0000-gate-0/is_stop_enabled: ": "It was undocumented, and every replica can now stop",
    r"/interface/commands/release/--timeout: (.*default=)60.0 became \1None$": (
        "The default 60 s now exclude any progress"
    ),
}
INPUT_FILES = {
    "plan.toml": PLAN,
    "new.toml": PLAN.replace("clip_norm = 4.0", "clip_norm = 3.0"),
    "outcomes.jsonl": OUTCOMES,
    "recipe.toml": "learning_rate = 0.5\n",
    "fleet.toml": "[[group]]\nsites = 300\nunits = 500\nepsilon = 8\n",
}


def list_addresses(count: int) -> str:
    return ",".join(f"127.0.0.1:{port}" for port in allocate_ports(count))


def run_script(fleet: Fleet, version: Version, name: str) -> Any:
    exit_code = fleet.start_process(version, name, Path(__file__).with_name(name)).wait()
    fleet.check(exit_code == 0, f"{version}: {name}: {(fleet.directory / f'{name}.err').read_text()}")
    return json.loads((fleet.directory / f"{name}.out").read_text() or "{}")


def record_interface(fleet: Fleet, version: Version) -> dict[str, Any]:
    """Return a tree in which each key and each string must survive an upgrade."""
    fleet.directory.mkdir(parents=True)
    for name, text in INPUT_FILES.items():
        (fleet.directory / name).write_text(text)
    record = {"interface": run_script(fleet, version, "describe_interface.py")}
    values = {
        name: list_addresses(4 if name == "witnesses" else 3)
        for name in ("witnesses", "shard", "model_log", "replicas")
    }
    options = f"--dir . --sites 2 --plan plan.toml --clock {START_TIME.isoformat()}"
    try:
        record["cluster up"] = describe_types(fleet.run(version, "cluster", "up", *options.split()))
        values["vendor_key"] = tomllib.loads(fleet.get_config("operator", 0).read_text())["vendor_key"]
        paths = (path.relative_to(fleet.directory) for path in fleet.directory.rglob("*"))
        record["layout"] = {
            str(path): None for path in paths if not {"data", "processes"} & set(path.parts[:-1])
        }
        record["metrics"] = {
            name: {
                re.sub(r'version="[^"]*"', "version", key): None for key in fleet.cluster.read_metrics(name)
            }
            for name in ("witness-0", "shard-0-0", "model-log-0", "site-0000-gate-0")
        }
        for index, line in enumerate(COMMANDS.strip().splitlines()):
            *arguments, role = shlex.split(line.format_map(values))
            if arguments[0].endswith(".py"):
                record[line] = run_script(fleet, version, arguments[0])
                continue
            if "set-witnesses" in arguments:
                command = ("roster", "show", "--witnesses", "--config", fleet.get_config("owner", 0))
                fleet.start_process(version, "witnesses", "-m", "egressgate", *command).wait()
            if role != "-":
                arguments += ["--config", str(fleet.get_config(role, 0))]
            output = fleet.run(version, *arguments, exit_code=None)
            record[f"{index} {line}"] = {
                "exit code": str(fleet.last_exit_code),
                "json": describe_types(output),
            }
    finally:
        fleet.cluster.stop_nodes()
    for name in ("stats.csv", "releases.csv"):
        columns = (fleet.directory / name).read_text().splitlines()[0].split(",")
        record[name] = {column: f"column {index}" for index, column in enumerate(columns)}
    return record


def describe_types(value: Any) -> Any:
    if isinstance(value, dict):
        return {key: describe_types(item) for key, item in value.items()}
    if isinstance(value, list):
        return {"[]": describe_types(value[0])} if value else {}
    return str(value) if isinstance(value, bool) else type(value).__name__


def list_differences(old: Any, new: Any, path: str) -> Iterator[str]:
    if isinstance(old, dict) and isinstance(new, dict):
        for key, value in old.items():
            yield from list_differences(value, new.get(key, "absent"), f"{path}/{key}")
    elif old != new:
        yield f"{path}: {old} became {new}"


def compare_interfaces(fleet: Fleet) -> None:
    old_fleet, new_fleet = (Fleet(fleet.directory / name, fleet.released_python) for name in ("old", "new"))
    with ThreadPoolExecutor() as executor:
        old, new = executor.map(record_interface, (old_fleet, new_fleet), ("old", "new"))
    fleet.command_count = old_fleet.command_count + new_fleet.command_count
    fleet.failures += old_fleet.failures + new_fleet.failures
    for difference in list_differences(old, new, ""):
        fleet.check(any(re.match(pattern, difference) for pattern in EXPECTED_DIFFERENCES), difference)
