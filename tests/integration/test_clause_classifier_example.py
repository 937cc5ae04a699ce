"""The worked example at a small size, with the real embedding model and a real cluster."""

import json
import subprocess
import sys
from pathlib import Path

import pytest

from egressgate.cluster.control import Cluster

SCRIPT = Path(__file__).parents[2] / "examples/clause_classifier/train.py"


def test_classifier_learns_from_noised_releases_and_no_process_remains(tmp_path: Path) -> None:
    for module_name in ("huggingface_hub", "onnxruntime", "tokenizers"):
        pytest.importorskip(module_name)
    options = ("--epsilon", "8", "--sites", "2", "--weeks", "4", "--clauses", "240")
    process = subprocess.run(
        [sys.executable, SCRIPT, tmp_path / "run", *options], capture_output=True, text=True
    )
    assert process.returncode == 0, process.stderr
    initial_accuracy, *accuracies = json.loads(process.stdout)["8"]
    assert initial_accuracy > 2 / 12  # Embeddings without meaning would give 1 / 12.
    assert len(accuracies) == 4 and accuracies[-1] > initial_accuracy + 0.1
    assert "sigma 2.4" in process.stderr
    assert all(node.pid is None for node in Cluster(tmp_path / "run/epsilon-8").get_status())
