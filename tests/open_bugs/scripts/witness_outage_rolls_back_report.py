"""During a witness outage, an audit's "witnessed up to" time goes back to the last entry, and its overdue
warnings vanish.

Trigger: a site logs nothing for ten days, and a `proven` audit is complete up to the tenth. Two witnesses
then stop, and the same auditor runs again. With `control`, the witnesses keep running.
Cause: audit/sources/follower.py, `LogFollower.add_cosignature`, keeps renewed cosignatures in memory only.
The state directory has the checkpoint as it was first read, and `undelivered`, `erasure-overdue` and
`vendor_copy` all derive from its time.
"""

from audits_support import IS_CONTROL, release_window, require_exit_code, run_audit, run_scenario, set_clock
from support import WITNESSES, start_cluster

FIELDS = ("witnessed_at", "model_witnessed_at")


def check_scenario():
    with start_cluster() as cluster:
        release_window(cluster)
        require_exit_code(run_audit(cluster))
        set_clock(cluster, "2027-03-02T12:00:00Z")
        earlier = require_exit_code(run_audit(cluster))
        if not IS_CONTROL:
            cluster.kill_nodes(*WITNESSES[:2])
        later = require_exit_code(run_audit(cluster), 0, 75)
        expected, actual = ([report[name] for name in FIELDS] for report in (earlier, later))
        return (
            all(new >= old for old, new in zip(expected, actual, strict=False)),
            f"{FIELDS} of at least {expected}",
            f"{actual}, {later['verdict']}",
        )


run_scenario(check_scenario)
