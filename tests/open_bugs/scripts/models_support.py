"""Shared by the model scripts: a local cluster with an arbitrary plan, and the exit code convention."""

import json
import os
import shutil
import subprocess
import sys
import tempfile
import time
import traceback
from contextlib import ExitStack, contextmanager
from pathlib import Path

import numpy as np
import safetensors.numpy
from support import EXECUTABLE, SITE, Cluster

IS_CONTROL = "control" in sys.argv[1:]
START_TIME = "2027-02-20T12:00:00Z"
MODEL_LOG_NODES = [f"model-log-{index}" for index in range(3)]
SHARD_NODES = [f"shard-0-{index}" for index in range(3)]
LORA_SHAPES = {"layer.0.q.lora_A.weight": [2, 8], "layer.0.q.lora_B.weight": [8, 2]}


class SetupError(Exception):
    """A step that is not under test returned an unexpected result."""


def require_exit_code(result, *exit_codes):
    if result["exit_code"] not in (exit_codes or (0,)):
        raise SetupError(f"expected exit code {exit_codes or 0}, got {json.dumps(result)[:900]}")
    return result


def require_condition(condition, description):
    if not condition:
        raise SetupError(f"unmet precondition: {description}")
    return condition


def format_plan(*queries, privacy_unit="contract_id"):
    """Return the TOML text of a plan. Each item of `queries` maps field names to values."""

    def format_value(value):
        if isinstance(value, dict):
            return (
                "{ "
                + ", ".join(f"{json.dumps(key)} = {json.dumps(item)}" for key, item in value.items())
                + " }"
            )
        return json.dumps(value)

    tables = [
        "".join(f"{key} = {format_value(value)}\n" for key, value in query.items()) for query in queries
    ]
    return f'privacy_unit = "{privacy_unit}"\n' + "".join(f"[[query]]\n{table}" for table in tables)


def build_count_query(name="contracts", **fields):
    return {"name": name, "kind": "count", "clip_norm": 1.0} | fields


def build_update_query(name="update", dimension=4, **fields):
    return {
        "name": name,
        "kind": "vector_sum",
        "column": "update",
        "dimension": dimension,
        "clip_norm": 1.0,
    } | fields


def build_adapter_query(name="adapter", **fields):
    return {
        "name": name,
        "kind": "vector_sum",
        "column": "gradient",
        "tensors": LORA_SHAPES,
        "clip_norm": 1.0,
    } | fields


def build_adapter(value):
    return {name: np.full(shape, value, np.float32) for name, shape in LORA_SHAPES.items()}


def list_distinct_values(tensors):
    return sorted({float(value) for tensor in tensors.values() for value in tensor.ravel()})


def build_rows(row_count, **cells):
    return [{"contract_id": f"c{index}"} | cells for index in range(row_count)]


def format_site(index):
    return f"site-{index:04}"


class ModelCluster(Cluster):
    def write_file(self, suffix, text=""):
        with tempfile.NamedTemporaryFile("w", suffix=suffix, dir=self.root, delete=False) as file:
            file.write(text)
        return Path(file.name)

    def write_tensors(self, tensors):
        safetensors.numpy.save_file(tensors, path := self.write_file(".safetensors"))
        return path

    def run_operator(self, *arguments):
        return self.run_as("operator", *arguments)

    def run_text_command(self, role, *arguments, site=SITE):
        """Run the command without `--json`, and return the completed process."""
        command = [EXECUTABLE, *map(str, arguments), "--config", str(self.get_config(role, site))]
        return subprocess.run(command, capture_output=True, text=True)

    def set_clock(self, time_text):
        require_exit_code(self.run_command("clock", time_text))

    def approve_plan(self, plan_file, site=SITE):
        return require_exit_code(
            self.run_as("owner", "policy", "approve-plan", plan_file, "--yes", site=site)
        )

    def release_rows(self, rows, window, *options, site=SITE):
        outcome_file = self.write_file(".jsonl", "".join(json.dumps(row) + "\n" for row in rows))
        return self.run_as("releaser", "release", outcome_file, "--window", window, *options, site=site)

    def pull_tensors(self, *options, role="operator", site=SITE):
        output_file = self.write_file(".safetensors")
        require_exit_code(self.run_as(role, "model", "pull", "--output", output_file, *options, site=site))
        tensors = safetensors.numpy.load_file(output_file)
        output_file.unlink()
        return tensors

    def list_stopped_nodes(self, names):
        self.refresh_nodes()
        return [name for name in names if self.nodes[name]["pid"] is None]

    def move_to_small_disks(self, names, size_mib):
        """Mount a tmpfs of `size_mib` on each node's data directory. Call `enter_namespaces` first."""
        require_condition(os.environ.get("IS_IN_PRIVATE_NAMESPACES"), "the mount namespace is private")
        self.kill_nodes(*names)
        for name in names:
            data_directory = Path(self.nodes[name]["data_dir"])
            shutil.copytree(data_directory, self.root / name)
            options = f"size={size_mib}m,mode=700"
            subprocess.run(["mount", "-t", "tmpfs", "-o", options, "tmpfs", data_directory], check=True)
            self.cleanup.callback(subprocess.run, ["umount", "--lazy", data_directory], check=True)
            shutil.copytree(self.root / name, data_directory, dirs_exist_ok=True)
        require_exit_code(self.start_nodes(*names))
        time.sleep(2)


@contextmanager
def start_model_cluster(plan_text, *options, site_count=1, clock=START_TIME):
    with tempfile.TemporaryDirectory() as name, ExitStack() as cleanup:
        cluster = ModelCluster(Path(name), 4)
        cluster.cleanup, cluster.plan_file = cleanup, cluster.write_file(".toml", plan_text)
        try:
            arguments = ("--sites", site_count, "--plan", cluster.plan_file, "--clock", clock, *options)
            require_exit_code(cluster.run_command("up", *arguments))
            yield cluster
        finally:
            cluster.run_command("down")
            for node in cluster.nodes.values():
                shutil.rmtree(node["runtime_dir"], ignore_errors=True)


def enter_namespaces():
    """Execute the calling script again in private mount and network namespaces, with only a loopback interface."""
    if not os.environ.get("IS_IN_PRIVATE_NAMESPACES"):
        options = ["--mount", "--net"] + ["--map-root-user"] * bool(os.geteuid())
        subprocess.run(["unshare", *options, "true"], check=True)
        environment = os.environ | {"IS_IN_PRIVATE_NAMESPACES": "1"}
        os.execvpe("unshare", ["unshare", *options, sys.executable, *sys.argv], environment)
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)


def summarize_result(result):
    return f"exit code {result['exit_code']}" + (
        f" ({str(result['error'])[:200]})" if result.get("error") else ""
    )


def run_scenario(check_scenario):
    """`check_scenario` returns `(is_correct, expected, actual)`. Exit with 0, 1, or 2 if the set-up failed."""
    try:
        is_correct, expected, actual = check_scenario()
    except Exception as error:
        traceback.print_exc()
        print(f"expected: a complete set-up; got: {error!r}"[:1000])
        sys.exit(2)
    print(f"expected: {expected}; got: {actual}")
    sys.exit(0 if is_correct else 1)
