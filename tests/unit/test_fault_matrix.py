"""The fault matrix aims each fault where its row says, and its table hides no slow or unfinished night."""

import pytest

from benchmarks.fault_matrix.report import (
    FAULT_FREE,
    HostNight,
    HostRecord,
    format_table,
    summarize_records,
    summarize_store_sites,
)
from benchmarks.fault_matrix.rows import ROWS, Fleet
from benchmarks.fleet_clients import Poll
from egressgate.cluster.topology import Node, Role


def create_node(role: Role, group: str, member_id: int, host: str) -> Node:
    return Node(
        name=f"{group}-{member_id}",
        role=role,
        site=group if role == "gate" else None,
        group=group,
        host=host,
        url=f"https://{host}:10000",
        metrics_address="",
        config_file="",
        data_directory="",
        runtime_directory="",
    )


def create_fleet(turn: int, *shard_leaders: str) -> Fleet:
    """Return 20 sites. Those below 12 lead on the client host gate-0, then 5 on gate-1 and 3 on gate-2."""
    nodes = [create_node("aggregator", "shard-0", index, f"vendor-{index}") for index in range(3)]
    nodes += [
        create_node("gate", f"site-{site:02}", index, f"gate-{index}")
        for site in range(20)
        for index in range(3)
    ]
    leaders = [f"site-{site:02}-{(site >= 12) + (site >= 17)}" for site in range(20)]
    return Fleet(nodes, {*leaders, *shard_leaders}, frozenset(["gate-0"]), turn)


@pytest.mark.parametrize(
    ("shard_leaders", "expected"),
    [((), ["vendor-0", "vendor-1", "vendor-2"]), (("shard-0-1",), ["vendor-1"] * 3)],
)
def test_shard_fault_follows_the_leader_or_visits_each_replica(
    shard_leaders: tuple[str, ...], expected: list[str]
) -> None:
    faults = [ROWS["shard-link-capped"](create_fleet(turn, *shard_leaders)) for turn in range(3)]
    assert [fault.capped_host for fault in faults] == expected


def test_gate_faults_affect_leaders_and_spare_client_hosts() -> None:
    fleet = create_fleet(0)
    assert [node.name for node in ROWS["gate-leader-hung"](fleet).stopped_nodes] == ["site-05-0", "site-15-1"]
    (loss,) = ROWS["gate-outside-cut"](fleet).losses
    assert (loss.hosts, loss.other_hosts) == ({"gate-1"}, {"vendor-0", "vendor-1", "vendor-2"})


def test_table_shows_the_worst_night_and_deliveries_after_the_timeout() -> None:
    def create_record(site: str, times: list[float], polls: list[Poll]) -> HostRecord:
        labels = [(FAULT_FREE, ""), *[("cut", "peak")] * 3]
        nights = [
            HostNight(*label, 100 * index, 10, {site: (seconds, 40)}, election_count=index)
            for index, (label, seconds) in enumerate(zip(labels, times, strict=True))
        ]
        return HostRecord(nights, polls)

    # The slow poll began before its night, and the last one after every night.
    polls = [Poll(199, 6, "unavailable"), Poll(100, 0.1, "proven"), Poll(400, 9, "proven")]
    records = [create_record("a", [1, 1.5, 2, 12], polls), create_record("b", [0.5] * 4, [])]
    assert format_table(summarize_records(records)).splitlines()[-1] == (
        "| cut | peak | 3 | 2.00 (12.00) | 2.00 (12.00) | +1.00 (+11.00) | +1.00 (+11.00) | 50.0% | 4 (6) "
        "| 0.10 (6.00) |  |  |"
    )


def test_client_and_vendor_miss_different_replicas_of_the_same_sites() -> None:
    fault = ROWS["client-and-vendor-paths-cut"](create_fleet(1))
    assert fault.losses[0].hosts == {"gate-2"}
    assert {node.name for node in fault.unreachable_nodes} == {"site-17-1", "site-18-1", "site-19-1"}


def test_only_store_sites_are_timed_but_every_site_must_deliver() -> None:
    store_night = HostNight("reboot", "peak", 0, 10, {"store": (4, 40)}, audits=[(1.5, 0), (0.5, 75)])
    other_night = HostNight("reboot", "peak", 0, 10, {"other": (9, 0)}, restart_seconds=3)
    records = [HostRecord([store_night], is_store_host=True), HostRecord([other_night])]
    (night,), (pooled,) = summarize_records(records), summarize_store_sites(records)
    assert (pooled["sample_count"], pooled["p99_seconds"]) == (1, 4)
    assert (night["max_seconds"], night["after_restart_seconds"], night["completed_fraction"]) == (4, 1, 0.5)
    assert (night["audit_seconds"], night["failed_audit_count"]) == (1.5, 1)
