"""A leader with a slow disk is not replaced while it stores a payload file, so the release waits for that
disk.

Trigger: every `fsync` and `fdatasync` of the gate's leader takes 45 s, as on a stalled network volume. The
other two replicas are healthy. Then a release with a payload file (24,000 bytes) arrives. A preloaded
library injects the delay; it needs a C compiler.
Cause: `LeaderFaultDetector._is_own_sync_slow` (raft/detectors.py) compares only the syncs of Raft entries.
`Sequencer._store_file` (gate/sequencer.py) syncs the file and its directory before it proposes an entry,
so no entry is pending, the leader answers every probe, and nothing starts an election. It holds the append
lock meanwhile.
Expected: the release is delivered within its default timeout of 60 s. With `control`, the release has no
file.
"""

import os
import subprocess

from payloads_support import (
    IS_CONTROL,
    list_statuses,
    release_queries,
    require_condition,
    require_exit_code,
    run_scenario,
    start_vector_cluster,
    wait_until_ready,
)
from support import GATES

SYNC_DELAY_SECONDS = 45
LIBRARY_SOURCE = """
#define _GNU_SOURCE
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

static void delay_sync(void) {
    const char *flag_file = getenv("SLOW_DISK_FLAG_FILE");
    for (int count = 0; count < 10 * SYNC_DELAY_SECONDS && flag_file && !access(flag_file, F_OK); count++) usleep(100000);
}

int fsync(int descriptor) { delay_sync(); return syscall(SYS_fsync, descriptor); }
int fdatasync(int descriptor) { delay_sync(); return syscall(SYS_fdatasync, descriptor); }
"""


def restart_gates_with_library(cluster):
    """Return the file whose existence slows the disk, by replica."""
    library_file = cluster.root / "slow_disk.so"
    command = [
        "cc",
        "-shared",
        "-fPIC",
        f"-DSYNC_DELAY_SECONDS={SYNC_DELAY_SECONDS}",
        "-o",
        library_file,
        "-x",
        "c",
        "-",
    ]
    subprocess.run(command, input=LIBRARY_SOURCE, text=True, check=True)
    flag_files = {name: cluster.root / f"{name}-is-slow" for name in GATES}
    cluster.kill_nodes(*GATES)
    for name, flag_file in flag_files.items():
        os.environ.update(LD_PRELOAD=str(library_file), SLOW_DISK_FLAG_FILE=str(flag_file))
        result = cluster.start_nodes(name)
        del os.environ["LD_PRELOAD"], os.environ["SLOW_DISK_FLAG_FILE"]
        require_exit_code(result)
    wait_until_ready(cluster, GATES)
    return flag_files


def check_scenario():
    with start_vector_cluster(dimension=3000) as cluster:
        flag_files = restart_gates_with_library(cluster)
        require_exit_code(release_queries(cluster, "tasks", "update"))
        leader = require_condition(cluster.find_leader(), "the gate has a leader")
        flag_files[leader].touch()
        result = release_queries(cluster, "tasks" if IS_CONTROL else "update")
        is_still_leader = bool(cluster.read_metric(leader, "raft_is_leader"))
        flag_files[leader].unlink()
        statuses = list_statuses(result)
        return (
            statuses == ["delivered"] and result["seconds"] < SYNC_DELAY_SECONDS,
            f"another replica delivers the release, in less than one sync of {SYNC_DELAY_SECONDS} s",
            f"{statuses} after {result['seconds']} s; the slow replica still leads: {is_still_leader}",
        )


run_scenario(check_scenario)
