"""A site with an accumulator, whose processes a test starts and kills, and rows whose totals it knows."""

import contextlib
import datetime
import itertools
import subprocess
import sys
import tempfile
import tomllib
from collections.abc import Iterable, Iterator, Mapping
from pathlib import Path
from typing import Any

import numpy as np
import tomli_w

from egressgate.cluster.ports import allocate_ports
from egressgate.privacy.plan import Plan, Query
from egressgate.releaser import AccumulatorClient, OutcomeWriter, ReleaserConfig, Totals, compute_totals
from egressgate.transport.config import load_config
from tests.support.cluster import RunningCluster, wait_until
from tests.support.releaser import RunningReleaser

SHAPES = {"lora_a": (8, 700), "lora_b": (701, 7)}
PLAN = Plan(
    privacy_unit="contract_id",
    queries=(
        Query(name="contracts", kind="count", table="gradients", clip_norm=1),
        Query(
            name="adapter",
            kind="vector_sum",
            table="gradients",
            column="gradient",
            tensors=SHAPES,
            clip_norm=100,
            where={"split": ("train",)},
        ),
        Query(name="loss", kind="sum", table="gradients", column="loss", clip_norm=2),
        Query(
            name="splits",
            kind="histogram",
            table="gradients",
            column="split",
            categories=("train", "eval"),
            clip_norm=1,
        ),
        Query(name="probe", kind="vector_sum", table="gradients", column="probe", dimension=100, clip_norm=5),
    ),
)


def create_row(index: int, variant: int = 0) -> dict[str, Any]:
    """About half of the gradients are clipped. Rows of one `index` have the same unit."""
    random = np.random.default_rng([index, variant])
    dtype, scale = (np.float16, np.float32, np.float64)[index % 3], random.uniform(0, 2)
    return {
        "contract_id": f"c-{index}",
        "split": "eval" if index % 5 == 4 else "train",
        "loss": None if index % 7 == 6 else random.uniform(0, 3),
        "probe": random.normal(size=100).astype(np.float32),
        "gradient": {
            name: (scale * random.normal(size=shape)).astype(dtype) for name, shape in SHAPES.items()
        },
    }


def compute_file_payloads(rows: Iterable[Mapping[str, Any]], plan: Plan = PLAN) -> dict[str, bytes]:
    """Return the totals of the same rows in an ordinary part."""
    with tempfile.TemporaryDirectory() as directory:
        writer = OutcomeWriter(
            directory, datetime.date(2030, 1, 1), tables={"gradients": {"gradient": SHAPES}}
        )
        writer.write_rows(list(rows), table_name="gradients")
        writer.mark_complete()
        return compute_totals(plan, writer.directory, unit_matching="normalized").payloads


class AccumulatorProcess:
    """One `accumulator serve` with the site's keys, on ports of its own."""

    def __init__(
        self, site: "AccumulatorSite", settings: Mapping[str, Any], command_prefix: Iterable[str]
    ) -> None:
        [port], site_directory = allocate_ports(1), site.cluster.get_config("owner").parent
        self._site, self._metrics_address = site, f"127.0.0.1:{port + 2}"
        self.config_file = site_directory / "accumulator" / f"node-{port}.toml"
        self.trainer_file = site_directory / f"trainer-{port}.toml"
        self._log_file, self._command_prefix = self.config_file.with_suffix(".log"), list(command_prefix)
        config = tomllib.loads(self.config_file.with_name("node.toml").read_text())
        del config["directory"]
        config |= {"listen": f"127.0.0.1:{port}", "metrics_listen": self._metrics_address, **settings}
        config["uri" if "://" in site.location else "directory"] = site.location
        self.config_file.write_text(tomli_w.dumps(config))
        trainer = tomllib.loads(site.cluster.get_config("trainer").read_text())
        self.trainer_file.write_text(
            tomli_w.dumps(trainer | {"accumulator_url": f"https://127.0.0.1:{port}"})
        )

    def start_process(self) -> None:
        command = [sys.executable, "-m", "egressgate", "accumulator", "serve", "--config", self.config_file]
        with self._log_file.open("ab") as log:
            self.process = subprocess.Popen([*self._command_prefix, *command], stderr=log)
        self.monitor = RunningReleaser(self.process, self.config_file, self._log_file, self._metrics_address)
        wait_until(lambda: self.monitor.fetch_status("/readyz") == 200)

    def kill_process(self) -> None:
        self.process.kill()
        self.process.wait()

    def restart_process(self) -> None:
        self.kill_process()
        self.start_process()

    def create_client(self, window: datetime.date, **options: Any) -> AccumulatorClient:
        return AccumulatorClient(self.trainer_file, window, table_name="gradients", **options)


class AccumulatorSite:
    """The first site of `cluster`, after `site add-accumulator`. `location` holds its days."""

    def __init__(self, cluster: RunningCluster, location: str | Path) -> None:
        self.cluster, self.location = cluster, str(location)

    @contextlib.contextmanager
    def run_accumulator(self, *command_prefix: str, **settings: Any) -> Iterator[AccumulatorProcess]:
        accumulator = AccumulatorProcess(self, settings, command_prefix)
        try:
            accumulator.start_process()
            yield accumulator
        finally:
            accumulator.kill_process()

    def seal_day(self, window: datetime.date) -> None:
        OutcomeWriter(self.location, window).mark_complete()

    def read_totals(self, window: datetime.date, plan: Plan = PLAN, **options: Any) -> Totals:
        summed_tables = load_config(self.cluster.get_config("releaser"), ReleaserConfig).get_summed_tables()
        options = {"unit_matching": "normalized", "summed_tables": summed_tables} | options
        return compute_totals(plan, self.location, window=window, **options)


def add_accumulator(cluster: RunningCluster, directory: Path, *arguments: object) -> Any:
    address = f"127.0.0.1:{allocate_ports(1)[0]}"
    return cluster.run_as("owner", "site", "add-accumulator", address, "--directory", directory, *arguments)


_DAY_INDEXES = itertools.count()


def choose_window() -> datetime.date:
    """Return a window that no other test of this process has."""
    return datetime.date(2029, 1, 1) + datetime.timedelta(days=next(_DAY_INDEXES))
