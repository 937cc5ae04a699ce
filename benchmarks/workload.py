"""Seeded outcome tables, the 40-query plan, and a plain reference that shares no code with the releaser."""

import datetime
import hashlib
import json
import multiprocessing
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path
from typing import Literal

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.csv
import pyarrow.parquet as pq
import tomli_w
from numpy.typing import NDArray

from egressgate.privacy.encodings import Encoding
from egressgate.privacy.plan import Plan, Query, parse_plan_toml
from egressgate.releaser.writer import OutcomeWriter

REFERENCE_ROW_COUNT = 2_000_000
REFERENCE_DIMENSION = 64
ROWS_PER_UNIT = 20
FILE_FORMATS = ("parquet", "arrow", "jsonl", "csv", "row-parts", "table-parts")
PART_ROW_COUNT = 100
FILTER_COLUMN = "task_type"
LABELS = {
    FILTER_COLUMN: ["extract", "classify", "redline", "summarize", "compare", "score", "route", "draft"],
    "clause_type": [
        *("indemnity", "termination", "liability", "payment", "warranty", "assignment"),
        *("confidentiality", "renewal", "audit", "insurance", "governing-law", "force-majeure"),
    ],
    "verdict": ["accepted", "edited", "rejected", "escalated"],
    "jurisdiction": ["us-ny", "us-de", "us-ca", "uk", "de", "fr", "sg", "jp"],
}

KeyKind = Literal["string", "long-string", "integer", "binary"]
UnitShape = Literal["skewed", "one-row-per-unit", "one-hot-unit"]


def build_plan_toml(dimension: int = REFERENCE_DIMENSION) -> bytes:
    """Return a plan with 3 histograms, a sum and a vector sum for each of 8 task types."""
    queries = []
    for index, task_type in enumerate(LABELS[FILTER_COLUMN]):
        definitions = [
            *(
                {"kind": "histogram", "column": column, "categories": LABELS[column], "clip_norm": 4.0}
                for column in ("clause_type", "verdict", "jurisdiction")
            ),
            {"kind": "sum", "column": ("review_seconds", "edit_count")[index % 2], "clip_norm": 100.0},
            {"kind": "vector_sum", "column": "update", "dimension": dimension, "clip_norm": 1.5},
        ]
        for definition in definitions:
            name = f"{task_type}-{definition['column']}".replace("_", "-")
            queries.append({"name": name, **definition, "where": {FILTER_COLUMN: [task_type]}})
    return tomli_w.dumps({"privacy_unit": "contract_id", "query": queries}).encode()


def build_plan(dimension: int = REFERENCE_DIMENSION) -> Plan:
    return parse_plan_toml(build_plan_toml(dimension))


def build_update_plan(dimension: int, query_count: int, encoding: Encoding = "int64") -> Plan:
    """Return a plan of vector sums alone. The task types are divided among them, as far as they go."""
    task_types = LABELS[FILTER_COLUMN]
    queries = tuple(
        Query(
            name=f"update-{index}",
            kind="vector_sum",
            column="update",
            dimension=dimension,
            clip_norm=1.5,
            encoding=encoding,
            where={FILTER_COLUMN: tuple(task_types[index % len(task_types) :: query_count])},
        )
        for index in range(query_count)
    )
    return Plan(privacy_unit="contract_id", queries=queries)


