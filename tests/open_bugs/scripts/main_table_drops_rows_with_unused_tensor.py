"""In the main table, `write_rows` confirms declared rows with one None tensor, and the day is charged for noise.

Promise (docs/adapters.md): a declared tensor that is None is zero, and a write in which no row has the declared names and
shapes raises InputError. The write does neither.
Trigger: `tables={None: ...}`, and one parameter whose gradient is None in every row. `control` uses a named table.
Cause: `refuse_unreadable_columns` accepts a None tensor in any table, but `_publish_rows` (releaser/writer.py) stores zeros
for it only in a named table. The declaration then lets `releaser serve` send the day.
"""

import datetime

import numpy as np
import safetensors.numpy
from scheduler_support import (
    IS_CONTROL,
    LOW_NOISE_OPTIONS,
    Schedule,
    approve_plan,
    get_real_clock_options,
    get_real_window,
    require_condition,
    require_success,
    run_scenario,
)
from support import start_cluster, wait_until

from egressgate.errors import InputError
from egressgate.releaser import OutcomeWriter

ROW_COUNT, TABLE_NAME = 100, "gradients" if IS_CONTROL else None
PLAN = """privacy_unit = "contract_id"
[[query]]
name = "adapter"
kind = "vector_sum"
column = "gradient"
tensors = { "a" = [2], "b" = [2] }
clip_norm = 2.0
""" + (f'table = "{TABLE_NAME}"\n' if TABLE_NAME else "")


def check_scenario():
    expected = f"InputError, or a released total of {ROW_COUNT}"
    with start_cluster(*LOW_NOISE_OPTIONS, *get_real_clock_options()) as cluster:
        approve_plan(cluster, PLAN)
        schedule, window = Schedule(cluster), datetime.date.fromisoformat(get_real_window(2))
        writer = OutcomeWriter(
            schedule.directory, window, tables={TABLE_NAME: {"gradient": {"a": (2,), "b": (2,)}}}
        )
        rows = [
            {"contract_id": f"c{index}", "gradient": {"a": np.ones(2), "b": None}}
            for index in range(ROW_COUNT)
        ]
        try:
            writer.write_rows(rows, table_name=TABLE_NAME)
        except InputError as error:
            return True, expected, repr(error)
        writer.mark_complete()
        with schedule.run_releaser():
            releases = wait_until(lambda: cluster.run_as("auditor", "audit").get("releases"), 300)
        require_condition(releases, f"the scheduler sends the day: {schedule.list_warnings(window)}")
        values_file = cluster.root / "values.safetensors"
        require_success(
            cluster.run_as("auditor", "audit", "show", releases[0]["index"], "--tensors", values_file)
        )
        total = round(max(float(each.max()) for each in safetensors.numpy.load_file(values_file).values()))
        return abs(total - ROW_COUNT) <= 1, expected, f"{total}, with {schedule.list_warnings(window)}"


run_scenario(check_scenario)
