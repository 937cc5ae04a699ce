"""Trains a clause classifier on sentence embeddings, from the releases of a real local cluster alone.

    python examples/clause_classifier/train.py DIRECTORY

The model is one linear layer on frozen embeddings. Every step is a command or an API call that a site or the
vendor would use; see "A worked example" in docs/models.md.
"""

import argparse
import datetime
import json
import signal
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import numpy as np
import pyarrow as pa
import safetensors.numpy
from clauses import CLAUSE_TYPES, Clauses, Embedder, Floats, generate_held_out_clauses, generate_site_clauses

from egressgate.privacy.plan import parse_plan_toml
from egressgate.releaser.writer import OutcomeWriter

PLAN_FILE = Path(__file__).with_name("plan.toml")
TENSOR_NAME = parse_plan_toml(PLAN_FILE.read_bytes()).definition_digests["update"]
FIRST_WINDOW = datetime.date(2030, 1, 6)
RUNS_PER_QUARTER = 12  # One a week. A shorter example has the same noise in each release.
CLAUSES_PER_CONTRACT = 4
LEARNING_RATES = (10, 30, 90)
INITIAL_SCALE = 10.0


@dataclass(frozen=True)
class Site:
    index: int
    contract_count: int  # In each week.
    clauses: Clauses  # The templates from which it assembles contracts.


@dataclass(frozen=True)
class Task:
    sites: list[Site]
    initial_weights: Floats
    validation_set: Clauses  # The vendor's own, for choosing a candidate.
    test_set: Clauses  # Only reported.


def run_command(*arguments: object) -> Any:
    command = [sys.executable, "-m", "egressgate", *map(str, arguments), "--json"]
    process = subprocess.run(command, capture_output=True, text=True)
    if process.returncode != 0:
        sys.exit(
            f"{' '.join(command[2:])} exited with {process.returncode}:\n{process.stderr}{process.stdout}"
        )
    return json.loads(process.stdout)


def read_weights(model_file: Path) -> Floats:
    return safetensors.numpy.load_file(model_file)[TENSOR_NAME]


def measure_accuracy(model_file: Path, clauses: Clauses) -> float:
    return float(np.mean((clauses.embeddings @ read_weights(model_file).T).argmax(axis=1) == clauses.labels))


def compute_updates(site: Site, window: datetime.date, weights: Floats) -> pa.Table:
    """Return a row for each contract of the week: the negative cross-entropy gradient of its clauses."""
    logits = site.clauses.embeddings @ weights.T
    probabilities = np.exp(logits - logits.max(axis=1, keepdims=True))
    probabilities /= probabilities.sum(axis=1, keepdims=True)
    errors = (np.eye(len(CLAUSE_TYPES))[site.clauses.labels] - probabilities).astype(np.float32)
    generator = np.random.default_rng([site.index, window.toordinal()])
    indexes = generator.integers(len(errors), size=(site.contract_count, CLAUSES_PER_CONTRACT))
    updates = errors[indexes].transpose(0, 2, 1) @ site.clauses.embeddings[indexes]
    return pa.table(
        {
            "contract_id": [f"{window}/{index}" for index in range(site.contract_count)],
            "update": pa.FixedSizeListArray.from_arrays(updates.ravel(), weights.size),
        }
    )


def release_week(directory: Path, site: Site, window: datetime.date) -> float:
    """Do one site's part: pull the model, write outcomes and release them. Return the update's sigma."""
    site_directory = directory / "sites" / f"site-{site.index:04}"
    model_file = site_directory / "model.safetensors"
    pulled = run_command("model", "pull", "--output", model_file, "--config", site_directory / "auditor.toml")

    writer = OutcomeWriter(site_directory / "outcomes", window)
    outcome_file = writer.write_table(compute_updates(site, window, read_weights(model_file)))
    writer.mark_complete(base_version=pulled["version"])

    options = ("--window", window, "--base-version", pulled["version"])
    report = run_command("release", writer.directory, *options, "--config", site_directory / "releaser.toml")
    outcome_file.unlink()
    return next(release["sigma"] for release in report["releases"] if release["query"] == "update")


def merge_week(directory: Path, label: str, validation_set: Clauses) -> int:
    """Do the vendor's part: try each learning rate, and publish the best candidate. Return its rate."""
    merge_command = ("model", "merge", "--label", label, "--config", directory / "vendor/operator.toml")
    candidate_files = {rate: directory / f"vendor/candidate-{rate}.safetensors" for rate in LEARNING_RATES}
    recipe_file = directory / "vendor/recipe.toml"
    for rate, candidate_file in candidate_files.items():
        recipe_file.write_text(f"learning_rate = {rate}\n")
        run_command(*merge_command, "--recipe", recipe_file, "--dry-run", "--output", candidate_file)
    best_rate = max(LEARNING_RATES, key=lambda rate: measure_accuracy(candidate_files[rate], validation_set))
    run_command(*merge_command, "--pin", candidate_files[best_rate])
    return best_rate


