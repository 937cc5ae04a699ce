"""An adapter's versions, through the CLI on a running cluster."""

import csv
import datetime
import itertools
import json
from pathlib import Path

import numpy as np
import pytest
import safetensors.numpy

from egressgate.privacy.plan import parse_plan_toml
from egressgate.releaser import OutcomeWriter
from tests.support.cluster import SITE, START_TIME, TODAY, RunningCluster

PLAN_TOML = """
privacy_unit = "contract_id"

[[query]]
name = "contracts"
kind = "count"
clip_norm = 1.0

[[query]]
name = "adapter"
kind = "vector_sum"
column = "gradient"
denominator = "contracts"
clip_norm = 1.0
tensors = { "layer.lora_B.weight" = [2, 1], "layer.lora_A.weight" = [1, 2] }
"""
INITIAL = {"layer.lora_A.weight": np.array([[1, 2]], "f4"), "layer.lora_B.weight": np.zeros((2, 1), "f2")}
RENAMED_PLAN_TOML = PLAN_TOML.replace('"adapter"', '"lora"')
GRADIENT = np.array([0.1, -0.2, 0.3, -0.4])
# Adam's second step, on the opposite gradient, is (0.09 - 0.1) / (1 - 0.9^2). Without its state it is -1.
STEPS_AFTER_REVERSAL = 1 - 1 / 19
SECOND_QUERY_TOML = """
[[query]]
name = "second"
kind = "vector_sum"
column = "second"
tensors = { "head" = [2] }
clip_norm = 1.0
"""


def test_adapter_is_initialized_stepped_by_adam_and_pulled_by_name(create_cluster, tmp_path: Path) -> None:
    cluster = create_cluster(plan=parse_plan_toml(PLAN_TOML.encode()))
    (plan_file := tmp_path / "plan.toml").write_text(PLAN_TOML)
    (recipe_file := tmp_path / "recipe.toml").write_text(
        'optimizer = "adam"\nlearning_rate = -0.5\nbetas = [0.8, 0.9]'
    )
    safetensors.numpy.save_file(INITIAL, model_file := tmp_path / "adapter_model.safetensors")
    cluster.run_as("operator", "model", "init", "--plan", plan_file, "--model", model_file)
    rows = ({"contract_id": index, "gradient": [0.1, -0.2, 0.3, -0.4]} for index in range(300))
    (rows_file := tmp_path / "rows.jsonl").write_text("\n".join(map(json.dumps, rows)))
    cluster.run_as("releaser", "release", rows_file, "--window", TODAY, "--base-version", 1)

    merged = cluster.run_as("operator", "model", "merge", "--label", "week", "--recipe", recipe_file)
    assert (merged["release_count"], merged["recipe"]["betas"]) == (2, [0.8, 0.9])
    assert cluster.run_as("operator", "model", "list")["versions"][1]["recipe"] == merged["recipe"]
    assert cluster.run_as("operator", "model", "verify")["is_recomputed"]
    assert [item["model_version"] for item in cluster.run_as("auditor", "audit")["releases"]] == [2, 2]
    for role in ("operator", "auditor"):
        cluster.run_as(role, "model", "pull", "--query", "adapter", "--output", tmp_path / role)
        tensors = safetensors.numpy.load_file(tmp_path / role)
        assert {name: tensor.dtype for name, tensor in tensors.items()} == dict.fromkeys(INITIAL, np.float32)
        assert tensors["layer.lora_A.weight"] == pytest.approx(np.array([[0.5, 2.5]]))
        assert tensors["layer.lora_B.weight"] == pytest.approx(np.array([[-0.5], [0.5]]))
        cluster.run_as(
            role,
            "model",
            "pull",
            "--query",
            "contracts",
            "--output",
            tmp_path / "absent",
            expected_exit_code=2,
        )
    assert not (tmp_path / "absent").exists()


