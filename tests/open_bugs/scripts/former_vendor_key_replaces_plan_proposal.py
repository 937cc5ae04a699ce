"""After `vendor rotate-key`, a shard still accepts a plan proposal of the former key, which hides the
vendor's own.

Trigger: the key is rotated, the site accepts, and the vendor proposes a plan. With the operator's
certificate, a proposal that only the former key signed, dated ten years ahead, is then posted to
`/v1/publish-proposal`. The vendor revokes that certificate and proposes again. With `control`, the request
is omitted.
Cause: shard/operator_endpoints.py, `_verify_proposal`, accepts any key of `list_vendor_keys`, and
`_read_proposal` serves only the signature of the site's newest key.
"""

import time

from access_support import (
    IS_CONTROL,
    call_until_answered,
    get_vendor_directory,
    print_result,
    require_condition,
    require_exit_code,
    run_scenario,
)
from support import PLAN, start_cluster

from egressgate.ledger.canonical import compute_digest
from egressgate.ledger.commands import PlanProposal
from egressgate.transport.config import load_signing_key


def count_plan_proposals(cluster):
    policy = require_exit_code(cluster.run_as("owner", "policy", "show"))
    return sum(each["kind"] == "plan" for each in policy["proposals"])


def check_scenario():
    with start_cluster() as cluster:
        require_exit_code(cluster.release_window())
        vendor_directory = get_vendor_directory(cluster)
        former_key, tls_directory = (
            load_signing_key(vendor_directory / "enrolment/vendor.key"),
            vendor_directory / "operator/tls",
        )
        new_key = require_exit_code(cluster.run_as("operator", "vendor", "rotate-key"))["vendor_key"]
        require_exit_code(
            cluster.run_as(
                "owner",
                "roster",
                "accept-proposal",
                compute_digest(new_key.encode()),
                "--vendor-key",
                new_key,
            )
        )
        (plan_file := cluster.root / "next-plan.toml").write_text(PLAN.format(dimension=9))
        require_exit_code(cluster.run_as("operator", "plan", "propose", plan_file))
        require_condition(count_plan_proposals(cluster) == 1, "the site sees the proposal")
        status = None
        if not IS_CONTROL:
            plan = call_until_answered(
                cluster, "shard-0-0", "/v1/inventory", tls_directory=tls_directory
            ).body["proposal"]["plan"]
            note = PlanProposal(
                plan_sha256=compute_digest(plan), time=int(time.time()) + 3650 * 86400
            ).sign_note(former_key)
            message = {"proposal": note, "plan": plan}
            status = call_until_answered(
                cluster, "shard-0-0", "/v1/publish-proposal", message, tls_directory=tls_directory
            ).status
        proposal_count = count_plan_proposals(cluster)
        require_exit_code(cluster.run_as("operator", "roster", "revoke-certificate", "operator"))
        repeat = print_result(
            "plan propose", cluster.run_as("operator", "plan", "propose", plan_file, "--timeout", 10)
        )
        actual = (
            f"the request has status {status}, and the site sees {proposal_count} proposals; "
            f"a new `plan propose` exits with {repeat['exit_code']}, and the site then sees {count_plan_proposals(cluster)}"
        )
        return proposal_count == 1, "the site still sees the vendor's proposal", actual


run_scenario(check_scenario)
