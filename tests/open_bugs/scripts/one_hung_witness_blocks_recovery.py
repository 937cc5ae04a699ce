"""One unresponsive witness of four makes the first `gate recover` time out, and its message names only
the gate's replicas.

Trigger: the gate is restored from a backup that has a release without a receipt, and a successor is
needed. One witness accepts connections and does not answer. The other three, which are a quorum, and the
shard are healthy.
Cause: `Refiller.fetch_cosigned_trees` (signedlog/refill.py) waits for every witness.
`CallSchedule.record_progress` (transport/call_schedule.py) counts an accepted connection as a live server,
so the call lasts `MAX_CALL_SECONDS`, which equals the command's default timeout. Each run makes that call
again, through `commit_proven_sizes`. With `control`, that witness is killed, so its connections are
refused.
"""

import signal

from recovery_support import (
    GATES,
    IS_CONTROL,
    describe_attempts,
    get_release,
    repeat_recovery,
    require_condition,
    require_exit_code,
    run_scenario,
)


def check_scenario(fleet):
    fleet.create_vendor()
    fleet.add_site()
    shard, witness = fleet.list_nodes("vendor/shard-*"), "vendor/witness-0"
    require_exit_code(fleet.release_window())
    fleet.kill_nodes(*shard)
    status = get_release(fleet.release_window(timeout_seconds=5)).get("status")
    require_condition(
        status == "logged", f"the release is logged without a receipt, and its status is {status}"
    )
    fleet.back_up_nodes("backup", *GATES)
    require_exit_code(fleet.run_as("owner", "policy", "set-budget", "--epsilon", 4))
    fleet.kill_nodes(*GATES)
    fleet.start_nodes(*shard)

    if IS_CONTROL:
        fleet.kill_nodes(witness)
    else:
        fleet.processes[witness].send_signal(signal.SIGSTOP)
    fleet.restore_nodes("backup", *GATES)
    results = repeat_recovery(fleet)
    names_witness = fleet.read_node_config(witness)["listen"] in str(results[0].get("error"))
    expected = "exit code 0 of the first run, or a message that names the unresponsive witness"
    return results[0]["exit_code"] == 0 or names_witness, expected, describe_attempts(results)


run_scenario(check_scenario)
