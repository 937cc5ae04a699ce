"""Replays of stored releases depend on these bytes, so a change needs a new `KERNEL_VERSION`."""

import hashlib
import json

import msgspec
import pytest

from egressgate.privacy.plan import Plan, Query, encode_plan
from egressgate.releaser.options import ReadOptions
from egressgate.releaser.readings import KERNEL_VERSION
from egressgate.releaser.sources.files import find_outcome_files
from egressgate.releaser.totals import compute_file_totals
from egressgate.replay.payloads import compute_payload

PLAN = Plan(
    privacy_unit="contract_id",
    queries=(
        Query(name="tasks", kind="count", clip_norm=2.7, where={"region": ("eu",)}),
        Query(name="types", kind="histogram", column="type", categories=("a", "b", "c"), clip_norm=1.7),
        Query(name="minutes", kind="sum", column="minutes", clip_norm=0.9),
        Query(name="narrow", kind="vector_sum", column="narrow", dimension=75, clip_norm=4.1),
        Query(name="wide", kind="vector_sum", column="wide", dimension=4099, clip_norm=31, encoding="int16"),
    ),
)


def draw_values(label: str, value_count: int) -> list[float]:
    """No library's generator is fixed for good."""
    data = hashlib.shake_128(label.encode()).digest(4 * value_count)
    return [(value - 2**31) / (2**31 - 1) for value in memoryview(data).cast("I")]


@pytest.mark.parametrize(("thread_count", "memory_limit_mib"), [(1, 512), (3, 1024), (8, 4096)])
def test_totals_payloads_and_the_reading_are_pinned(tmp_path, thread_count, memory_limit_mib):
    for region, indexes in (("eu", range(25)), ("us", range(25, 40))):
        rows = (
            {
                "contract_id": f"c{index * index % 23}",
                "type": "abc"[index % 3],
                "minutes": draw_values(f"minutes {index}", 1)[0],
                "narrow": draw_values(f"narrow {index}", 75),
                "wide": draw_values(f"wide {index}", 4099),
            }
            for index in indexes
        )
        (directory := tmp_path / f"run=1/region={region}").mkdir(parents=True)
        (directory / "a.jsonl").write_text("".join(f"{json.dumps(row)}\n" for row in rows))
    files, options = find_outcome_files(tmp_path), ReadOptions(memory_limit_mib=memory_limit_mib)
    totals = compute_file_totals(
        encode_plan(PLAN), files, (), thread_count, options=options, is_replay_enabled=True
    )

    lines = (
        f'["{hashlib.sha256(path.read_bytes()).hexdigest()}","jsonl",null,{{"region":"{path.parent.name[7:]}"}}]\n'
        for path in sorted(tmp_path.rglob("*.jsonl"))
    )
    assert msgspec.json.decode(msgspec.json.encode(totals.readings)) == {
        "": {
            "kernel_version": 1,
            "settings": {"is_unattended": False, "unit_type": "string"}
            | dict.fromkeys(
                ("row_id_column", "unit_pattern", "unit_matching", "field_quoting", "decimal_mark")
            ),
            "files_sha256": hashlib.sha256("".join(lines).encode()).hexdigest(),
            "has_register": False,
            "register_sha256": None,
            "accumulator_key": None,
        }
    }
    digest = hashlib.sha256()
    for query in PLAN.queries:
        digest.update(totals.payloads[query.name])
        digest.update(compute_payload(query, totals.payloads[query.name], 10**9, bytes(range(32))))
    assert (KERNEL_VERSION, digest.hexdigest()) == (
        1,
        "7571c74caa33fb611c15c697d450b5cdc539ffe52c184ce7cfef64b982dd8706",
    )
