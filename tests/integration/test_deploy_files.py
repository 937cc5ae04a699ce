"""The files in deploy/ and the reference pages name the commands, metrics and settings that exist."""

import importlib
import pkgutil
import re
import shlex
import subprocess
import sys
import typing
import urllib.request
from pathlib import Path

import msgspec
import pytest

from egressgate import api
from egressgate.aggregator.config import OperatorConfig
from egressgate.audit.config import AuditorConfig
from egressgate.cluster.ports import allocate_ports
from egressgate.ledger.chain import Trust
from egressgate.modellog.config import ModelLogConfig
from egressgate.node import highest_serial
from egressgate.owner.config import OwnerConfig
from egressgate.owner.token_key import TokenKeyConfig
from egressgate.releaser.accumulator.config import AccumulatorConfig, TrainerConfig
from egressgate.releaser.config import ReleaserConfig
from egressgate.shard.config import ShardConfig
from egressgate.shard.ingest_config import IngestConfig
from egressgate.transport.rpc import Endpoint
from egressgate.witness.config import WitnessConfig
from tests.support.cluster import SITE, RunningCluster, run_cli, wait_until
from tests.support.object_store import serve_object_store
from tests.support.releaser import run_releaser

REPOSITORY = Path(__file__).parents[2]
UNIT_FILES = sorted((REPOSITORY / "deploy/systemd").glob("*.service"))


@pytest.mark.parametrize("unit_file", UNIT_FILES, ids=lambda path: path.name)
def test_unit_command_line_parses_and_reaches_its_configuration_file(unit_file, tmp_path):
    command_line = re.search(r"(?m)^ExecStart=.*/bin/egressgate (.*?)'?$", unit_file.read_text())[1]
    arguments = shlex.split(command_line.replace("/var/lib/egressgate", str(tmp_path)))
    assert "cannot read the configuration file" in run_cli(*arguments, expected_exit_code=2).stderr


def read_auditor_metrics(cluster):
    command = [sys.executable, "-m", "egressgate", "audit", "--watch", "--metrics-listen", "127.0.0.1:0"]
    command += ["--config", cluster.get_config("auditor")]
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True) as process:
        try:
            url = f"http://127.0.0.1:{process.stderr.readline().split()[-1]}/metrics"

            def read_names():
                with opener.open(url, timeout=30) as response:
                    names = set(re.findall(r"(?m)^egressgate_(\w+) ", response.read().decode()))
                return names if "audit_violations" in names else None

            return wait_until(read_names)
        finally:
            process.kill()


def read_added_node_metrics(cluster, directory):
    """Return the names of the metrics of an ingest node and an accumulator."""
    balancer, ingest, accumulator = (f"127.0.0.1:{port}" for port in allocate_ports(3))
    cluster.run_as("operator", "vendor", "write-balancer", "--public-url", f"https://{balancer}")
    cluster.run_as("owner", "site", "add-accumulator", accumulator, "--directory", directory)
    with serve_object_store(directory) as url_template:
        cluster.run_as(
            "operator", "vendor", "add-ingest", ingest, "--payload-uri", url_template.format("bucket")
        )
        cluster = RunningCluster(cluster.directory)
        cluster.start_nodes(names := ["ingest-0", f"{SITE}-accumulator"])
        wait_until(lambda: cluster.read_metrics("ingest-0")["ready"])
        return set().union(*map(cluster.read_metrics, names))


def test_alert_rules_use_only_metrics_that_are_exported(cluster, tmp_path):
    exported = read_auditor_metrics(cluster).union(
        *(cluster.read_metrics(node.name) for node in cluster.nodes)
    )
    with run_releaser(cluster, directory=str(cluster.directory)) as releaser:
        exported.update(name.partition("{")[0] for name in releaser.read_metrics())
    exported |= read_added_node_metrics(cluster, tmp_path)
    used = set(re.findall(r"\begressgate_(\w+)", (REPOSITORY / "deploy/prometheus/alerts.yml").read_text()))
    assert used and used - exported == set()


def list_keys(field_type):
    """Yield the TOML keys of a struct type, and of the tables within it."""
    if isinstance(field_type, type) and issubclass(field_type, msgspec.Struct):
        for field in msgspec.structs.fields(field_type):
            yield field.encode_name
            yield from list_keys(field.type)
    for argument in typing.get_args(field_type):
        yield from list_keys(argument)


def test_configuration_page_names_every_key():
    types = (
        ModelLogConfig,
        ShardConfig,
        IngestConfig,
        WitnessConfig,
        ReleaserConfig,
        AccumulatorConfig,
        TrainerConfig,
        AuditorConfig,
        OwnerConfig,
        OperatorConfig,
        TokenKeyConfig,
    )
    keys = {key for struct_type in (*types, Trust) for key in list_keys(struct_type)}
    documented = re.findall(r"`\[*([a-z_]+)\]*`", (REPOSITORY / "docs/configuration.md").read_text())
    assert "key_exchange_group" in keys and keys - set(documented) == set()


def test_http_page_names_every_endpoint_and_no_other():
    modules = [
        importlib.import_module(f"{api.__name__}.{module.name}")
        for module in pkgutil.iter_modules(api.__path__)
    ] + [highest_serial]
    paths = {
        value.path for module in modules for value in vars(module).values() if isinstance(value, Endpoint)
    }
    assert paths == set(re.findall(r"`(/v1/[a-z-]+)`", (REPOSITORY / "docs/http-api.md").read_text()))
