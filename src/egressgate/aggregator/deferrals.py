"""What follows from deferring sites: whether a version may be added, and how old their updates may be."""

from collections import Counter
from collections.abc import Collection

from egressgate.aggregator.model_log_client import History, ModelLogClient
from egressgate.errors import EgressGateError, InputError, UnavailableError
from egressgate.lineage.algorithms import MERGE_ALGORITHM
from egressgate.lineage.manifest import compute_staleness
from egressgate.lineage.version_builder import MergeInput


class DeferralError(UnavailableError):
    """The merge has read the shards, and adds no version because of a deferred site."""


def check_deferrals(
    deferrals: dict[str, EgressGateError], excluded_sites: Collection[str], source: MergeInput
) -> None:
    """Raise unless a version may use `source`, which lacks releases of the sites in `deferrals`."""
    for site in sorted(deferrals.keys() & excluded_sites):
        # The version could not list its releases as excluded, so a later merge would use them.
        raise DeferralError(
            f"cannot exclude {site} while it is deferred: {deferrals[site]}; "
            "merge again later, or omit this exclusion until the site is no longer deferred"
        )
    if deferrals and not any(site.release_count for site in source.sites.values()):
        site, error = next(iter(deferrals.items()))
        # An empty version would only use up the label.
        error_type = InputError if isinstance(error, InputError) else DeferralError
        raise error_type(
            f"no version was added, because no release is ready, and {site} is deferred: {error}"
        )


async def count_deferrals(client: ModelLogClient, history: History, sites: Collection[str]) -> Counter[str]:
    """Count, for each of `sites`, the next version's ancestors among the merges since one last read it whole.

    A merge whose report is lost may have deferred any site.
    """
    ancestors = compute_staleness(history.manifests, len(history.versions), MERGE_ALGORITHM)
    counts, deferred_sites = Counter[str](), set(sites)
    for version in reversed(history.versions):
        if not deferred_sites:
            break
        if version.recipe is not None:
            report = await client.fetch_merge_report(version)
            if report is not None and report.deferred_sites is not None:
                deferred_sites.intersection_update(report.deferred_sites)
            if version.manifest.version in ancestors:
                counts.update(deferred_sites)
    return counts