def test_wide_adapter_needs_no_init_and_exports_values_only_on_request(
    create_cluster, tmp_path: Path
) -> None:
    cluster = create_cluster(plan=parse_plan_toml(PLAN_TOML.replace("[2, 1]", "[256, 256]").encode()))
    (rows_file := tmp_path / "rows.jsonl").write_text(
        json.dumps({"contract_id": 1, "gradient": [0] * 65_538})
    )
    cluster.run_as("releaser", "release", rows_file, "--window", TODAY)
    assert cluster.run_as("operator", "model", "merge", "--label", "week")["release_count"] == 2
    for role in ("operator", "auditor"):
        cluster.run_as(role, "model", "pull", "--query", "adapter", "--output", tmp_path / role)
        assert safetensors.numpy.load_file(tmp_path / role)["layer.lora_B.weight"].shape == (256, 256)
    for options, value_count in (((), 0), (("--updates",), 65_538)):
        export = cluster.run_as(
            "operator", "stats", "export", "--csv", csv_file := tmp_path / "csv", *options
        )
        assert [len(item["totals"]) for item in export["statistics"]] == [1, value_count]
        rows = list(csv.DictReader(csv_file.read_text().splitlines()))
        assert [row["cadence"] for row in rows] == ["day"] * (1 + max(1, value_count))


@pytest.fixture
def adam_cluster(create_cluster, tmp_path: Path) -> RunningCluster:
    """Return a cluster whose version 2 is one step of Adam from `INITIAL`, on `GRADIENT`."""
    cluster = create_cluster(plan=parse_plan_toml(PLAN_TOML.encode()))
    (plan_file := tmp_path / "plan.toml").write_text(PLAN_TOML)
    (recipe_file := tmp_path / "recipe.toml").write_text('optimizer = "adam"\nlearning_rate = -0.5')
    safetensors.numpy.save_file(INITIAL, model_file := tmp_path / "adapter_model.safetensors")
    cluster.run_as("operator", "model", "init", "--plan", plan_file, "--model", model_file)
    release_gradient(cluster, GRADIENT, TODAY - datetime.timedelta(days=1), base_version=1)
    cluster.run_as("operator", "model", "merge", "--label", "first", "--recipe", recipe_file)
    return cluster


def release_gradient(
    cluster: RunningCluster, gradient: np.ndarray, window: datetime.date, base_version: int
) -> None:
    writer = OutcomeWriter(cluster.directory / "outcomes", window)
    # The sums are multiples of 256, so int8 rounds the noise away and adds no error.
    writer.write_rows({"contract_id": index, "gradient": gradient} for index in range(2560))
    writer.mark_complete(base_version=base_version)
    cluster.run_as("releaser", "release", writer.directory, "--window", window)


def pull_query(cluster: RunningCluster, role: str, query_name: str, *options: object) -> Path:
    output_file = cluster.directory / "pulled.safetensors"
    cluster.run_as(role, "model", "pull", "--query", query_name, "--output", output_file, *options)
    return output_file


def check_adam_steps(adapter_file: Path, step_count: float) -> None:
    """Check that each weight has moved against `GRADIENT` by `step_count` times the learning rate."""
    steps = np.split(-0.5 * step_count * np.sign(GRADIENT), 2)
    assert safetensors.numpy.load_file(adapter_file) == {
        name: pytest.approx(tensor + step.reshape(tensor.shape), abs=0.001)
        for (name, tensor), step in zip(INITIAL.items(), steps, strict=True)
    }


def test_dry_run_writes_the_tensors_of_a_query_and_the_file_pins_the_merge(
    adam_cluster: RunningCluster, tmp_path: Path
) -> None:
    release_gradient(adam_cluster, -GRADIENT, TODAY, base_version=2)
    merge, candidate_file = ("operator", "model", "merge", "--label", "second"), tmp_path / "candidate"
    dry_run, plan_option = ("--dry-run", "--output", candidate_file), ("--plan", tmp_path / "renamed.toml")
    (tmp_path / "renamed.toml").write_text(RENAMED_PLAN_TOML)
    for options, message in (
        (("--query", "adapter"), "--query needs --output"),
        ((*dry_run, *plan_option), "--plan needs --query"),
        ((*dry_run, "--query", "lora"), "check the name, or pass --plan"),
    ):
        assert message in adam_cluster.run_as(*merge, *options, expected_exit_code=2)["error"]["message"]
    assert not candidate_file.exists()
    for options in (("--query", "lora", *plan_option), ("--query", "adapter")):
        preview = adam_cluster.run_as(*merge, *dry_run, *options)
        check_adam_steps(candidate_file, STEPS_AFTER_REVERSAL)

    publish = ("model", "publish", candidate_file, "--parent", 2, "--label", "published")
    assert "dry run" in adam_cluster.run_as("operator", *publish, expected_exit_code=2)["error"]["message"]
    assert adam_cluster.run_as(*merge, "--pin", candidate_file)["model_sha256"] == preview["model_sha256"]
    check_adam_steps(pull_query(adam_cluster, "auditor", "adapter"), STEPS_AFTER_REVERSAL)


