"""One site erases payloads that the last release stored, while another site stays on that release."""

from tests.upgrade.fleet import Fleet
from tests.upgrade.mixed_faults import format_window


def check_erasure(fleet: Fleet) -> None:
    fleet.run_steps(2, erase_beside_old_site, remove_old_site)


def erase_beside_old_site(fleet: Fleet) -> None:
    for site in range(2):
        for age_days in (9, 2, 1):
            fleet.release("old", site, age_days)
        fleet.run_as("old", "auditor", site, "audit")
    later_groups = ("site-0001-gate", "model-log")
    fleet.upgrade_nodes(*(node.name for node in fleet.cluster.nodes if node.group not in later_groups))
    for name in fleet.cluster.list_members("model-log"):
        error = fleet.run_operator("new", "vendor", "remove-site", "site-0001", exit_code=2)
        fleet.check("to be upgraded" in str(error), f"a removal before the upgrade of {name} gave {error}")
        fleet.upgrade_nodes(name)
    commands = (
        ("policy", "set-retention", "--days", 5, "--yes"),
        ("policy", "erase", "--from", format_window(1), "--yes"),
    )
    for command in commands:
        error = fleet.run_as("new", "owner", 0, *command, exit_code=3)
        fleet.check("activate-format" in str(error), f"{command} did not name the remedy: {error}")
    for command in (("policy", "activate-format"), *commands):
        fleet.run_as("new", "owner", 0, *command)

    merge = fleet.run_operator("new", "model", "merge", "--label", "new")
    fleet.check(merge.get("exclusion_counts") == {"erased": 2, "withdrawn": 2}, f"the merge gave {merge}")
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
    error = fleet.run_as("old", "auditor", 1, "model", "pull", "--output", "model.safetensors", exit_code=75)
    fleet.check("has removed site-0001" in str(error), f"the old pull gave {error}")
    for options, expected in (((), "stored"), (("--erase",), "erased")):
        fleet.run_operator("new", "vendor", "remove-site", "site-0001", *options)
        copies = list_values("new", "vendor_copy")
        fleet.check(copies == [expected] * 5, f"the vendor's copies are {copies}")
