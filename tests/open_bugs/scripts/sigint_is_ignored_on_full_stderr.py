"""A command ignores SIGINT, also a second one, while stderr is a full pipe, as with `2>&1 | less`.

Trigger: `release` waits for a gate that is down, and nobody reads its stderr. In `control`, the pipe has
space.
Cause: `_report_signal` in cli/main.py writes its message with a blocking call, and the next
KeyboardInterrupt makes `_run_and_report_errors` write it again.
"""

import os
import signal
import subprocess
import time
from contextlib import suppress

from known_support import IS_CONTROL, get_window, run_scenario
from support import EXECUTABLE, GATES, start_cluster, wait_until


def check_scenario():
    _, write_descriptor = os.pipe()
    os.set_blocking(write_descriptor, False)
    with suppress(BlockingIOError):
        while not IS_CONTROL:
            os.write(write_descriptor, bytes(4096))
    os.set_blocking(write_descriptor, True)
    with start_cluster() as cluster:
        cluster.kill_nodes(*GATES)
        command = [
            EXECUTABLE,
            "release",
            cluster.outcomes,
            "--window",
            str(get_window(1)),
            "--config",
            cluster.get_config("releaser"),
        ]
        with subprocess.Popen(command, stdout=write_descriptor, stderr=write_descriptor) as process:
            time.sleep(4)
            for _ in range(2):
                process.send_signal(signal.SIGINT)
                wait_until(lambda: process.poll() is not None, 10)
            exit_code = process.poll()
            process.kill()
    return (
        exit_code is not None,
        "the command ends",
        "it still runs" if exit_code is None else f"exit code {exit_code}",
    )


run_scenario(check_scenario)
