"""A local Arrow file is memory-mapped, and its writer can change it after a batch has been validated."""

import random
from collections.abc import Callable
from pathlib import Path
from typing import Any

import pyarrow as pa
import pytest

from egressgate.errors import InputError
from egressgate.privacy.plan import Query, encode_plan
from egressgate.releaser.readers import arrow
from egressgate.releaser.sources.files import find_outcome_files
from egressgate.releaser.sums.layout import compile_layout
from egressgate.releaser.totals import compute_totals
from tests.unit.releaser.outcomes import build_plan

PLAN = build_plan(Query(name="v", kind="vector_sum", column="x", dimension=2, clip_norm=9))
KEYS = [f"a key that is too long to inline {index % 7}" for index in range(50)]
KEY_TYPES = [pa.string(), pa.large_string(), pa.string_view(), pa.dictionary(pa.int32(), pa.string())]
VECTOR_TYPES = [pa.list_(pa.float32()), pa.list_(pa.float64(), 2), pa.list_view(pa.float32())]


def write_table(path: Path, key_type: pa.DataType, vector_type: pa.DataType) -> pa.Table:
    vectors = pa.array([[index, 1] for index in range(len(KEYS))], vector_type)
    table = pa.table({PLAN.privacy_unit: pa.array(KEYS, key_type), "x": vectors})
    with pa.ipc.new_file(path, table.schema) as writer:
        writer.write_table(table)
    return table


@pytest.mark.parametrize("vector_type", VECTOR_TYPES, ids=str)
@pytest.mark.parametrize("key_type", KEY_TYPES, ids=str)
def test_overwriting_the_file_leaves_a_validated_batch_unchanged(
    tmp_path: Path, key_type: pa.DataType, vector_type: pa.DataType
) -> None:
    path = tmp_path / "outcomes.arrow"
    table = write_table(path, key_type, vector_type)
    layout = compile_layout(encode_plan(PLAN), frozenset())
    [batch] = arrow._read_mapped_file(find_outcome_files(path)[0], layout)
    with path.open("r+b") as file:
        file.write(bytes(path.stat().st_size))
    assert batch.to_pydict() == table.to_pydict()


def test_offset_outside_its_buffer_is_an_input_error(tmp_path: Path) -> None:
    path, generator = tmp_path / "outcomes.arrow", random.Random(1)
    table = write_table(path, pa.string(), pa.list_(pa.float32()))
    content = path.read_bytes()
    for column in table.columns * 20:
        offsets = column.chunk(0).buffers()[1].to_pybytes()[: 4 * (len(KEYS) + 1)]
        position = content.index(offsets) + 4 * generator.randint(0, len(KEYS))
        offset = generator.choice((-1, 1)) * generator.randrange(2**16, 2**31)
        path.write_bytes(
            content[:position] + offset.to_bytes(4, "little", signed=True) + content[position + 4 :]
        )
        with pytest.raises(InputError, match="unreadable arrow file"):
            compute_totals(PLAN, path)


@pytest.mark.parametrize("create_writer", [pa.ipc.new_file, pa.ipc.new_stream])
def test_batches_share_one_copy_of_their_dictionary(
    tmp_path: Path, create_writer: Callable[..., Any]
) -> None:
    """A copy for each batch would take time quadratic in the row count."""
    table = pa.table({"unit": pa.array(KEYS).dictionary_encode(), "x": [[1.0, 2.0]] * len(KEYS)})
    with create_writer(tmp_path / "a.arrow", table.schema) as writer:
        writer.write_table(table, max_chunksize=5)
    layout = compile_layout(encode_plan(PLAN), frozenset())
    batches = list(arrow._read_mapped_file(find_outcome_files(tmp_path)[0], layout))
    assert pa.Table.from_batches(batches).to_pydict() == table.to_pydict()
    assert len({batch["unit"].dictionary.buffers()[2].address for batch in batches}) == 1


def test_replaced_dictionary_of_a_stream_is_used(tmp_path: Path) -> None:
    batches = [
        pa.record_batch({"unit": pa.array([key]).dictionary_encode(), "x": [[1, 2]]}) for key in "abca"
    ]
    with pa.ipc.new_stream(tmp_path / "a.arrows", batches[0].schema) as writer:
        writer.write_table(pa.Table.from_batches(batches))
    assert compute_totals(PLAN, tmp_path).diagnostics.queries["v"].unit_count == 3


def test_dictionary_deltas_are_concatenated_once_beside_a_replaced_dictionary(tmp_path: Path) -> None:
    """A concatenation for each delta would take time quadratic in the row count."""
    dictionaries = [list(names[: count + 1]) for names in ("abcde", "vwxyz") for count in range(5)]
    batches = [
        pa.record_batch(
            {
                "other": pa.array([str(index)]).dictionary_encode(),
                "unit": pa.DictionaryArray.from_arrays([len(dictionary) - 1], dictionary),
                "x": [[index, 1]],
            }
        )
        for index, dictionary in enumerate(dictionaries)
    ]
    options = pa.ipc.IpcWriteOptions(emit_dictionary_deltas=True)
    with pa.ipc.new_stream(tmp_path / "a.arrows", batches[0].schema, options=options) as writer:
        writer.write_table(pa.Table.from_batches(batches))
    layout = compile_layout(encode_plan(PLAN), frozenset())
    read_batches = list(arrow._read_mapped_file(find_outcome_files(tmp_path)[0], layout))
    assert [batch["unit"][0].as_py() for batch in read_batches] == list("abcdevwxyz")
    assert len({batch["unit"].dictionary.buffers()[2].address for batch in read_batches}) == 2
