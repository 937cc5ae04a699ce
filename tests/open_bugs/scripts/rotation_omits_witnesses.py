"""`vendor rotate-key` succeeds while the witnesses lack `revocations.json`, so they admit the leaked key
and refuse the new one.

Trigger: the witnesses read their own copy of `tls/`, as on other machines, and do not get the new file.
With `control`, the shard's replicas lack it in the same way, and the command exits with 75.
Cause: admin/vendor_revocation.py, `confirm_vendor_roster`, asks the shards and the model log only.
"""

import msgspec
from access_support import (
    IS_CONTROL,
    call_until_answered,
    copy_path,
    get_vendor_directory,
    print_result,
    read_site_chain,
    read_toml,
    require_exit_code,
    run_scenario,
    sign_first_roster,
)
from support import SHARDS, WITNESSES, start_cluster

from egressgate.tlog.keys import KeyType, generate_signing_key
from egressgate.transport.config import load_signing_key


def get_admission_status(cluster, vendor_key, name):
    """Return the status with which a witness answers the first roster of a new site that `vendor_key` has enrolled."""
    chain, owner_key = read_site_chain(cluster), generate_signing_key(f"{name}/owner", KeyType.ED25519)
    replica_keys = [
        generate_signing_key(f"{name}/replica-{index}", KeyType.COSIGNATURE) for index in range(3)
    ]
    fields = {
        "site": name,
        "origin": f"vendor.example/{name}/0123",
        "slot": 1,
        "vendor_key": vendor_key.verifier.encode(),
    }
    enrolment = msgspec.structs.replace(chain.enrolment, owner_key=owner_key.verifier.encode(), **fields)
    note = sign_first_roster(chain, enrolment, vendor_key, owner_key, replica_keys)
    return call_until_answered(cluster, WITNESSES[0], "/v1/add-roster", {"roster_notes": [note]}).status


def check_scenario():
    with start_cluster() as cluster:
        require_exit_code(cluster.release_window())
        vendor_directory, node_names = get_vendor_directory(cluster), SHARDS if IS_CONTROL else WITNESSES
        cluster.kill_nodes(*node_names)
        for name in node_names:
            tls_directory, config_file = (
                copy_path(cluster, vendor_directory / name / "tls", f"{name}-tls"),
                vendor_directory / name / "node.toml",
            )
            config_file.write_text(config_file.read_text().replace('"tls/', f'"{tls_directory}/'))
        cluster.start_nodes(*node_names)
        rotation = print_result(
            "vendor rotate-key", cluster.run_as("operator", "vendor", "rotate-key", "--timeout", 15)
        )
        if require_exit_code(rotation, 0, 75)["exit_code"] == 75:
            return True, "exit code 75, or witnesses that enforce the rotation", "exit code 75"
        key_files = {
            "old": "enrolment/vendor.key",
            "new": read_toml(cluster.get_config("operator"))["vendor_key_file"],
        }
        statuses = {
            name: get_admission_status(cluster, load_signing_key(vendor_directory / file), name)
            for name, file in key_files.items()
        }
        is_enforced = statuses == {"old": 403, "new": 200}
        return (
            is_enforced,
            "exit code 75, or witnesses that enforce the rotation",
            f"exit code 0, and a witness's statuses by key are {statuses}",
        )


run_scenario(check_scenario)
