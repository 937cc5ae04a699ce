"""The text of `stats export` covers each interval of its JSON, at any volume, and names each definition."""

import random
import re
from types import SimpleNamespace

import pytest

from egressgate.aggregator.statistics_export import StatisticsExport
from egressgate.cli.stats import _format_export


def format_statistics(total: float, interval: tuple[float, float], digests: tuple[str, ...] = ("a",)) -> str:
    """Format one statistic and one ratio for each definition in `digests`."""
    shared = {"cadence": "day", "site_count": 1, "base_version": None, "is_unknown_version": False}
    statistics, ratios = [], []
    for digest in digests:
        statistic = SimpleNamespace(
            query=SimpleNamespace(name="tasks", kind="count", categories=None),
            definition_sha256=digest,
            totals=[total],
            total_intervals=[interval],
            total_standard_error=1,
            release_count=1,
            **shared,
        )
        ratio = SimpleNamespace(
            numerator="tasks",
            denominator="b",
            numerator_sha256=digest,
            denominator_sha256="f" * 64,
            labels=[0],
            values=[total],
            intervals=[interval],
            **shared,
        )
        statistics.append(SimpleNamespace(by_base_version=[statistic], **vars(statistic)))
        ratios.append(SimpleNamespace(by_base_version=[ratio], **vars(ratio)))
    result = StatisticsExport(
        statistics=statistics,
        ratios=ratios,
        label="week-1",
        **dict.fromkeys(("version", "first_version", "release_count", "enrolled_site_count"), 1),
    )
    return _format_export(result)


@pytest.mark.parametrize("total", [0.0, 0.25, -987.654321, 2_100_003.7, 7e11 / 3])
def test_printed_interval_is_a_close_cover_of_the_exact_one(total: float) -> None:
    generator = random.Random(0)
    for _ in range(50):
        error = 10 ** generator.uniform(-1, 3)
        interval = low, high = total - error, total + error
        rows = re.findall(
            r"^\S+ +- +(\S+) .*?(\S+) to (\S+)", format_statistics(total, interval), re.MULTILINE
        )
        assert len(rows) == 2
        for value, printed_low, printed_high in (map(float, row) for row in rows):
            assert printed_low <= low < value < high <= printed_high
            assert printed_high - printed_low <= 1.2 * (high - low)


def test_definitions_with_one_name_have_their_digests() -> None:
    text = format_statistics(1, (0, 2), ("a" * 64, "b" * 64))
    assert re.findall(r"^(tasks.*?) +-", text, re.MULTILINE) == [
        "tasks [aaaaaaaa]",
        "tasks [bbbbbbbb]",
        "tasks/b [aaaaaaaa/ffffffff]",
        "tasks/b [bbbbbbbb/ffffffff]",
    ]
