"""A shard that has missed a revocation asks the site's witnesses, also if most of them are standard."""

import pytest
from msgspec.structs import replace

from egressgate.api import shard
from egressgate.errors import AuthorizationError
from tests.support.site_log import derive_key
from tests.unit.aggregator.test_stolen_keys import append_override, replace_witnesses, start_own_witnesses
from tests.unit.aggregator.vendor import SimulatedVendor, run_scenario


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
