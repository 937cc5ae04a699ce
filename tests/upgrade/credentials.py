"""An upgraded vendor replaces each of its credentials, while its site stays on the released version."""

import signal

from tests.upgrade.fleet import PLAN, Fleet

_CHANGES = (
    ("roster", "revoke-certificate", "operator", "--resume"),
    ("vendor", "renew-certificates", "--new-authority"),
    ("vendor", "distrust-authority"),
    ("vendor", "rotate-key"),
    ("roster", "rotate-key", "owner"),
)


def check_vendor_credentials(fleet: Fleet) -> None:
    fleet.create_cluster(1)
    try:
        names = [node.name for node in fleet.cluster.nodes if node.site is None]
        fleet.upgrade_nodes(*(name for name in names if name != "shard-0-2"))
        fleet.release("old", 0, len(_CHANGES))
        fleet.run_operator("new", "model", "merge", "--label", "mixed")
        result = fleet.run_operator("new", *_CHANGES[0][:-1], "--timeout", 8, exit_code=75)
        fleet.check("shard-0-2 needs an upgrade" in str(result), "the revocation names the old replica")
        fleet.upgrade_nodes("shard-0-2")

        for index, arguments in enumerate(_CHANGES):
            fleet.run_operator("new", *arguments)
            for name in names:
                fleet.cluster.signal_node(name, signal.SIGHUP)
            fleet.release("old", 0, index)
            fleet.run_operator("new", "model", "merge", "--label", f"change-{index}")
            report = fleet.run_as("old", "auditor", 0, "audit", "--export", f"bundle-{index}.jsonl")
            fleet.check(
                report["warnings"] == report["proposals"] == [], f"the audit after {arguments} is clean"
            )
            fleet.run("old", "verify", f"bundle-{index}.jsonl", "--trust", fleet.get_config("trust", 0))

        fleet.run_as("old", "auditor", 0, "model", "pull", "--output", "model.safetensors")
        (fleet.directory / "next.toml").write_text(PLAN.replace("4.0", "5.0"))
        fleet.run_operator("new", "plan", "propose", "next.toml")
        fleet.run_operator("new", "vendor", "propose")
        proposals = fleet.run_as("old", "owner", 0, "policy", "show")["proposals"]
        fleet.check([each["kind"] for each in proposals or ()] == ["plan"], "the site sees only the plan")
        fleet.run_as("old", "owner", 0, "policy", "review-proposal")
        result = fleet.run_operator("new", "vendor", "end-overlap", exit_code=3)
        fleet.check("site-0000" in str(result), "the end of the overlap names the site")
    finally:
        fleet.run("new", "cluster", "down", "--dir", ".")