def evaluate_newest_version(directory: Path, test_set: Clauses) -> float:
    model_file = directory / "newest.safetensors"
    run_command(
        "model", "pull", "--output", model_file, "--config", directory / "sites/site-0000/auditor.toml"
    )
    return measure_accuracy(model_file, test_set)


def train_model(directory: Path, task: Task, week_count: int) -> list[float]:
    """Return the test accuracy of the initial version, and of each week's."""
    initial_file = directory / "vendor/initial.safetensors"
    safetensors.numpy.save_file({"update": task.initial_weights}, initial_file)
    operator_config = directory / "vendor/operator.toml"
    run_command("model", "init", "--plan", PLAN_FILE, "--model", initial_file, "--config", operator_config)
    accuracies = [evaluate_newest_version(directory, task.test_set)]
    print(f"  Initial model: accuracy {accuracies[0]:.1%}", file=sys.stderr)
    for week in range(1, week_count + 1):
        window = FIRST_WINDOW + datetime.timedelta(weeks=week - 1)
        run_command("cluster", "clock", f"{window}T23:00:00Z", "--dir", directory)
        with ThreadPoolExecutor(4) as executor:
            releases = [executor.submit(release_week, directory, site, window) for site in task.sites]
        sigma = max(release.result() for release in releases)
        rate = merge_week(directory, f"week-{week}", task.validation_set)
        accuracies.append(evaluate_newest_version(directory, task.test_set))
        print(
            f"  Week {week}: sigma {sigma:.2g}, rate {rate}, accuracy {accuracies[-1]:.1%}", file=sys.stderr
        )
    return accuracies


def build_task(site_count: int, largest_contract_count: int, clause_count: int) -> Task:
    embedder = Embedder()
    sites = [
        Site(
            index, largest_contract_count // (index + 1), generate_site_clauses(embedder, index, clause_count)
        )
        for index in range(site_count)
    ]
    held_out = generate_held_out_clauses(
        embedder, 3 * clause_count, {text for site in sites for text in site.clauses.texts}
    )
    validation_set, test_set = (
        Clauses(held_out.texts[part], held_out.labels[part], held_out.embeddings[part])
        for part in (slice(clause_count), slice(clause_count, None))
    )
    # The initial model needs no customer's data: it compares a clause with the name of each type.
    names = embedder.embed_texts([f"{name.replace('-', ' ')} clause" for name in CLAUSE_TYPES])
    return Task(sites, INITIAL_SCALE * names, validation_set, test_set)


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__.partition("\n")[0])
    parser.add_argument("directory", type=Path, help="a new directory, for one cluster for each epsilon")
    parser.add_argument("--epsilon", nargs="+", default=["8", "1000000"], help="each site's, for a quarter")
    parser.add_argument("--weeks", type=int, choices=range(1, RUNS_PER_QUARTER + 1), default=RUNS_PER_QUARTER)
    parser.add_argument("--sites", type=int, default=6)
    parser.add_argument("--contracts", type=int, default=2000, help="a week; site i has 1 / i as many")
    parser.add_argument("--clauses", type=int, default=600, help="templates of each site")
    arguments = parser.parse_args()
    if min(arguments.sites, arguments.contracts, arguments.clauses) < 1:
        parser.error("--sites, --contracts and --clauses must be at least 1")
    if arguments.directory.exists():
        parser.error(f"{arguments.directory} exists; the example needs new clusters with their whole budget")
    return arguments


def main() -> None:
    arguments = parse_arguments()
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # So that the cluster is stopped.
    task = build_task(arguments.sites, arguments.contracts, arguments.clauses)
    contract_counts = [site.contract_count for site in task.sites]
    print(
        f"Updates of {task.initial_weights.size:,} values; contracts a week: {contract_counts}",
        file=sys.stderr,
    )
    accuracies = {}
    for epsilon in arguments.epsilon:
        print(f"Epsilon {epsilon}:", file=sys.stderr)
        directory = arguments.directory / f"epsilon-{epsilon}"
        options = ("--sites", len(task.sites), "--plan", PLAN_FILE, "--clock", f"{FIRST_WINDOW}T00:00:00Z")
        budget = ("--epsilon", epsilon, "--runs-per-period", RUNS_PER_QUARTER)
        try:
            run_command("cluster", "up", "--dir", directory, *options, *budget)
            accuracies[epsilon] = train_model(directory, task, arguments.weeks)
        finally:
            if directory.exists():
                run_command("cluster", "down", "--dir", directory)
    print(json.dumps(accuracies))


if __name__ == "__main__":
    main()
