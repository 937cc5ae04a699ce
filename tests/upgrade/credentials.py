"""An upgraded vendor replaces each of its credentials, while its site stays on the released version."""

import signal
import tomllib
from typing import Any

from tests.upgrade.fleet import PLAN, Fleet

_REVOCATION = ("roster", "revoke-certificate", "operator")
# Each command, and the kinds of the proposals that the site then sees.
_CHANGES = {
    _REVOCATION: [],
    ("vendor", "renew-certificates", "--new-authority"): ["authority"],
    ("vendor", "distrust-authority"): ["authority"],
    ("vendor", "rotate-key"): ["authority", "vendor-key"],
    ("roster", "rotate-key", "owner"): ["authority", "vendor-key"],
}


def _list_proposal_kinds(report: Any) -> list[str]:
    return sorted(each["kind"] for each in report["proposals"])


def check_vendor_credentials(fleet: Fleet) -> None:
    fleet.create_cluster(1)
    try:
        names = [node.name for node in fleet.cluster.nodes if node.site is None]
        fleet.upgrade_nodes(*(name for name in names if name != "shard-0-2"))
        fleet.release("old", 0, len(_CHANGES))
        fleet.run_operator("new", "model", "merge", "--label", "mixed")
        fleet.run_operator("new", *_REVOCATION)  # The old shard replica also confirms it.
        fleet.upgrade_nodes("shard-0-2")

        for index, (arguments, expected_kinds) in enumerate(_CHANGES.items()):
            fleet.run_operator("new", *arguments)
            for name in names:
                fleet.cluster.signal_node(name, signal.SIGHUP)
            fleet.release("old", 0, index)
            fleet.run_operator("new", "model", "merge", "--label", f"change-{index}")
            report = fleet.run_as("old", "auditor", 0, "audit", "--export", f"bundle-{index}.jsonl")
            findings = report["warnings"], _list_proposal_kinds(report)
            fleet.check(findings == ([], expected_kinds), f"the audit after {arguments} has {findings}")
            fleet.run("old", "verify", f"bundle-{index}.jsonl", "--trust", fleet.get_config("trust", 0))

        fleet.run_as("old", "auditor", 0, "model", "pull", "--output", "model.safetensors")
        (fleet.directory / "next.toml").write_text(PLAN.replace("4.0", "5.0"))
        fleet.run_operator("new", "plan", "propose", "next.toml")
        fleet.run_operator("new", "vendor", "propose")
        kinds = _list_proposal_kinds(policy := fleet.run_as("old", "owner", 0, "policy", "show"))
        fleet.check(kinds == ["authority", "plan", "vendor-key"], f"the site sees the proposals {kinds}")
        fleet.run_as("old", "owner", 0, "policy", "review-proposal")
        result = fleet.run_operator("new", "vendor", "end-overlap", exit_code=3)
        fleet.check("site-0000" in str(result), "the end of the overlap names the site")

        vendor_key = tomllib.loads(fleet.get_config("operator", 0).read_text())["vendor_key"]
        digests = {each["kind"]: each["sha256"] for each in policy["proposals"]}
        fleet.run_as("old", "owner", 0, "roster", "accept-proposal", digests["authority"], exit_code=75)
        for name in fleet.cluster.list_members("site-0000-gate"):  # They must load `outbound-ca.pem`.
            fleet.cluster.signal_node(name, signal.SIGHUP)
        for arguments in ((digests["authority"],), (digests["vendor-key"], "--vendor-key", vendor_key)):
            fleet.run_as("old", "owner", 0, "roster", "accept-proposal", *arguments)
        fleet.run_operator("new", "vendor", "end-overlap")
        for name in names:
            fleet.cluster.signal_node(name, signal.SIGHUP)
        fleet.release("old", 0, len(_CHANGES) + 1)
        fleet.run_as("old", "auditor", 0, "audit")
    finally:
        fleet.run("new", "cluster", "down", "--dir", ".")
