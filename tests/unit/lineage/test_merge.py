"""The merge arithmetic, against plain references."""

import datetime
import math
import random

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from msgspec.structs import replace

from egressgate.ledger.canonical import compute_digest
from egressgate.lineage import estimator, merge
from egressgate.lineage.model_file import decode_model, encode_model
from egressgate.lineage.recipe import Recipe
from egressgate.lineage.release_table import Selection, group_by_definition
from egressgate.lineage.releases import DecodedRelease
from egressgate.lineage.statistics import compute_statistic, compute_version_statistics
from egressgate.lineage.version_payload import ModelFiles
from egressgate.privacy.accounting import GRID_BOUND, get_grid_step
from egressgate.privacy.payload import encode_grid_values
from egressgate.privacy.plan import Plan, Query

COUNT = Query(name="tasks", kind="count", clip_norm=4.0)
UPDATE = Query(
    name="update", kind="vector_sum", column="u", dimension=3, denominator="tasks", clip_norm=100.0
)
PLANS = {
    "standard": Plan(privacy_unit="id", queries=(COUNT, UPDATE)),
    "renamed": Plan(
        privacy_unit="ID", queries=(replace(COUNT, name="n"), replace(UPDATE, name="g", denominator="n"))
    ),
    "other-clip": Plan(privacy_unit="id", queries=(COUNT, replace(UPDATE, clip_norm=50.0))),
    "filtered-count": Plan(privacy_unit="id", queries=(replace(COUNT, where={"kind": ("a",)}), UPDATE)),
}
DIGEST = PLANS["standard"].definition_digests["update"]
MEAN = np.array([0.5, -0.25, 1.0])
EMPTY_MODEL = encode_model({})


def build_pair(slot, count, total, *, multiplier=1e-6, plan="standard", day=1) -> list[DecodedRelease]:
    """Return a count and a vector sum whose sigmas are `multiplier` clip norms. No noise is added."""
    releases = []
    for query, values in zip(PLANS[plan].queries, ([count], total), strict=True):
        release = DecodedRelease(
            window=datetime.date(2030, 1, day),
            query=query.name,
            plan_sha256=plan,
            grid_sigma=math.ceil(multiplier * GRID_BOUND),
            slot=slot,
            payload=encode_grid_values([round(value / get_grid_step(query)) for value in values]),
        )
        releases.append(release)
    return releases


def run_merge(pairs, recipe=None, parent=EMPTY_MODEL):
    releases, recipe = [release for pair in pairs for release in pair], recipe or Recipe()
    selection = Selection(group_by_definition(releases, PLANS))
    merge.screen_updates(selection, parent, recipe, {})
    model = merge.compute_model(selection.definitions, ModelFiles(parent), recipe).model
    return decode_model(model), [
        (slot, reason) for rows, reason in selection.exclusions for slot in rows["slot"]
    ]


def build_honest_pairs(site_count=4):
    return [build_pair(slot, 1000, 1000 * MEAN, multiplier=0.1) for slot in range(site_count)]


def test_without_noise_the_step_is_the_pooled_mean():
    counts, means = [10, 200, 3000], [MEAN, 1.2 * MEAN, 0.9 * MEAN]
    pairs = [build_pair(slot, counts[slot], counts[slot] * means[slot]) for slot in range(3)]
    tensors, exclusions = run_merge(pairs, Recipe(learning_rate=-2), encode_model({DIGEST: np.ones((3, 1))}))
    assert exclusions == []
    assert tensors[DIGEST].shape == (3, 1)
    assert tensors[DIGEST].ravel() == pytest.approx(1 - 2 * np.average(means, axis=0, weights=counts))


def test_releases_combine_by_definition_and_not_by_name():
    tensors, _ = run_merge(
        [
            build_pair(0, 100, [100, 0, 0]),
            build_pair(1, 100, [0, 100, 0], plan="renamed"),
            build_pair(2, 100, [0, 0, 100], plan="other-clip"),
        ]
    )
    assert tensors[DIGEST] == pytest.approx([0.5, 0.5, 0])
    assert tensors[PLANS["other-clip"].definition_digests["update"]] == pytest.approx([0, 0, 1])


