"""What each merge algorithm does. Its arithmetic never changes, so that its versions can be recomputed."""

from typing import Literal, NamedTuple

from egressgate.errors import UpgradeNeededError
from egressgate.privacy.plan import Query

MAX_NARROW_VALUE_COUNT = 65_536

# How sites are weighted and clipped: see `estimator` for the first, and `pooling` for the others.
Estimator = Literal["variance", "combined-pooling", "separate-pooling"]


class Algorithm(NamedTuple):
    estimator: Estimator = "separate-pooling"
    drops_repeated_windows: bool = True  # It uses one release for each site, window and definition.
    screens_with_distinct_counts: bool = True  # So does its test for absurd vectors.
    checks_earlier_entries: bool = True  # For withdrawals and updates that earlier versions have read.
    reserves_offset_growth: bool = True  # When it decides whether a new tensor fits the model.
    matches_overlaps: bool = True  # A weekly release repeats each of its days, and not only its Sunday.
    excuses_deferrals: bool = True  # A merge that deferred a site does not count toward its staleness.
    streams_wide_updates: bool = True  # See `wide_updates`. The statistics' digest omits their values.
    chooses_weight_type: bool = True  # By the size, if the parent is the empty model.
    has_plain_divisor_floor: bool = False
    counts_published_versions: bool = False  # Toward `max_staleness`.
    replacement_for_repeats: int | None = None  # The algorithm that a merge with a repeated window records.
    replacement_for_wide_updates: int | None = None  # Likewise, for a merge with a wide update.

    def is_streamed(self, query: Query) -> bool:
        return self.streams_wide_updates and is_wide_update(query)


def is_wide_update(query: Query) -> bool:
    return query.kind == "vector_sum" and query.size > MAX_NARROW_VALUE_COUNT


_ALGORITHM_5 = Algorithm(streams_wide_updates=False, chooses_weight_type=False)
_ALGORITHM_4 = _ALGORITHM_5._replace(matches_overlaps=False, excuses_deferrals=False)
_ALGORITHM_3 = _ALGORITHM_4._replace(
    estimator="combined-pooling",
    screens_with_distinct_counts=False,
    checks_earlier_entries=False,
    reserves_offset_growth=False,
    has_plain_divisor_floor=True,
)
ALGORITHMS = {
    1: _ALGORITHM_3._replace(
        estimator="variance", drops_repeated_windows=False, counts_published_versions=True
    ),
    2: _ALGORITHM_3._replace(drops_repeated_windows=False, replacement_for_repeats=3),
    3: _ALGORITHM_3,
    4: _ALGORITHM_4,
    5: _ALGORITHM_5._replace(replacement_for_wide_updates=6),
    6: Algorithm(),
}
# The default. Algorithm 6 differs only for wide updates, so release 0.6.0 still verifies every other merge.
MERGE_ALGORITHM = 5
FORMER_MERGE_ALGORITHM = 4  # The default of releases 0.4.0 and 0.5.0.
# Reserved for a version whose weights the vendor supplied. In format 1 it is a merge with empty ranges.
PUBLISH_ALGORITHM = 2**31


def get_algorithm(number: int) -> Algorithm:
    if number not in ALGORITHMS:
        raise UpgradeNeededError(f"upgrade needed: the recipe names merge algorithm {number}")
    return ALGORITHMS[number]
