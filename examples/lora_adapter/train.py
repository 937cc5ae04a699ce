"""Trains a LoRA adapter on contract clauses, from the releases of a real local cluster alone.

    python examples/lora_adapter/train.py DIRECTORY

Every step is a command or an API call that a site or the vendor would use; see "A worked example" in
docs/adapters.md.
"""

import argparse
import datetime
import json
import shutil
import signal
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import cuad
import torch
import transformers
from agent import write_gradients
from classifier import Classifier

PLAN_TEMPLATE_FILE = Path(__file__).with_name("plan.toml")
RECIPE_FILE = Path(__file__).with_name("recipe.toml")
SUNDAYS = [datetime.date(2030, 1, 6) + datetime.timedelta(weeks=index) for index in range(13)]  # One quarter.
EVALUATED_WEEKS = (1, 2, 4, 8)  # And the last.


@dataclass(frozen=True)
class Site:
    directory: Path
    contracts: list[cuad.Contract]
    classifier: Classifier


def run_command(*arguments: object) -> str:
    command = ["egressgate", *map(str, arguments)]
    process = subprocess.run([sys.executable, "-m", *command], capture_output=True, text=True)
    if process.returncode != 0:
        sys.exit(f"{' '.join(command)} exited with {process.returncode}:\n{process.stderr}{process.stdout}")
    return process.stdout


def run_with_config(config_file: Path, *arguments: object) -> Any:
    return json.loads(run_command(*arguments, "--config", config_file, "--json"))


def pull_adapter(config_file: Path, adapter_directory: Path, classifier: Classifier) -> int:
    """Load the newest version into `classifier`, and return its number."""
    adapter_file = adapter_directory / "adapter_model.safetensors"
    pulled = run_with_config(config_file, "model", "pull", "--query", "adapter", "--output", adapter_file)
    classifier.load_adapter(adapter_directory)
    return pulled["version"]


def release_week(site: Site, window: datetime.date) -> float:
    """Do one site's part: pull the adapter, write gradients and release them. Return their sigma."""
    version = pull_adapter(site.directory / "auditor.toml", site.directory, site.classifier)
    day_directory = write_gradients(
        site.classifier, site.contracts, site.directory / "outcomes", window, version
    )
    report = run_with_config(site.directory / "releaser.toml", "release", day_directory, "--window", window)
    shutil.rmtree(day_directory)
    return next(release["sigma"] for release in report["releases"] if release["query"] == "adapter")


def train_adapter(
    directory: Path, dataset: cuad.Dataset, epsilon: str, site_count: int, week_count: int
) -> dict[int, float]:
    """Return the test accuracy by week. Week 0 is the initial adapter."""
    adapter_directory, cluster_directory = directory / "adapter", directory / "cluster"
    adapter_file, plan_file = adapter_directory / "adapter_model.safetensors", directory / "plan.toml"
    operator_config = cluster_directory / "vendor/operator.toml"

    torch.manual_seed(0)
    classifier = Classifier(dataset.type_names)
    classifier.model.save_pretrained(adapter_directory)
    plan_file.write_text(PLAN_TEMPLATE_FILE.read_text() + run_command("plan", "tensors", adapter_file))
    sites = [
        Site(
            cluster_directory / f"sites/site-{index:04}",
            dataset.training_contracts[index::site_count],
            Classifier(dataset.type_names),
        )
        for index in range(site_count)
    ]
    accuracies = {0: classifier.measure_accuracy(dataset.test_clauses)}
    print(f"Initial adapter: accuracy {accuracies[0]:.1%}", file=sys.stderr)

    options = ("--sites", site_count, "--plan", plan_file, "--epsilon", epsilon)
    try:
        run_command(
            "cluster", "up", "--dir", cluster_directory, *options, "--clock", f"{SUNDAYS[0]}T00:00:00Z"
        )
        run_with_config(operator_config, "model", "init", "--plan", plan_file, "--model", adapter_file)
        for week, window in enumerate(SUNDAYS[:week_count], 1):
            run_command("cluster", "clock", f"{window}T20:00:00Z", "--dir", cluster_directory)
            with ThreadPoolExecutor(site_count) as executor:
                sigma = max(executor.map(release_week, sites, [window] * site_count))
            run_with_config(operator_config, "model", "merge", "--label", window, "--recipe", RECIPE_FILE)
            if week in (*EVALUATED_WEEKS, week_count):
                pull_adapter(operator_config, adapter_directory, classifier)
                accuracies[week] = classifier.measure_accuracy(dataset.test_clauses)
                print(f"Week {week}: sigma {sigma:.3g}, accuracy {accuracies[week]:.1%}", file=sys.stderr)
    finally:
        if (cluster_directory / "topology.json").exists():
            run_command("cluster", "down", "--dir", cluster_directory)
    return accuracies


def create_parser(docstring: str) -> argparse.ArgumentParser:
    """Return a parser with the options that train_language_model.py has too."""
    parser = argparse.ArgumentParser(description=docstring.partition("\n")[0])
    parser.add_argument("directory", type=Path, help="a new directory, for the cluster and the adapter")
    parser.add_argument("--data", type=Path, help="CUAD's unpacked data.zip; by default it is downloaded")
    parser.add_argument("--epsilon", default="8", help="each site's budget for the quarter")
    parser.add_argument("--weeks", type=int, choices=range(1, len(SUNDAYS) + 1), default=len(SUNDAYS))
    return parser


def load_dataset(parser: argparse.ArgumentParser, arguments: argparse.Namespace) -> cuad.Dataset:
    if arguments.directory.exists():
        parser.error(f"{arguments.directory} exists; the example needs a new cluster with its whole budget")
    if arguments.data and not all((arguments.data / name).is_file() for name in cuad.FILE_NAMES):
        parser.error(f"--data must be a directory with {' and '.join(cuad.FILE_NAMES)}")
    return cuad.read_dataset(arguments.data or cuad.download_dataset(arguments.directory / "data"))


def main() -> None:
    parser = create_parser(__doc__)
    parser.add_argument("--sites", type=int, default=4)
    arguments = parser.parse_args()
    if arguments.sites < 1:
        parser.error("--sites must be at least 1")
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # So that the cluster is stopped.
    transformers.logging.disable_progress_bar()
    torch.set_num_threads(1)  # Sites run in parallel, and OpenMP's spinning threads stall on a busy machine.
    dataset = load_dataset(parser, arguments)
    print(
        f"{len(dataset.type_names)} clause types, {len(dataset.training_contracts)} contracts at "
        f"{arguments.sites} sites, {len(dataset.test_clauses):,} test clauses",
        file=sys.stderr,
    )
    print(
        json.dumps(
            train_adapter(arguments.directory, dataset, arguments.epsilon, arguments.sites, arguments.weeks)
        )
    )


if __name__ == "__main__":
    main()
