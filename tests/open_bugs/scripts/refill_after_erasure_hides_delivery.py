"""After an erasure and a refill, audits change a release from "delivered at T" to "payload lost, possibly
sent".

Trigger: a payload file is delivered and audited, the owner erases it before any merge, and every gate
replica then loses its disk. `gate recover` refills the log and says that nothing is forfeited. With
`control`, the owner does not erase.
Cause: signedlog/file_search.py, `FileSearch.search_forever`, logs `payload-lost` for a file that the owner
had erased. audit/reports/builder.py, `build_report`, then overwrites `delivery` and `delivered_at` of
every lost file that no version has merged, although the auditor holds the receipt that the shard signed
before the erasure.
"""

import time

from audits_support import (
    FILE_DIMENSION,
    IS_CONTROL,
    find_release_row,
    list_checks,
    release_window,
    require_condition,
    require_exit_code,
    restore_gate,
    run_audit,
    run_scenario,
    run_text_command,
)  # fmt: skip
from support import SHARDS, start_cluster

OBSERVATION_SECONDS = 20


def check_scenario():
    with start_cluster(dimension=FILE_DIMENSION) as cluster:
        cluster.route_gates_through_proxy()
        index = release_window(cluster)
        sent_bytes = sum(
            size_bytes for _, _, target, size_bytes in cluster.proxy.transfers if target in SHARDS
        )
        require_condition(sent_bytes > 8 * FILE_DIMENSION, "the proxy has forwarded the payload")
        if not IS_CONTROL:
            require_exit_code(cluster.run_as("owner", "policy", "erase", "--all", "--yes"))
        earlier = find_release_row(require_exit_code(run_audit(cluster)), index)
        require_condition(
            earlier["delivery"] == "delivered" and earlier["delivered_at"],
            f"the release is delivered: {earlier}",
        )

        restore_gate(cluster)
        recovery = require_exit_code(cluster.run_as("owner", "gate", "recover"))
        require_condition(recovery["successor"] is None, "the refill is complete")
        fields, deadline = ("delivery", "delivered_at"), time.monotonic() + OBSERVATION_SECONDS
        expected = actual = [earlier[name] for name in fields]
        while actual == expected and time.monotonic() < deadline:
            report = require_exit_code(run_audit(cluster), 0, 75)
            actual = [find_release_row(report, index)[name] for name in fields]
        print(
            *(
                line
                for line in run_text_command(cluster, "auditor", "audit").splitlines()
                if line.startswith(("What left", "When"))
            ),
            sep="\n",
        )
        print(
            f"the proxy forwarded {sent_bytes:,} bytes; the audit is {report['verdict']} with {list_checks(report)}"
        )
        return actual == expected, f"{fields} stay {expected}", actual


run_scenario(check_scenario)
