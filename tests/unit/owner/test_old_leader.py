"""Commands that need format 3, at a gate whose leader runs 0.4.0."""

from pathlib import Path

import pytest

from egressgate.api.gate import SUBMIT_COMMAND
from egressgate.api.successor import GET_PREDECESSOR
from egressgate.errors import NotFoundError, UpgradeNeededError
from egressgate.owner.limits import submit_activation
from egressgate.owner.recovery import recover_log
from tests.unit.gate.site import SimulatedSite, simulate_site
from tests.unit.gate.test_owner_recovery import open_session
from tests.unit.owner.test_successor import lose_release


@pytest.mark.parametrize(
    ("operation", "refused_endpoint", "error"),
    [
        (recover_log, GET_PREDECESSOR, NotFoundError("no endpoint has this method and path")),
        (
            submit_activation,
            SUBMIT_COMMAND,
            UpgradeNeededError("upgrade needed: the owner activated format 3"),
        ),
    ],
)
def test_error_names_the_upgrade_of_every_replica(tmp_path: Path, operation, refused_endpoint, error) -> None:
    @simulate_site()
    async def run_scenario(site: SimulatedSite) -> None:
        session = open_session(site, tmp_path)
        call_gate = session.client.call

        async def call_old_leader(endpoint, *arguments):
            if endpoint is refused_endpoint:
                raise error
            return await call_gate(endpoint, *arguments)

        session.client.call = call_old_leader
        if operation is recover_log:
            await lose_release(site)
        with pytest.raises(UpgradeNeededError, match="needs every replica to be upgraded"):
            await operation(session)

    run_scenario()
