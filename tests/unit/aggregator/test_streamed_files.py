"""A merge reads the files of a wide update from the shards in each pass, and spools none."""

import contextlib
import datetime
import json
from unittest import mock

import numpy as np
import pytest

from egressgate.aggregator import file_reader, stripe_reader
from egressgate.aggregator.inspection import fetch_model, recompute_version
from egressgate.aggregator.statistics_export import export_statistics
from egressgate.aggregator.versions import merge_preview, merge_releases, preview_merge
from egressgate.cli.common import print_json
from egressgate.errors import NotFoundError, UnavailableError, VerificationError
from egressgate.lineage import precision, stripes
from egressgate.lineage.algorithms import ALGORITHMS
from egressgate.lineage.lazy_list import LazyList
from egressgate.lineage.model_file import decode_model
from egressgate.lineage.recipe import Recipe
from egressgate.privacy.accounting import GRID_BOUND
from tests.support.site_log import START_DATE, WIDE_PLAN_TOML
from tests.unit.aggregator.vendor import simulate_vendor
from tests.unit.shard.test_payload_files import upload_file

DIMENSION = 70_001
PLAN_TOML = WIDE_PLAN_TOML.replace(b"40000", b"%d" % DIMENSION).replace(b"40_000", b"%d" % DIMENSION)
VALUES = np.arange(DIMENSION)
PLAIN = Recipe(weighting="plain")


async def deliver_night(vendor, age_days: int = 0, *, has_inline_site: bool = False) -> None:
    """Site i releases i + 1 times `VALUES`, and a count of 100."""
    for factor, site in enumerate(vendor.sites, 1):
        as_file = not (has_inline_site and factor == 1)
        if not age_days:
            site.activate_format().approve_plan(PLAN_TOML)
        window = START_DATE - datetime.timedelta(days=age_days)
        site.append_leaf(site.build_release("tasks", window, [100 * GRID_BOUND]))
        site.append_leaf(site.build_release("update", window, (VALUES * factor).tolist(), as_file=as_file))
        await vendor.deliver_log(site)
        if as_file:
            await upload_file(vendor, site, len(site.leaves) - 1)
            await vendor.deliver_log(site)


async def fetch_weights(vendor):
    (weights,) = decode_model(await fetch_model(vendor.session)).values()
    return weights


@contextlib.contextmanager
def fail_reads(sites, error: Exception):
    origins, copy_bytes = {site.ledger.chain.enrolment.origin for site in sites}, stripe_reader.copy_bytes

    async def copy_or_fail(group, source, *arguments) -> None:
        if source.origin in origins:
            raise error
        await copy_bytes(group, source, *arguments)

    with mock.patch.object(stripe_reader, "copy_bytes", copy_or_fail):
        yield


@simulate_vendor()
async def test_merge_verification_and_export_spool_no_wide_file(vendor) -> None:
    await deliver_night(vendor, has_inline_site=True)
    with (
        mock.patch.object(file_reader, "download_release_file", side_effect=AssertionError),
        mock.patch.object(stripes, "MAX_STRIPE_BYTES", 1),
    ):
        _, preview = await preview_merge(vendor.session, "first", PLAIN)
        await merge_preview(vendor.session, "first", preview)
        await recompute_version(vendor.session)
        export = await export_statistics(
            vendor.session, ratios=[("update", "tasks")], include_updates=True, include_wide_values=True
        )
    clip_norm = export.statistics[1].query.clip_norm
    totals = 3 * VALUES / GRID_BOUND * clip_norm
    np.testing.assert_allclose(await fetch_weights(vendor), totals / export.statistics[0].totals[0])
    assert export.statistics[1].totals == totals.tolist()
    assert export.statistics[1].weighted_means[-1] == pytest.approx(totals[-1] / 2)
    assert export.ratios[0].values[-1] == pytest.approx(totals[-1] / export.statistics[0].totals[0])


@simulate_vendor()
async def test_wide_version_of_algorithm_5_verifies_beside_algorithm_6(vendor) -> None:
    await deliver_night(vendor)
    with mock.patch.dict(ALGORITHMS, {5: ALGORITHMS[5]._replace(replacement_for_wide_updates=None)}):
        assert (await merge_releases(vendor.session, "first")).recipe == Recipe(algorithm=5)  # As in 0.6.0.
    first_weights = await fetch_weights(vendor)
    await deliver_night(vendor, 1)
    assert (await merge_releases(vendor.session, "second")).recipe == Recipe(algorithm=6)
    assert (await merge_releases(vendor.session, "second", Recipe())).duplicate
    np.testing.assert_allclose(await fetch_weights(vendor), 2 * first_weights)
    for version in (1, 2):
        await recompute_version(vendor.session, version)