@pytest.mark.parametrize(("algorithm", "unit_count"), [(1, 1), (2, 2), (4, 2)])
def test_one_tiny_budget_ruins_only_the_plain_merge(algorithm: int, unit_count: int) -> None:
    pairs = [*build_honest_pairs(), build_pair(9, 9000, [3e5, -2e5, 1e5], multiplier=3000)]
    # Its noise moves the mean no further than `unit_count` units among the 4,000 could.
    step = run_merge(pairs, Recipe(algorithm=algorithm))[0][DIGEST]
    assert step == pytest.approx(MEAN, abs=unit_count * UPDATE.clip_norm / 4000)
    assert run_merge(pairs, Recipe(weighting="plain"))[0][DIGEST] != pytest.approx(MEAN, abs=1)


def test_plain_merge_divides_by_the_sum_of_the_counts_however_noisy() -> None:
    recipe = Recipe(weighting="plain")
    assert run_merge([build_pair(0, 10, 10 * MEAN, multiplier=50)], recipe)[0][DIGEST] == pytest.approx(MEAN)
    assert not run_merge([build_pair(0, 0, MEAN, multiplier=50)], recipe)[0][DIGEST].any()


def test_least_noisy_release_of_a_count_is_the_denominator() -> None:
    pair = build_pair(0, 1000, 1000 * MEAN)
    noisy_count = replace(build_pair(0, 50, MEAN, multiplier=500, plan="renamed")[0], index=1)
    assert run_merge([pair, [noisy_count]])[0][DIGEST] == pytest.approx(MEAN)
    definitions = group_by_definition([*pair, noisy_count], PLANS)
    assert merge.resolve_recipe(Recipe(algorithm=2), definitions, {}) == Recipe(algorithm=3)


def test_absurd_vector_is_excluded_and_has_no_effect():
    pairs = build_honest_pairs()
    tensors, exclusions = run_merge([*pairs, build_pair(9, 1000, -50_000 * MEAN, multiplier=0.1)])
    assert exclusions == [(9, "absurd")]
    assert tensors[DIGEST].tobytes() == run_merge(pairs)[0][DIGEST].tobytes()


def test_lone_site_is_held_to_the_clip_norm_only_if_its_count_covers_its_rows():
    assert run_merge([build_pair(0, 10, [2000, 0, 0])]) == ({}, [(0, "absurd")])
    assert run_merge([build_pair(0, 10, [2000, 0, 0], plan="filtered-count")])[1] == []


def test_inflated_count_cannot_reverse_the_step():
    tensors, exclusions = run_merge([*build_honest_pairs(), build_pair(9, 1e8, -1e9 * MEAN, multiplier=0.1)])
    assert exclusions == []
    assert np.linalg.norm(tensors[DIGEST] - MEAN) <= 1.001 * np.linalg.norm(MEAN)


def test_noise_alone_gives_a_step_within_the_clip_norm_and_no_exclusion():
    generator = np.random.default_rng(1)
    for _ in range(200):
        pair = build_pair(0, generator.normal(0, 4 * 50), generator.normal(0, 100 * 50, 3), multiplier=50)
        tensors, exclusions = run_merge([pair])
        assert exclusions == []
        assert np.linalg.norm(tensors[DIGEST]) < 2 * UPDATE.clip_norm


def test_full_model_keeps_the_most_widely_released_definition(monkeypatch):
    monkeypatch.setattr(merge, "MAX_GROWN_MODEL_BYTES", 400)
    tensors, exclusions = run_merge([build_pair(0, 1, MEAN, plan="other-clip"), *build_honest_pairs()[1:]])
    assert (list(tensors), exclusions) == ([DIGEST], [(0, "model-full")])


