"""`releaser serve` spends a day's only release on totals that `release` refuses.

Trigger (plain use, with a faulty export): in every row of a day, the JSON key is missing, the value is
unreadable, the value is `1,234.5`, or the unit is spelt both `C0017` and `c0017`.
Expected: each day has its true totals, or is held back. With `control`, all days are valid.
"""

import json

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
    rows = create_rows(100, 1234.5)
    valid_files = {"part-0.csv": format_csv(rows)}
    cases = {
        "missing key": {
            "part-0.jsonl": "".join(
                json.dumps({"contract_id": unit, "amount_eur": amount}) + "\n" for unit, amount in rows
            )
        },
        "no readable value": {"part-0.csv": format_csv(create_rows(100, "Decimal<1234.5>"))},
        "digit grouping": {"part-0.csv": format_csv(create_rows(100, '"1,234.5"'))},
        "letter case": {"part-0.csv": format_csv(rows + [(unit.upper(), 0) for unit, _ in rows])},
    }
    with start_cluster(*LOW_NOISE_OPTIONS) as cluster:
        approve_plan(cluster, COUNT_AND_SUM_PLAN)
        schedule, last_window = Schedule(cluster), cluster.allocate_window()
        schedule.write_day(last_window, valid_files)
        windows = {name: cluster.allocate_window() for name in cases}
        for name, files in cases.items():
            directory = schedule.write_day(windows[name], valid_files if IS_CONTROL else files)
            print(
                f"{name}: `release --dry-run` exits with",
                cluster.run_as("releaser", "release", directory, "--window", windows[name], "--dry-run")[
                    "exit_code"
                ],
            )
        with schedule.run_releaser():
            require_condition(
                schedule.wait_for_message(f"{last_window} is logged"), "a valid day was not sent"
            )
        amounts = {
            name: schedule.fetch_released_values(window).get("amount") for name, window in windows.items()
        }
        print(
            "warning counts:", {name: len(schedule.list_warnings(window)) for name, window in windows.items()}
        )
    return (
        all(amount is None or abs(amount - 123450) < 1000 for amount in amounts.values()),
        "an amount of 123450 or no release",
        amounts,
    )


run_scenario(check_days)
