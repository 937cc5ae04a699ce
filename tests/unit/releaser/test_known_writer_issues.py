"""Expected failures of OutcomeWriter's comparison of a write with its `tables`."""

import datetime
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from typing import Any

import pyarrow as pa
import pytest

from egressgate.errors import InputError
from egressgate.releaser.writer import OutcomeWriter
from tests.support.known_issues import mark_known_issue, require_promise

KNOWN_ISSUE = mark_known_issue("a list of integers is not compared with the declared tensors")


@pytest.mark.parametrize(
    ("build_table", "column", "cell"),
    [
        (pa.table, "gradient", [1.0] * 3),
        (dict, "gradients", [1.0] * 4),
        pytest.param(pa.table, "gradient", [1] * 3, marks=KNOWN_ISSUE),
        pytest.param(dict, "gradients", [1] * 4, marks=KNOWN_ISSUE),
    ],
)
def test_write_without_the_declared_name_or_length_is_refused(
    tmp_path: Path, build_table: Callable[[Any], Any], column: str, cell: list[float]
) -> None:
    writer = OutcomeWriter(tmp_path, datetime.date(2027, 2, 1), tables={"g": {"gradient": {"head": [2, 2]}}})
    with suppress(InputError):
        writer.write_table(build_table({"contract_id": [1], column: [cell]}), table_name="g")
        require_promise(False, f"the writer confirmed {column}={cell}")
