"""A leaked vendor key ends all service proposals for good, so no site can move or get a new witness, even
after its rotation.

Trigger: the key enrols a log without a slot, whose replica key raises the first shard's proposal revision
to the largest valid count. The vendor then rotates the key as docs/keys.md says. With the argument
`replica`, a model log replica's key sends that request, and the vendor replaces that replica and rotates
the log key. With `control`, the request is omitted.
Cause: shard/site_endpoints.py, `_raise_revision`, takes any enrolment without a slot for the model log,
and stores any revision, which never decreases. modellog/proposal_revision.py, `_compare_with_mirror`, then
needs a revision that no request can hold. modellog/operator_settings.py solves this for the operator's
counters only.
"""

import sys
import typing

import msgspec
from access_support import (
    IS_CONTROL,
    MODEL_LOGS,
    call_until_answered,
    get_vendor_directory,
    print_result,
    read_site_chain,
    read_toml,
    require_exit_code,
    run_scenario,
    sign_first_roster,
)
from support import SITE, start_cluster

from egressgate.ledger.canonical import Count
from egressgate.tlog.keys import KeyType, generate_signing_key
from egressgate.transport.config import load_signing_key

MAX_COUNT = typing.get_args(Count)[1].le
IS_REPLICA = "replica" in sys.argv[1:]


def build_credential(cluster):
    """Return a roster chain and one of its replica keys."""
    vendor_directory = get_vendor_directory(cluster)
    if IS_REPLICA:
        origin = read_toml(cluster.get_config("operator"))["model_log"]["origin"]
        head = call_until_answered(cluster, MODEL_LOGS[0], "/v1/model-head", {"origin": origin})
        return head.body["roster_notes"], load_signing_key(
            vendor_directory / "model-log-2/keys/replica-0.key"
        )
    chain, owner_key = read_site_chain(cluster), generate_signing_key("other/owner", KeyType.ED25519)
    replica_keys = [generate_signing_key(f"other/replica-{index}", KeyType.COSIGNATURE) for index in range(3)]
    enrolment = msgspec.structs.replace(
        chain.enrolment,
        site="other",
        origin="vendor.example/other/0123",
        owner_key=owner_key.verifier.encode(),
        slot=None,
    )
    vendor_key = load_signing_key(vendor_directory / "enrolment/vendor.key")
    return [sign_first_roster(chain, enrolment, vendor_key, owner_key, replica_keys)], replica_keys[0]


def check_scenario():
    with start_cluster("--shards", 2, "--recheck-interval", 1) as cluster:
        require_exit_code(cluster.release_window())
        if not IS_CONTROL:
            notes, key = build_credential(cluster)
            message = {"roster_notes": notes, "generation": 0, "revision": MAX_COUNT}
            reply = call_until_answered(
                cluster, "shard-0-0", "/v1/raise-proposal-revision", message, signer=(key, "shard-0")
            )
            print(f"/v1/raise-proposal-revision: {reply}")
        if IS_REPLICA:
            cluster.kill_nodes(MODEL_LOGS[2])
            require_exit_code(cluster.run_as("operator", "roster", "replace-replica", 2))
            cluster.start_nodes(MODEL_LOGS[2])
            require_exit_code(cluster.run_as("operator", "roster", "rotate-key", "log"))
        else:
            require_exit_code(cluster.run_as("operator", "vendor", "rotate-key", "--drop-unregistered"))
        exit_codes = []
        for _ in range(2):
            print_result("model recover", cluster.run_as("operator", "model", "recover", "--timeout", 10))
            proposal = cluster.run_as(
                "operator", "vendor", "propose", "--site", SITE, "--shard", "shard-1", "--timeout", 10
            )
            exit_codes.append(print_result("vendor propose", proposal)["exit_code"])
            if exit_codes[-1] == 0:
                break
        print_result("policy show", cluster.run_as("owner", "policy", "show", "--timeout", 10))
        return (
            exit_codes[-1] == 0,
            "vendor propose exits with 0 after the documented action",
            f"exit codes {exit_codes}",
        )


run_scenario(check_scenario)
