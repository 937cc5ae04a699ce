"""Seeded tables, each of which is stated once as NumPy values and once for each library that can hold it."""

import datetime
import random
import uuid
from collections.abc import Callable
from decimal import Decimal
from typing import Any, NamedTuple

import numpy as np
import pyarrow as pa

from egressgate.privacy.plan import Plan, Query
from tests.unit.releaser.outcomes import build_plan

UNIT_COUNT, ROW_COUNT, CLIP_NORM = 6, 24, 64.0
# Fragments of the notations that the releaser decodes in a unit's text.
_ESCAPES = (b"\\x2C", b"\\x5C", b"\\", b"\\x", b"\0", b" ", b"\xc2\xa0", b"b'", b"'", b"A", b"7")


def _generate_bytes(generator: random.Random, index: int) -> bytes:
    fragments = b"".join(generator.choices(_ESCAPES, k=3))
    return bytes([0xF8 + index]) + (fragments + generator.randbytes(15))[: generator.choice((7, 15))]


def _generate_uuid_bytes(generator: random.Random, index: int) -> bytes:
    """Return a UUID of version 4 that is also UTF-8, or has an escape."""
    return generator.choice((b"abcd", b"\\x3F", b"\xff\\x2", b" \1\2\3")) + b"CeF\xc2\x9aghijkl%d" % index


class UnitKind(NamedTuple):
    generate_unit: Callable[[random.Random, int], Any]
    data_type: pa.DataType
    unit_type: str = "string"


UNIT_KINDS = {
    "string": UnitKind(lambda _, index: f"c-{index}", pa.string()),
    "integer": UnitKind(lambda _, index: 2**60 + index, pa.int64()),
    "decimal": UnitKind(lambda _, index: Decimal(f"{index}.25"), pa.decimal128(9, 2)),
    "float32": UnitKind(lambda _, index: np.float32(index), pa.float32()),
    "rounded-float32": UnitKind(lambda _, index: np.float32(2**24 + index), pa.float32()),
    "timestamp": UnitKind(lambda _, index: datetime.datetime(2027, 2, 1, index), pa.timestamp("us")),
    "uuid": UnitKind(lambda generator, _: uuid.UUID(int=generator.getrandbits(128), version=4), pa.uuid()),
    "bytes": UnitKind(_generate_bytes, pa.binary()),
    "uuid-bytes": UnitKind(_generate_uuid_bytes, pa.binary(), "uuid"),
    "struct": UnitKind(
        lambda _, index: {"tenant": "acme", "id": index}, pa.struct({"tenant": pa.string(), "id": pa.int64()})
    ),
}
VECTOR_KINDS = ("list", "fixed-list", "tensor", "transposed", "lists", "matrices", "tensors", "map")


class TableCase(NamedTuple):
    unit_kind: str
    vector_kind: str
    plan: Plan
    rows: list[dict[str, Any]]
    table: pa.Table
    expected_values: dict[str, list[float]]

    @property
    def has_wrong_shape(self) -> bool:
        """Whether a cell contradicts the tensors of the plan. Only the Arrow kind "tensors" masks it."""
        return any(isinstance(row["x"], dict) and isinstance(row["x"]["b"], list) for row in self.rows)

    def select_rows(self, start: int, end: int) -> "TableCase":
        return self._replace(rows=self.rows[start:end], table=self.table[start:end])


