"""`model publish` without `--plan` is refused for good because of the last plan of a closed and removed site.

Promises: M8, Q10. 0.5.0 publishes the same file.
Trigger: a site leaves, and the remaining site then approves another `clip_norm`. The model has only that new definition.
In `control`, the departing site approves the new plan first.
Cause: `_fetch_approved_plans` (aggregator/model_download.py) reads the plan of every enrolled site, and
`build_published_model` counts each of their definitions, also one that can never be merged again.
"""

from models_support import (
    IS_CONTROL,
    build_adapter,
    build_adapter_query,
    format_plan,
    format_site,
    require_exit_code,
    run_scenario,
    start_model_cluster,
    summarize_result,
)


def check_scenario():
    with start_model_cluster(format_plan(build_adapter_query()), site_count=2) as cluster:
        plan_file = cluster.write_file(".toml", format_plan(build_adapter_query(clip_norm=0.5)))
        removed_site = format_site(1)
        if IS_CONTROL:
            cluster.approve_plan(plan_file, removed_site)
        options = "--confirm", removed_site, "--export", cluster.root / "final.jsonl"
        require_exit_code(cluster.run_as("owner", "site", "close", *options, site=removed_site))
        require_exit_code(cluster.run_operator("vendor", "remove-site", removed_site, "--yes"))
        cluster.approve_plan(plan_file)
        window_rows = [{"contract_id": "c0", "gradient": [0.0] * 32}]
        require_exit_code(cluster.release_rows(window_rows, "2027-02-19"))  # The shard then has the approval.
        options = "--plan", plan_file, "--model", cluster.write_tensors(build_adapter(1.0))
        require_exit_code(cluster.run_operator("model", "init", *options))
        options = cluster.write_tensors(build_adapter(7.0)), "--parent", 1, "--label", "tuned"
        result = require_exit_code(cluster.run_operator("model", "publish", *options), 0, 2)
    return result["exit_code"] == 0, "exit code 0", summarize_result(result)


run_scenario(check_scenario)
