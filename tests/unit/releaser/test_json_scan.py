"""The native scanner accepts the JSON lines that the standard library does, and finds the same cells."""

import itertools
import json
import random

import pytest

from egressgate.releaser._kernel import split_json_lines

KEYS = ["a", "b"]
TOKENS = [
    *'{}[]":,\\ \t-+.0123eEé',
    *('"a"', '"b"', '"\\u0061"', "\\u00", "\\ud83d", "\\n", "\\x", "true", "null", "NaN", "Infinity", "nul"),
]
VALUES = [None, True, False, 0, -12, 1.5e-7, 1e22, float("nan"), -float("inf"), "", 'é"\\\n\ud83d', "[1]"]
DECODER = json.JSONDecoder(object_pairs_hook=tuple, strict=False)
ROW, BLANK, MALFORMED, TOO_DEEP = range(4)


def find_column(quoted_key: bytes) -> int:
    key = DECODER.decode(quoted_key.decode())
    return KEYS.index(key) if key in KEYS else -1


def generate_value(generator: random.Random, depth: int) -> object:
    kind = generator.randrange(6 if depth < 3 else 4) if depth else 5
    if kind < 4:
        return generator.choice(VALUES)
    values = [generate_value(generator, depth + 1) for _ in range(generator.randrange(4))]
    return values if kind == 4 else dict(zip(generator.sample("abc", 3), values, strict=False))


def generate_line(generator: random.Random) -> str:
    line = json.dumps(generate_value(generator, 0), separators=generator.choice(((",", ":"), (" , ", ": "))))
    for _ in range(generator.randrange(3)):
        index = generator.randrange(len(line) + 1)
        line = line[:index] + generator.choice([*TOKENS, ""]) + line[index + generator.randrange(3) :]
    return line


def test_scanner_agrees_with_the_standard_library_on_mutated_lines() -> None:
    generator = random.Random(1)
    lines = [generate_line(generator) for _ in range(20_000)]
    expected_statuses, expected_rows = [], []
    for line in lines:
        try:
            members = DECODER.decode(line)
        except ValueError:
            members = None
        expected_statuses.append(ROW if isinstance(members, tuple) else MALFORMED if line.strip() else BLANK)
        if isinstance(members, tuple):
            expected_rows.append([[value for name, value in members if name == key] for key in KEYS])
    text = "".join(line + generator.choice(("\r\n", " \n", "\r")) for line in lines).encode()
    statuses, columns = split_json_lines(text, (b"7", b"7"), (b'"a"',), find_column)
    assert list(statuses) == expected_statuses
    assert min(statuses.count(ROW), statuses.count(MALFORMED)) > 5000
    for index, (offset_bytes, data, _, _) in enumerate(columns):
        offsets = memoryview(offset_bytes).cast("q")
        cells = [DECODER.decode(data[start:end].decode()) for start, end in itertools.pairwise(offsets)]
        expected_cells = [None if len(row[index]) > 1 else (*row[index], 7)[0] for row in expected_rows]
        assert list(map(repr, cells)) == list(map(repr, expected_cells))


@pytest.mark.parametrize(("depth", "expected_status"), [(512, ROW), (513, TOO_DEEP), (10**6, TOO_DEEP)])
def test_depth_limit_is_fixed(depth: int, expected_status: int) -> None:
    line = b'{"a": %s%s}' % (b"[" * (depth - 1), b"]" * (depth - 1))
    assert list(split_json_lines(line + b"\n{", (b"", b""), (), find_column)[0]) == [
        expected_status,
        MALFORMED,
    ]


def test_column_index_out_of_range_is_rejected() -> None:
    with pytest.raises(ValueError, match="out of range"):
        split_json_lines(b'{"b": 1}', (b"",), (), find_column)
