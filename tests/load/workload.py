"""The plan and the outcomes of a load run. Queries are narrow, which keeps the history small."""

import json
import random
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq
from msgspec.structs import replace

from egressgate.privacy.payload import decode_grid_values
from egressgate.privacy.plan import Plan, Query
from egressgate.releaser.totals import compute_totals
from tests.history.events import Secrets
from tests.history.leak_checks import MIN_TOTAL

# Not a power of two: a count would then be mostly zero bytes on the grid, which occur in any file.
CLIP_NORM = 1.7
QUERY_SHAPES = (
    {"kind": "count"},
    {"kind": "histogram", "column": "clause_type", "categories": ("indemnity", "termination")},
    {"kind": "sum", "column": "minutes"},
    {"kind": "vector_sum", "column": "update", "dimension": 3},
)
LOAD_PLAN = Plan(
    privacy_unit="contract_id",
    queries=tuple(
        Query(name=f"q{index}", clip_norm=CLIP_NORM, **QUERY_SHAPES[index % 4]) for index in range(40)
    ),
)

# By column. Both payloads are files. The second has two chunks, so its totals are uploaded in chunks too.
FILE_DIMENSIONS = {"adapter": 2100, "large_adapter": 17_000}
FILE_MARKER_NAME = "has-payload-files"


def _build_file_query(query: Query, column: str) -> Query:
    return Query(
        name=query.name,
        clip_norm=CLIP_NORM,
        kind="vector_sum",
        column=column,
        dimension=FILE_DIMENSIONS[column],
    )


# It has the same names. Of any two consecutive queries, one has a payload file.
FILE_PLAN = replace(
    LOAD_PLAN,
    queries=tuple(
        _build_file_query(query, "large_adapter" if index % 8 == 7 else "adapter") if index % 2 else query
        for index, query in enumerate(LOAD_PLAN.queries)
    ),
)


def mark_payload_files(cluster_directory: Path) -> None:
    """Tell the clients that the cluster was provisioned with `FILE_PLAN`."""
    (cluster_directory / FILE_MARKER_NAME).touch()


def has_payload_files(cluster_directory: Path) -> bool:
    return (cluster_directory / FILE_MARKER_NAME).exists()


def write_outcomes(
    path: Path, site: str, random_source: random.Random, row_count: int | None = None, has_files: bool = False
) -> Secrets:
    """Write rows with canaries in the unit, in a label and in an unused column. Return its secrets."""
    canaries = [f"canary-{random_source.randbytes(8).hex()}" for _ in range(3)]
    rows = [
        {
            "contract_id": f"{canaries[0]}-{index}",
            "clause_type": random_source.choice(["indemnity", "termination", canaries[1]]),
            "minutes": random_source.random(),
            # Every 50th vector has the wrong length, so that the releaser has rows to skip.
            "update": [random_source.random() for _ in range(3 if index % 50 else 2)],
            "clause_text": canaries[2],
        }
        for index in range(row_count or random_source.randrange(400, 600))
    ]
    for row in rows[:2] if has_files else ():  # Equal values add only one total to the secrets.
        row |= {
            column: [random_source.uniform(0.001, 0.01)] * count for column, count in FILE_DIMENSIONS.items()
        }
    if path.suffix == ".parquet":
        pq.write_table(pa.Table.from_pylist(rows), path)
    else:
        path.write_text("".join(f"{json.dumps(row)}\n" for row in rows))
    payloads = compute_totals(FILE_PLAN if has_files else LOAD_PLAN, [path]).payloads.values()
    totals = {int(total) for payload in payloads for total in decode_grid_values(payload)}
    return Secrets(site, canaries, sorted(total for total in totals if total >= MIN_TOTAL))
