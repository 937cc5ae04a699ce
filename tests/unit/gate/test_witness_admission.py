"""A roster is logged only once its new witnesses have cosigned the log."""

import pytest
from msgspec.structs import replace

from egressgate.api.log import CHANGE_ROSTER, RosterChange
from egressgate.errors import UnavailableError
from egressgate.ledger.roster import Witness
from egressgate.tlog.keys import KeyType
from tests.support.site_log import derive_key
from tests.support.witness_links import send_endorsed_chain
from tests.unit.gate.site import SimulatedSite, list_statuses, simulate_site


@pytest.mark.parametrize("is_standard", [False, True])
@pytest.mark.parametrize(("fault", "message"), [("admission", "admit"), ("key", "does not have the key")])
def test_roster_waits_until_its_new_witnesses_cosign(is_standard: bool, fault: str, message: str) -> None:
    @simulate_site(log_format=3)
    async def run_scenario(site: SimulatedSite) -> None:
        keys = [derive_key(f"new-witness-{index}", KeyType.COSIGNATURE) for index in range(4)]
        hosts = [site.create_witness(key) for key in keys]
        for host in hosts:
            host.start_process()
        config = hosts[0].program._logs._config

        def sign_witnesses(witness_keys) -> str:
            witnesses = tuple(
                Witness(key.verifier.encode(), host.url, "other", is_standard=is_standard)
                for key, host in zip(witness_keys, hosts, strict=True)
            )
            return site.keys.sign_roster(witnesses=witnesses)

        async def admit_log(*later_notes: str) -> None:
            for host in hosts:
                host.program._logs._config = config
                if is_standard:  # Its operator configures each log's keys.
                    await send_endorsed_chain(
                        site.world.create_client("operator"),
                        host.url,
                        site.keys.ledger.roster_notes + later_notes,
                    )

        for host in hosts:
            host.program._logs._config = replace(config, vendor_keys=(derive_key("other").verifier.encode(),))
        if fault == "key":
            await admit_log()
        change = RosterChange(roster=sign_witnesses(keys[::-1] if fault == "key" else keys))
        with pytest.raises(UnavailableError, match=f"not logged.*{message}"):
            await site.call_gate("owner", CHANGE_ROSTER, change, timeout_seconds=10)
        assert list_statuses(await site.release_window()) == ["delivered"] * 2
        await admit_log(note := sign_witnesses(keys))
        await site.call_gate("owner", CHANGE_ROSTER, RosterChange(roster=note))
        for host in site.witnesses:
            host.kill_process()
        assert list_statuses(await site.release_window(1)) == ["delivered"] * 2

    run_scenario()


@pytest.mark.parametrize("change", ["removal", "mandatory", "threshold"])
def test_roster_is_logged_only_if_a_quorum_of_it_answers(change: str) -> None:
    @simulate_site(log_format=3)
    async def run_scenario(site: SimulatedSite) -> None:
        stopped, *others = site.keys.ledger.chain.roster.witnesses
        site.witnesses[0].process.pause()
        changes = {
            "removal": {"witnesses": (stopped, *others[1:])},
            "mandatory": {"witnesses": (replace(stopped, is_mandatory=True), *others)},
            "threshold": {"witness_threshold": 4},
        }[change]
        request = RosterChange(roster=site.keys.sign_roster(**changes))
        with pytest.raises(UnavailableError, match=f"not logged.*{stopped.url}"):
            await site.call_gate("owner", CHANGE_ROSTER, request, timeout_seconds=10)
        assert list_statuses(await site.release_window()) == ["delivered"] * 2
        request = RosterChange(roster=site.keys.sign_roster(witnesses=tuple(others)))
        await site.call_gate("owner", CHANGE_ROSTER, request, timeout_seconds=2)

    run_scenario()
