"""A replay of releases, as "Replay records" in docs/protocol.md defines it.

It reads uncompressed JSON Lines whose labels need no normalisation, with the default reading settings.
"""

import itertools
import json
import math
import sys
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import Any, Literal

import msgspec
from nacl.public import PrivateKey, SealedBox

from tests.history.formats import Closed, compute_digest
from tests.history.log_reader import read_replay_inputs
from tests.history.noise import NOISE_BLOCK_VALUE_COUNT, encode_payload, generate_block_samples
from tests.history.plans import Plan, PlanQuery
from tests.history.schema import ReleaseEntry
from tests.history.site_log import GRID_BOUND, compute_chunk_digests

LANE_COUNT = 8

Row = dict[str, Any]
Status = Literal["identical", "different", "other-input", "no-record"]


class Settings(Closed):
    is_unattended: bool
    row_id_column: None
    unit_type: str | None
    unit_pattern: str | None
    unit_matching: str | None
    field_quoting: str | None
    decimal_mark: str | None


class Reading(Closed):
    kernel_version: Literal[1]
    settings: Settings
    files_sha256: str | None
    has_register: Literal[False]
    register_sha256: None
    accumulator_key: None


def open_record(record: bytes, key_file: Path) -> tuple[bytes, Reading | None]:
    """Return the seed and the reading."""
    label, secret = key_file.read_text().split()
    plaintext = SealedBox(PrivateKey(bytes.fromhex(secret))).decrypt(record)
    if label != "egressgate-replay-key" or plaintext[0] != 1:
        raise ValueError(f"the key has the label {label!r}, and the record has the version {plaintext[0]}")
    return plaintext[1:33], msgspec.json.decode(plaintext[33:], type=Reading) if plaintext[33:] else None


def read_table(directory: Path, columns: set[str]) -> tuple[str, list[Row]]:
    """Return the listing digest and the rows. The listing has only the partitions in `columns`."""
    lines, rows = [], []
    for name in sorted(path.relative_to(directory).as_posix() for path in directory.rglob("*.jsonl")):
        data, pairs = (directory / name).read_bytes(), (part.split("=") for part in name.split("/")[:-1])
        partitions = dict(sorted(pair for pair in pairs if len(pair) == 2 and pair[0] in columns))
        lines.append(msgspec.json.encode([compute_digest(data), "jsonl", None, partitions]) + b"\n")
        rows += [partitions | json.loads(line) for line in data.splitlines()]
    return compute_digest(b"".join(lines)), rows


def get_row_vector(query: PlanQuery, row: Row) -> list[float] | None:
    """Return None if the query does not use `row`."""
    if any(row.get(column) not in labels for column, labels in query.where.items()):
        return None
    if query.column is None:
        return [1.0]
    value = row.get(query.column)
    if query.categories:
        return [float(value == label) for label in query.categories] if value in query.categories else None
    vector = value if isinstance(value, list) else [value]
    return list(map(float, vector)) if None not in vector and len(vector) == query.value_count else None


def compute_norm(vector: Sequence[float]) -> float:
    """The built-in `sum` compensates for rounding, so every addition is explicit."""
    lanes, end, total = [0.0] * LANE_COUNT, len(vector) - len(vector) % LANE_COUNT, 0.0
    for index, value in enumerate(vector[:end]):
        lanes[index % LANE_COUNT] += value * value
    for term in [value * value for value in vector[end:]] + lanes:
        total += term
    return math.sqrt(total)


def clip_to_grid(vector: Sequence[float], clip_norm: float) -> list[int]:
    if math.isfinite(norm := compute_norm(vector)):
        divisor = max(norm, clip_norm)
    else:
        vector = [math.copysign(min(abs(value), sys.float_info.max), value) * 2.0**-540 for value in vector]
        divisor = compute_norm(vector)
    values = [int(value * (GRID_BOUND / divisor)) for value in vector]
    while sum(value * value for value in values) > GRID_BOUND**2:
        values = [value - (value > 0) + (value < 0) for value in values]
    return values


def compute_totals(query: PlanQuery, unit_column: str, rows: Sequence[Row]) -> list[int]:
    sums: dict[str, list[float]] = {}
    for row in rows:
        if row.get(unit_column) is not None and (vector := get_row_vector(query, row)) is not None:
            earlier = sums.get(unit := str(row[unit_column]), [0.0] * len(vector))
            sums[unit] = [left + right for left, right in zip(earlier, vector, strict=True)]
    grid_vectors = [clip_to_grid(vector, query.clip_norm) for vector in sums.values()]
    return [sum(values) for values in zip([0] * query.value_count, *grid_vectors, strict=True)]


def generate_noise(seed: bytes, sigma: int) -> Iterator[int]:
    for block_index in itertools.count():
        yield from itertools.islice(generate_block_samples(seed, block_index, sigma), NOISE_BLOCK_VALUE_COUNT)


def replay_release(entry: ReleaseEntry, plan: Plan, record: bytes, key_file: Path, directory: Path) -> Status:
    """`directory` holds the files of the query's table."""
    if not record:
        return "no-record"
    if compute_digest(record) != entry.replay_sha256:
        raise ValueError(f"the record of {entry.key} does not have the digest {entry.replay_sha256}")
    seed, reading = open_record(record, key_file)
    (query,) = (query for query in plan.queries if query.name == entry.query)
    due_queries = [other for other in plan.queries if other.table == query.table]
    due_queries = [other for other in due_queries if other.cadence == "day" or entry.window.isoweekday() == 7]
    columns = {
        name for other in due_queries for name in (plan.privacy_unit, other.column or "", *other.where)
    }
    files_sha256, rows = read_table(directory, columns)
    if reading is None or reading.files_sha256 != files_sha256:
        return "other-input"
    totals, noise = compute_totals(query, plan.privacy_unit, rows), generate_noise(seed, entry.grid_sigma)
    payload = encode_payload([total + next(noise) for total in totals], query.encoding)
    is_same_file = entry.file is None or (entry.file.size_bytes, entry.file.chunk_digests) == (
        len(payload),
        compute_chunk_digests(payload),
    )
    return "identical" if is_same_file and compute_digest(payload) == entry.payload_sha256 else "different"


def replay_window(auditor_file: Path, key_file: Path, directory: Path, window: str) -> dict[str, Status]:
    """Return the status of each release of `window` in generation 0, by query."""
    leaves, records = read_replay_inputs(auditor_file)
    payloads, statuses = {compute_digest(payload): payload for _, payload in leaves}, {}
    for (data, _), record in zip(leaves, records, strict=True):
        if json.loads(data).get("window") == window:
            entry = msgspec.json.decode(data, type=ReleaseEntry)
            plan = msgspec.json.decode(payloads[entry.plan_sha256], type=Plan)
            statuses[entry.query] = replay_release(entry, plan, record, key_file, directory)
    return statuses
