"""One site erases payloads that the last release stored, while another site stays on that release.

A third site is removed before the upgrade.
"""

from tests.upgrade.fleet import Fleet
from tests.upgrade.mixed_faults import format_window


def check_erasure(fleet: Fleet) -> None:
    fleet.run_steps(3, erase_beside_old_site, remove_old_site)


def erase_beside_old_site(fleet: Fleet) -> None:
    for site in range(3):
        for age_days in (9, 2, 1):
            fleet.release("old", site, age_days)
        fleet.run_as("old", "auditor", site, "audit")
    fleet.run_operator("old", "vendor", "remove-site", "site-0002")
    later_groups = ("site-0001-gate", "site-0002-gate", "model-log")
    fleet.upgrade_nodes(*(node.name for node in fleet.cluster.nodes if node.group not in later_groups))
    for name in fleet.cluster.list_members("model-log"):
        fleet.run_operator("new", "vendor", "remove-site", "site-0002")
        fleet.upgrade_nodes(name)
    fleet.run_operator("new", "vendor", "remove-site", "site-0002")
    copies = [row["vendor_copy"] for row in fleet.run_as("old", "auditor", 2, "audit")["releases"]]
    fleet.check(copies == ["stored"] * 6, f"the vendor's copies of the removed site are {copies}")
    fleet.run_as("new", "owner", 0, "policy", "set-retention", "--days", 5, "--yes")
    fleet.run_as("new", "owner", 0, "policy", "erase", "--from", format_window(1), "--yes")

    merge = fleet.run_operator("new", "model", "merge", "--label", "new")
    expected_counts = {"erased": 2, "withdrawn": 2, "excluded-site": 6}
    fleet.check(merge.get("exclusion_counts") == expected_counts, f"the merge gave {merge}")
    fleet.run_operator("new", "model", "verify")
    copies = [row["vendor_copy"] for row in fleet.run_as("new", "auditor", 0, "audit")["releases"][::2]]
    fleet.check(copies == ["erased", "stored", "erased"], f"the vendor's copies are {copies}")
    fleet.release("old", 1, 0)
    usages = [row["usage"] for row in fleet.run_as("old", "auditor", 1, "audit")["releases"][::2]]
    fleet.check(usages == ["merged"] * 3 + ["not-merged"], f"the old auditor reports {usages}")


def remove_old_site(fleet: Fleet) -> None:
    def list_values(release: str, field: str) -> list[str]:
        return [row[field] for row in fleet.run_as(release, "auditor", 1, "audit")["releases"][::2]]

    fleet.run_operator("new", "vendor", "remove-site", "site-0001")
    fleet.release("old", 1, 3)
    fleet.run_operator("new", "model", "merge", "--label", "removed")
    usages = list_values("old", "usage")
    fleet.check(usages == ["merged"] * 3 + ["excluded"] * 2, f"the old auditor reports {usages}")
    error = fleet.run_as("old", "auditor", 1, "model", "pull", "--output", "model.safetensors", exit_code=3)
    fleet.check("has removed site-0001" in str(error), f"the old pull gave {error}")
    # The shard stores no payload that follows the removal.
    for options, expected in (((), ["stored"] * 4 + ["erased"]), (("--erase",), ["erased"] * 5)):
        fleet.run_operator("new", "vendor", "remove-site", "site-0001", *options)
        copies = list_values("new", "vendor_copy")
        fleet.check(copies == expected, f"the vendor's copies are {copies}")
