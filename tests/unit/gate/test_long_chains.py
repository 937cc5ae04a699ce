"""The admission of a roster chain that version 0.3.0 cannot read, or that no request could carry."""

import pytest

from egressgate.api.log import CHANGE_ROSTER, RosterChange
from egressgate.api.long_chains import EXTEND_LONG_CHAIN
from egressgate.errors import RefusedError, UpgradeNeededError
from egressgate.owner.recovery import build_next_roster
from egressgate.signedlog import log
from tests.unit.gate.site import SimulatedSite, list_statuses, simulate_site


async def extend_chain(site: SimulatedSite, endpoint=EXTEND_LONG_CHAIN, **changes: object) -> None:
    roster = build_next_roster((await site.fetch_ledger()).chain, **changes)
    await site.call_gate("owner", endpoint, RosterChange(roster=roster.sign_note(site.keys.owner_key)))


def test_long_chain_needs_an_upgraded_client_and_upgraded_replicas(monkeypatch: pytest.MonkeyPatch) -> None:
    @simulate_site()
    async def run_scenario(site: SimulatedSite) -> None:
        with pytest.raises(RefusedError, match=r"0\.4\.0"):
            await extend_chain(site, CHANGE_ROSTER)
        with monkeypatch.context() as patch, pytest.raises(UpgradeNeededError):
            patch.setattr(log, "LONG_CHAIN_FEATURE", "unsupported")
            await extend_chain(site)
        await extend_chain(site)
        assert (await site.fetch_ledger()).chain.roster.epoch == 1

    monkeypatch.setattr(log, "MAX_SHORT_EPOCH_COUNT", 1)
    run_scenario()


_FULL_CHAIN_FAILURE = pytest.mark.xfail(
    strict=True, raises=RefusedError, reason="journal/bug-k26_revocations_exhaust_roster_chain.md"
)


@pytest.mark.parametrize("is_override", [True, pytest.param(False, marks=_FULL_CHAIN_FAILURE)])
def test_full_chain_admits_releases_and_a_further_change(
    is_override: bool, monkeypatch: pytest.MonkeyPatch
) -> None:
    @simulate_site()
    async def run_scenario(site: SimulatedSite) -> None:
        monkeypatch.setattr(log, "_MAX_CHAIN_BYTES", 24 * len(site.bootstrap.roster_notes[0]))
        with pytest.raises(RefusedError, match="the roster chain is full"):
            for _ in range(24):
                await extend_chain(site)
        assert list_statuses(await site.release_window()) == ["delivered"] * 2
        head = site.find_leader().program.log.get_last_witnessed()
        await extend_chain(site, last_witnessed=head if is_override else None)

    run_scenario()
