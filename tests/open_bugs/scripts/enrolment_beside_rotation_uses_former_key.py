"""`vendor enrol` beside `vendor rotate-key` succeeds with an enrolment that every service refuses, and a
repeat returns the same one.

Trigger: both commands run at once. The vendor has a second witness group that is slow to answer, so the
enrolment waits between its two uses of the directory's lock. With `control`, the rotation ends before the
enrolment starts.
Cause: provision/vendor.py, `enrol_sites`, loads `operator.toml` and the vendor key before `hold_lock`, so
it signs with the former key after the rotation has fixed `earlier_enrolments`.
"""

import json
import signal
import socket
import subprocess
import time

from access_support import (
    IS_CONTROL,
    call_until_answered,
    find_free_port,
    initialize_site,
    print_result,
    read_toml,
    require_exit_code,
    run_scenario,
    send_signal,
)
from support import EXECUTABLE, HOST, SHARDS, WITNESSES, run_cli, start_cluster


def start_command(cluster, *arguments):
    command = [EXECUTABLE, *map(str, arguments), "--json", "--config", cluster.get_config("operator")]
    return subprocess.Popen(command, stdout=subprocess.PIPE, text=True)


def wait_for_result(process):
    return json.loads(process.communicate()[0]) | {"exit_code": process.returncode}


def check_scenario():
    with start_cluster() as cluster:
        require_exit_code(cluster.release_window())
        ports = [find_free_port() for _ in range(4)]
        require_exit_code(
            cluster.run_as(
                "operator", "vendor", "add-witness-group", ",".join(f"{HOST}:{port}" for port in ports)
            )
        )
        site_directory, response_file = initialize_site(cluster, "acme"), cluster.root / "response.txt"
        enrol_arguments = (
            "vendor",
            "enrol",
            site_directory / "enrolment-request.json",
            "--output",
            response_file,
        )
        if IS_CONTROL:
            require_exit_code(cluster.run_as("operator", "vendor", "rotate-key"))
            require_exit_code(cluster.run_as("operator", *enrol_arguments))
        else:
            with socket.create_server(
                (HOST, ports[0])
            ) as listener:  # A witness that accepts, and answers late.
                listener.settimeout(30)
                enrolment = start_command(cluster, *enrol_arguments)
                connection, _ = listener.accept()
                send_signal(
                    cluster, signal.SIGSTOP, *SHARDS
                )  # The rotation holds the lock while it waits for the shard.
                rotation = start_command(cluster, "vendor", "rotate-key")
                time.sleep(1.5)
                connection.close()
            time.sleep(1.5)
            send_signal(cluster, signal.SIGCONT, *SHARDS)
            require_exit_code(wait_for_result(rotation))
            print("vendor enrol exits with", wait_for_result(enrolment)["exit_code"])
            require_exit_code(
                print_result("vendor enrol, repeated", cluster.run_as("operator", *enrol_arguments))
            )

        vendor_key = read_toml(cluster.get_config("operator"))["vendor_key"]
        require_exit_code(
            run_cli("site", "join", response_file, "--dir", site_directory, "--vendor-key", vendor_key)
        )
        notes = json.loads((site_directory / "gate-0/bootstrap.json").read_text())["roster_notes"]
        reply = call_until_answered(cluster, WITNESSES[0], "/v1/add-roster", {"roster_notes": notes})
        return reply.status == 200, "a witness admits the enrolled site", str(reply)


run_scenario(check_scenario)
