"""Once the gates are retired, `audit show` fails for good for every release whose payload is a file, even
for its proof.

Trigger: a site with one payload file is closed as in docs/leaving.md, without an erasure, and its gates
are stopped for good. The audit is `proven`, and the shard still holds the file. With `control`, the gates
keep running.
Cause: cli/audit.py, `show_release`, re-raises the gate's `UnavailableError` whenever the report is `ok`,
and audit/sources/payload_reader.py, `PayloadReader.fetch_file`, asks only the gate. The entry, proof and
receipt are in the state directory.
"""

from audits_support import (
    FILE_DIMENSION,
    IS_CONTROL,
    close_site,
    list_checks,
    release_window,
    require_exit_code,
    run_audit,
    run_scenario,
)
from support import GATES, start_cluster


def check_scenario():
    with start_cluster(dimension=FILE_DIMENSION) as cluster:
        index = release_window(cluster)
        require_exit_code(close_site(cluster))
        if not IS_CONTROL:
            cluster.kill_nodes(*GATES)
        report = require_exit_code(run_audit(cluster))
        print(f"the audit is {report['verdict']} with {list_checks(report)}, after {report['seconds']} s")
        proof_file = cluster.root / "release.tlog-proof"
        result = run_audit(cluster, "show", index, "--proof", proof_file)
        actual = f"exit code {result['exit_code']}, {'a' if proof_file.exists() else 'no'} proof file, error {str(result.get('error'))[:200]}"
        return result["exit_code"] == 0 and proof_file.exists(), "exit code 0 and a proof file", actual


run_scenario(check_scenario)
