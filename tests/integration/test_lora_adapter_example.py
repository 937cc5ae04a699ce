"""The worked example on generated text in CUAD's format, with the real base model and a real cluster."""

import importlib.util
import json
import random
import runpy
import shutil
import subprocess
import sys
import threading
from functools import partial
from http.server import HTTPServer, SimpleHTTPRequestHandler
from pathlib import Path

import pytest
from safetensors.numpy import load_file

from egressgate.cluster.control import Cluster

SCRIPT = Path(__file__).parents[2] / "examples/lora_adapter/train.py"
# No clause resembles the name of its type, so only a trained adapter can classify it.
TEMPLATES_BY_TYPE = {
    "Audit Rights": "The supplier shall carry insurance of {} million.",
    "Governing Law": "The buyer may inspect the accounts every {} days.",
    "Insurance": "The laws of England govern section {}.",
}


def write_dataset(data_directory: Path, contract_count: int, test_contract_count: int) -> None:
    generator, documents = random.Random(0), []
    for index in range(contract_count):
        questions = [
            {"id": f"contract-{index}__{name}", "answers": [{"text": text.format(generator.randrange(99))}]}
            for name, text in TEMPLATES_BY_TYPE.items()
        ]
        documents.append({"title": f"contract-{index}", "paragraphs": [{"qas": questions}]})
    (data_directory / "CUADv1.json").write_text(json.dumps({"data": documents}))
    (data_directory / "test.json").write_text(json.dumps({"data": documents[:test_contract_count]}))


@pytest.mark.skipif(importlib.util.find_spec("peft") is None, reason="needs the example's requirements.txt")
def test_adapter_learns_from_releases_and_no_process_remains(tmp_path: Path) -> None:
    write_dataset(tmp_path, contract_count=40, test_contract_count=16)
    # A gate's noise has no seed, so this epsilon makes it too small to change a prediction.
    options = ("--data", tmp_path, "--epsilon", "1000000", "--sites", "2", "--weeks", "4")
    process = subprocess.run(
        [sys.executable, SCRIPT, tmp_path / "run", *options], capture_output=True, text=True
    )
    assert process.returncode == 0, process.stderr
    assert "3 clause types, 24 contracts at 2 sites, 48 test clauses" in process.stderr
    accuracies = json.loads(process.stdout)
    assert (accuracies["0"], accuracies["4"]) == (0, 1)
    tensors = load_file(tmp_path / "run/adapter/adapter_model.safetensors")
    assert len(tensors) == 24 and all(tensor.any() for tensor in tensors.values())
    assert all(node.pid is None for node in Cluster(tmp_path / "run/cluster").get_status())


def test_download_extracts_only_the_dataset(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    (source_directory := tmp_path / "source").mkdir()
    write_dataset(source_directory, contract_count=40, test_contract_count=16)
    (source_directory / "train_separate_questions.json").write_text("{}")
    shutil.make_archive(str(tmp_path / "data"), "zip", source_directory)
    monkeypatch.setenv("no_proxy", "127.0.0.1")
    cuad = runpy.run_path(str(SCRIPT.with_name("cuad.py")))
    with HTTPServer(("127.0.0.1", 0), partial(SimpleHTTPRequestHandler, directory=tmp_path)) as server:
        threading.Thread(target=server.handle_request, daemon=True).start()
        url = f"http://127.0.0.1:{server.server_port}/data.zip"
        data_directory = cuad["download_dataset"](tmp_path / "run/data", url)
    assert sorted(path.name for path in data_directory.iterdir()) == ["CUADv1.json", "test.json"]
    assert len(cuad["read_dataset"](data_directory).training_contracts) == 24
