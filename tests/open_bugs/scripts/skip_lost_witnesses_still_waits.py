"""`gate recover --skip-lost-witnesses` times out in every run if the lost witnesses' addresses accept
connections.

Trigger: the gate is restored from a backup, and its shard has every entry. Two of four witnesses accept
connections and do not answer, as a hung machine does.
Cause: `recover_from_chain` (gate/recovery.py) asks the witnesses at least four times in sequence, also
with that option. Each call lasts `MAX_CALL_SECONDS`, which equals the command's default timeout, and a new
run starts from the first call. The message names only the gate's replicas, and the override is refused
until the refill. With `control`, those witnesses are killed, so their connections are refused.
"""

import signal

from recovery_support import (
    GATES,
    IS_CONTROL,
    describe_attempts,
    print_result,
    repeat_recovery,
    require_exit_code,
    run_scenario,
)


def check_scenario(fleet):
    fleet.create_vendor(witness_group_count=2)
    fleet.add_site()
    require_exit_code(fleet.run_as("owner", "roster", "set-witnesses", fleet.write_witness_file(1)))
    fleet.back_up_nodes("backup", *GATES)
    require_exit_code(fleet.release_window())

    for node in ("vendor/witness-4", "vendor/witness-5"):
        if IS_CONTROL:
            fleet.kill_nodes(node)
        else:
            fleet.processes[node].send_signal(signal.SIGSTOP)
    fleet.restore_nodes("backup", *GATES)
    results = repeat_recovery(fleet, "--skip-lost-witnesses", attempt_count=3)
    is_finished = "did not complete" not in str(results[-1].get("error"))
    if not is_finished:
        arguments = "roster", "set-witnesses", fleet.write_witness_file(0), "--override", "--timeout", 20
        print_result("override", fleet.run_as("owner", *arguments))
    return (
        is_finished,
        "one of three runs ends with a result, or asks for the override",
        describe_attempts(results),
    )


run_scenario(check_scenario)
