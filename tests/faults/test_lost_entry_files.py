"""Audits of payload files after a successor log has lost entries that the auditor had read."""

from tests.faults.scenario import GATE, SHARD
from tests.faults.test_erased_bytes import cluster, release_rows  # noqa: F401


def test_check_of_payloads_finishes_after_a_successor_log(cluster) -> None:  # noqa: F811
    release_rows(cluster, 2)
    cluster.back_up_disks(*(names := cluster.list_members(GATE) + cluster.list_members(SHARD)))
    release_rows(cluster, 1)
    cluster.run_as("auditor", "audit")
    cluster.replace_disks("old", *names)
    cluster.start_nodes(names)
    assert cluster.run_as("owner", "gate", "recover")["successor"]
    report = cluster.run_as("auditor", "audit", "--check-payloads", expected_exit_code=None)
    assert (report["verdict"], report["checked_file_count"]) == ("proven", 1)
    (detail,) = [each["detail"] for each in report["warnings"] if each["check"] == "payload-lost"]
    (row,) = [each for each in report["releases"] if not each["is_payload_verified"]]
    assert detail.endswith(f": entry {row['index']}")
