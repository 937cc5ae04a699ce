"""A command never formats the result of its event loop, which can be a whole model."""

from pathlib import Path
from types import SimpleNamespace

import pytest

from egressgate.cli import model_pull
from egressgate.cli.main import run_command


def test_pull_does_not_format_the_model(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    format_calls = []

    class Model(bytes):
        def __repr__(self) -> str:
            format_calls.append(self)
            return "model"

    async def pull_model(*_: object) -> object:
        return SimpleNamespace(version=1, label="a", model_sha256=""), Model(b"weights"), {}

    monkeypatch.setattr(model_pull, "_pull_as_auditor", pull_model)
    (config_file := tmp_path / "auditor.toml").touch()
    output_file = tmp_path / "model.safetensors"
    assert run_command(["model", "pull", "--config", str(config_file), "--output", str(output_file)]) == 0
    assert (output_file.read_bytes(), len(format_calls)) == (b"weights", 0)
