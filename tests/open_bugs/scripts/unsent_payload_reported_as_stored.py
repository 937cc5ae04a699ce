"""A release that was erased before its delivery never leaves, but the event stream counts it as stored at
the vendor.

Trigger: a release of 1 MB is `logged` while the shard is down, and the owner erases its window before the
shard returns. The gate rightly sends no byte of it. With `control`, the owner does not erase, so the
release leaves and is stored.
Cause: audit/events.py, `_list_delivery_events`, subtracts only lost payloads, and always writes
`"vendor_copy": "stored"`, although a receipt also passes erased ones. audit/reports/builder.py,
`_list_releases`, likewise gives the release a `delivered_at`, and the summary counts its bytes under "What
left".
"""

import json
import subprocess

from history_support import IS_CONTROL, list_statuses, require_condition, require_exit_code, run_scenario
from support import EXECUTABLE, SHARDS, start_cluster, wait_until

PAYLOAD_SIZE_BYTES = 2**20


def read_delivery_events(events_file):
    lines = events_file.read_text().split("\n")[:-1] if events_file.exists() else []
    return [event for event in map(json.loads, lines) if event["type"] == "delivery"]


def check_scenario():
    with start_cluster(dimension=PAYLOAD_SIZE_BYTES // 8) as cluster:
        cluster.route_gates_through_proxy()
        require_exit_code(cluster.run_as("auditor", "audit"))
        cluster.kill_nodes(*SHARDS)
        release = cluster.release_window(window := cluster.allocate_window(), timeout_seconds=8)
        require_condition(
            list_statuses(release) == ["logged"], f"the release is logged: {str(release)[:300]}"
        )
        index, erase = (
            release["releases"][0]["index"],
            ("policy", "erase", "--from", window, "--to", window, "--yes"),
        )
        if not IS_CONTROL:
            require_exit_code(cluster.run_as("owner", *erase, "--timeout", 5), 75)
        cluster.start_nodes(*SHARDS)
        require_exit_code(cluster.release_window(window) if IS_CONTROL else cluster.run_as("owner", *erase))

        events_file, config = cluster.root / "events.jsonl", ("--config", cluster.get_config("auditor"))
        with subprocess.Popen(
            [EXECUTABLE, "audit", "--watch", "--events", events_file, *config], stdout=subprocess.DEVNULL
        ) as watch:
            event = wait_until(
                lambda: next(
                    (
                        each
                        for each in read_delivery_events(events_file)
                        if each["start"] <= index < each["end"]
                    ),
                    None,
                )
            )
            watch.terminate()
        require_condition(event, "a delivery event covers the release")
        sent_bytes = sum(
            size_bytes for _, _, target, size_bytes in cluster.proxy.transfers if target in SHARDS
        )
        summary = subprocess.run([EXECUTABLE, "audit", *config], capture_output=True, text=True).stdout
        print(*(line for line in summary.splitlines() if line.startswith(("What left", "When"))), sep="\n")
        print(f"all requests to the shard had {sent_bytes:,} bytes; event: {event}")
        expected_count = int(sent_bytes >= PAYLOAD_SIZE_BYTES)
        require_condition(expected_count == IS_CONTROL, "the payload leaves exactly if it is not erased")
        return (
            event["release_count"] == expected_count,
            f"release_count {expected_count}",
            f"release_count {event['release_count']}, vendor_copy {event['vendor_copy']}",
        )


run_scenario(check_scenario)
