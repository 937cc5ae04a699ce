"""A merge whose files do not fit the first shard is committed anyway, and then blocks the vendor and all
withdrawals.

Trigger: shard replicas with disks of 20 MiB, and the third weekly merge with Adam, of 7.2 MB each. The
shard still accepts the sites' releases. The script needs `unshare`.
Cause: `VersionWriter.submit_version` in modellog/version_writer.py calls `require_file_support(files[0])`,
so the shard checks its space only for the small usage file. The model and the optimizer's state are staged
after the commit. `_build_version_page` and `register_withdrawal` then wait for the newest committed
version to be witnessed.
Expected: the merge fails before its commit, and the other commands work. With `control`, the disks have 60
MiB.
"""

from models_support import (
    IS_CONTROL,
    SHARD_NODES,
    build_count_query,
    build_rows,
    build_update_query,
    enter_namespaces,
    format_plan,
    require_exit_code,
    run_scenario,
    start_model_cluster,
    summarize_result,
)

DIMENSION = 300_000


def check_scenario():
    enter_namespaces()
    update_query = build_update_query(dimension=DIMENSION, encoding="int8", denominator="contracts")
    with start_model_cluster(format_plan(build_count_query(), update_query), "--epsilon", 10_000) as cluster:
        cluster.move_to_small_disks(SHARD_NODES, 60 if IS_CONTROL else 20)
        recipe_file = cluster.write_file(".toml", 'optimizer = "adam"\nlearning_rate = -0.001\n')
        rows = build_rows(3, update=[0.001] * DIMENSION)
        for week in range(3):
            require_exit_code(cluster.release_rows(rows, f"2027-02-1{week}"))
            options = "--label", f"week-{week}", "--recipe", recipe_file, "--timeout", 20
            merge = cluster.run_operator("model", "merge", *options)
            print(f"merge {week}: {summarize_result(merge)}", flush=True)
            if week < 2:
                require_exit_code(merge)
        require_exit_code(cluster.release_rows(rows, "2027-02-13"))
        exit_codes = []
        for role, *arguments in (
            ("operator", "model", "list"),
            ("operator", "model", "pull", "--version", 1, "--output", cluster.root / "model.safetensors"),
            ("operator", "stats", "export", "--version", 1),
            ("owner", "policy", "withdraw", "--from", "2027-02-12", "--to", "2027-02-13"),
        ):
            exit_codes.append((result := cluster.run_as(role, *arguments, "--timeout", 10))["exit_code"])
            print(f"{' '.join(arguments[:2])}: {summarize_result(result)}", flush=True)
    return (
        exit_codes == [0, 0, 0, 0],
        "`model list`, `model pull --version 1`, `stats export --version 1` and `policy withdraw` exit with 0",
        f"{exit_codes}",
    )


run_scenario(check_scenario)
