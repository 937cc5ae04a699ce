"""Searches every vendor disk of a cluster of real processes for the bytes of erased payloads."""

import base64
import contextlib
import datetime
from pathlib import Path

import pytest

from egressgate.ledger.entries import ReleaseEntry
from egressgate.ledger.site_ledger import SiteLedger
from egressgate.shard.records import MirrorLeaves, decode_record
from egressgate.storage.entries import EntryKind, decode_entry, parse_encoded_size_bytes
from tests.faults.cluster import FaultyCluster
from tests.faults.scenario import GATE, SHARD
from tests.faults.test_shard_files import list_files
from tests.integration.test_stored_formats import stored_cluster  # noqa: F401
from tests.support.cluster import TODAY, RunningCluster, wait_until

DIMENSIONS = {"small": 64, "large": 40_000}
PLAN_TOML = 'privacy_unit = "contract_id"\n' + "".join(
    f'[[query]]\nname = "{name}"\nkind = "vector_sum"\ncolumn = "{name}"\nencoding = "int64"\n'
    f"clip_norm = 1\ntensors = {{ weights = [{dimension}] }}\n"
    for name, dimension in DIMENSIONS.items()
)


def get_data_directory(cluster: RunningCluster, name: str) -> Path:
    return cluster.directory / cluster.topology.select_by_name([name])[0].data_directory


def read_inline_payloads(cluster: RunningCluster) -> set[bytes]:
    payloads = set()
    for name in cluster.list_members(SHARD):
        content = next(get_data_directory(cluster, name).glob("*.log")).read_bytes()
        while content:
            size_bytes = parse_encoded_size_bytes(content)
            entry, content = decode_entry(content[:size_bytes]), content[size_bytes:]
            record = decode_record(entry.get_data()) if entry.kind == EntryKind.APPLICATION else None
            for leaf in record.leaves if type(record) is MirrorLeaves else ():
                if leaf.payload and isinstance(SiteLedger.decode_entry(leaf.entry), ReleaseEntry):
                    payloads.add(leaf.payload)
    return payloads


def find_payloads(directory: Path, payloads: set[bytes]) -> set[bytes]:
    """Return those whose first or last bytes are in any file: raw, in hex, or in base64 at any alignment."""
    contents = []
    for path in filter(Path.is_file, directory.rglob("*")):
        with contextlib.suppress(FileNotFoundError):
            contents.append(path.read_bytes())

    def is_found(part: bytes) -> bool:
        encodings = [base64.b64encode(part[offset:])[:-4] for offset in range(3) if len(part) - offset > 6]
        return any(
            each in content for each in (part, part.hex().encode(), *encodings) for content in contents
        )

    return {payload for payload in payloads if is_found(payload[:48]) or is_found(payload[-48:])}


@pytest.fixture
def cluster(create_scenario, tmp_path: Path) -> FaultyCluster:
    cluster = create_scenario(site_count=1).cluster
    (plan_file := tmp_path / "plan.toml").write_text(PLAN_TOML)
    cluster.run_as("owner", "policy", "approve-plan", plan_file, "--yes")
    columns = ", ".join(f'"{name}": {[1] * dimension}' for name, dimension in DIMENSIONS.items())
    (cluster.directory / "rows.jsonl").write_text(f'{{"contract_id": "c", {columns}}}\n')
    return cluster


def release_rows(cluster: FaultyCluster, age_days: int) -> None:
    window = TODAY - datetime.timedelta(age_days)
    cluster.run_as("releaser", "release", cluster.directory / "rows.jsonl", "--window", window)


