"""Loads the public test vectors, which live outside the repository."""

import json
import os
from pathlib import Path
from typing import Any

import pytest

_DEFAULT_DIRECTORY = Path(__file__).resolve().parents[4] / "shared" / "vectors"
VECTOR_DIRECTORY = Path(os.environ.get("EGRESSGATE_VECTOR_DIRECTORY", _DEFAULT_DIRECTORY))


def load_vectors(name: str) -> Any:
    path = VECTOR_DIRECTORY / name
    if not path.exists():
        pytest.skip(f"public test vectors are absent: {path}")
    return json.loads(path.read_text())
