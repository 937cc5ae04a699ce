"""One slow clock on a shard makes audits accuse the vendor of an erasure that no command covers, for good.

Promise: one wrong clock decides nothing (architecture.md, Time), and `erasure-unlogged` means that a shard
states an erasure that no logged command covers (audit-formats.md).
Trigger: a paused site has a retention period, which ends for all its releases. The clock of one shard replica,
which answers the next audit, is three days slow. It is then corrected.
Cause: `ErasureEndpoints._read_statement` (shard/erasure_endpoints.py) signs a majority's `ended_through` with
its own time, and `find_unlogged_windows` (audit/checks/erasures.py) judges the one by the other.
`ErasureReader._read_statement` (audit/sources/erasure_reader.py) never replaces a stored statement by one that
differs only in its time.
Expected: no audit has the finding. With `control`, every clock is right.
"""

import re
import time

from shards_support import IS_CONTROL, get_date, require_exit_code, run_scenario, start_shard_cluster
from support import SHARDS

MAX_AUDITOR_COUNT = 25


def list_accusations(cluster):
    report = require_exit_code(cluster.run_as("auditor", "audit"), 0, 1, 75)
    findings = report["warnings"] + report["violations"]
    details = [each["detail"] for each in findings if each["check"] == "erasure-unlogged"]
    print(report["verdict"], details, flush=True)
    return details


def check_scenario():
    with start_shard_cluster() as cluster:
        require_exit_code(cluster.release_window(get_date(0)))
        require_exit_code(cluster.run_as("owner", "policy", "set-retention", "--days", 10, "--yes"))
        require_exit_code(cluster.run_as("owner", "policy", "pause"))
        cluster.set_day(11)
        if not IS_CONTROL:
            require_exit_code(cluster.run_command("clock", f"{get_date(8)}T12:00:00Z", "--node", SHARDS[0]))
        time.sleep(5)
        for index in range(MAX_AUDITOR_COUNT):  # Each new auditor asks a random replica.
            text = (path := cluster.get_config("auditor")).read_text()
            path.write_text(re.sub(r"state_directory = .*", f'state_directory = "state-{index}"', text))
            if (counts := [len(list_accusations(cluster))])[0]:
                break
        cluster.set_day(30)
        time.sleep(5)
        counts += [len(list_accusations(cluster)) for _ in range(2)]
        return not any(counts), "no erasure-unlogged in three audits", f"{counts} such findings"


run_scenario(check_scenario)
