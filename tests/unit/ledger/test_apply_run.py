"""`SiteLedger.apply_run` accepts exactly the leaves that `apply_leaf` accepts, and reaches the same state."""

import datetime

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from msgspec.structs import replace

from egressgate.errors import VerificationError
from egressgate.ledger.commands import SetBudget
from egressgate.ledger.log_state import Leaf
from tests.support.site_log import START_DATE, SiteLogBuilder

QUERIES = ("a", "b", "c", "d")
EARLIER_DATE = START_DATE - datetime.timedelta(days=1)


def build_plan(weights=(1, 1, 1, 1)):
    tables = [
        f'[[query]]\nname = "{name}"\nkind = "count"\nclip_norm = 1.0\nweight = {weight}'
        for name, weight in zip(QUERIES, weights, strict=True)
    ]
    return "\n".join(['privacy_unit = "unit"', *tables]).encode()


def build_log(runs_per_period=90, payload_cap_bytes=None):
    """Return a log in which each query has been released once."""
    log = SiteLogBuilder()
    budget = SetBudget(
        epsilon="8", delta="1e-6", runs_per_period=runs_per_period, payload_cap_bytes=payload_cap_bytes
    )
    log.append_command(budget)
    log.approve_plan(build_plan())
    log.open_period()
    log.append_night(EARLIER_DATE)
    return log


def apply_until_error(apply):
    try:
        apply()
    except VerificationError as error:
        return str(error)
    return None


def compare_paths(log, leaves):
    """Apply `leaves` together and one by one, and compare the results. Return the first run's length."""
    together, singly, results = log.ledger.copy_state(), log.ledger.copy_state(), []
    error = apply_until_error(lambda: together.apply_leaves(leaves))
    assert error == apply_until_error(lambda: [results.append(singly.apply_leaf(leaf)) for leaf in leaves])
    assert together == singly
    if not results:
        return 0
    entries, hashes = log.ledger.apply_run(leaves)
    assert entries == [entry for entry, _ in results[: len(entries)]]
    assert hashes == [node_hash for _, completed in results[: len(entries)] for node_hash in completed]
    return len(entries)


def build_run(log):
    return [log.build_release(query) for query in QUERIES]


def test_whole_night_is_one_run():
    log = build_log()
    assert compare_paths(log, build_run(log)) == 4


@pytest.mark.parametrize("check", ["duplicate-key", "budget", "payload-cap", "zero-share"])
def test_run_stops_before_the_release_that_breaks_a_rule(check):
    log = build_log(
        runs_per_period=2 if check == "budget" else 90,
        payload_cap_bytes=48 if check == "payload-cap" else None,
    )
    if check == "duplicate-key":
        log.append_leaf(log.build_release("c"))
    elif check == "budget":
        for query in "ab":
            log.append_leaf(log.build_release(query, EARLIER_DATE - datetime.timedelta(days=1)))
    elif check == "zero-share":
        log.approve_plan(build_plan(weights=(1e9, 1e9, 1e-9, 1e9)))
    leaves = build_run(log)
    assert compare_paths(log, leaves) == 2
    with pytest.raises(VerificationError, match=f"^{check}:"):
        log.ledger.apply_leaf(leaves[2])


def test_admission_of_several_queries_refuses_a_repeated_one():
    log = build_log()
    with pytest.raises(VerificationError, match=r"^duplicate-key:.* of b$"):
        log.ledger.verify_admissions(START_DATE, ["a", "b", "c", "b"], log.time_seconds)


def test_run_stops_before_a_query_that_it_repeats():
    log = build_log()
    assert compare_paths(log, [log.build_release(query) for query in "bcbd"]) == 2


@settings(derandomize=True, max_examples=200, deadline=None)
@given(
    st.lists(
        st.tuples(st.sampled_from(QUERIES), st.integers(-1, 3), st.sampled_from([0, 0, 0, 1])), max_size=12
    ),
    st.integers(2, 4),
)
def test_any_order_of_queries_windows_and_times_gives_the_same_result(releases, runs_per_period):
    log = build_log(runs_per_period)
    leaves = []
    for query, age_days, delay_seconds in releases:
        log.time_seconds += delay_seconds
        leaves.append(log.build_release(query, START_DATE - datetime.timedelta(days=age_days)))
    compare_paths(log, leaves)


FIELD_CHANGES = st.sampled_from(
    [
        {},
        {"time": 0},
        {"window": EARLIER_DATE},
        {"query": "a"},
        {"query": "other"},
        {"plan_sha256": "0" * 64},
        {"rho": 1},
        {"grid_sigma": 1},
        {"base_version": 3},
    ]
)


@settings(derandomize=True, max_examples=200, deadline=None)
@given(st.integers(1, 3), FIELD_CHANGES, st.binary(max_size=9), st.booleans())
def test_run_never_accepts_a_changed_leaf_that_the_ledger_rejects(index, changes, payload, is_digest_updated):
    log = build_log()
    leaves = build_run(log)
    entry = replace(log.ledger.decode_entry(leaves[index].entry), **changes)
    leaves[index] = Leaf(
        entry.build_leaf(payload if is_digest_updated else leaves[index].payload).entry, payload
    )
    assert compare_paths(log, leaves) >= index