@simulate_vendor()
async def test_first_merge_without_an_init_takes_the_default_type(vendor) -> None:
    await deliver_night(vendor)
    with mock.patch.object(precision, "MAX_DEFAULT_FLOAT64_VALUE_COUNT", DIMENSION - 1):
        await merge_releases(vendor.session, "first")
        await recompute_version(vendor.session)
    assert (await fetch_weights(vendor)).dtype == np.float32


@simulate_vendor()
async def test_default_type_waits_for_the_first_weights(vendor) -> None:
    await merge_releases(vendor.session, "empty")
    await deliver_night(vendor)
    with mock.patch.object(precision, "MAX_DEFAULT_FLOAT64_VALUE_COUNT", DIMENSION - 1):
        await merge_releases(vendor.session, "first")
        await recompute_version(vendor.session)
    assert (await fetch_weights(vendor)).dtype == np.float32


@simulate_vendor()
async def test_excluded_release_does_not_choose_the_default_type(vendor) -> None:
    await vendor.deliver_updates()
    (site := vendor.sites[0]).activate_format().approve_plan(PLAN_TOML)
    window = START_DATE - datetime.timedelta(days=1)
    site.append_leaf(site.build_release("tasks", window, [100 * GRID_BOUND]))
    site.append_leaf(site.build_release("update", window, VALUES.tolist(), base_version=9))
    await vendor.deliver_log(site)
    with mock.patch.object(precision, "MAX_DEFAULT_FLOAT64_VALUE_COUNT", DIMENSION - 1):
        assert (await merge_releases(vendor.session, "first")).exclusion_counts == {"stale": 1}
        await recompute_version(vendor.session)
    assert (await fetch_weights(vendor)).dtype == np.float64


@simulate_vendor(site_count=3, shard_count=3)
async def test_unreadable_files_defer_only_their_sites(vendor) -> None:
    await deliver_night(vendor)
    errors = (
        NotFoundError("lacks"),
        VerificationError("payload-digest", "differs"),
        UnavailableError("down"),
    )
    for error in errors:
        with fail_reads(vendor.sites[1:], error):
            preview, _ = await preview_merge(vendor.session, "first")
        assert (preview.release_count, list(preview.deferred_sites)) == (2, ["site-0001", "site-0002"])
    with fail_reads(vendor.sites, errors[0]), pytest.raises(UnavailableError, match="no release is ready"):
        await merge_releases(vendor.session, "first")
    with fail_reads(vendor.sites[1:], errors[0]):
        assert (await merge_releases(vendor.session, "first")).model_sha256 == preview.model_sha256
    assert (await merge_releases(vendor.session, "second")).release_count == 4
    for version in (1, 2):
        await recompute_version(vendor.session, version)


@simulate_vendor()
async def test_pinned_merge_names_the_site_of_an_unreadable_file(vendor) -> None:
    await deliver_night(vendor)
    _, preview = await preview_merge(vendor.session, "first")
    for error, error_type in (
        (NotFoundError("lacks"), UnavailableError),
        (VerificationError("payload-digest", "differs"), VerificationError),
    ):
        with fail_reads(vendor.sites[1:], error), pytest.raises(error_type, match="site-0001: "):
            await merge_preview(vendor.session, "first", preview)


@simulate_vendor(site_count=1)
async def test_verification_tells_a_missing_file_from_a_lost_or_damaged_one(vendor) -> None:
    await deliver_night(vendor)
    (site,) = vendor.sites
    await merge_releases(vendor.session, "first")
    error = VerificationError("payload-digest", "differs")
    with fail_reads([site], error), pytest.raises(VerificationError, match="site-0000: differs"):
        await recompute_version(vendor.session)
    with fail_reads([site], NotFoundError("lacks")):
        with pytest.raises(UnavailableError, match="refills it"):
            await recompute_version(vendor.session)
        site.append_loss(len(site.leaves) - 1)
        await vendor.deliver_log(site)
        with pytest.raises(NotFoundError, match="has since logged its loss"):
            await recompute_version(vendor.session)


@pytest.mark.parametrize("text", ["plain", "\udc80"])
def test_json_has_every_item_of_a_lazy_list(capsys: pytest.CaptureFixture[str], text: str) -> None:
    first, second = (
        LazyList(DIMENSION, lambda part, row=row: row[part].tolist()) for row in (VALUES, -VALUES)
    )
    print_json({"first": first, "text": text, "nested": [second]})
    result = json.loads(capsys.readouterr().out)
    assert (result["first"], result["nested"]) == (VALUES.tolist(), [(-VALUES).tolist()])
