"""`model publish` without `--plan` exits with 0 and ignores the weights of an adapter that a later plan added.

Promise (docs/models.md): each name in the file must mean one definition, and without `--plan` the command reads the sites'
plans. `model pull --query` resolves the same adapter from those plans.
Trigger: the site approves a plan with a second adapter, and a merge trains it. The published file has the tensors of both
adapters. `control` passes `--plan`.
Cause: `build_published_model` (lineage/model_file.py) uses the sites' plans only to find conflicts with names in the parent's
metadata, which a merge never extends. `_complete_model` then keeps the second adapter's tensors as unrelated ones.
Variant `pending`: the site's approved plan with a new privacy unit awaits the next period, and has the same tensor names. The
command does not refuse, and updates only the outgoing definition, because `fetch_shard_plans` (aggregator/approved_plans.py)
ignores `next_plan_sha256`. There `control` approves that plan before any spend, so that it applies at once.
"""

import sys

import numpy as np
from models_support import (
    IS_CONTROL,
    build_adapter,
    build_adapter_query,
    build_rows,
    format_plan,
    list_distinct_values,
    require_exit_code,
    run_scenario,
    start_model_cluster,
    summarize_result,
)

WINDOW, PUBLISHED_VALUE = "2027-02-19", 7.0
HEAD_QUERY = build_adapter_query("head", column="head_gradient", tensors={"head.weight": [2, 2]})
ROWS = build_rows(10, gradient=[0.01] * 32, head_gradient=[0.01] * 4)


def check_second_adapter(cluster):
    cluster.approve_plan(
        plan_file := cluster.write_file(".toml", format_plan(build_adapter_query(), HEAD_QUERY))
    )
    require_exit_code(cluster.release_rows(ROWS, WINDOW))
    require_exit_code(cluster.run_operator("model", "merge", "--label", "merged"))
    head = {"head.weight": np.full((2, 2), PUBLISHED_VALUE, np.float32)}
    model_file = cluster.write_tensors(build_adapter(PUBLISHED_VALUE) | head)
    options = "--parent", 2, "--label", "published", *(("--plan", plan_file) if IS_CONTROL else ())
    result = require_exit_code(cluster.run_operator("model", "publish", model_file, *options), 0, 2)
    values = {
        name: list_distinct_values(cluster.pull_tensors("--query", name, role="auditor"))
        for name in ("adapter", "head")
    }
    is_correct = values["head"] == [PUBLISHED_VALUE] or (result["exit_code"] == 2 and not IS_CONTROL)
    return is_correct, f"a refusal, or {PUBLISHED_VALUE} in both", f"{summarize_result(result)}, {values}"


def check_pending_plan(cluster):
    if not IS_CONTROL:
        require_exit_code(cluster.release_rows(ROWS, WINDOW))
    plan_file = cluster.write_file(".toml", format_plan(build_adapter_query(), privacy_unit="customer_id"))
    cluster.approve_plan(plan_file)
    require_exit_code(cluster.run_as("auditor", "audit"))
    model_file = cluster.write_tensors(build_adapter(PUBLISHED_VALUE))
    result = cluster.run_operator("model", "publish", model_file, "--parent", 1, "--label", "published")
    return require_exit_code(result, 0, 2)["exit_code"] == 2, "exit code 2", summarize_result(result)


def check_scenario():
    with start_model_cluster(format_plan(build_adapter_query()), "--epsilon", 1_000_000) as cluster:
        options = "--plan", cluster.plan_file, "--model", cluster.write_tensors(build_adapter(1.0))
        require_exit_code(cluster.run_operator("model", "init", *options))
        return (check_pending_plan if "pending" in sys.argv[1:] else check_second_adapter)(cluster)


run_scenario(check_scenario)
