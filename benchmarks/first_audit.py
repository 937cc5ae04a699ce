"""A first audit after many wide nights, beside one after as many small nights, through the command line.

    python -m benchmarks.first_audit [--nights 90] [--values 1048576]

Two sites of one local cluster release a count and an int8 update. It also times the commands that download
the files, and reports each replica's stored bytes for each byte of the wide site's payloads.
"""

import argparse
import asyncio
import datetime
import json
import shutil
import tempfile
import time
from collections import defaultdict
from pathlib import Path

from egressgate.audit.config import AuditorConfig
from egressgate.cluster.local import ClusterOptions, start_cluster
from egressgate.releaser.client import ReleaseClient
from egressgate.transport.config import load_config
from tests.support.cluster import START_TIME, TODAY, RunningCluster, run_cli

WIDE_SITE, SMALL_SITE = "site-0000", "site-0001"
REPEAT_COUNT = 3
PLAN_TOML = """privacy_unit = "contract_id"
[[query]]
name = "contracts"
kind = "count"
clip_norm = 1
[[query]]
name = "adapter"
kind = "vector_sum"
column = "gradient"
denominator = "contracts"
clip_norm = 1
tensors = {{ weights = [{}] }}
"""


async def release_nights(cluster: RunningCluster, site: str, value_count: int, night_count: int) -> None:
    (plan_file := cluster.directory / "plan.toml").write_text(PLAN_TOML.format(value_count))
    row = {"contract_id": "c", "gradient": [1] * value_count}
    (rows_file := cluster.directory / "rows.jsonl").write_text(json.dumps(row) + "\n")
    budget = ("--epsilon", "8", "--lookback-days", night_count, "--runs-per-period", night_count)
    cluster.run_as("owner", "policy", "set-budget", *budget, "--yes", site=site)
    cluster.run_as("owner", "policy", "approve-plan", plan_file, "--yes", site=site)
    async with ReleaseClient.from_config_file(cluster.get_config("releaser", site)) as client:
        for age_days in reversed(range(night_count)):
            if (
                report := await client.release(rows_file, TODAY - datetime.timedelta(days=age_days))
            ).exit_code:
                raise RuntimeError(f"a release was not delivered: {report.releases}")


def measure_audits(cluster: RunningCluster, night_count: int) -> dict[str, list[float]]:
    results, bundle = defaultdict(list), cluster.directory / "bundle"

    def time_command(name: str, checked_count: int, *arguments: object) -> dict:
        start_seconds = time.perf_counter()
        report = run_cli(*arguments, "--json").json
        results[f"{name}_seconds"].append(round(time.perf_counter() - start_seconds, 2))
        if (len(report["releases"]), report["checked_file_count"]) != (2 * night_count, checked_count):
            raise ValueError(f"{name} did not list every release and check {checked_count} files")
        return report

    for _ in range(REPEAT_COUNT):
        for name, site, options in (
            ("small", SMALL_SITE, ()),
            ("wide", WIDE_SITE, ()),
            ("check_payloads", WIDE_SITE, ("--check-payloads",)),
            ("export", WIDE_SITE, ("--export", bundle, "--include-payloads")),
        ):
            config_file = cluster.get_config("auditor", site)
            time_command(name, night_count if options else 0, "audit", *options, "--config", config_file)
            shutil.rmtree(load_config(config_file, AuditorConfig).state_directory)
        report = time_command("verify", night_count, "verify", bundle, "--trust", cluster.get_config("trust"))
    for node in cluster.nodes:
        if node.group in (f"{WIDE_SITE}-gate", "shard-0"):
            size_bytes = sum(
                path.stat().st_size for path in (cluster.directory / node.data_directory).rglob("*")
            )
            results[f"{node.group}_stored_ratio"].append(round(size_bytes / report["payload_size_bytes"], 3))
    return results


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--nights", type=int, default=90)
    parser.add_argument("--values", type=int, default=2**20)
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory(prefix="first-audit-") as directory:
        start_cluster(Path(directory), ClusterOptions(site_count=2, clock=START_TIME))
        cluster = RunningCluster(Path(directory))
        try:
            for site, value_count in ((WIDE_SITE, arguments.values), (SMALL_SITE, 16)):
                asyncio.run(release_nights(cluster, site, value_count, arguments.nights))
            print(json.dumps(measure_audits(cluster, arguments.nights)))
        finally:
            cluster.stop_nodes()


if __name__ == "__main__":
    main()
