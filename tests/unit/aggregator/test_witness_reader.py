"""Which failures exclude a witness from the remainder of an operation."""

import asyncio
import socket
from typing import Any
from unittest import mock

import pytest
import uvloop

from egressgate.aggregator.witness_reader import LogPosition, MirroredSite, WitnessReader
from egressgate.api.witness import FIND_DIFFERING_LOGS, DifferingLogs
from egressgate.transport import http_connector
from egressgate.transport.config import OutboundConfig
from egressgate.transport.http_client import create_outbound_client
from egressgate.transport.http_server import serve_http
from egressgate.transport.router import Router
from egressgate.transport.sockets import race_addresses
from tests.support.site_log import SiteLogBuilder
from tests.unit.transport.support import WAIT_TIMEOUT_SECONDS


def test_lost_connect_whose_repeat_succeeds_does_not_exclude_the_witness(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    async def lose_first_connect(addresses: list[Any], sockets: list[socket.socket]) -> socket.socket:
        monkeypatch.setattr(http_connector, "race_addresses", race_addresses)
        with socket.socket() as tcp_socket:
            sockets.append(tcp_socket)
            return await asyncio.Future[socket.socket]()

    async def run() -> None:
        router = Router()
        reply = DifferingLogs(indexes=[], other_indexes=[])
        router.add_endpoint(FIND_DIFFERING_LOGS, mock.AsyncMock(return_value=reply), None)
        site = MirroredSite(SiteLogBuilder().ledger.chain.enrolment, LogPosition(), None)
        async with (
            serve_http("127.0.0.1:0", router, None) as server,
            create_outbound_client(OutboundConfig()) as http,
        ):
            reader = WitnessReader(http, [f"http://127.0.0.1:{server.port}"], WAIT_TIMEOUT_SECONDS)
            verdicts = [*await reader.fetch_verdicts([site]), *await reader.fetch_verdicts([site])]
        assert [verdict.is_conclusive for verdict in verdicts] == [True, True]

    monkeypatch.setattr(http_connector, "race_addresses", lose_first_connect)
    uvloop.run(run())
