"""After the documented response to a leaked shard key, `vendor enrol` puts every new site on that very
shard.

Trigger: the vendor moves all sites off shard-0, replaces the authority, and then enrols a new site without
options. The emptied shard has the fewest sites, so it is chosen, without a warning. No setting excludes a
shard from enrolments. With `control`, the enrolment has `--shard shard-1`, which the manual does not ask
for.
Cause: provision/vendor.py, `_Registry.assign_enrolment`, selects the reachable shard with the fewest
sites.
"""

from access_support import (
    IS_CONTROL,
    get_vendor_directory,
    initialize_site,
    list_vendor_nodes,
    move_site,
    print_result,
    read_enrolment,
    reload_certificates,
    require_exit_code,
    run_scenario,
)
from support import start_cluster

from egressgate.transport.config import load_signing_key


def check_scenario():
    with start_cluster("--shards", 2) as cluster:
        require_exit_code(cluster.release_window())
        leaked_key = load_signing_key(get_vendor_directory(cluster) / "shard-0-1/keys/shard.key")
        move_site(cluster, 1)
        require_exit_code(cluster.run_as("operator", "vendor", "rebuild-registry"))
        for arguments in (("renew-certificates", "--new-authority"), ("distrust-authority",)):
            require_exit_code(cluster.run_as("operator", "vendor", *arguments))
            reload_certificates(cluster, *list_vendor_nodes(cluster))

        request_file, options = (
            initialize_site(cluster, "acme") / "enrolment-request.json",
            ("--shard", "shard-1") * IS_CONTROL,
        )
        result = cluster.run_as(
            "operator", "vendor", "enrol", request_file, "--output", cluster.root / "response.txt", *options
        )
        if print_result("vendor enrol", result)["exit_code"] != 0:
            return True, "the new site does not trust the leaked key", "the enrolment is refused"
        mirror = read_enrolment(cluster, "acme").mirror
        is_leaked = mirror.key == leaked_key.verifier.encode()
        actual = (
            f"it is enrolled on {mirror.shard}, whose key is {'the leaked one' if is_leaked else 'another'}"
        )
        return not is_leaked, "the new site does not trust the leaked key", actual


run_scenario(check_scenario)
