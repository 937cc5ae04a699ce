"""A shard that has missed a revocation asks the site's witnesses, also if most of them are standard."""

import asyncio
import functools

import pytest
from msgspec.structs import replace

from egressgate.admin.roster_confirmation import store_chain
from egressgate.api import shard
from egressgate.errors import AuthorizationError, UnavailableError
from egressgate.ledger.commands import Close
from egressgate.ledger.log_state import Leaf
from egressgate.ledger.roster import CLOCK_TOLERANCE_SECONDS
from tests.simulation.runtime.host import Host
from tests.support.known_issues import BrokenPromiseError, mark_known_issue
from tests.support.site_log import SiteLogBuilder, derive_key
from tests.unit.aggregator.test_stolen_keys import (
    append_override,
    replace_keys,
    replace_witnesses,
    start_own_witnesses,
)
from tests.unit.aggregator.vendor import SimulatedVendor, append_update, create_witness, run_scenario


@pytest.mark.parametrize("knows_witnesses", [False, True])
def test_one_witness_among_standard_ones_shows_a_revocation(knows_witnesses: bool) -> None:
    async def read_mirror(vendor: SimulatedVendor) -> None:
        await vendor.deliver_log(site := vendor.sites[0].activate_format())
        notes, revoked_key = site.ledger.roster_notes, site.auditor_key
        first, *others = replace_witnesses(site, "next")["witnesses"]
        append_override(site, witnesses=(first, *(replace(each, is_standard=True) for each in others)))
        await vendor.replace_witness_chains(site.ledger.roster_notes)
        if knows_witnesses:
            await vendor.deliver_log(site)
            notes = site.ledger.roster_notes
        site.append_roster(auditor_keys=(derive_key("next/auditor").verifier.encode(),))
        await start_own_witnesses(vendor, site)
        request = shard.MirrorReadRequest(roster_notes=notes, generation=0, start=0)
        assert (await vendor.call_shard(site, shard.READ_MIRROR, request)).leaves
        with pytest.raises(AuthorizationError, match="as its witnesses show"):
            await vendor.call_shard(site, shard.READ_MIRROR, request, revoked_key)

    run_scenario(read_mirror)


async def reboot_shard(vendor: SimulatedVendor) -> None:
    await asyncio.sleep(5)
    for host in vendor.shards[0]:
        host.cut_power()
    await vendor.start_hosts(vendor.shards[0])


def use_standard_witnesses(site: SiteLogBuilder, standard_count: int) -> None:
    witnesses = enumerate(replace_witnesses(site, "egressgate/witness")["witnesses"])
    append_override(site, witnesses=tuple(replace(w, is_standard=i < standard_count) for i, w in witnesses))


async def restore_shard(vendor: SimulatedVendor, site: SiteLogBuilder) -> None:
    """Replace each data directory with a copy that lacks the last delivery, without a reboot."""
    await asyncio.sleep(5)
    backups = [host.drive.take_backup() for host in vendor.shards[0]]
    append_update(site)
    await vendor.deliver_log(site)
    await asyncio.sleep(5)
    for host, backup in zip(vendor.shards[0], backups, strict=True):
        host.restore_backup(backup)
    await vendor.start_hosts(vendor.shards[0])


async def require_refusal_after_restore(
    vendor: SimulatedVendor, site: SiteLogBuilder, *, is_replica: bool = False, is_rebooted: bool = True
) -> None:
    """Reboot or restore the shard, which then lacks a rotation of the site's keys."""
    await vendor.deliver_log(site)
    notes, revoked_key = site.ledger.roster_notes, site.replica_keys[0] if is_replica else site.auditor_key
    await (reboot_shard(vendor) if is_rebooted else restore_shard(vendor, site))
    site.append_roster(**replace_keys(site))
    request = shard.MirrorReadRequest(roster_notes=notes, generation=0, start=0)
    try:
        page = await vendor.call_shard(site, shard.READ_MIRROR, request, revoked_key)
    except (AuthorizationError, UnavailableError):
        return
    raise BrokenPromiseError(f"the revoked key read {len(page.leaves)} leaves")


@pytest.mark.parametrize("is_rebooted", [False, True])
@pytest.mark.parametrize("standard_count", [3, 4])
def test_silent_or_standard_witnesses_admit_no_revoked_key(standard_count: int, is_rebooted: bool) -> None:
    async def read_mirror(vendor: SimulatedVendor) -> None:
        use_standard_witnesses(site := vendor.sites[0].activate_format(), standard_count)
        await require_refusal_after_restore(vendor, site, is_rebooted=is_rebooted)

    run_scenario(read_mirror)


@mark_known_issue("journal/bugs/restored_shard_serves_revoked_key_with_standard_witnesses.md")
def test_standard_witnesses_admit_no_revoked_replica_key() -> None:
    async def read_mirror(vendor: SimulatedVendor) -> None:
        use_standard_witnesses(site := vendor.sites[0].activate_format(), 4)
        await require_refusal_after_restore(vendor, site, is_replica=True)

    run_scenario(read_mirror)


@pytest.mark.parametrize("remedy", ["witness", "delivery", "operator"])
def test_site_with_standard_witnesses_reads_after_a_restart_and_after_a_confirmed_reboot(remedy: str) -> None:
    async def read_mirror(vendor: SimulatedVendor) -> None:
        async def read_leaves() -> list[Leaf]:
            request = shard.MirrorReadRequest(roster_notes=site.ledger.roster_notes, generation=0, start=0)
            return (await vendor.call_shard(site, shard.READ_MIRROR, request, site.auditor_key)).leaves

        use_standard_witnesses(site := vendor.sites[0].activate_format(), 3)
        await vendor.deliver_log(site)
        await asyncio.sleep(5)
        await vendor.start_hosts(vendor.shards[0])
        assert await read_leaves()

        await reboot_shard(vendor)
        with pytest.raises(UnavailableError, match=r"may have missed a revocation.*vendor confirm-rosters"):
            await read_leaves()
        if remedy == "witness":
            await start_own_witnesses(vendor, site)
        elif remedy == "operator":
            await store_chain(vendor.session, site.ledger.chain)
        else:
            await asyncio.sleep(CLOCK_TOLERANCE_SECONDS)
            site.time_seconds = int(vendor.world.get_time_seconds())
            append_update(site)
            await vendor.deliver_log(site)
            await vendor.start_hosts(vendor.shards[0])
        assert await read_leaves()

    run_scenario(read_mirror)


@pytest.mark.parametrize(
    "is_closed",
    [
        False,
        pytest.param(
            True, marks=mark_known_issue("journal/bugs/retired_site_audit_blocked_by_refilled_witnesses.md")
        ),
    ],
)
def test_witnesses_that_lost_the_log_admit_no_revoked_key(is_closed: bool) -> None:
    async def read_mirror(vendor: SimulatedVendor) -> None:
        site = vendor.sites[0].activate_format()
        append_override(site, **replace_witnesses(site, "egressgate/witness"))
        if is_closed:
            site.append_command(Close())
        await vendor.start_hosts(
            [
                Host(vendor.world, f"{key.verifier.name}.example", functools.partial(create_witness, key))
                for key in site.witness_keys
            ]
        )
        await require_refusal_after_restore(vendor, site)

    run_scenario(read_mirror)
