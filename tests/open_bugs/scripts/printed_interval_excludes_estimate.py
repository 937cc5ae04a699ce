"""At the brief's volume, the text of `stats export` prints a 95% interval of zero width that excludes the
true value.

Trigger: one day of 2,100,000 units at epsilon 8, of which a third is accepted. The text says "0.3333 to
0.3333", which is disjoint from the interval in `--json`, about 0.333324 to 0.333342.
Cause: `_format_export` and `_list_text_rows` in cli/stats.py round each bound to the nearest of 4 or 6
significant digits, whatever the interval's width.
Expected: the printed interval contains the estimate of `--json`. With `control`, the day has 2,100 units.
"""

import re

import numpy as np
import pyarrow
import pyarrow.parquet
from models_support import (
    IS_CONTROL,
    build_count_query,
    format_plan,
    require_condition,
    require_exit_code,
    run_scenario,
    start_model_cluster,
)

UNIT_COUNT = 2_100 if IS_CONTROL else 2_100_000


def check_scenario():
    plan_text = format_plan(build_count_query("tasks"), build_count_query("accepted", where={"verdict": [0]}))
    with start_model_cluster(plan_text) as cluster:
        unit_ids, outcome_file = np.arange(UNIT_COUNT), cluster.root / "outcomes.parquet"
        pyarrow.parquet.write_table(
            pyarrow.table({"contract_id": unit_ids, "verdict": unit_ids % 3}), outcome_file
        )
        require_exit_code(cluster.run_as("releaser", "release", outcome_file, "--window", "2027-02-19"))
        require_exit_code(cluster.run_operator("model", "merge", "--label", "week-1"))
        arguments = "stats", "export", "--ratio", "accepted/tasks"
        (ratio,) = require_exit_code(cluster.run_operator(*arguments))["ratios"]
        text = cluster.run_text_command("operator", *arguments).stdout
    print(text)
    match = require_condition(
        re.search(r"^accepted/tasks .*?(\S+) to (\S+)", text, re.MULTILINE), "the ratio has a row"
    )
    return (
        float(match[1]) <= ratio["values"][0] <= float(match[2]),
        f"a printed interval that contains {ratio['values'][0]:.7f}, like {ratio['intervals'][0]}",
        f"{match[1]} to {match[2]}",
    )


run_scenario(check_scenario)