def test_renamed_query_continues_its_adapter_and_is_pulled_by_either_name(
    adam_cluster: RunningCluster, tmp_path: Path
) -> None:
    (plan_file := tmp_path / "renamed.toml").write_text(RENAMED_PLAN_TOML)
    adam_cluster.run_as("owner", "policy", "approve-plan", plan_file, "--yes")
    check_adam_steps(pull_query(adam_cluster, "auditor", "lora"), 1)
    release_gradient(adam_cluster, -GRADIENT, TODAY, base_version=2)
    adam_cluster.run_as("operator", "model", "merge", "--label", "second")
    for role, query_name in itertools.product(("operator", "auditor"), ("adapter", "lora")):
        check_adam_steps(pull_query(adam_cluster, role, query_name), STEPS_AFTER_REVERSAL)
    check_adam_steps(pull_query(adam_cluster, "operator", "lora", "--version", 1), 0)


def test_adam_continues_after_the_model_log_is_refilled(adam_cluster: RunningCluster) -> None:
    members = adam_cluster.list_members("model-log")
    adam_cluster.erase_disks(*members)
    adam_cluster.start_nodes(members)
    assert adam_cluster.run_as("operator", "model", "recover")["version_count"] == 2
    release_gradient(adam_cluster, -GRADIENT, TODAY, base_version=2)
    adam_cluster.run_as("operator", "model", "merge", "--label", "second")
    assert adam_cluster.run_as("operator", "model", "verify")["is_recomputed"]
    check_adam_steps(pull_query(adam_cluster, "auditor", "adapter"), STEPS_AFTER_REVERSAL)


def save_adapter(cluster: RunningCluster, value: float) -> Path:
    tensors = {name: np.full(tensor.shape, value, "f4") for name, tensor in INITIAL.items()}
    safetensors.numpy.save_file(tensors, file := cluster.directory / "published.safetensors")
    return file


def pull_values(cluster: RunningCluster, *options: object) -> set[float]:
    tensors = safetensors.numpy.load_file(pull_query(cluster, "auditor", "adapter", *options))
    return {value for tensor in tensors.values() for value in tensor.ravel().tolist()}


def start_with_second_definition(create_cluster, second_plan_toml: str) -> tuple[RunningCluster, Path, Path]:
    """Return a cluster whose approved plan has weights of 1, and whose second plan has weights of 5."""
    cluster = create_cluster(plan=parse_plan_toml(PLAN_TOML.encode()))
    (first_file := cluster.directory / "first.toml").write_text(PLAN_TOML)
    (second_file := cluster.directory / "second.toml").write_text(second_plan_toml)
    cluster.run_as("operator", "model", "init", "--plan", first_file, "--model", save_adapter(cluster, 1))
    options = "--plan", second_file, "--parent", 1, "--label", "second"
    cluster.run_as("operator", "model", "publish", save_adapter(cluster, 5), *options)
    assert pull_values(cluster) == {1}
    return cluster, first_file, second_file


def test_publish_and_pull_refuse_to_guess_between_two_definitions(create_cluster) -> None:
    cluster, first_file, second_file = start_with_second_definition(
        create_cluster, PLAN_TOML.replace('"gradient"', '"other"')
    )
    cluster.run_as("releaser", "release", write_one_gradient(cluster), "--window", TODAY)
    publish = "operator", "model", "publish", save_adapter(cluster, 7), "--parent", 2, "--label", "tuned"
    assert "select one with --plan" in cluster.run_as(*publish, expected_exit_code=2)["error"]["message"]
    cluster.run_as(*publish, "--plan", first_file)
    assert pull_values(cluster) == {7}

    cluster.run_as("owner", "policy", "approve-plan", second_file, "--yes")
    cluster.kill_nodes(*cluster.list_members(f"{SITE}-gate"))
    pull = "auditor", "model", "pull", "--query", "adapter", "--output", cluster.directory / "absent"
    assert "plan is unknown" in cluster.run_as(*pull, expected_exit_code=75)["error"]["message"]
    assert pull_values(cluster, "--plan", second_file) == {5}


