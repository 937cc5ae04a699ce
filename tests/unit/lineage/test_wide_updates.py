"""Algorithm 6 is the estimator of algorithm 5, in a fixed order that no stripe, batch or process changes."""

import itertools

import numpy as np
import pytest
from msgspec.structs import replace

from egressgate.ledger.canonical import compute_digest
from egressgate.lineage import merge, stripes
from egressgate.lineage.model_file import EMPTY_MODEL_FILES, decode_model
from egressgate.lineage.recipe import Recipe
from egressgate.lineage.release_table import Definition, Selection, group_by_definition
from egressgate.lineage.stripes import Scan, ScanOutput, ScanResult, count_segments, iterate_steps
from egressgate.lineage.wide_updates import aggregate_wide_updates
from egressgate.node.event_loop import run_event_loop
from egressgate.privacy.accounting import GRID_BOUND
from egressgate.privacy.block_encoding import encode_blocks
from tests.unit.lineage.test_encodings import ENCODINGS, build_encoded_plans
from tests.unit.lineage.test_merge import COUNT, MEAN, build_pair

DIMENSION = 2 * 65_536 + 300
RECIPE = Recipe(algorithm=6)
PLANS = build_encoded_plans(DIMENSION)


def build_releases(scales: list[float]):
    """Each site has one to three nights, whose updates are its item of `scales` times an honest one."""
    releases, generator = [], np.random.default_rng(0)
    for slot, scale in enumerate(scales):
        for night in range(1 + slot % 3):
            count, update = build_pair(
                slot, 1000 + slot, MEAN, multiplier=0.01 * (1 + slot % 5), day=night + 1
            )
            values = generator.integers(10_000, 20_000, DIMENSION) * int(scale * GRID_BOUND / 100_000)
            encoding = ENCODINGS[(slot + night) % 3]
            payload = values.tobytes() if encoding == "int64" else encode_blocks(values, encoding)
            releases += [count, replace(update, plan_sha256=encoding, payload=payload)]
    return [replace(release, index=index) for index, release in enumerate(releases)]


def scan_spool(definition: Definition, scan: Scan, part_count: int = 1) -> ScanResult:
    shape = (definition.query.size, len(definition.rows), len(scan.starts))
    output = ScanOutput(np.zeros(ScanOutput.count_values(*shape)), *shape)
    bounds = [count_segments(shape[0]) * index // part_count for index in range(part_count + 1)]
    for segments in reversed(list(itertools.starmap(range, itertools.pairwise(bounds)))):
        sizes_bytes = definition.integer_sizes_bytes.astype(np.int64)
        pending_calls = []  # Each step's ranges are filled before the previous step is computed.
        for ranges, compute in iterate_steps(scan, sizes_bytes, shape[0], segments, output):
            for row, start_bytes, target in ranges:
                addresses = definition.rows["address"][[row]] + start_bytes
                target[:] = definition.spool.read_records(addresses, len(target))[0].data
            if pending_calls:
                pending_calls.pop()()
            pending_calls.append(compute)
        pending_calls.pop()()
    return output.build_result()


def merge_releases(releases, recipe: Recipe, part_count: int = 1) -> tuple[bytes, list[int], int]:
    """Return the model, the slot of each excluded release, and the number of passes."""
    selection, scans = Selection(group_by_definition(releases, PLANS)), []

    async def run_scan(definition: Definition, scan: Scan) -> ScanResult:
        scans.append(scan)
        return scan_spool(definition, scan, part_count)

    merge.screen_updates(selection, EMPTY_MODEL_FILES.model, recipe, {})
    means = run_event_loop(aggregate_wide_updates(selection, recipe, run_scan))
    model = merge.compute_model(selection.definitions, EMPTY_MODEL_FILES, recipe, means).model
    return model, [slot for rows, _ in selection.exclusions for slot in rows["slot"].tolist()], len(scans)


@pytest.mark.parametrize("weighting", ["variance", "plain"])
@pytest.mark.parametrize(
    ("scales", "excluded_slots", "pass_counts"),
    [
        ([1, 1], [], (1, 1)),
        ([1] * 7, [], (1, 1)),
        ([1, -9, *[1] * 6], [], (2, 1)),
        ([1e5, *[1] * 6], [0], (2, 2)),
        ([1e5, -9, *[1] * 68], [0], (3, 2)),
    ],
    ids=["no-median", "honest", "clipped", "absurd", "both-in-70-sites"],
)
def test_result_is_that_of_algorithm_5(scales, excluded_slots, pass_counts, weighting) -> None:
    releases = build_releases(scales)
    expected, former_slots, _ = merge_releases(releases, Recipe(algorithm=5, weighting=weighting))
    model, slots, pass_count = merge_releases(releases, Recipe(algorithm=6, weighting=weighting))
    assert (slots, former_slots) == (excluded_slots, excluded_slots)
    assert pass_count == pass_counts[weighting == "plain"]
    ((weights,), (expected_weights,)) = decode_model(model).values(), decode_model(expected).values()
    assert np.abs(expected_weights).max() > 1e-5
    np.testing.assert_allclose(weights, expected_weights, rtol=1e-9, atol=1e-15)


def test_absurd_and_repeated_releases_have_no_effect() -> None:
    releases = build_releases([1e5, -9, *[1] * 5])
    honest = [release for release in releases if release.slot or release.query == COUNT.name]
    repeat = replace(
        releases[-3], index=len(releases), payload=releases[-1].payload, plan_sha256=releases[-1].plan_sha256
    )
    expected = merge_releases(honest, RECIPE)[0]
    assert merge_releases(releases, RECIPE)[0] == merge_releases([*honest, repeat], RECIPE)[0] == expected


def test_stripes_batches_and_processes_change_no_bit(monkeypatch: pytest.MonkeyPatch) -> None:
    releases = build_releases([1e5, -9, *[1] * 68])
    model = merge_releases(releases, RECIPE)[0]
    assert compute_digest(model)[:16] == "20554ee49db9df67"  # Stored versions must stay recomputable.
    assert merge_releases(releases, RECIPE, part_count=2)[0] == model
    monkeypatch.setattr(stripes, "MAX_STRIPE_BYTES", 1)
    monkeypatch.setattr(stripes, "MAX_BATCH_BYTES", 1)
    assert merge_releases(releases, RECIPE)[0] == model


def test_center_is_the_median_for_every_number_of_sites() -> None:
    values, update = np.random.default_rng(1).integers(-99, 99, (64, 1000)), build_pair(0, 1, MEAN)[1]
    releases = [replace(update, slot=slot, payload=row.tobytes()) for slot, row in enumerate(values)]
    (definition,) = group_by_definition(releases, build_encoded_plans(1000)).values()
    for site_count in range(1, 65):
        scan = Scan(np.arange(64), np.ones(64), np.zeros(64), np.arange(site_count), GRID_BOUND)
        assert np.array_equal(scan_spool(definition, scan).total, np.median(values[:site_count], axis=0))
