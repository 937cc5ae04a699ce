"""A `proven` audit of a site that the vendor has removed with `--erase` exports a bundle that `verify`
calls invalid evidence.

Trigger: a site that 0.4.0 created is upgraded, and keeps its log format. The vendor runs `remove-site
--erase`. The gate loses its disks, `gate recover` refills it, and a new auditor exports a bundle. With
`control`, the vendor removes the site without `--erase`.
Cause: audit/bundle_verifier.py, `_BundleVerifier.verify_bundle`, rejects an absent payload unless the log
has format 3, but a shard erases the payloads of a removed site in every format, and the live audit accepts
that.
"""

import os
import shutil

from audits_support import (
    IS_CONTROL,
    list_checks,
    release_window,
    require_exit_code,
    restore_gate,
    run_audit,
    run_scenario,
)
from support import EXECUTABLE, SITE, run_cli, start_cluster


def check_scenario():
    with start_cluster(executable=os.environ["EGRESSGATE_0_4_0"]) as cluster:
        release_window(cluster)
        require_exit_code(cluster.run_command("down"))
        cluster.executable = EXECUTABLE
        require_exit_code(cluster.run_command("up"))
        require_exit_code(
            cluster.run_as(
                "operator", "vendor", "remove-site", SITE, "--yes", *([] if IS_CONTROL else ["--erase"])
            )
        )
        restore_gate(cluster)
        require_exit_code(cluster.run_as("owner", "gate", "recover"))

        config, bundle_file = cluster.get_config("auditor"), cluster.root / "bundle.jsonl"
        shutil.rmtree(config.parent / "auditor/state", ignore_errors=True)
        report = require_exit_code(run_audit(cluster, "--export", bundle_file))
        offline = run_cli("verify", bundle_file, "--trust", config.with_name("trust.toml"))
        print(f"the audit is {report['verdict']} with {list_checks(report)}")
        actual = f"exit code {offline['exit_code']}, is_file_invalid {offline.get('is_file_invalid')}, {offline.get('violations')}"
        return offline["exit_code"] == 0, "`verify` of the unedited bundle exits with 0", actual


run_scenario(check_scenario)
