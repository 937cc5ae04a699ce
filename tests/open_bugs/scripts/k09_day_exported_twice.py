"""A day that is exported twice is summed twice.

Trigger (an exporter's retry under new file names): the same 200 rows in another order, or 25
byte-identical pairs of parts with 8 units each.
Expected: each day counts 200 tasks, or is held back. With `control`, each day is exported once.
"""

from scheduler_support import (
    COUNT_AND_SUM_PLAN,
    IS_CONTROL,
    LOW_NOISE_OPTIONS,
    Schedule,
    approve_plan,
    create_rows,
    format_csv,
    require_condition,
    run_scenario,
)
from support import start_cluster


def check_days():
    rows, run_indexes = create_rows(200), range(1 if IS_CONTROL else 2)
    cases = {
        "reordered": {f"run{run}-part0.csv": format_csv(rows[:: -1 if run else 1]) for run in run_indexes},
        "equal small parts": {
            f"run{run}-part{start}.csv": format_csv(rows[start : start + 8])
            for run in run_indexes
            for start in range(0, 200, 8)
        },
    }
    with start_cluster(*LOW_NOISE_OPTIONS) as cluster:
        approve_plan(cluster, COUNT_AND_SUM_PLAN)
        schedule, last_window = Schedule(cluster), cluster.allocate_window()
        schedule.write_day(last_window, {"part-0.csv": format_csv(rows)})
        windows = {name: cluster.allocate_window() for name in cases}
        for name, files in cases.items():
            schedule.write_day(windows[name], files)
        with schedule.run_releaser():
            require_condition(
                schedule.wait_for_message(f"{last_window} is logged"), "a valid day was not sent"
            )
        counts = {
            name: schedule.fetch_released_values(window).get("tasks") for name, window in windows.items()
        }
        print("warnings:", {name: schedule.list_warnings(window) for name, window in windows.items()})
    return all(count in (None, 200) for count in counts.values()), "200 tasks or no release", counts


run_scenario(check_days)
