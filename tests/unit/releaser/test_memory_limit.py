"""Further passes keep the sums within the memory limit, and change no total and no count."""

import random
import subprocess
import sys
from pathlib import Path
from unittest import mock

import pyarrow as pa
import pytest

from egressgate.errors import InputError
from egressgate.privacy.plan import Plan, Query
from egressgate.releaser.readers.segments import read_segments
from egressgate.releaser.results import Totals
from egressgate.releaser.sums.resources import MemoryBudget
from egressgate.releaser.totals import compute_totals
from tests.unit.releaser.outcomes import build_plan, write_table

PLAN = build_plan(
    Query(name="count", kind="count", clip_norm=2),
    Query(name="dense", kind="histogram", column="label", categories=tuple(range(50)), clip_norm=1),
    Query(name="sparse", kind="histogram", column="label", categories=tuple(range(90)), clip_norm=1),
    Query(name="vector", kind="vector_sum", column="x", dimension=3, clip_norm=1, where={"kind": (1, 2)}),
)
COUNT_PLAN = build_plan(Query(name="count", kind="count", clip_norm=2))
PEAK_SCRIPT = """
import re, sys
from pathlib import Path
from egressgate.privacy.plan import Plan, Query
from egressgate.releaser.totals import compute_totals
query = Query(name="q", kind="vector_sum", column="x", dimension=4095, clip_norm=1)
totals = compute_totals(Plan(privacy_unit="unit", queries=(query,)), sys.argv[1], memory_limit_mib=512)
peak_kib = re.search(r"VmHWM:\\s+(\\d+)", Path("/proc/self/status").read_text())[1]
print(totals.diagnostics.queries["q"].unit_count, peak_kib)
"""


def compute_in_passes(plan: Plan, path: Path, sums_bytes: int, thread_count: int = 1) -> tuple[Totals, int]:
    """Return the totals and the number of passes."""
    with (
        mock.patch("egressgate.releaser.totals.divide_memory", return_value=MemoryBudget(sums_bytes, 1, 1)),
        mock.patch("egressgate.releaser.totals.read_segments", side_effect=read_segments) as spy,
    ):
        return compute_totals(plan, path, (), thread_count, is_unattended=True), spy.call_count


@pytest.mark.parametrize("seed", range(6))
def test_totals_and_diagnostics_are_identical_under_any_limit(tmp_path: Path, seed: int) -> None:
    generator, rows = random.Random(seed), range(5000)
    columns = {
        "unit": [generator.choice([None, "NA", "U", *"u" * 50]) for _ in rows],
        "label": [generator.choice((None, generator.randrange(100))) for _ in rows],
        "kind": [generator.randrange(4) for _ in rows],
        "x": [[generator.gauss() for _ in range(generator.choice((3, 3, 2)))] for _ in rows],
    }
    columns["unit"] = [
        f"{unit}{generator.randrange(1500)}" if unit in ("u", "U") else unit for unit in columns["unit"]
    ]
    path = write_table(tmp_path / "a.parquet", columns)
    expected, pass_count = compute_in_passes(PLAN, path, 2**30)
    assert (pass_count, set(expected.diagnostics.causes)) == (1, {"ambiguous_unit", "null_marker_unit"})
    totals, pass_count = compute_in_passes(PLAN, path, generator.randint(2**17, 2**18), 1 + seed % 3)
    assert totals == expected
    assert pass_count > 2


def test_pass_count_follows_the_size_of_the_sums(tmp_path: Path) -> None:
    """A pass that started again at the limit would turn one pass into three."""
    plan = build_plan(Query(name="q", kind="vector_sum", column="x", dimension=1024, clip_norm=1))
    for unit_count in range(100, 6000, 200):
        path = write_table(tmp_path / "a.arrow", {"unit": range(unit_count), "x": pa.nulls(unit_count)})
        fill_ratio = unit_count * 8400 / 2**24
        assert fill_ratio * 0.95 <= compute_in_passes(plan, path, 2**24)[1] <= 1 + fill_ratio * 1.5


def test_long_label_adds_no_pass(tmp_path: Path) -> None:
    path = write_table(tmp_path / "a.arrow", {"unit": ["y" * 2**22, *map(str, range(1000))]})
    assert compute_in_passes(COUNT_PLAN, path, 2**20)[1] == 1


@pytest.mark.skipif(sys.platform != "linux", reason="reads the peak from /proc")
def test_process_stays_within_the_limit_although_its_sums_are_larger(tmp_path: Path) -> None:
    path = write_table(
        tmp_path / "a.arrow", {"unit": range(24_000), "x": pa.nulls(24_000)}
    )  # 750 MiB of sums.
    output = subprocess.run([sys.executable, "-c", PEAK_SCRIPT, path], check=True, capture_output=True).stdout
    unit_count, peak_kib = map(int, output.split())
    assert unit_count == 24_000
    assert peak_kib <= 512 * 1024


def test_limit_below_the_minimum_is_an_error(tmp_path: Path) -> None:
    with pytest.raises(InputError, match="memory_limit_mib must be at least 512"):
        compute_totals(PLAN, tmp_path, memory_limit_mib=511)
