"""OutcomeWriter confirms rows that all contradict its declared tensors, and `releaser serve` charges the day for noise.

Promise (docs/adapters.md): a write in which no row has the declared names and shapes raises InputError.
Trigger: each tensor is a flat Python list, as from `flatten().tolist()`. The same values as a NumPy array are refused.
Variants: `transposed` has nested lists of the transposed shape, `short` one flat list of another length, and `column` the right
tensors under another column name than the declared one. `control` has nested lists of the declared shape.
Cause: `_has_other_shape` (releaser/parts/table_schemas.py) compares only values with a `shape` attribute, and
`refuse_unreadable_columns` checks only the columns of the first row, not the declared ones. The declaration then lets the
scheduler send the day.
"""

import sys

import numpy as np
import safetensors.numpy
from known_support import (
    IS_CONTROL,
    get_window,
    require_condition,
    require_exit_code,
    run_scenario,
    run_scheduler,
    start_site,
)

from egressgate.errors import InputError
from egressgate.releaser import OutcomeWriter

ROW_COUNT, MATRIX = 100, np.ones((2, 3))
CELLS_BY_VARIANT = {
    "control": {"gradient": {"a": MATRIX.tolist()}},
    "flat": {"gradient": {"a": MATRIX.flatten().tolist()}},
    "transposed": {"gradient": {"a": MATRIX.T.tolist()}},
    "short": {"gradient": [1.0] * 5},
    "column": {"gradients": {"a": MATRIX}},
}
PLAN = """privacy_unit = "contract_id"
[[query]]
name = "adapter"
kind = "vector_sum"
column = "gradient"
table = "gradients"
tensors = { "a" = [2, 3] }
clip_norm = 4.0
"""


def check_scenario():
    expected = f"InputError, a day that is held back, or a released total of {ROW_COUNT}"
    cells = CELLS_BY_VARIANT["control" if IS_CONTROL else (sys.argv[1:] or ["flat"])[0]]
    with start_site(PLAN) as cluster:
        tables = {"gradients": {"gradient": {"a": MATRIX.shape}}}
        writer = OutcomeWriter(cluster.outcomes, get_window(2), tables=tables)
        rows = [{"contract_id": f"c{index}"} | cells for index in range(ROW_COUNT)]
        try:
            writer.write_rows(rows, table_name="gradients")
        except InputError as error:
            return not IS_CONTROL, expected, repr(error)
        writer.mark_complete()
        messages = run_scheduler(cluster)
        if not (releases := cluster.run_as("auditor", "audit")["releases"]):
            require_condition(any("held back" in each for each in messages), f"the day is read: {messages}")
            return not IS_CONTROL, expected, messages
        values_file = cluster.root / "values.safetensors"
        require_exit_code(
            cluster.run_as("auditor", "audit", "show", releases[0]["index"], "--tensors", values_file)
        )
        total = round(max(float(each.max()) for each in safetensors.numpy.load_file(values_file).values()))
        return abs(total - ROW_COUNT) <= 1, expected, f"{total}, with {messages}"


run_scenario(check_scenario)
