"""A merge's result depends neither on the size of its chunks nor on the order in which sites arrive."""

import random
import tempfile
import tracemalloc

import numpy as np
import pytest
from msgspec.structs import replace

from egressgate.lineage import estimator, matrices, merge, spool
from egressgate.lineage.recipe import Recipe
from egressgate.lineage.release_table import ReleaseStore, Selection, group_by_definition
from egressgate.lineage.releases import DecodedRelease
from egressgate.lineage.statistics import compute_version_statistics
from egressgate.lineage.version_payload import ModelFiles
from egressgate.privacy.accounting import GRID_BOUND
from egressgate.privacy.plan import Plan
from tests.unit.lineage.test_merge import COUNT, EMPTY_MODEL, MEAN, UPDATE, build_pair


def build_plans(dimension: int) -> dict[str, Plan]:
    return {"standard": Plan(privacy_unit="id", queries=(COUNT, replace(UPDATE, dimension=dimension)))}


def build_site(slot: int, night_count: int, dimension: int) -> list[DecodedRelease]:
    """Every seventh site's updates point backward and are clipped, and every eleventh's first is absurd."""
    generator, releases = np.random.default_rng(slot), []
    for night in range(night_count):
        count, update = build_pair(slot, 1000 + slot, MEAN, multiplier=1 + slot % 5, day=night + 1)
        scale = (-9 if slot % 7 == 0 else 1) * (1000 if (slot % 11, night) == (0, 0) else 1)
        values = generator.uniform(5, 10, dimension) * (scale * GRID_BOUND / dimension**0.5)
        releases += [count, replace(update, payload=values.astype("<i8").tobytes())]
    return [replace(release, index=index) for index, release in enumerate(releases)]


def merge_selection(selection: Selection, algorithm: int) -> tuple[bytes, str, list[int]]:
    merge.screen_updates(selection, EMPTY_MODEL, Recipe(algorithm=algorithm), {})
    return (
        merge.compute_model(
            selection.definitions, ModelFiles(EMPTY_MODEL), Recipe(algorithm=algorithm)
        ).model,
        compute_version_statistics(selection.definitions)[0],
        [slot for rows, _ in selection.exclusions for slot in rows["slot"].tolist()],
    )


@pytest.mark.parametrize("algorithm", [1, 2, 4])
@pytest.mark.parametrize(("dimension", "chunk_value_count"), [(3, 1), (3, 17), (300, 1), (300, 1500)])
def test_chunks_and_arrival_order_change_no_bit(
    monkeypatch: pytest.MonkeyPatch, algorithm: int, dimension: int, chunk_value_count: int
) -> None:
    plans = build_plans(dimension)
    releases = [release for slot in range(80) for release in build_site(slot, 1 + slot % 9, dimension)]
    monkeypatch.setattr(matrices, "TILE_VALUE_COUNT", 2**30)
    expected = merge_selection(Selection(group_by_definition(releases, plans)), algorithm)
    assert expected[2] == list(range(0, 80, 11))
    monkeypatch.setattr(matrices, "TILE_VALUE_COUNT", chunk_value_count)
    monkeypatch.setattr(estimator, "MEDIAN_BLOCK_VALUE_COUNT", chunk_value_count)
    random.Random(1).shuffle(releases)
    assert merge_selection(Selection(group_by_definition(releases, plans)), algorithm) == expected


@pytest.mark.parametrize("algorithm", [1, 2, 4])
def test_memory_stays_below_one_vector_for_each_site(monkeypatch: pytest.MonkeyPatch, algorithm: int) -> None:
    site_count, dimension = 400, 8192
    monkeypatch.setattr(estimator, "MEDIAN_BLOCK_VALUE_COUNT", 2**17)
    with tempfile.TemporaryFile() as file:
        store = ReleaseStore(spool.Spool(file))
        tracemalloc.start()
        try:
            for slot in range(site_count):
                store.add_releases(build_site(slot, 2, dimension))
            definitions = store.take_definitions(build_plans(dimension), range(site_count))
            merge_selection(Selection(definitions), algorithm)
            _, peak_bytes = tracemalloc.get_traced_memory()
        finally:
            tracemalloc.stop()
    assert peak_bytes < site_count * dimension * 8 / 2
