"""`fleet status --window SUNDAY` reports no unknown base version, although the next merge excludes that
window's update.

Trigger: a plan with a weekly update and a daily count. The site's Sunday names a base version that does
not exist, and its Monday is released before the vendor looks. The report says `delivered` with an empty
list and no warning. The merge then excludes the week's update for good.
Cause: `_fetch_base_versions` in aggregator/fleet.py reads only the mirror's newest run, whatever
`--window` is. With `control`, Monday is not released.
"""

from models_support import (
    IS_CONTROL,
    build_count_query,
    build_rows,
    build_update_query,
    format_plan,
    require_condition,
    require_exit_code,
    run_scenario,
    start_model_cluster,
)

SUNDAY, MONDAY = "2027-02-14", "2027-02-15"


def check_scenario():
    plan_text = format_plan(
        build_count_query("tasks", clip_norm=4.0),
        build_count_query(cadence="week"),
        build_update_query(cadence="week", denominator="contracts"),
    )
    with start_model_cluster(plan_text) as cluster:
        require_exit_code(cluster.run_operator("model", "init", "--plan", cluster.plan_file))
        rows = build_rows(20, update=[0.1] * 4)
        require_exit_code(cluster.release_rows(rows, SUNDAY, "--base-version", 9))
        if not IS_CONTROL:
            require_exit_code(cluster.release_rows(rows, MONDAY, "--base-version", 1))
        (status,) = require_exit_code(cluster.run_operator("fleet", "status", "--window", SUNDAY))["sites"]
        preview = require_exit_code(cluster.run_operator("model", "merge", "--label", "week-1", "--dry-run"))
        require_condition(preview["exclusion_counts"] == {"stale": 1}, "a merge would exclude the update")
    return (
        status["unknown_base_versions"] == [9],
        f"unknown_base_versions is [9] for {SUNDAY}",
        f"{status['unknown_base_versions']}, with the state {status['state']!r}",
    )


run_scenario(check_scenario)
