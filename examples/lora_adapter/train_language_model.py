"""Trains a causal language model's LoRA adapter on contract clauses, through one site's accumulator.

    python examples/lora_adapter/train_language_model.py DIRECTORY

No gradient is written to a file; see "A worked example" in docs/accumulator.md.
"""

import argparse
import json
import signal
import sys

import cuad
import torch
import transformers
from agent import stream_gradients
from language_model import LanguageModel
from train import (
    PLAN_TEMPLATE_FILE,
    RECIPE_FILE,
    SUNDAYS,
    create_parser,
    load_dataset,
    run_command,
    run_with_config,
)

from egressgate.releaser import OutcomeWriter

TEST_CLAUSE_COUNT = 160


def train_adapter(arguments: argparse.Namespace, dataset: cuad.Dataset) -> list[float]:
    """Return the test loss by week. Week 0 is the initial adapter."""
    directory = arguments.directory
    adapter_directory, cluster_directory = directory / "adapter", directory / "cluster"
    adapter_file, plan_file = adapter_directory / "adapter_model.safetensors", directory / "plan.toml"
    site_directory, outcome_directory = cluster_directory / "sites/site-0000", directory / "outcomes"
    operator_config = cluster_directory / "vendor/operator.toml"
    test_clauses = dataset.test_clauses[:: max(1, len(dataset.test_clauses) // TEST_CLAUSE_COUNT)]

    torch.manual_seed(0)
    language_model = LanguageModel(arguments.model)
    language_model.model.save_pretrained(adapter_directory, save_embedding_layers=False)
    plan_file.write_text(PLAN_TEMPLATE_FILE.read_text() + run_command("plan", "tensors", adapter_file))
    losses = [language_model.measure_loss(test_clauses)]
    print(f"Initial adapter: loss {losses[0]:.3f}", file=sys.stderr)

    options = ("--sites", 1, "--plan", plan_file, "--epsilon", arguments.epsilon)
    try:
        run_command(
            "cluster", "up", "--dir", cluster_directory, *options, "--clock", f"{SUNDAYS[0]}T00:00:00Z"
        )
        init_arguments = ("model", "init", "--plan", plan_file, "--model", adapter_file)
        version = run_with_config(operator_config, *init_arguments)["version"]
        setup_arguments = (f"127.0.0.1:{arguments.port}", "--directory", outcome_directory)
        run_with_config(site_directory / "owner.toml", "site", "add-accumulator", *setup_arguments)
        run_command("cluster", "start", "site-0000-accumulator", "--dir", cluster_directory)
        for week, window in enumerate(SUNDAYS[: arguments.weeks], 1):
            run_command("cluster", "clock", f"{window}T20:00:00Z", "--dir", cluster_directory)
            # 1. The site streams its gradients, seals the day and releases it.
            trainer_config = site_directory / "trainer.toml"
            stream_gradients(language_model, dataset.training_contracts, trainer_config, window)
            OutcomeWriter(outcome_directory, window).mark_complete(base_version=version)
            run_with_config(
                site_directory / "releaser.toml", "release", outcome_directory, "--window", window
            )
            # 2. The vendor merges the release.
            run_with_config(operator_config, "model", "merge", "--label", window, "--recipe", RECIPE_FILE)
            # 3. The site pulls the new version, which peft loads.
            pull_arguments = ("model", "pull", "--query", "adapter", "--output", adapter_file)
            version = run_with_config(site_directory / "auditor.toml", *pull_arguments)["version"]
            language_model = LanguageModel(arguments.model, adapter_directory)
            losses.append(language_model.measure_loss(test_clauses))
            print(f"Week {week}: loss {losses[-1]:.3f}", file=sys.stderr)
    finally:
        if (cluster_directory / "topology.json").exists():
            run_command("cluster", "down", "--dir", cluster_directory)
    return losses


def main() -> None:
    parser = create_parser(__doc__)
    parser.add_argument("--model", default="distilbert/distilgpt2", help="the base model's name or directory")
    parser.add_argument("--port", type=int, default=7410, help="the accumulator uses it and the next two")
    arguments = parser.parse_args()
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # So that the cluster is stopped.
    transformers.logging.disable_progress_bar()
    print(json.dumps(train_adapter(arguments, load_dataset(parser, arguments))))


if __name__ == "__main__":
    main()
