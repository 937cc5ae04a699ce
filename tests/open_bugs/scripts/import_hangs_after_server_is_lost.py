"""`outcomes import --sql` does not end if the server becomes unreachable after the connection is open.

Trigger: all packets to and from the server's port are dropped while the import waits for its rows, as when
the server's machine loses power. The script waits 180 s. In `control`, the packets are dropped before the
import starts. It needs `unshare` and `tc`.
Cause: `open_snapshot` in releaser/importing/postgresql.py sets only PGCONNECT_TIMEOUT. libpq's keepalives
default to the kernel's, whose first probe follows after two hours.
"""

import subprocess
import tempfile
import time
from urllib.parse import urlsplit

import support
from known_support import (
    IS_CONTROL,
    enter_network_namespace,
    execute_statements,
    run_postgres_server,
    run_scenario,
)

TIMEOUT_SECONDS = 180


def drop_packets(port):
    commands = [
        "qdisc add dev lo root handle 1: htb",
        "class add dev lo parent 1: classid 1:1 htb rate 1mbit",
        "qdisc add dev lo parent 1:1 pfifo limit 0",
    ]
    commands += [
        f"filter add dev lo parent 1: protocol ip u32 match ip {each} {port} 0xffff flowid 1:1"
        for each in ("sport", "dport")
    ]
    for command in commands:
        subprocess.run(["tc", *command.split()], check=True)


def check_scenario():
    enter_network_namespace()
    with run_postgres_server() as uri, tempfile.TemporaryDirectory() as name:
        execute_statements(
            uri, "CREATE VIEW tasks AS SELECT date '2026-12-10' AS day, 1 AS contract_id FROM pg_sleep(15)"
        )
        if IS_CONTROL:
            drop_packets(urlsplit(uri).port)
        options = "--table", "tasks", "--window", "2026-12-10", "--window-column", "day", "--output", name
        with subprocess.Popen([support.EXECUTABLE, "outcomes", "import", "--sql", uri, *options]) as process:
            if not IS_CONTROL:
                time.sleep(8)
                drop_packets(urlsplit(uri).port)
            support.wait_until(lambda: process.poll() is not None, TIMEOUT_SECONDS)
            exit_code = process.poll()
            process.kill()
    return (
        exit_code == 75,
        f"exit code 75 within {TIMEOUT_SECONDS} s",
        "it still runs" if exit_code is None else f"exit code {exit_code}",
    )


run_scenario(check_scenario)
