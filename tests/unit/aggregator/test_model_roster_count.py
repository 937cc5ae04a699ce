"""The model log reports its committed rosters only to a client that asks for them."""

from egressgate.api import model_log
from egressgate.transport.group_client import GroupClient
from tests.unit.aggregator.vendor import TIMEOUT_SECONDS, SimulatedVendor, simulate_vendor


@simulate_vendor()
async def test_only_a_linearizable_request_with_the_header_gets_the_count(vendor: SimulatedVendor) -> None:
    client = GroupClient(vendor.world.create_client("auditor"), vendor.session.model_log_urls)

    async def read_count(endpoint, is_linearizable: bool) -> int:
        origin = vendor.session.model_log.origin
        request = model_log.ModelHeadRequest(origin=origin, is_linearizable=is_linearizable)
        return (await client.call(endpoint, request, TIMEOUT_SECONDS)).committed_roster_count

    assert await read_count(model_log.READ_ROSTER_COUNT, True) == 1
    assert await read_count(model_log.READ_ROSTER_COUNT, False) == 0
    assert await read_count(model_log.READ_MODEL_HEAD, True) == 0
