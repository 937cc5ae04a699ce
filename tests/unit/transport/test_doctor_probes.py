"""What `site doctor` reports of an outside server that is slow, or has a faulty address."""

import asyncio

import pytest
import uvloop

from egressgate.admin import doctor_checks
from egressgate.admin.doctor_checks import Check
from egressgate.transport import resolver
from egressgate.transport.config import OutboundConfig
from egressgate.transport.interfaces import Request, Response
from egressgate.transport.router import Router
from tests.unit.transport.support import Organisation
from tests.unit.transport.test_address_failover import FAULTS, HOST, URL, serve_addresses


async def probe_server(organisation: Organisation) -> Check:
    config = OutboundConfig(ca_file=organisation.issue_client().ca_file)
    checks = await doctor_checks.check_outbound(config, {URL: False})
    (check,) = (check for check in checks if check.kind == "outbound")
    return check


@pytest.mark.parametrize("faulty_index", [0, 1])
@pytest.mark.parametrize("fault", ["502", "untrusted-certificate", "refused"])
def test_faulty_address_beside_a_healthy_one_is_named(
    organisation: Organisation, monkeypatch: pytest.MonkeyPatch, fault: str, faulty_index: int
) -> None:
    async def check_report() -> None:
        behaviours = [FAULTS.get(fault, fault) if index == faulty_index else "healthy" for index in (0, 1)]
        async with serve_addresses(organisation, monkeypatch, *behaviours):
            check = await probe_server(organisation)
            ports = [address[1] for _, address in resolver.look_up_host(HOST, 443)]
        assert check.status == "warning"
        assert [f"127.0.0.1:{port} " in check.detail for port in ports] == [
            faulty_index == 0,
            faulty_index == 1,
        ]

    uvloop.run(check_report())


@pytest.mark.parametrize(("behaviour", "expected_status"), [("healthy", "ok"), (FAULTS["502"], "failed")])
def test_equal_addresses_give_one_verdict(
    organisation: Organisation,
    monkeypatch: pytest.MonkeyPatch,
    behaviour: Response | str,
    expected_status: str,
) -> None:
    async def check_report() -> None:
        async with serve_addresses(organisation, monkeypatch, behaviour, behaviour):
            assert (await probe_server(organisation)).status == expected_status

    uvloop.run(check_report())


def test_slow_server_is_a_warning(organisation: Organisation, monkeypatch: pytest.MonkeyPatch) -> None:
    handle_request = Router.handle_request

    async def handle_delayed_request(router: Router, request: Request) -> Response:
        await asyncio.sleep(doctor_checks.PROBE_TIMEOUT_SECONDS + 1)
        return await handle_request(router, request)

    async def check_report() -> None:
        async with serve_addresses(organisation, monkeypatch, "healthy"):
            monkeypatch.setattr(Router, "handle_request", handle_delayed_request)
            check = await probe_server(organisation)
        assert check.status == "warning" and "replied only after" in check.detail

    uvloop.run(check_report())