def test_publish_refuses_a_name_of_an_approved_definition_without_a_tensor(create_cluster) -> None:
    cluster = create_cluster(plan=parse_plan_toml(PLAN_TOML.encode()))
    (plan_file := cluster.directory / "plan.toml").write_text(PLAN_TOML)
    cluster.run_as("operator", "model", "init", "--plan", plan_file)
    publish = "operator", "model", "publish", save_adapter(cluster, 7)
    cluster.run_as(*publish, "--parent", 1, "--label", "first")
    plan_file.write_text(PLAN_TOML.replace("contract_id", "contract"))
    cluster.run_as("owner", "policy", "approve-plan", plan_file, "--yes")
    rows_file = write_one_gradient(cluster)
    rows_file.write_text(rows_file.read_text().replace("contract_id", "contract"))
    cluster.run_as("releaser", "release", rows_file, "--window", TODAY)  # The shard then has the approval.
    assert cluster.run_as(*publish, "--parent", 1, "--label", "first")["duplicate"]
    result = cluster.run_as(*publish, "--parent", 2, "--label", "second", expected_exit_code=2)
    assert "select one with --plan" in result["error"]["message"]


@pytest.mark.parametrize(
    ("old_text", "new_text", "message"),
    [("contract_id", "customer_id", "select one with --plan"), ("", SECOND_QUERY_TOML, "pass --plan")],
    ids=["pending-unit", "second-adapter"],
)
def test_publish_refuses_names_of_a_later_plan(create_cluster, old_text, new_text, message) -> None:
    cluster = create_cluster(plan=parse_plan_toml(PLAN_TOML.encode()))
    (plan_file := cluster.directory / "plan.toml").write_text(PLAN_TOML)
    cluster.run_as("operator", "model", "init", "--plan", plan_file)
    cluster.run_as("releaser", "release", write_one_gradient(cluster), "--window", TODAY)
    plan_file.write_text(PLAN_TOML.replace(old_text, new_text) if old_text else PLAN_TOML + new_text)
    cluster.run_as("owner", "policy", "approve-plan", plan_file, "--yes")
    cluster.run_as("auditor", "audit")  # It waits until the shard has the approval.
    tensors = safetensors.numpy.load_file(model_file := save_adapter(cluster, 7))
    safetensors.numpy.save_file(tensors | {"head": np.ones(2, np.float32)}, model_file)
    result = cluster.run_as(
        "operator", "model", "publish", model_file, "--parent", 1, "--label", "a", expected_exit_code=2
    )
    assert message in result["error"]["message"]


def test_publish_refuses_a_later_adapter_beside_digests(create_cluster) -> None:
    cluster = create_cluster(plan=parse_plan_toml(PLAN_TOML.encode()))
    (plan_file := cluster.directory / "plan.toml").write_text(PLAN_TOML + SECOND_QUERY_TOML)
    cluster.run_as("owner", "policy", "approve-plan", plan_file, "--yes")
    cluster.run_as("auditor", "audit")  # It waits until the shard has the approval.
    plan_file.write_text(PLAN_TOML)
    cluster.run_as("operator", "model", "init", "--plan", plan_file)
    cluster.run_as("operator", "model", "pull", "--output", model_file := cluster.directory / "pulled")
    tensors = safetensors.numpy.load_file(model_file)
    safetensors.numpy.save_file(tensors | {"head": np.ones(2, np.float32)}, model_file)
    result = cluster.run_as(
        "operator", "model", "publish", model_file, "--parent", 1, "--label", "a", expected_exit_code=2
    )
    assert "pass --plan" in result["error"]["message"]


def write_one_gradient(cluster: RunningCluster) -> Path:
    (file := cluster.directory / "rows.jsonl").write_text('{"contract_id": 1, "gradient": [0, 0, 0, 0]}\n')
    return file


def test_pull_uses_the_pending_plan_once_its_period_is_due(create_cluster) -> None:
    cluster, _, second_file = start_with_second_definition(
        create_cluster, PLAN_TOML.replace("contract_id", "customer_id")
    )
    cluster.run_as("releaser", "release", write_one_gradient(cluster), "--window", TODAY)
    cluster.run_as("owner", "policy", "approve-plan", second_file, "--yes")
    assert pull_values(cluster) == {1}
    cluster.set_clock(START_TIME + datetime.timedelta(days=90))
    assert pull_values(cluster) == {5}