def test_erased_bytes_leave_every_vendor_disk_and_never_return(cluster: FaultyCluster) -> None:
    shards, vendor_directory = cluster.list_members(SHARD), cluster.directory / "vendor"

    def release_night(age_days: int) -> set[bytes]:
        """Return all payloads so far."""
        release_rows(cluster, age_days)
        wait_until(
            lambda: all(
                [path.suffix for path in list_files(cluster, name)] == [""] * age_days for name in shards
            )
        )
        cluster.kill_nodes(*shards)
        payloads = read_inline_payloads(cluster) | {
            path.read_bytes() for path in list_files(cluster, shards[0])
        }
        cluster.restore_service()
        return payloads

    def require_retained_payloads_only() -> None:
        directories = [cluster.get_data_directory(name) for name in shards]
        assert not find_payloads(vendor_directory, erased)
        wait_until(lambda: all(find_payloads(each, retained) == retained for each in directories))
        assert not find_payloads(vendor_directory, erased)

    erased = release_night(1)
    retained = release_night(2) - erased
    assert (len(erased), len(retained), find_payloads(vendor_directory, erased)) == (2, 2, erased)
    cluster.back_up_disks(*shards)
    cluster.kill_nodes(shards[2])
    window = TODAY - datetime.timedelta(1)
    cluster.run_as("owner", "policy", "erase", "--from", window, "--to", window, "--yes")
    found = [find_payloads(cluster.get_data_directory(name), erased) for name in shards]
    assert found == [set(), set(), erased]
    cluster.restore_service()
    require_retained_payloads_only()

    for disk, names in (("old", shards[:1]), ("empty", shards), ("old", shards)):
        cluster.replace_disks(disk, *names)
        cluster.restore_service()
        if names == shards:  # Only the gate knows of the erasure. A new entry makes it refill at once.
            cluster.run_as("owner", "policy", "withdraw", "--to", TODAY - datetime.timedelta(9))
        if (disk, names) == ("old", shards):
            wait_until(lambda: not find_payloads(vendor_directory, erased))
        require_retained_payloads_only()

    assert find_payloads(cluster.get_data_directory(cluster.get_leader(GATE)), erased) == erased
    wait_until(lambda: not any(cluster.get_metric(name, "shard_pending_erasures") for name in shards))
    copies = [row["vendor_copy"] for row in cluster.run_as("auditor", "audit")["releases"]]
    assert copies == ["erased", "erased", "stored", "stored"]


@pytest.mark.parametrize("stored_cluster", ["format-1", "release-0.4.0"], indirect=True)
def test_payloads_that_an_earlier_release_stored_are_erased(stored_cluster) -> None:  # noqa: F811
    cluster, _ = stored_cluster
    payloads, vendor_directory = read_inline_payloads(cluster), cluster.directory / "vendor"
    assert payloads and find_payloads(vendor_directory, payloads) == payloads
    cluster.restart_nodes()
    cluster.run_as("owner", "policy", "activate-format")
    cluster.run_as("owner", "policy", "erase", "--all", "--yes")
    assert not find_payloads(vendor_directory, payloads)
    cluster.kill_nodes(*cluster.list_members(SHARD))
    cluster.restart_nodes()
    report = cluster.run_as("auditor", "audit")
    assert report["ok"] and {row["vendor_copy"] for row in report["releases"]} == {"erased"}


def test_configured_shard_expires_merged_payloads_and_merges_continue(cluster: FaultyCluster) -> None:
    release_rows(cluster, 3)
    cluster.kill_nodes(*(shards := cluster.list_members(SHARD)))
    payloads, vendor_directory = read_inline_payloads(cluster), cluster.directory / "vendor"
    for name in shards:
        payloads |= {path.read_bytes() for path in list_files(cluster, name) if not path.suffix}
        path = cluster.get_data_directory(name).with_name("node.toml")
        path.write_text(f"payload_retention_days = 2\n{path.read_text()}")
    cluster.restore_service()
    assert len(find_payloads(vendor_directory, payloads)) == 2
    cluster.run_as("operator", "model", "merge", "--label", "first")
    wait_until(lambda: not find_payloads(vendor_directory, payloads))
    release_rows(cluster, 1)
    assert cluster.run_as("operator", "model", "merge", "--label", "second")["release_count"] == 2
    cluster.run_as("operator", "model", "verify", 2)
    cluster.run_as("operator", "model", "verify", 1, expected_exit_code=2)
    wait_until(lambda: not any(cluster.get_metric(name, "shard_pending_erasures") for name in shards))
    copies = [row["vendor_copy"] for row in cluster.run_as("auditor", "audit")["releases"]]
    assert copies == ["erased", "erased", "stored", "stored"]
