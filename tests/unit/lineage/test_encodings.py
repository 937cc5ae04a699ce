"""Merges of wide updates, and of sites that encode one definition differently."""

import tempfile

import numpy as np
import pytest
from msgspec.structs import replace

from egressgate.ledger.canonical import compute_digest
from egressgate.lineage import matrices
from egressgate.lineage.ratios import pair_releases
from egressgate.lineage.release_table import ReleaseStore, Selection, group_by_definition
from egressgate.lineage.spool import Spool
from egressgate.lineage.statistics import DistinctStatistic, compute_version_statistics
from egressgate.node.event_loop import run_event_loop
from egressgate.privacy.accounting import GRID_BOUND
from egressgate.privacy.block_encoding import decode_blocks, encode_blocks
from egressgate.privacy.encodings import compute_payload_size
from egressgate.privacy.plan import Plan
from tests.unit.lineage.test_merge import COUNT, MEAN, UPDATE, build_pair
from tests.unit.lineage.test_streaming import build_plans, build_site, merge_selection

ENCODINGS = ("int8", "int16", "int64")


def build_encoded_plans(dimension: int) -> dict[str, Plan]:
    return build_plans(dimension) | {
        name: Plan(privacy_unit="id", queries=(COUNT, replace(UPDATE, dimension=dimension, encoding=name)))
        for name in ENCODINGS
    }


@pytest.mark.parametrize("dimension", [1, 255, 256, 257, 1000])
def test_any_payload_decodes_as_it_does_for_the_auditor(dimension: int) -> None:
    generator, update = np.random.default_rng(1), build_pair(0, 1, MEAN)[1]
    releases = [
        replace(
            update,
            slot=slot,
            plan_sha256=name,
            payload=generator.bytes(compute_payload_size(dimension, name)),
        )
        for slot, name in enumerate(ENCODINGS * 9)
    ]
    (definition,) = group_by_definition(releases, build_encoded_plans(dimension)).values()
    expected = np.array([decode_blocks(item.payload, dimension, item.plan_sha256) for item in releases])
    assert np.array_equal(definition.values[:, :], expected / GRID_BOUND)
    assert list(definition.iterate_payload_digests()) == [compute_digest(item.payload) for item in releases]


@pytest.mark.parametrize("night_count", [1, 2, 5])
def test_threads_and_encodings_change_no_bit(monkeypatch: pytest.MonkeyPatch, night_count: int) -> None:
    dimension, encoded, decoded = 140_001, [], []
    for release in (release for slot in range(8) for release in build_site(slot, night_count, dimension)):
        if release.query == COUNT.name:
            encoded.append(release)
            decoded.append(release)
            continue
        encoding = ENCODINGS[(release.slot + release.index) % 3]
        payload = np.frombuffer(release.payload, "<i8")
        payload = release.payload if encoding == "int64" else encode_blocks(payload, encoding)
        encoded.append(replace(release, plan_sha256=encoding, payload=payload))
        decoded.append(replace(release, payload=decode_blocks(payload, dimension, encoding).tobytes()))
    plans = build_encoded_plans(dimension)
    with tempfile.TemporaryFile() as file:
        (store := ReleaseStore(Spool(file))).add_releases(encoded)
        result = merge_selection(Selection(store.take_definitions(plans, range(8))), 4)
    monkeypatch.setattr(matrices, "TILE_VALUE_COUNT", 2**30)
    assert result == merge_selection(Selection(group_by_definition(decoded, plans)), 4)
    assert result[2] == [0]


def test_rounding_does_not_make_an_update_at_the_clip_norm_absurd() -> None:
    count, update = build_pair(0, 1007, MEAN)
    payload = encode_blocks(np.array([1007 * GRID_BOUND, 0, 0]), "int8")
    assert decode_blocks(payload, 3, "int8")[0] == 1008 * GRID_BOUND
    releases = [count, replace(update, plan_sha256="int8", payload=payload)]
    assert merge_selection(Selection(group_by_definition(releases, build_encoded_plans(3))), 4)[2] == []


def test_statistic_of_a_wide_update_lists_its_values_only_on_request() -> None:
    dimension = 65_537
    definitions = group_by_definition(build_site(1, 2, dimension), build_plans(dimension))
    _, (count, update) = compute_version_statistics(definitions)
    assert (len(count.totals), update.totals, update.release_count) == (1, [], 2)
    requested = DistinctStatistic(include_wide_values=True)
    run_event_loop(requested.add_releases(definitions[update.definition_sha256], 1, None))
    assert len(requested.get_statistic().totals) == dimension
    assert requested.get_statistic().total_standard_error == update.total_standard_error


def test_statistics_keep_cadences_apart() -> None:
    plans = build_plans(3) | {"weekly": Plan(privacy_unit="id", queries=(replace(COUNT, cadence="week"),))}
    daily, weekly = (build_pair(0, count, MEAN, day=6)[0] for count in (10, 70))
    definitions = group_by_definition([daily, replace(weekly, plan_sha256="weekly", index=1)], plans)
    _, statistics = compute_version_statistics(definitions)
    assert [(item.cadence, item.totals, item.first_window.isoformat()) for item in statistics] == [
        ("day", [10], "2030-01-06"),
        ("week", [70], "2029-12-31"),
    ]


def test_ratio_pairs_only_releases_of_one_cadence() -> None:
    weekly_queries = tuple(replace(query, cadence="week") for query in (COUNT, UPDATE))
    plans = build_plans(3) | {"weekly": Plan(privacy_unit="id", queries=weekly_queries)}
    daily = build_pair(0, 10, MEAN, day=6)
    weekly = [replace(release, plan_sha256="weekly", index=1) for release in daily]
    count_digest, update_digest = definitions = group_by_definition(daily + weekly, plans)
    pairs = pair_releases(definitions, [update_digest], [count_digest])
    assert [[item.query.cadence for item in pair] for pair in pairs] == [["day", "day"], ["week", "week"]]
