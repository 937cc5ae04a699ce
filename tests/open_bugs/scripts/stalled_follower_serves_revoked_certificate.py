"""A follower whose disk hangs serves a revoked certificate for as long as it hangs, although its peers,
the witnesses and the shard answer.

Trigger: an audit has run. One follower's syncs then block, and the auditor's certificate is revoked. The
old certificate reads that follower's log and send journal 20 s later. With `control`, the syncs do not
block.
Cause: gate/missed_rosters.py, `request_check`, takes a follower for current if one earlier check succeeded
and it knows a leader. It does not compare its applied index with the leader's commit index.
"""

import os
import subprocess
import time

from access_support import (
    IS_CONTROL,
    call_until_answered,
    copy_path,
    get_site_directory,
    require_condition,
    require_exit_code,
    run_scenario,
)
from support import GATES, start_cluster

LIBRARY_SOURCE = """
#define _GNU_SOURCE
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>
static void wait_for_disk(void) { while (access(getenv("STALL_FILE"), F_OK) == 0) usleep(20000); }
int fsync(int descriptor) { wait_for_disk(); return syscall(SYS_fsync, descriptor); }
int fdatasync(int descriptor) { wait_for_disk(); return syscall(SYS_fdatasync, descriptor); }
"""


def check_scenario():
    with start_cluster() as cluster:
        library_file, stall_file, leader = (
            cluster.root / "stall.so",
            cluster.root / "stall",
            cluster.find_leader(),
        )
        subprocess.run(
            ["cc", "-shared", "-fPIC", "-x", "c", "-o", library_file, "-"],
            input=LIBRARY_SOURCE.encode(),
            check=True,
        )
        cluster.kill_nodes(follower := next(name for name in GATES if name != leader))
        os.environ |= {"LD_PRELOAD": str(library_file), "STALL_FILE": str(stall_file)}
        cluster.start_nodes(follower)
        del os.environ["LD_PRELOAD"]
        require_exit_code(cluster.release_window())
        require_exit_code(cluster.run_as("auditor", "audit"))
        revoked_tls = copy_path(cluster, get_site_directory(cluster) / "auditor/tls", "revoked-tls")
        messages = {"/v1/leaves": {"generation": 0, "start": 0, "end": 100}, "/v1/journal": {"offset": 0}}
        reply = call_until_answered(
            cluster, follower, "/v1/leaves", messages["/v1/leaves"], tls_directory=revoked_tls
        )
        require_condition(
            reply.status == 200 and cluster.find_leader() != follower,
            f"the follower serves the auditor: {reply}",
        )
        try:
            if not IS_CONTROL:
                stall_file.touch()
            require_exit_code(cluster.release_window())
            require_exit_code(cluster.run_as("owner", "roster", "revoke-certificate", "auditor"))
            time.sleep(20)
            statuses = {
                path: call_until_answered(
                    cluster, follower, path, message, tls_directory=revoked_tls, retry_seconds=3
                ).status
                for path, message in messages.items()
            }
            print("ready:", cluster.read_metric(follower, "ready"))
        finally:
            stall_file.unlink(missing_ok=True)
        return 200 not in statuses.values(), "the revoked certificate is refused", f"statuses {statuses}"


run_scenario(check_scenario)
