"""A unit that is a list of timestamps counts twice if one part comes through pandas, and a long list is dropped.

Promise (docs/outcome-files.md): each unit has one text, a timestamp's text is in UTC, and removing one unit moves a total by
at most `clip_norm`.
Trigger: `write_table` gets one Arrow table and its `to_pandas()`, whose lists hold the same UTC instants without a zone. As a
whole unit, the two forms have one text. `control` passes the Arrow table twice.
Cause: `_format_json` (releaser/sums/cell_text.py) keeps the text of `format_cell`, with its "+00:00" or midnight, for a scalar
inside a list or an object. Only a top-level scalar is then made canonical.
Variant `long`: in a named table, a unit that is a list of over 64 numbers is confirmed and then read as null, because
`_extract_vector_columns` (releaser/parts/tensor_columns.py) and `_extract_vector_cells` (tensor_cells.py) store it as a vector.
"""

import datetime
import sys

import pyarrow as pa
from known_support import COUNT_PLAN, IS_CONTROL, get_window, release_day, run_scenario, start_site

from egressgate.errors import InputError
from egressgate.releaser import OutcomeWriter

UNIT_COUNT, IS_LONG = 100, "long" in sys.argv[1:]


def build_units():
    if IS_LONG:
        return pa.array([[index] * (64 if IS_CONTROL else 65) for index in range(UNIT_COUNT)])
    start = datetime.datetime(2027, 1, 1, 5)
    units = [[start, start + datetime.timedelta(minutes=index)] for index in range(UNIT_COUNT)]
    return pa.array(units, pa.list_(pa.timestamp("us", "UTC")))


def check_scenario():
    expected = f"a refusal, or a count of {UNIT_COUNT}"
    with start_site(COUNT_PLAN.format(clip_norm=1.0) + 'table = "tasks"\n') as cluster:
        writer = OutcomeWriter(cluster.outcomes, window := get_window(1))
        first, second = (
            pa.table({"contract_id": build_units(), "shift": [shift] * UNIT_COUNT}) for shift in (1, 2)
        )
        try:
            writer.write_table(first, table_name="tasks")
            writer.write_table(second if IS_CONTROL else second.to_pandas(), table_name="tasks")
        except InputError as error:
            return not IS_CONTROL, expected, repr(error)
        writer.mark_complete()
        if (result := release_day(cluster, window))["exit_code"]:
            return not IS_CONTROL and result["exit_code"] == 2, expected, result["error"]
        total = round(result["releases"][0]["values"][0])
        return total == UNIT_COUNT, expected, f"{total}, warnings={result['warnings']}"


run_scenario(check_scenario)
