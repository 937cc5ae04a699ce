"""Times a day of outcome files with and without a few irregular rows, which must not slow the other rows.

Usage: python benchmarks/irregular_rows.py [--python OTHER_INTERPRETER] [--formats csv,jsonl] [--shapes clean]

Each cell of the output is the median of alternating runs in fresh processes: seconds, and peak MiB.
"""

import argparse
import csv
import datetime
import math
import random
import statistics
import subprocess
import sys
import tempfile
from pathlib import Path
from typing import Any

import msgspec
import pyarrow as pa
import pyarrow.parquet as pq

from egressgate.releaser import OutcomeWriter

Row = dict[str, Any]

DIMENSION, PART_ROW_COUNT = 64, 100
# The cells of the irregular rows, their number, and whether a typed column can hold them.
SHAPES: dict[str, tuple[Row, int, bool]] = {
    "clean": ({}, 1, True),
    "nan-element": ({"update": [math.nan] * DIMENSION}, 20, True),
    "null-element": ({"update": [None] * DIMENSION}, 20, True),
    "text-value": ({"update": "[5%]", "hours": "5%"}, 20, False),
    "commas": ({"update": "," * 15 * 2**20}, 1, False),
    "odd-unit": ({"unit": " E\u0301-7.0"}, 20, True),
    "similar-label": ({"verdict": "accepted."}, 20, True),
    "nul-character": ({"note": "\0"}, 20, True),
    "duplicate-key": ({"Hours": 1}, 20, False),
    "long-marks": (dict.fromkeys(("unit", "verdict"), "a" + "\u0315\u0300" * 2**19), 1, True),
}
READ_SCRIPT = f"""
import re, sys, time
from egressgate.privacy.plan import Plan, Query
from egressgate.releaser.totals import compute_totals
plan = Plan(privacy_unit="unit", queries=(
    Query(name="hours", kind="sum", column="hours", clip_norm=8, where={{"verdict": ("accepted",)}}),
    Query(name="update", kind="vector_sum", column="update", dimension={DIMENSION}, clip_norm=8),
)[: int(sys.argv[2])])
start = time.perf_counter()
compute_totals(plan, sys.argv[1], is_unattended=True)
print(time.perf_counter() - start, int(re.search(r"HWM:(.*) kB", open("/proc/self/status").read())[1]) / 1024)
"""


def generate_rows(row_count: int) -> list[Row]:
    generator = random.Random(1)
    vectors = [[generator.gauss() for _ in range(DIMENSION)] for _ in range(10_000)]
    return [
        {
            "unit": f"c-{int(50_000 * generator.random() ** 3)}",
            "verdict": generator.choice(("accepted", "rejected")),
            "hours": round(generator.random(), 3),
            "update": generator.choice(vectors),
            "note": "none",
        }
        for _ in range(row_count)
    ]


def write_day(directory: Path, file_format: str, rows: list[Row]) -> None:
    path = directory / f"outcomes.{file_format}"
    if file_format == "egrows":
        writer = OutcomeWriter(directory, datetime.date(2027, 2, 10))
        for start in range(0, len(rows), PART_ROW_COUNT):
            writer.write_rows(rows[start : start + PART_ROW_COUNT])
    elif file_format == "parquet":
        pq.write_table(pa.Table.from_pylist(rows), path)
    elif file_format == "jsonl":
        path.write_bytes(msgspec.json.Encoder().encode_lines(rows))
    else:
        with path.open("w", newline="") as file:
            csv_writer = csv.DictWriter(file, list(rows[-1]), extrasaction="ignore")
            csv_writer.writeheader()
            csv_writer.writerows(
                row | {"update": msgspec.json.encode(row["update"]).decode()} for row in rows
            )


def measure_day(directory: Path, interpreters: list[str], query_count: int, run_count: int) -> list[str]:
    commands = [[python, "-c", READ_SCRIPT, str(directory), str(query_count)] for python in interpreters]
    runs = [[subprocess.check_output(command).split() for command in commands] for _ in range(run_count)]
    medians = (
        [statistics.median(map(float, values)) for values in zip(*own_runs, strict=True)]
        for own_runs in zip(*runs, strict=True)
    )
    return [f"{seconds:.2f} s, {peak_mib:.0f} MiB" for seconds, peak_mib in medians]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--python", action="append", default=[], help="another installation, shown first")
    parser.add_argument("--formats", default="egrows,jsonl,csv,parquet")
    parser.add_argument("--shapes", default=",".join(SHAPES))
    parser.add_argument("--rows", type=int, default=200_000)
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--no-vectors", action="store_true")
    arguments = parser.parse_args()
    clean_rows = [
        row | ({"update": None} if arguments.no_vectors else {}) for row in generate_rows(arguments.rows)
    ]
    for file_format in arguments.formats.split(","):
        for shape in arguments.shapes.split(","):
            cells, row_count, is_typed = SHAPES[shape]
            if file_format == "parquet" and not is_typed:
                continue
            rows, step = clean_rows.copy(), arguments.rows // row_count
            rows[::step] = [row | cells for row in rows[::step]]
            with tempfile.TemporaryDirectory() as directory:
                write_day(Path(directory), file_format, rows)
                interpreters, query_count = (
                    [*arguments.python, sys.executable],
                    1 if arguments.no_vectors else 2,
                )
                results = measure_day(Path(directory), interpreters, query_count, arguments.runs)
            print(" | ".join([file_format, shape, *results]), flush=True)


if __name__ == "__main__":
    main()
