"""The timeout of an operation names the servers that it waited for."""

import asyncio

import pytest

from egressgate.aggregator.session import Session
from egressgate.cli.audit_timeout import limit_duration
from egressgate.errors import UnavailableError
from egressgate.transport.config import OutboundConfig
from egressgate.transport.http_client import create_outbound_client
from egressgate.transport.interfaces import Request


async def send_reply(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
    if b"/v1/answered" in await reader.readuntil(b"\r\n\r\n"):
        writer.write(b"HTTP/1.1 200 OK\r\ncontent-length: 0\r\n\r\n")
    await reader.read()
    writer.close()


@pytest.mark.parametrize("role", ["operator", "auditor"])
def test_timeout_names_only_the_silent_server(role: str) -> None:
    async def run_operation() -> None:
        async with (
            await asyncio.start_server(send_reply, "127.0.0.1", 0) as first_server,
            await asyncio.start_server(send_reply, "127.0.0.1", 0) as second_server,
            create_outbound_client(OutboundConfig()) as http,
        ):
            answering_url, silent_url = (
                f"http://127.0.0.1:{each.sockets[0].getsockname()[1]}"
                for each in (first_server, second_server)
            )
            session = Session(http, None, (), dict, timeout_seconds=2)
            with pytest.raises(UnavailableError, match="did not finish within 2 s") as raised:
                async with session.limit_duration("reading") if role == "operator" else limit_duration(2):
                    await http.send_request(answering_url, Request("GET", "/v1/answered"), 60)
                    await http.send_request(silent_url, Request("GET", "/v1/silent"), 60)
            assert str(raised.value).endswith(f"It waited for {silent_url}/v1/silent: no reply")

    asyncio.run(run_operation())
