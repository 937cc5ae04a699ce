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


def refuse_erased_inputs(inputs: Sequence[ErasedInputs]) -> NoReturn:
    names = [each.format_text() for each in inputs[:_MAX_NAMED_SITE_COUNT]]
    if len(inputs) > len(names):
        names.append(f"and {len(inputs) - len(names):,} more sites")
    raise NotFoundError(
        f"version {inputs[0].version} can no longer be recomputed, which does not show it to be wrong. "
        f"It read payloads that were since erased or expired: {'; '.join(names)}. "
        "`egressgate stats export --allow-partial` gives the statistics of the remaining releases"
    )
