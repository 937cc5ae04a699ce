"""The native parser of plain vectors reads every cell that it accepts as the general parser does."""

import math
import random
from decimal import Decimal

import pyarrow as pa
from hypothesis import given, settings
from hypothesis import strategies as st

from egressgate.releaser._kernel import parse_plain_vectors
from egressgate.releaser.sums.layout import ValueColumn
from egressgate.releaser.sums.numbers import encode_numbers
from egressgate.releaser.sums.rows import view_texts


def generate_number(generator: random.Random) -> str:
    value = generator.gauss() * 10 ** generator.randint(-12, 25)
    midpoint = (Decimal(value) + Decimal(math.nextafter(value, math.inf))) / 2
    digits = "".join(generator.choices("0123456789", k=generator.randint(1, 24)))
    index = generator.randint(1, len(digits))
    return generator.choice(
        (
            repr(value),
            f"{midpoint:.{generator.randint(15, 20)}e}",
            f"{generator.randrange(2**52, 2**53)}.5",
            str(generator.randrange(2**53, 2**65)),
            f"{digits[:index]}.{digits[index:]}e{generator.randint(-30, 30)}",
            f"-0.{'0' * index}{digits}",
            f"{digits}E{generator.randint(-400, 400):+}",
        )
    )


def read_first_cell(cells: list[str]) -> tuple[int, list[str]]:
    rows = encode_numbers(pa.array(cells), ValueColumn("x", is_vector=True), [])
    status = rows.statuses[0] if rows.statuses else 0
    return status, [] if status else list(map(repr, rows.elements[: rows.get_offset(1)]))


def test_every_value_is_correctly_rounded() -> None:
    generator = random.Random(1)
    numbers = [generate_number(generator) for _ in range(50_000)]
    cells = [f"[{', '.join(numbers)}]"]
    assert parse_plain_vectors(view_texts(pa.array(cells))) is not None
    expected = (0, [repr(float(number)) for number in numbers])
    assert read_first_cell(cells) == read_first_cell([*cells, "not plain"]) == expected


@settings(derandomize=True, max_examples=1000, deadline=None)
@given(st.lists(st.sampled_from([*"[],, -+.eE0111", "12345678", "1.5", "9" * 70]), max_size=7).map("".join))
def test_how_a_vector_is_parsed_does_not_depend_on_other_rows(text: str) -> None:
    assert read_first_cell([text, "1"]) == read_first_cell([text, "not plain"])


def test_null_cell_of_a_slice_has_no_elements() -> None:
    rows = encode_numbers(pa.array(["[9]", "[1,2]", None, "3"])[1:], ValueColumn("x", is_vector=True), [])
    assert [list(rows.elements[rows.get_offset(row) : rows.get_offset(row + 1)]) for row in range(3)] == [
        [1, 2],
        [],
        [3],
    ]
    assert rows.statuses == bytes([0, 1, 0])