def generate_outcomes(
    row_count: int,
    seed: int,
    *,
    unit_count: int | None = None,
    dimension: int = REFERENCE_DIMENSION,
    key_kind: KeyKind = "string",
    unit_shape: UnitShape = "skewed",
) -> pa.Table:
    """Return shuffled rows. By default there is one contract per 20 rows, with log-normal sizes."""
    generator = np.random.default_rng(seed)
    if unit_shape == "one-row-per-unit":
        unit_count = row_count
    unit_count = max(1, min(row_count, unit_count or row_count // ROWS_PER_UNIT))
    weights = generator.lognormal(sigma=1.3, size=unit_count)
    if unit_shape == "one-hot-unit":
        weights[0] = 9 * weights.sum()
    extra_units = generator.choice(unit_count, max(0, row_count - unit_count), p=weights / weights.sum())
    units = generator.permutation(np.concatenate((np.arange(unit_count), extra_units))[:row_count])
    columns = {"contract_id": _build_keys(unit_count, key_kind).take(units)}
    for column, labels in LABELS.items():
        shares = 1 / np.arange(2, len(labels) + 2)
        columns[column] = pa.array(labels).take(
            generator.choice(len(labels), row_count, p=shares / shares.sum())
        )
    columns["review_seconds"] = pa.array(generator.lognormal(3.0, 1.0, row_count))
    columns["edit_count"] = pa.array(generator.poisson(12, row_count))
    updates = generator.standard_normal((row_count, dimension), np.float32)
    updates += np.linspace(-0.5, 0.5, dimension, dtype=np.float32)
    updates *= np.float32(dimension**-0.5)
    columns["update"] = pa.FixedSizeListArray.from_arrays(updates.reshape(-1), dimension)
    return pa.table(columns)


def _build_keys(unit_count: int, key_kind: KeyKind) -> pa.Array:
    # Multiplying by an odd constant permutes the 64-bit integers, so the keys are distinct.
    numbers = np.arange(1, unit_count + 1, dtype=np.uint64) * np.uint64(0x9E3779B97F4A7C15)
    if key_kind == "integer":
        return pa.array(numbers.view(np.int64))
    if key_kind == "binary":
        return pa.array([hashlib.sha256(number.tobytes()).digest()[:16] for number in numbers])
    prefix = "contract" if key_kind == "string" else "https://documents.example/" + "legal/contracts/" * 10
    return pa.array([f"{prefix}{number:016x}" for number in numbers.tolist()])


def append_contract_text(table: pa.Table, mean_size_bytes: int, seed: int) -> pa.Table:
    """Add a column that no query reads: clauses of log-normal length, from 4,096 words with Zipf's law."""
    generator, word_size_bytes = np.random.default_rng(seed), 6
    vocabulary = np.random.default_rng(0).integers(ord("a"), ord("z") + 1, (4096, word_size_bytes), np.uint8)
    vocabulary[:, -1] = ord(" ")
    word_counts = np.ceil(generator.lognormal(-0.32, 0.8, len(table)) * mean_size_bytes / word_size_bytes)
    offsets = np.concatenate(([0], word_counts.cumsum())).astype(np.int64)
    ranks = (len(vocabulary) ** generator.random(offsets[-1], np.float32)).astype(np.int16) - 1
    buffers = [None, pa.py_buffer(offsets * word_size_bytes), pa.py_buffer(vocabulary.take(ranks, axis=0))]
    texts = pa.Array.from_buffers(pa.large_string(), len(table), buffers)
    return table.add_column(len(LABELS) + 1, "clause_text", texts)


def write_outcomes(table: pa.Table, path: Path) -> None:
    """Write `table` with default settings, in the format that the suffix of `path` names."""
    if path.suffix == ".parquet":
        pq.write_table(table, path)
    elif path.suffix == ".arrow":
        with pa.ipc.new_file(path, table.schema) as writer:
            writer.write_table(table)
    elif path.suffix.endswith("-parts"):
        shares = (table.take(rows) for rows in np.array_split(np.arange(len(table)), 8))
        with ProcessPoolExecutor(8, multiprocessing.get_context("spawn")) as executor:
            list(executor.map(partial(_write_parts, directory=path), shares))
    elif ".jsonl" in path.suffixes:
        with pa.output_stream(path) as output:  # It compresses if the last suffix names a codec.
            for batch in table.to_batches(10_000):
                output.write("".join(json.dumps(row) + "\n" for row in batch.to_pylist()).encode())
    else:
        with path.open("wb") as output:
            for index, batch in enumerate(table.to_batches(10_000)):
                elements = batch["update"].cast(pa.list_(pa.float64())).cast(pa.list_(pa.string()))
                texts = pc.binary_join_element_wise("[", pc.binary_join(elements, ","), "]", "")
                rows = batch.drop_columns("update").append_column("update", texts)
                pyarrow.csv.write_csv(rows, output, pyarrow.csv.WriteOptions(include_header=index == 0))


def _write_parts(table: pa.Table, directory: Path) -> None:
    writer = OutcomeWriter(directory, datetime.date(2027, 2, 10))
    for offset in range(0, len(table), PART_ROW_COUNT):
        part = table.slice(offset, PART_ROW_COUNT)
        if directory.suffix == ".row-parts":
            writer.write_rows(part.to_pylist())
        else:
            writer.write_table(part)


def compute_reference(plan: Plan, table: pa.Table) -> dict[str, NDArray[np.float64]]:
    """Return each query's clipped sum in its own units, for a table without null or invalid cells."""
    units = table[plan.privacy_unit].combine_chunks().dictionary_encode().indices.to_numpy()
    reference = {}
    for query in plan.queries:
        is_match = np.ones(len(table), bool)
        for column, labels in query.where.items():
            is_match &= pc.is_in(table[column], pa.array(labels)).to_numpy()
        distinct_units, positions = np.unique(units[is_match], return_inverse=True)
        sums = np.zeros((len(distinct_units), query.size))
        np.add.at(sums, positions, _build_row_vectors(query, table, is_match))
        norms = np.linalg.norm(sums, axis=1, keepdims=True)
        reference[query.name] = (sums * query.clip_norm / np.maximum(norms, query.clip_norm)).sum(axis=0)
    return reference


def _build_row_vectors(query: Query, table: pa.Table, is_match: NDArray[np.bool_]) -> NDArray[np.float64]:
    if query.kind == "count":
        return np.ones((np.count_nonzero(is_match), 1))
    cells = table[query.column].filter(is_match)
    if query.categories is not None:
        return np.stack([pc.equal(cells, label).to_numpy() for label in query.categories], axis=1).astype(
            float
        )
    values = pc.list_flatten(cells) if query.kind == "vector_sum" else cells
    return values.to_numpy().astype(np.float64).reshape(-1, query.size)


def check_values(
    query: Query, values: list[float], expected: NDArray[np.float64], unit_count: int, sigma: float = 0.0
) -> None:
    """Raise ValueError unless `values` are within 7 sigma, plus their rounding, of `expected`."""
    tolerance = 7 * sigma + 2 * unit_count * query.clip_norm * 2.0**-30
    # Only noised values are encoded. A block's step is at most twice its largest value over the range.
    if sigma and query.payload_encoding != "int64":
        max_integer = np.iinfo(query.payload_encoding).max
        tolerance += (np.abs(expected).max() + tolerance) / max_integer
    if len(values) != len(expected) or not np.abs(np.array(values) - expected).max() <= tolerance:
        raise ValueError(
            f"query {query.name!r}: got {values[:4]}, expected {expected[:4]} within {tolerance:g}"
        )
