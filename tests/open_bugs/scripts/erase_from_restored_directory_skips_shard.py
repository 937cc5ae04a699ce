"""`vendor remove-site --erase` reports an erasure while the site's present shard keeps every payload.

Trigger: the vendor's directory is restored, as in docs/backups.md, from an archive that precedes `vendor
add-shard`. The site has since moved to the new shard. The former shard's roster names it. In `control`,
the directory is not restored.
Cause: `_enforce_removal` in admin/site_removal.py asks only the shards of operator.toml, and does not
compare them with the site's newest roster.
"""

import subprocess
import time
from contextlib import ExitStack

import support
from known_support import (
    IS_CONTROL,
    enter_network_namespace,
    require_condition,
    require_exit_code,
    run_scenario,
)
from support import HOST, SITE, start_cluster, wait_until


def check_scenario():
    def count_payload_files():
        return [
            sum(path.stat().st_size == 8 * 20_000 for path in directory.glob("data/payloads*/*"))
            for directory in node_directories
        ]

    enter_network_namespace()
    with start_cluster(dimension=20_000) as cluster, ExitStack() as stack:
        archive, vendor_directory = cluster.root / "vendor.tar", cluster.directory / "vendor"
        require_exit_code(cluster.release_window())
        subprocess.run(
            ["tar", "--create", "--file", archive, "--exclude", "vendor/*/data", "vendor"],
            cwd=cluster.directory,
            check=True,
        )
        require_exit_code(
            cluster.run_as(
                "operator", "vendor", "add-shard", ",".join(f"{HOST}:{port}" for port in (7410, 7420, 7430))
            )
        )
        node_directories = sorted(vendor_directory.glob("shard-1-*"))
        for directory in node_directories:
            command = [support.EXECUTABLE, "aggregator", "serve", "--config", directory / "node.toml"]
            process = subprocess.Popen(command, stderr=subprocess.DEVNULL)
            stack.callback(process.wait)
            stack.callback(process.kill)
        time.sleep(3)
        proposal = require_exit_code(
            cluster.run_as("operator", "vendor", "propose", "--site", SITE, "--shard", "shard-1")
        )
        require_exit_code(
            cluster.run_as("owner", "roster", "accept-proposal", proposal["pending_sites"][SITE])
        )
        require_exit_code(cluster.release_window())
        require_condition(
            wait_until(lambda: count_payload_files() == [2] * 3),
            f"shard-1 has both payloads: {count_payload_files()}",
        )
        if not IS_CONTROL:
            subprocess.run(["tar", "--extract", "--file", archive], cwd=cluster.directory, check=True)
            print("rebuild-registry:", cluster.run_as("operator", "vendor", "rebuild-registry"))
        removal = require_exit_code(
            cluster.run_as("operator", "vendor", "remove-site", SITE, "--erase", "--yes", "--timeout", 30),
            0,
            2,
            3,
            75,
        )
        print("remove-site:", removal)
        expected = "an error, or no payload on shard-1"
        if removal["exit_code"] and not IS_CONTROL:
            return True, expected, removal["error"]["message"]
        is_erased = wait_until(lambda: not any(count_payload_files()), 45)
        return (
            is_erased,
            expected,
            f"exit code 0 with is_erased {removal['is_erased']}, and {count_payload_files()} payload files on shard-1",
        )


run_scenario(check_scenario)
