"""A site and an operator of the last release meet merge algorithm 6, and float32 and bfloat16 models."""

import hashlib

from tests.upgrade.fleet import VERSIONS, Fleet, Version

DIMENSION = 2**17  # A merge of such an update records algorithm 6.


def check_model_dtypes(fleet: Fleet) -> None:
    fleet.run_steps(1, merge_each_dtype)


def merge_each_dtype(fleet: Fleet) -> None:
    def check_pull(version: Version, expected_sha256: str) -> None:
        fleet.run_as(version, "auditor", 0, "model", "pull", "--output", "model")
        digest = hashlib.sha256((fleet.directory / "model").read_bytes()).hexdigest()
        fleet.check(digest == expected_sha256, f"the {version} pull gave {digest}, not {expected_sha256}")

    fleet.write_wide_inputs(DIMENSION)
    fleet.run_as("old", "owner", 0, "policy", "approve-plan", "wide.toml", "--yes")
    fleet.release("old", 0, 9)
    fleet.run_operator("old", "model", "merge", "--label", "released")
    fleet.upgrade_nodes(*(node.name for node in fleet.cluster.nodes if not node.site))
    fleet.run_operator("new", "model", "verify")
    for age_days, dtype in enumerate(("float64", "float32", "bfloat16")):
        if dtype != "float64":
            fleet.run_operator(
                "new", "model", "init", "--plan", "wide.toml", "--dtype", dtype, "--label", dtype
            )
        fleet.release("old", 0, age_days)
        merge = fleet.run_operator("new", "model", "merge", "--label", f"merged-{dtype}")
        recipe = fleet.run_operator("new", "model", "show")["recipe"]
        fleet.check(recipe["algorithm"] == 6, f"the {dtype} merge has the recipe {recipe}")
        check_pull("new", merge["model_sha256"])
        if dtype == "bfloat16":
            # The released command exits with 75 after every error that the model log sends.
            output = fleet.run_as("old", "auditor", 0, "model", "pull", "--output", "model", exit_code=75)
            fleet.check("upgrade needed" in str(output), f"the old pull of bfloat16 gave {output}")
        else:
            check_pull("old", merge["model_sha256"])
        for version in VERSIONS:
            report = fleet.run_as(version, "auditor", 0, "audit", "--export", "bundle")
            findings = report["warnings"], {row["usage"] for row in report["releases"]}
            fleet.check(findings == ([], {"merged"}), f"the {version} audit after {dtype} has {findings}")
            fleet.run("old", "verify", "bundle", "--trust", fleet.get_config("trust", 0))

        for command in ("model list", "fleet status"):
            fleet.run_operator("old", *command.split())
        fleet.check_upgrade_needed("operator", 0, "model", "verify")
        # The released command line may continue the version, or ask for an upgrade.
        fleet.release("old", 0, age_days + 3)
        for command in ("model show", "stats export", f"model merge --label released-{dtype}"):
            error = fleet.run_operator("old", *command.split(), exit_code=None).get("error")
            fleet.check(not error or error["code"] == "upgrade-needed", f"the old {command} gave {error}")
    for listed in fleet.run_operator("new", "model", "list")["versions"]:
        fleet.run_operator("new", "model", "verify", listed["version"])
