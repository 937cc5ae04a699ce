"""The vendor's CPU time for a site's first audit of a long model log.

    python -m benchmarks.model_history [--sites 3400] [--versions 260]

The first version is a merge of all sites. The others revert to it, which gives usage trees of the same size.
Each audit is another site's, with an empty state directory, and verifies every proof. The last ones follow a
restart of the model log. The roofline hashes the served items once, and sends them through TLS.
"""

import argparse
import asyncio
import dataclasses
import functools
import json
import signal
import tempfile
import time
from pathlib import Path

from benchmarks import fleet_measurements as measure
from benchmarks.adapter_night.roofline import measure_rates
from benchmarks.scripted_reader import SMALL_PLAN_TOML, open_model_reader, verify_versions
from benchmarks.scripted_site import Vendor
from benchmarks.weekly_merge import FIRST_RELEASE_INDEX, deliver_fleet, get_night_count, parse_plan
from egressgate.aggregator import Session, merge_releases, revert_model, run_operation
from egressgate.cluster.control import Cluster
from egressgate.cluster.local import ClusterOptions, start_cluster

AUDIT_COUNT = 3  # Before the restart, and again after it.
ITEM_SIZE_BYTES = 1300  # An entry, its manifest, a usage record and its proof.


async def add_versions(session: Session, version_count: int) -> None:
    # Each version would verify every enrolment again.
    session = dataclasses.replace(session, load_enrolments=functools.cache(session.load_enrolments))
    await merge_releases(session, "week-1")
    for version in range(2, version_count + 1):
        await revert_model(session, f"week-{version}", 1)


async def time_audit(
    cluster: Cluster, labels: dict[int, str], slot: int, version_count: int
) -> dict[str, float]:
    async with open_model_reader(Vendor(cluster.directory / "vendor"), slot) as reader:
        cpu_seconds, start_seconds = measure.read_cpu_seconds(labels), time.perf_counter()
        versions = await verify_versions(reader)
        seconds = time.perf_counter() - start_seconds
        vendor_seconds = sum(measure.sum_cpu_by_label(labels, cpu_seconds).values())
    end = FIRST_RELEASE_INDEX + get_night_count(slot) * len(parse_plan(SMALL_PLAN_TOML).queries)
    ranges = [(item.start, item.end) for version in versions for item in version.ranges]
    if ranges != [(0, end)] + [(end, end)] * (version_count - 1):
        raise ValueError(f"slot {slot} has the unexpected ranges {ranges}")
    return {"seconds": round(seconds, 2), "vendor_cpu_seconds": round(vendor_seconds, 2)}


def time_audits(cluster: Cluster, slots: range, version_count: int) -> list[dict[str, float]]:
    labels = measure.label_processes(node for node in cluster.get_status() if node.role != "gate")
    return [asyncio.run(time_audit(cluster, labels, slot, version_count)) for slot in slots]


def measure_history(cluster: Cluster, site_count: int, version_count: int) -> dict[str, object]:
    directory, slots = cluster.directory / "vendor", range(1, site_count + 1)  # Slot 0 is a real site.
    rates = measure_rates(cluster.directory)
    deliver_fleet(directory, SMALL_PLAN_TOML, slots)
    run_operation(directory / "operator.toml", lambda session: add_versions(session, version_count))
    audits = time_audits(cluster, slots[:AUDIT_COUNT], version_count)
    names = [node.name for node in cluster.nodes if node.role == "model-log"]
    for name in names:
        cluster.signal_node(name, signal.SIGTERM)
    cluster.start_nodes(names)
    cluster.wait_until_ready()
    later_audits = time_audits(cluster, slots[-AUDIT_COUNT:], version_count)
    byte_seconds = 1 / rates.hashed_bytes + 1 / rates.tls_bytes
    return {
        "roofline_cpu_seconds": round(version_count * ITEM_SIZE_BYTES * byte_seconds, 4),
        "audits": audits,
        "audits_after_restart": later_audits,
        "max_vendor_cpu_seconds": max(audit["vendor_cpu_seconds"] for audit in audits + later_audits),
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--sites", type=int, default=3400)
    parser.add_argument("--versions", type=int, default=260)
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory(prefix="model-history-") as directory:
        cluster = start_cluster(Path(directory), ClusterOptions(site_count=1))
        try:
            print(json.dumps(measure_history(cluster, arguments.sites, arguments.versions)))
        finally:
            cluster.stop_nodes()


if __name__ == "__main__":
    main()