def generate_case(generator: random.Random, table_name: str | None) -> TableCase:
    unit_kind, vector_kind = generator.choice(list(UNIT_KINDS)), generator.choice(VECTOR_KINDS)
    kind = UNIT_KINDS[unit_kind]
    units = [kind.generate_unit(generator, index) for index in range(UNIT_COUNT)]
    unit_indexes = np.array([index % UNIT_COUNT for index in range(ROW_COUNT)])
    # The sizes are below and above those of a cell that stays in the column part, and of a wide vector.
    shape = generator.choice(((2, 3), (3, 2), (4, 20), (20, 4), (64, 80)))
    matrices = np.random.default_rng(generator.getrandbits(32)).integers(-4, 5, (ROW_COUNT, *shape)) / 4
    matrices = matrices.astype(generator.choice((np.float32, np.float64)))
    bad_row = generator.randrange(ROW_COUNT) if generator.random() < 0.5 else None
    cells, column, has_tensors = _build_vectors(vector_kind, matrices, bad_row, generator)
    vectors = matrices.reshape(ROW_COUNT, -1).astype(float)
    vectors = np.hstack([vectors, matrices[:, 0]]) if has_tensors else vectors
    vectors[[] if bad_row is None else bad_row] = 0
    # `uuid.UUID` objects are equal, but not identical.
    unit_cells = [
        uuid.UUID(str(each)) if unit_kind == "uuid" else each for each in map(units.__getitem__, unit_indexes)
    ]
    scores = [generator.randrange(-8, 9) / 4 for _ in range(ROW_COUNT)]
    size = {"tensors": {"a": shape, "b": shape[1:]}} if has_tensors else {"dimension": vectors.shape[1]}
    plan = build_plan(
        Query(name="units", kind="count", table=table_name, clip_norm=1),
        Query(name="scores", kind="sum", table=table_name, column="score", clip_norm=1),
        Query(name="x", kind="vector_sum", table=table_name, column="x", clip_norm=CLIP_NORM, **size),
    )
    expected_values = {
        "units": [UNIT_COUNT],
        "scores": _sum_clipped_units(np.array(scores)[:, None], unit_indexes, 1),
        "x": _sum_clipped_units(vectors, unit_indexes, CLIP_NORM),
    }
    rows = [
        {"unit": unit, "score": score, "x": cell}
        for unit, score, cell in zip(unit_cells, scores, cells, strict=True)
    ]
    table = pa.table({"unit": pa.array(unit_cells, kind.data_type), "score": scores, "x": column})
    return TableCase(unit_kind, vector_kind, plan, rows, table, expected_values)


def _sum_clipped_units(vectors: np.ndarray, unit_indexes: np.ndarray, clip_norm: float) -> list[float]:
    sums = [vectors[unit_indexes == index].sum(axis=0) for index in range(UNIT_COUNT)]
    return sum(each * clip_norm / max(clip_norm, np.linalg.norm(each)) for each in sums).tolist()


def _build_vectors(
    kind: str, matrices: np.ndarray, bad_row: int | None, generator: random.Random
) -> tuple[list[Any], pa.Array, bool]:
    """Return the cells, the same as an Arrow column, and whether they have the tensors `a` and `b`."""
    item_type, mask = pa.from_numpy_dtype(matrices.dtype), pa.array(np.arange(ROW_COUNT) == bad_row)
    list_type, is_transposed = pa.list_(item_type), kind == "transposed" or generator.random() < 0.5
    stored = np.ascontiguousarray(matrices.swapaxes(1, 2)).swapaxes(1, 2) if is_transposed else matrices
    tensors = pa.FixedShapeTensorArray.from_numpy_ndarray(stored)
    if kind in ("list", "fixed-list", "tensor", "transposed"):
        cells = [None if index == bad_row else each.reshape(-1) for index, each in enumerate(matrices)]
        if kind in ("tensor", "transposed"):
            return cells, tensors.take(pa.array(range(ROW_COUNT), mask=np.array(mask))), False
        return (
            cells,
            pa.array(cells, list_type if kind == "list" else pa.list_(item_type, matrices[0].size)),
            False,
        )
    cells = [{"b": each[0], "a": each} for each in matrices]
    bad_cell = generator.choice(({"b": [], "a": []}, {"b": None, "a": None}, {"b": [1.0], "a": None}))
    cells = [bad_cell if index == bad_row else each for index, each in enumerate(cells)]
    if kind == "tensors":
        members = [pa.array(list(matrices[:, 0])), tensors]
        return cells, pa.StructArray.from_arrays(members, ["b", "a"], mask=mask), True
    convert_matrix = np.ndarray.tolist if kind == "matrices" else np.ravel
    values = [each if each is bad_cell else each | {"a": convert_matrix(each["a"])} for each in cells]
    matrix_type = pa.list_(list_type) if kind == "matrices" else list_type
    data_type = (
        pa.map_(pa.string(), list_type) if kind == "map" else pa.struct({"b": list_type, "a": matrix_type})
    )
    return cells, pa.array(values, data_type), True
