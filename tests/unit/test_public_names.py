"""The released Python names are defined at their released import paths."""

import importlib
import re
from pathlib import Path

import pytest

from tests.upgrade.describe_interface import PYTHON_NAMES

RELEASED_NAMES = PYTHON_NAMES | {
    "errors": (
        "EgressGateError VerificationError FormatError UpgradeNeededError InputError AuthorizationError "
        "NotFoundError ConflictError RefusedError UnavailableError NotLeaderError CorruptStateError"
    ),
}


@pytest.mark.parametrize(("module_name", "names"), RELEASED_NAMES.items())
def test_released_names_are_defined_in_their_released_modules(module_name: str, names: str) -> None:
    module = importlib.import_module(f"egressgate.{module_name}")
    for name in names.split():
        assert getattr(module, name).__module__ == module.__name__


@pytest.mark.parametrize("package", ["releaser", "audit", "aggregator", "replay"])
def test_reference_page_has_every_public_name(package: str) -> None:
    words = set(re.findall(r"\w+", (Path(__file__).parents[2] / "docs/python-api.md").read_text()))
    module = importlib.import_module(f"egressgate.{package}")
    assert [name for name in module.__all__ if name not in words or not getattr(module, name)] == []
