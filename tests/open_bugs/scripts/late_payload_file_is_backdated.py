"""A payload file that leaves days after its log entry is reported as delivered at the entry's time, before
any byte of it had left.

Trigger: the gate's link to the shard passes small requests, but no upload, for three days. The entry of a
release of 1 MiB arrives on 20 February, the owner pauses the site on the 21st, and the file leaves on the
23rd. The `proven` audit then shows no delivery after the pause. All clocks agree. With `control`, the link
passes the file at once.
Cause: the shard gives a receipt that waited for a file the time at which its entries arrived
(shard/site_endpoints.py, `_sign_receipt`), and audit/reports/builder.py, `_list_releases`, reports that
time as the `delivered_at` of the payload.
"""

import datetime

from audits_support import (
    IS_CONTROL,
    find_release_row,
    release_window,
    require_condition,
    require_exit_code,
    run_audit,
    run_scenario,
    set_clock,
)
from support import CLOCK, SHARDS, start_cluster

PAYLOAD_SIZE_BYTES = 2**20
REPAIR_TIME = "2027-02-23T12:00:00Z"


def check_scenario():
    with start_cluster(dimension=PAYLOAD_SIZE_BYTES // 8) as cluster:
        cluster.route_gates_through_proxy()
        release_window(cluster)
        proxy, window = cluster.proxy, cluster.allocate_window()
        proxy.transfers.clear()

        def has_payload_left():
            return (
                sum(size_bytes for _, _, target, size_bytes in proxy.transfers if target in SHARDS)
                >= PAYLOAD_SIZE_BYTES
            )

        proxy.rules = {} if IS_CONTROL else {(".*", "shard.*"): "mtu-blackhole"}
        require_exit_code(cluster.release_window(window, timeout_seconds=10), 0 if IS_CONTROL else 75)
        set_clock(cluster, "2027-02-21T12:00:00Z")
        require_exit_code(cluster.run_as("owner", "policy", "pause"))
        set_clock(cluster, REPAIR_TIME)
        require_condition(
            has_payload_left() == IS_CONTROL, "the payload has left exactly if the link has not failed"
        )
        proxy.rules = {}
        index = release_window(cluster, window)
        require_condition(has_payload_left(), "the payload has left")

        report = require_exit_code(run_audit(cluster))
        delivered_at, actual_time = (
            find_release_row(report, index)["delivered_at"],
            CLOCK if IS_CONTROL else REPAIR_TIME,
        )
        error = datetime.datetime.fromisoformat(
            delivered_at or actual_time
        ) - datetime.datetime.fromisoformat(actual_time)
        return (
            abs(error.total_seconds()) <= 600,
            f"delivered_at within 600 s of {actual_time}, or null",
            f"{delivered_at}, {report['verdict']}",
        )


run_scenario(check_scenario)
