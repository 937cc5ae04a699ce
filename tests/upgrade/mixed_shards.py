"""Large uploads, refills and erasures at a shard with two replicas, one and none of the last release.

The gate of site 0 is upgraded, and that of site 1 is not.
"""

import itertools

from egressgate.limits import MAX_RANGE_CHUNK_COUNT
from tests.support.cluster import wait_until
from tests.upgrade.fleet import VERSIONS, Fleet, Version
from tests.upgrade.mixed_faults import format_window, read_send_records
from tests.upgrade.payload_files import list_file_holders, release_update

LARGE_DIMENSION = 2**21  # An upgraded gate can then send a longer range of chunks than a released one.
GATE_VERSIONS: tuple[Version, ...] = ("new", "old")


def check_long_range_audits(fleet: Fleet, site: int) -> None:
    """The released auditor must ask for an upgrade, and store no violation that this one would report."""
    records = read_send_records(fleet, site)
    max_length = max((record.chunk_end or 0) - (record.chunk_start or 0) for record in records)
    fleet.check(max_length > MAX_RANGE_CHUNK_COUNT, f"the longest range has only {max_length} chunks")
    report = fleet.run_as("old", "auditor", site, "audit", exit_code=None)
    is_expected = not report.get("violations") and "upgrade needed" in str(report.get("warnings"))
    fleet.check(is_expected, f"site {site}: the old audit of long ranges gave {report}")
    fleet.run_as("new", "auditor", site, "audit", "--check-payloads")


def check_mixed_shards(fleet: Fleet) -> None:
    fleet.run_steps(len(GATE_VERSIONS), upgrade_shard)


def upgrade_shard(fleet: Fleet) -> None:
    cluster, ages = fleet.cluster, itertools.count()
    fleet.write_wide_inputs(LARGE_DIMENSION)
    for site in range(len(GATE_VERSIONS)):
        fleet.run_as("old", "owner", site, "policy", "approve-plan", "wide.toml", "--yes")
    fleet.upgrade_nodes(*(node.name for node in cluster.nodes if node.role == "witness"))
    fleet.upgrade_nodes(*cluster.list_members("site-0000-gate"))
    names = cluster.list_members("shard-0")
    versions: dict[str, Version] = dict.fromkeys(names, "old")
    digests: list[str] = []

    def release_at_both_sites() -> int:
        age_days = next(ages)
        for site, version in enumerate(GATE_VERSIONS):
            digests.append(release_update(fleet, version, age_days, site))
        return age_days

    def wait_for_holders(selected_digests: list[str], expected_names: list[str]) -> None:
        wait_until(lambda: all(list_file_holders(fleet, each) == expected_names for each in selected_digests))

    release_at_both_sites()
    for upgraded_name in names:
        fleet.upgrade_nodes(upgraded_name)
        versions[upgraded_name] = "new"
        if "old" in versions.values():
            error = fleet.run_as("new", "owner", 0, "policy", "activate-format", exit_code=2).get("error", {})
            fleet.check(error.get("code") == "upgrade-needed", f"beside {versions}, format 4 gave {error}")
        # The first replica is upgraded first, and the last one last.
        for name in (names[0], names[-1]):
            cluster.erase_disks(name)
            release_at_both_sites()
            fleet.run(versions[name], "cluster", "start", name, "--dir", ".")
            fleet.wait_until_ready(name)
            wait_for_holders(digests, names)
        window = format_window(release_at_both_sites())
        for site, version in enumerate(GATE_VERSIONS):
            fleet.run_as(version, "owner", site, "policy", "erase", "--from", window, "--to", window, "--yes")
        wait_for_holders([digests.pop() for _ in GATE_VERSIONS], [])
        merge = fleet.run_operator("new", "model", "merge", "--label", upgraded_name)
        fleet.check(merge.get("release_count") and not merge["deferred_sites"], f"the merge gave {merge}")
        fleet.run_operator("new", "model", "verify")

    release_at_both_sites()  # `policy erase` has audited the earlier journal records with this version.
    check_long_range_audits(fleet, 0)
    for site, gate_version in enumerate(GATE_VERSIONS):
        gates = cluster.list_members(f"site-{site:04}-gate")
        cluster.erase_disks(*gates)
        fleet.run(gate_version, "cluster", "start", *gates, "--dir", ".")
        fleet.run_as(gate_version, "owner", site, "gate", "recover")
        for version in VERSIONS[1 - site :]:
            report = fleet.run_as(version, "auditor", site, "audit", "--check-payloads")
            file_count = report.get("checked_file_count")
            fleet.check(file_count == len(digests) // 2, f"the {version} audit checked {file_count} files")
