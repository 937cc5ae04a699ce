"""A rolling replacement of a gate's disks loses the payload files that an earlier `gate recover` copied back.

Promise: no acknowledged payload disappears while fewer than half of the replicas have lost data (security.md,
P3). A verified replica holds all that it has acknowledged (architecture.md).
Trigger: `gate recover` has succeeded at some time, and every replica has all files. The vendor's
`payload_retention_days` has since removed the merged payloads. Each replica in turn then gets an empty disk,
after the previous one is ready and `node check-stop` has agreed. The replicas are 25 ms apart, so the copy of
480 files outlasts the replacement. More or larger files have the same effect without that delay.
Cause: `LogFileIndex.list_record_files` and `list_applied_files` (signedlog/file_index.py) omit refilled leaves
for good, also after a majority has their files. So an emptied replica is verified and ready without them, while
`FileRepairer` still copies them in the background.
Expected: the gate keeps every file. With `control`, no recovery precedes the replacement.
With `erase`, the owner's `policy erase`, which leaves the gate's own payloads, replaces the vendor's expiry.
"""

import json
import sys
from contextlib import suppress
from pathlib import Path

from payloads_support import VECTOR_QUERY, wait_until_ready
from recovery_support import DelayRelay
from shards_support import (
    IS_CONTROL,
    get_date,
    require_condition,
    require_exit_code,
    run_scenario,
    start_shard_cluster,
)
from support import GATES, HOST, SHARDS, get_port, run_cli, wait_until

QUERY_COUNT, DAY_COUNT, DIMENSION = 40, 12, 2100
FILE_COUNT = QUERY_COUNT * DAY_COUNT
PEER_DELAY_SECONDS = 0.025
PLAN = 'privacy_unit = "contract_id"\n' + "".join(
    VECTOR_QUERY.format(name=f"update-{index}", dimension=DIMENSION) for index in range(QUERY_COUNT)
)


def count_files(cluster, name):
    file_count = 0
    for path in Path(cluster.nodes[name]["data_dir"]).glob("payloads*/*"):
        with suppress(FileNotFoundError):
            file_count += not path.suffix and path.stat().st_size == 8 * DIMENSION
    return file_count


def empty_disks(cluster, *names):
    cluster.kill_nodes(*names, is_reboot=True)
    cluster.replace_disks(*names)
    cluster.start_nodes(*names)


def delay_peer_links(cluster):
    ports = {name: get_port(cluster.nodes[name]["url"]) + 1 for name in GATES}
    cluster.relays = {name: DelayRelay(HOST, port, PEER_DELAY_SECONDS) for name, port in ports.items()}
    for name in GATES:
        text = (path := Path(cluster.nodes[name]["config_file"])).read_text()
        for peer in set(GATES) - {name}:
            text = text.replace(f'"{HOST}:{ports[peer]}"', f'"{HOST}:{cluster.relays[peer].port}"')
        path.write_text(text)
    cluster.restart_nodes(*GATES)


def remove_vendor_payloads(cluster):
    if "erase" in sys.argv[1:]:
        require_exit_code(cluster.run_as("owner", "policy", "erase", "--to", get_date(0), "--yes"))
    else:
        cluster.configure_shard("payload_retention_days = 1")
        require_exit_code(cluster.run_operator("model", "merge", "--label", "first"))
        cluster.set_day(3)
    is_removed = wait_until(lambda: not any(count_files(cluster, name) for name in SHARDS), 60)
    require_condition(is_removed, "the shard has removed the payloads")


def check_scenario():
    with start_shard_cluster(dimension=DIMENSION, plan_text=PLAN) as cluster:
        for _ in range(DAY_COUNT):
            require_exit_code(cluster.release_window())
        if not IS_CONTROL:
            empty_disks(cluster, *GATES)
            require_exit_code(cluster.run_as("owner", "gate", "recover", "--timeout", 120))
        is_complete = wait_until(lambda: all(count_files(cluster, name) == FILE_COUNT for name in GATES), 60)
        require_condition(is_complete, f"each gate replica has {FILE_COUNT} files")
        remove_vendor_payloads(cluster)
        delay_peer_links(cluster)

        for name in GATES:
            wait_until_ready(cluster, GATES)
            require_exit_code(run_cli("node", "check-stop", "--config", cluster.nodes[name]["config_file"]))
            counts = [count_files(cluster, each) for each in GATES]
            print(f"{name} may stop; the replicas have {counts} files", flush=True)
            empty_disks(cluster, name)

        def is_settled():
            return all(cluster.read_metric(name, "log_missing_payloads") == 0 for name in GATES)

        wait_until_ready(cluster, GATES)
        wait_until(lambda: any(cluster.list_log_messages(name, "is lost") for name in GATES), 15)
        wait_until(is_settled, 60)
        report = cluster.run_as("auditor", "audit")
        print(json.dumps([each for each in report["warnings"] if each["check"] == "payload-lost"])[:400])
        counts = [count_files(cluster, name) for name in GATES]
        return max(counts) == FILE_COUNT, f"the gate has {FILE_COUNT} files", f"its replicas have {counts}"


run_scenario(check_scenario)
