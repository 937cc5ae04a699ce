"""A client without any credential keeps a destroyed witness's old copy running, although that copy reaches
all its peers.

Trigger: the new copy has given its peers its fencing tokens. A client posts 256 random tokens to each
peer's open `/v1/fencing-tokens`, 20 times a second. The old copy then starts. With `control`, no tokens
are posted.
Cause: witness/fencing.py, `_handle_exchange`, keeps only the newest 256 unauthenticated tokens.
"""

import os
import subprocess
import threading
import time

from access_support import (
    IS_CONTROL,
    call_node,
    call_until_answered,
    copy_path,
    find_free_port,
    get_vendor_directory,
    open_connection,
    prepend_setting,
    read_site_chain,
    require_condition,
    require_exit_code,
    run_scenario,
    send_request,
)
from support import EXECUTABLE, HOST, WITNESSES, start_cluster, wait_until

from egressgate.tlog.keys import KeyType, generate_signing_key

NAME, PEERS = WITNESSES[3], WITNESSES[:3]


def post_random_tokens(cluster, stop_event):
    connections = [open_connection(cluster, name) for name in PEERS]
    while not stop_event.wait(0.05):
        for connection in connections:
            send_request(connection, "/v1/fencing-tokens", {"tokens": [os.urandom(32) for _ in range(256)]})


def start_witness(cluster, directory, label):
    prepend_setting(
        directory / "node.toml", f'runtime_directory = "{cluster.nodes[NAME]["runtime_dir"]}/{label}"'
    )
    with (cluster.root / f"{label}.log").open("w") as log_file:
        return subprocess.Popen(
            [EXECUTABLE, "witness", "serve", "--config", directory / "node.toml"],
            stdout=log_file,
            stderr=log_file,
        )


def check_scenario():
    with start_cluster() as cluster:
        require_exit_code(cluster.release_window())
        origin, directory = read_site_chain(cluster).enrolment.origin, get_vendor_directory(cluster) / NAME
        cluster.kill_nodes(NAME)
        old_directory = copy_path(cluster, directory, "old-copy")
        options = "--disk-destroyed", "--allow-direct-sites"
        require_exit_code(
            cluster.run_as("operator", "node", "move", NAME, f"{HOST}:{find_free_port()}", *options)
        )
        stop_event, processes = (
            threading.Event(),
            [start_witness(cluster, copy_path(cluster, directory, "new-copy"), "new")],
        )
        try:
            has_tokens = wait_until(
                lambda: all(
                    call_node(cluster, name, "/v1/fencing-tokens", {"tokens": []}).body["tokens"]
                    for name in PEERS
                )
            )
            require_condition(has_tokens, "every peer has the new copy's tokens")
            time.sleep(8)
            if not IS_CONTROL:
                threading.Thread(target=post_random_tokens, args=(cluster, stop_event), daemon=True).start()
                time.sleep(0.5)
            processes.append(start_witness(cluster, old_directory, "old"))
            if wait_until(lambda: processes[1].poll() is not None, 20):
                require_condition(
                    "was replaced" in (cluster.root / "old.log").read_text(),
                    "the old copy exits because it is fenced",
                )
                return True, "the old copy exits", "it exits"
            signer = generate_signing_key("reader", KeyType.ED25519), f"vendor.example/{NAME}"
            report = call_until_answered(cluster, NAME, "/v1/report", {"origin": origin}, signer=signer)
            is_cosigning = (
                report.status == 200 and f"vendor.example/{NAME} ".encode() in report.body["checkpoint"]
            )
            return (
                False,
                "the old copy exits",
                f"it runs after 20 s, and {'cosigns' if is_cosigning else 'does not cosign'}",
            )
        finally:
            stop_event.set()
            for process in processes:
                process.kill()
                process.wait()


run_scenario(check_scenario)
