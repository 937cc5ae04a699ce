"""The text of `stats export` covers each interval of its JSON, at any volume."""

import random
import re
from types import SimpleNamespace

import pytest

from egressgate.cli.stats import _format_export


@pytest.mark.parametrize("total", [0.0, 0.25, -987.654321, 2_100_003.7, 7e11 / 3])
def test_printed_interval_is_a_close_cover_of_the_exact_one(total: float) -> None:
    generator = random.Random(0)
    for _ in range(50):
        error = 10 ** generator.uniform(-1, 3)
        interval = low, high = total - error, total + error
        shared = {"cadence": "day", "site_count": 1, "base_version": None, "is_unknown_version": False}
        query = SimpleNamespace(name="tasks", kind="count", categories=None)
        statistic = SimpleNamespace(
            query=query,
            totals=[total],
            total_intervals=[interval],
            total_standard_error=1,
            release_count=1,
            **shared,
        )
        ratio = SimpleNamespace(
            numerator="a", denominator="b", labels=[0], values=[total], intervals=[interval], **shared
        )
        result = SimpleNamespace(
            statistics=[SimpleNamespace(by_base_version=[statistic])],
            ratios=[SimpleNamespace(by_base_version=[ratio])],
            erased_inputs=[],
            label="week-1",
            **dict.fromkeys(("version", "first_version", "release_count", "enrolled_site_count"), 1),
        )
        rows = re.findall(r"^\S+ +- +(\S+) .*?(\S+) to (\S+)", _format_export(result), re.MULTILINE)
        assert len(rows) == 2
        for value, printed_low, printed_high in (map(float, row) for row in rows):
            assert printed_low <= low < value < high <= printed_high
            assert printed_high - printed_low <= 1.2 * (high - low)
