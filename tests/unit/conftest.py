import tempfile
from collections.abc import Iterator
from pathlib import Path

import pytest

from tests.unit.transport.support import Organisation


@pytest.fixture
def organisation(tmp_path: Path) -> Organisation:
    return Organisation(tmp_path / "site")


@pytest.fixture
def runtime_directory() -> Iterator[Path]:
    with tempfile.TemporaryDirectory(dir="/dev/shm") as directory:
        yield Path(directory)
