"""The worked examples on generated text in CUAD's format, with a real cluster."""

import importlib.util
import json
import os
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
from egressgate.cluster.ports import allocate_ports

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


needs_peft = pytest.mark.skipif(
    importlib.util.find_spec("peft") is None, reason="needs the example's requirements.txt"
)


@needs_peft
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


def write_random_model(model_directory: Path) -> None:
    """Write a Llama with two layers of width 32, and a tokenizer that knows the templates' words."""
    import tokenizers
    import torch
    import transformers

    words = ["<eos>", "<unk>", *sorted({*" ".join(TEMPLATES_BY_TYPE.values()).split()})]
    vocabulary = {word: index for index, word in enumerate(words)}
    tokenizer = tokenizers.Tokenizer(tokenizers.models.WordLevel(vocabulary, "<unk>"))
    tokenizer.pre_tokenizer = tokenizers.pre_tokenizers.WhitespaceSplit()
    transformers.PreTrainedTokenizerFast(tokenizer_object=tokenizer, eos_token="<eos>").save_pretrained(
        model_directory
    )
    sizes = {"hidden_size": 32, "intermediate_size": 64, "num_hidden_layers": 2, "num_attention_heads": 2}
    torch.manual_seed(0)
    config = transformers.LlamaConfig(vocab_size=len(words), initializer_range=0.2, **sizes)
    transformers.LlamaForCausalLM(config).save_pretrained(model_directory)


@needs_peft
def test_language_model_learns_through_the_accumulator(tmp_path: Path) -> None:
    write_dataset(tmp_path, contract_count=40, test_contract_count=16)
    write_random_model(tmp_path / "model")
    options = ("--data", tmp_path, "--model", tmp_path / "model", "--port", str(allocate_ports(1)[0]))
    command = [sys.executable, SCRIPT.with_name("train_language_model.py"), tmp_path / "run", *options]
    process = subprocess.run(
        [*command, "--epsilon", "1000000", "--weeks", "2"],
        capture_output=True,
        text=True,
        env=os.environ | {"OMP_NUM_THREADS": "1", "HF_HUB_OFFLINE": "1"},
    )
    assert process.returncode == 0, process.stderr
    # peft has loaded the pulled file for each later loss.
    losses = json.loads(process.stdout)
    assert losses[0] - 0.01 > losses[1] > losses[2] + 0.01
    outcome_files = [path for path in (tmp_path / "run/outcomes").rglob("*") if path.is_file()]
    assert sorted(path.name for path in outcome_files) == ["_SUCCESS", "_SUCCESS", "sums.egsum", "sums.egsum"]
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
