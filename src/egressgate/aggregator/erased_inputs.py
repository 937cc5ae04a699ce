"""Names the erased payloads that a version needs. They make its recomputation impossible, not wrong."""

import datetime
import itertools
from collections.abc import Sequence
from typing import NoReturn

import msgspec

from egressgate.aggregator.results import ListedRelease
from egressgate.errors import NotFoundError

_MAX_NAMED_SITE_COUNT = 10


class ErasedInputs(msgspec.Struct, frozen=True, kw_only=True):
    """The releases of one site that one version read, and whose payloads were erased or have expired."""

    version: int
    site: str
    release_count: int
    first_window: datetime.date
    last_window: datetime.date
    queries: list[str]

    def format_text(self) -> str:
        return (
            f"{self.site}, windows {self.first_window} to {self.last_window} "
            f"({self.release_count:,} of {', '.join(self.queries)})"
        )


def summarize_erased_inputs(version: int, releases: Sequence[ListedRelease]) -> list[ErasedInputs]:
    """`releases` are grouped by site."""
    return [
        ErasedInputs(
            version=version,
            site=site,
            release_count=len(items),
            first_window=min(each.window for each in items),
            last_window=max(each.window for each in items),
            queries=sorted({each.query for each in items}),
        )
        for site, group in itertools.groupby(releases, lambda each: each.site)
        for items in [list(group)]
    ]


def refuse_missing_inputs(
    version: int, inputs: Sequence[ErasedInputs], dropped_sites: Sequence[str]
) -> NoReturn:
    names = [
        *(each.format_text() for each in inputs),
        *(f"{site}, which was removed" for site in dropped_sites),
    ]
    if (omitted_count := len(names) - _MAX_NAMED_SITE_COUNT) > 0:
        names[_MAX_NAMED_SITE_COUNT:] = [f"and {omitted_count:,} more sites"]
    raise NotFoundError(
        f"version {version} can no longer be recomputed, which does not show it to be wrong. "
        f"It read payloads that were since erased or expired: {'; '.join(names)}. "
        "`egressgate stats export --allow-partial` gives the statistics of the remaining releases"
    )
