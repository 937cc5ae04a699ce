"""Witnesses that answer correctly after 7 s, as behind a slow load balancer, delay an operation only."""

import asyncio
import dataclasses
from types import SimpleNamespace
from typing import Any
from unittest import mock

import pytest

from egressgate.aggregator.versions import merge_releases, preview_merge
from egressgate.authorization import missed_revocations
from egressgate.authorization.link_confirmation import LinkConfirmer
from egressgate.errors import AuthorizationError, UnavailableError
from egressgate.tlog.keys import parse_verifier_key
from egressgate.transport.timing import DEFAULT_TIMEOUT_SECONDS, MAX_PAUSE_SECONDS
from tests.support.site_log import derive_key
from tests.support.slow_host import delay_requests
from tests.unit.aggregator.vendor import SimulatedVendor, simulate_vendor

DELAY_SECONDS = 7


@simulate_vendor(site_count=1)
async def test_merge_waits_for_slow_witnesses(vendor: SimulatedVendor) -> None:
    await vendor.deliver_updates()
    for host in vendor.witnesses:
        delay_requests(host, DELAY_SECONDS)
    session = dataclasses.replace(vendor.session, timeout_seconds=DEFAULT_TIMEOUT_SECONDS)
    preview, _ = await preview_merge(session, "first")
    assert (preview.release_count, preview.deferred_sites) == (2, {})


@simulate_vendor(site_count=1)
async def test_model_log_admits_an_auditor_once_slow_witnesses_have_answered(vendor: SimulatedVendor) -> None:
    await vendor.deliver_updates()
    await vendor.witness_log(vendor.sites[0], len(vendor.witnesses))
    await merge_releases(vendor.session, "first")
    for host in (*vendor.witnesses, *vendor.shards[0]):
        delay_requests(host, DELAY_SECONDS)
    # Only the silence of the vendor's own witnesses refuses a reader, and these have other names.
    with mock.patch.object(missed_revocations, "is_vendor_witness", return_value=True):
        usages = await vendor.read_lineage(vendor.sites[0])
    assert [usage.manifest.version for usage in usages if usage] == [1]


@simulate_vendor(site_count=1)
async def test_model_log_admits_a_new_auditor_key_beside_slow_witnesses(vendor: SimulatedVendor) -> None:
    (site,) = vendor.sites
    await vendor.deliver_updates()
    await merge_releases(vendor.session, "first")
    site.append_roster(auditor_keys=((key := derive_key("next/auditor")).verifier.encode(),))
    site.append_handover()
    await vendor.witness_log(site, len(vendor.witnesses))
    await vendor.deliver_log(site)
    for host in (*vendor.witnesses, *vendor.shards[0]):
        delay_requests(host, DELAY_SECONDS)
    assert [usage.manifest.version for usage in await vendor.read_lineage(site, key) if usage] == [1]


def create_environment(vendor: SimulatedVendor) -> Any:
    return SimpleNamespace(http=vendor.world.create_client("shard"), random=vendor.world.create_generator())


@simulate_vendor(site_count=1)
async def test_reader_is_admitted_although_only_one_witness_is_fast(vendor: SimulatedVendor) -> None:
    (site,) = vendor.sites
    await vendor.witness_log(site, len(vendor.witnesses))
    for host in vendor.witnesses[1:]:
        delay_requests(host, DELAY_SECONDS)
    revocations, chain = missed_revocations.MissedRevocations(create_environment(vendor)), site.ledger.chain
    key = parse_verifier_key(chain.roster.auditor_keys[0])
    with mock.patch.object(missed_revocations, "is_vendor_witness", return_value=True):
        with pytest.raises(UnavailableError):
            await revocations.check_reader(chain, key, "", fails_closed=True)
        await asyncio.sleep(2 * DELAY_SECONDS)
        await revocations.check_reader(chain, key, "", fails_closed=True)


@simulate_vendor(site_count=1)
async def test_repeated_check_learns_of_a_revocation_from_slow_witnesses(vendor: SimulatedVendor) -> None:
    (site,) = vendor.sites
    await vendor.witness_log(site, len(vendor.witnesses))
    revocations, chain = missed_revocations.MissedRevocations(create_environment(vendor)), site.ledger.chain

    async def check_former_auditor() -> None:
        key = parse_verifier_key(chain.roster.auditor_keys[0])
        await revocations.check_reader(chain, key, "", fails_closed=False, repeats_check=True)

    await check_former_auditor()
    site.append_roster(auditor_keys=(derive_key("next/auditor").verifier.encode(),))
    site.append_handover()
    await vendor.witness_log(site, len(vendor.witnesses))
    for host in vendor.witnesses:
        delay_requests(host, DELAY_SECONDS)
    await asyncio.sleep(MAX_PAUSE_SECONDS)
    await check_former_auditor()  # No witness has answered yet.
    for _ in range(3):
        await asyncio.sleep(2 * DELAY_SECONDS)
        with pytest.raises(AuthorizationError, match="is not a current key"):
            await check_former_auditor()


@simulate_vendor(site_count=1)
async def test_fresh_denial_overrides_a_late_confirmation(vendor: SimulatedVendor) -> None:
    (site,) = vendor.sites
    first_notes = site.ledger.roster_notes
    site.append_roster(auditor_keys=(derive_key("next/auditor").verifier.encode(),))
    site.append_handover()
    await vendor.witness_log(site, len(vendor.witnesses))
    for host in vendor.witnesses:
        delay_requests(host, DELAY_SECONDS)
    confirmer, chain = LinkConfirmer(create_environment(vendor)), site.ledger.chain
    assert (await confirmer.confirm_links(chain, len(first_notes))).link_count == len(first_notes)
    await asyncio.sleep(DELAY_SECONDS + 1)
    assert (await confirmer.confirm_links(chain, len(first_notes))).link_count == len(chain.notes)
    await vendor.replace_witness_chains(first_notes)  # The new processes answer at once.
    assert (await confirmer.confirm_links(chain, len(first_notes))).is_denied
