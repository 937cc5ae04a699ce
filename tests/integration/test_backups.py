"""The commands in docs/backups.md, run as written."""

import os
import re
import shutil
import subprocess
import sys
from pathlib import Path

from tests.support.cluster import SITE, wait_until

MANUAL = Path(__file__).parents[2] / "docs" / "backups.md"
# The manual's paths, which are relative to each machine's own directory, in a local cluster.
PATH_PATTERNS = {
    r"acme(?!\.tar)": f"sites/{SITE}",
    "gate-0/": f"sites/{SITE}/gate-0/",
    "model-log-0/": "vendor/model-log-0/",
}


def test_backups_restore_a_fleet_that_lost_every_log_mirror_and_key(cluster):
    section = MANUAL.read_text()
    save_keys, save_data, restore_data, recover_logs, restore_keys = re.findall(
        r"```sh\n(.*?)```", section, re.S
    )

    def run_script(script):
        for pattern, path in PATH_PATTERNS.items():
            script = re.sub(pattern, path, script)
        environment = os.environ | {"PATH": f"{Path(sys.executable).parent}:{os.environ['PATH']}"}
        subprocess.run(["bash", "-ec", script], cwd=cluster.directory, env=environment, check=True)

    releases = cluster.run_release(1)["releases"]
    version = cluster.run_as("operator", "model", "merge", "--label", "first")
    run_script(save_keys)
    saved_names = ["model-log-0", f"{SITE}-gate-0"]
    wait_until(lambda: cluster.read_metrics(saved_names[0])["model_version"] == 1)
    wait_until(lambda: cluster.read_metrics(saved_names[1])["log_delivered_size"] > releases[-1]["index"])
    cluster.kill_nodes(*saved_names)
    run_script(save_data)

    names = [
        name for group in ("model-log", "shard-0", f"{SITE}-gate") for name in cluster.list_members(group)
    ]
    cluster.erase_disks(*names)
    run_script(restore_data)
    cluster.start_nodes(names)
    run_script(recover_logs)
    for path in ("vendor/registry", "vendor/enrolment", "vendor/operator", f"sites/{SITE}/owner"):
        shutil.rmtree(cluster.directory / path)
    run_script(restore_keys)

    assert cluster.run_release(1)["releases"] == [release | {"duplicate": True} for release in releases]
    cluster.run_release()
    assert cluster.run_as("operator", "model", "verify")["model_sha256"] == version["model_sha256"]
    cluster.run_as("operator", "model", "merge", "--label", "second")
    cluster.run_as("owner", "policy", "pause")
    assert [row["model_version"] for row in cluster.run_as("auditor", "audit")["releases"]] == [1, 1, 2, 2]
