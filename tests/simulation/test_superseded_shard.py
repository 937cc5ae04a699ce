"""A former shard whose roster branch a successor has superseded learns revocations from the witnesses."""

import random

import pytest

from egressgate.api.shard import READ_MIRROR, MirrorReadRequest
from egressgate.owner.client import Owner
from egressgate.tlog.keys import SigningKey
from egressgate.transport.config import load_signing_key
from egressgate.transport.rpc import Call
from egressgate.transport.signed import Credentials
from tests.simulation.admin import actions
from tests.simulation.admin.fixed_sequences import run_check_after
from tests.simulation.admin.simulation import Simulation

SUPERSEDED_SHARD_STEPS = (
    "release 0; backup a; rotate-log; backup b; restore a gate owner witnesses shard-0; propose shard-1; "
    "accept; restore b shard-0; recover; resume; wait 5"
)


def read_former_mirror(simulation: Simulation, key: SigningKey) -> int:
    """Return the HTTP status of a read of shard-0's entries that `key` signs."""
    notes = Owner(simulation.cluster.site_directory / "owner.toml").archive.read_chain().notes[:1]
    credentials = Credentials(key, "shard-0", key.verifier, random.Random(0))
    call = Call(READ_MIRROR, MirrorReadRequest(roster_notes=notes, generation=0, start=0), credentials)
    http, url = simulation.world.create_client("reader"), simulation.cluster.list_hosts("shard-0")[0].url
    return simulation.runner.run_coroutine(http.send_request(url, call.request, 5)).status


def load_auditor_key(simulation: Simulation) -> SigningKey:
    return load_signing_key(simulation.cluster.site_directory / "auditor/auditor.key")


@pytest.mark.parametrize("has_earlier_read", [True, False])
def test_former_shard_on_a_superseded_branch_refuses_a_revoked_key(has_earlier_read: bool) -> None:
    @run_check_after(SUPERSEDED_SHARD_STEPS)
    def check_refusal(simulation: Simulation) -> None:
        key = load_auditor_key(simulation)
        if has_earlier_read:
            assert read_former_mirror(simulation, key) == 200
        assert actions.rotate_auditor_key(simulation).exit_code == 0
        actions.wait_seconds(simulation, "120")
        assert read_former_mirror(simulation, key) == 403

    check_refusal()


@run_check_after(SUPERSEDED_SHARD_STEPS)
def test_repeated_check_without_witnesses_refuses_no_current_key(simulation: Simulation) -> None:
    key = load_auditor_key(simulation)
    assert read_former_mirror(simulation, key) == 200
    actions.stop_hosts(simulation, "witnesses")
    actions.wait_seconds(simulation, "120")
    assert read_former_mirror(simulation, key) == 200