def test_new_tensor_fits_only_with_the_longer_offsets_of_the_others(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setitem(
        PLANS, "wide", Plan(privacy_unit="id", queries=(COUNT, replace(UPDATE, dimension=2000)))
    )
    parent = encode_model({f"layer-{index}": np.zeros(1, np.float32) for index in range(200)})
    pair, outcomes = build_pair(0, 1, np.zeros(2000), plan="wide"), set()
    for spare_bytes in range(0, 5000, 500):
        monkeypatch.setattr(merge, "MAX_GROWN_MODEL_BYTES", len(parent) + 8 * 2000 + spare_bytes)
        tensors, exclusions = run_merge([pair], parent=parent)
        assert len(encode_model(tensors)) <= merge.MAX_GROWN_MODEL_BYTES
        outcomes.add(tuple(exclusions))
    assert outcomes == {(), ((0, "model-full"),)}


GRID_VALUES = st.one_of(st.integers(-(2**63), 2**63 - 1), st.sampled_from([0, 1, GRID_BOUND]))


@settings(derandomize=True, deadline=None)
@given(
    st.lists(
        st.tuples(st.tuples(*[GRID_VALUES] * 4), st.sampled_from([1e-6, 1, 1e6])), min_size=1, max_size=6
    )
)
def test_any_payloads_give_a_finite_model(sites):
    pairs = []
    for slot, (values, multiplier) in enumerate(sites):
        count, update = build_pair(slot, 0, [0, 0, 0], multiplier=multiplier)
        pairs.append(
            [
                replace(count, payload=encode_grid_values(values[:1])),
                replace(update, payload=encode_grid_values(values[1:])),
            ]
        )
    with np.errstate(all="raise"):
        assert all(np.isfinite(tensor).all() for tensor in run_merge(pairs)[0].values())


@settings(derandomize=True, deadline=None)
@given(st.integers(1, 300), st.integers(1, 20), st.integers(0, 2**32))
def test_sums_equal_a_sequential_loop_bit_for_bit(row_count, width, seed):
    generator = np.random.default_rng(seed)
    values = generator.normal(size=(row_count, width)) * 10.0 ** generator.integers(-8, 8, (row_count, width))
    expected = [0.0] * width
    for row in values.tolist():
        expected = [total + value for total, value in zip(expected, row, strict=True)]
    assert (
        estimator.sum_rows(values).tolist()
        == estimator.sum_rows(np.asfortranarray(values)).tolist()
        == expected
    )


@pytest.mark.parametrize(
    ("algorithm", "model_digest"),
    [(1, "630e1025dede41a2"), (2, "b9b8afec0269c361"), (4, "beb5436447afea7f"), (5, "beb5436447afea7f")],
)
def test_algorithm_has_not_changed(algorithm: int, model_digest: str) -> None:
    """Stored versions must stay recomputable, so a change of these digests needs a new algorithm number."""
    generator = random.Random(1)
    pairs = [
        build_pair(
            slot,
            generator.randrange(2000),
            [generator.randrange(-500, 3000 if slot else 60_000) for _ in range(3)],
            multiplier=1 + slot,
            day=day,
        )
        for slot in range(20)
        for day in range(1, 8)
    ]
    definitions = group_by_definition([release for pair in pairs for release in pair], PLANS)
    assert compute_digest(encode_model(run_merge(pairs, Recipe(algorithm=algorithm))[0]))[:16] == model_digest
    assert compute_version_statistics(definitions)[0][:16] == "8abe52bc7cb62fb2"


def test_statistics_have_standard_errors_and_coverage():
    releases = [build_pair(0, 10, MEAN, multiplier=0.75)[0], build_pair(1, 35, MEAN, multiplier=1, day=3)[0]]
    (statistic,) = map(compute_statistic, group_by_definition(releases, PLANS).values())
    assert (statistic.totals, statistic.total_standard_error) == ([45], 5)
    assert statistic.weighted_means == pytest.approx([19])
    assert statistic.weighted_mean_standard_error == pytest.approx(2.4)
    assert (statistic.site_count, statistic.first_window.day, statistic.last_window.day) == (2, 1, 3)