def test_merge_inherits_no_reverted_recipe(adam_cluster: RunningCluster, tmp_path: Path) -> None:
    def run_merge(age_days: int, *options: object, expected_exit_code: int = 0) -> dict:
        release_gradient(adam_cluster, GRADIENT, TODAY - datetime.timedelta(days=age_days), base_version=1)
        arguments = "model", "merge", "--label", f"age-{age_days}", *options
        return adam_cluster.run_as("operator", *arguments, expected_exit_code=expected_exit_code)

    (recipe_file := tmp_path / "large.toml").write_text("learning_rate = 50")
    run_merge(2, "--recipe", recipe_file)
    adam_cluster.run_as("operator", "model", "revert", 2, "--label", "undo")
    assert run_merge(3)["recipe"]["learning_rate"] == -0.5
    adam_cluster.run_as("operator", "model", "revert", 1, "--label", "undo-all")
    assert "pass --recipe" in run_merge(4, expected_exit_code=2)["error"]["message"]


def test_publish_ignores_the_plan_of_a_removed_site(create_cluster) -> None:
    cluster = create_cluster(plan=parse_plan_toml(PLAN_TOML.encode()))
    cluster.run_as("releaser", "release", write_one_gradient(cluster), "--window", TODAY)
    (plan_file := cluster.directory / "new.toml").write_text(PLAN_TOML.replace('"gradient"', '"other"'))
    cluster.run_as("operator", "model", "init", "--plan", plan_file, "--model", save_adapter(cluster, 1))
    publish = "operator", "model", "publish", save_adapter(cluster, 7), "--parent", 1, "--label", "tuned"
    cluster.run_as(*publish, expected_exit_code=2)
    cluster.run_as("operator", "vendor", "remove-site", SITE, "--yes")
    cluster.run_as(*publish)


def test_pull_returns_no_superseded_definition(adam_cluster: RunningCluster) -> None:
    def approve_plan(text: str) -> None:
        plan_file.write_text(text)
        adam_cluster.run_as("owner", "policy", "approve-plan", plan_file, "--yes")
        adam_cluster.run_as("auditor", "audit")  # It waits until the shard has the approval.

    def check_refusal(role: str) -> None:
        pull = role, "model", "pull", "--query", "adapter", "--output", adam_cluster.directory / "absent"
        assert "--plan" in adam_cluster.run_as(*pull, expected_exit_code=2)["error"]["message"]

    plan_file, first_file = adam_cluster.directory / "next.toml", adam_cluster.directory / "first.toml"
    first_file.write_text(PLAN_TOML)
    approve_plan(second_toml := PLAN_TOML.replace("clip_norm = 1.0\ntensors", "clip_norm = 2.0\ntensors"))
    release_gradient(adam_cluster, -GRADIENT, TODAY, base_version=2)
    adam_cluster.run_as("operator", "model", "merge", "--label", "second")
    approve_plan(second_toml.replace("2.0", "3.0"))
    check_refusal("operator")
    approve_plan(second_toml.replace('"adapter"', '"lora"'))
    for role in ("operator", "auditor"):
        check_refusal(role)
        check_adam_steps(pull_query(adam_cluster, role, "adapter", "--plan", first_file), 1)
        check_adam_steps(pull_query(adam_cluster, role, "adapter", "--version", 2), 1)


def test_pull_does_not_ignore_that_a_name_moved_to_another_recorded_definition(create_cluster) -> None:
    second_toml = RENAMED_PLAN_TOML.replace('"gradient"', '"other"')
    cluster, _, second_file = start_with_second_definition(create_cluster, second_toml)
    second_file.write_text(second_toml.replace('"lora"', '"adapter"'))
    cluster.run_as("owner", "policy", "approve-plan", second_file, "--yes")
    cluster.run_as("auditor", "audit")  # It waits until the shard has the approval.
    pull = "operator", "model", "pull", "--query", "adapter", "--output", cluster.directory / "absent"
    assert "--plan" in cluster.run_as(*pull, expected_exit_code=2)["error"]["message"]
