"""An open client follows a replacement of its TLS files."""

import contextlib

import pytest
import uvloop

from egressgate.errors import AuthorizationError
from egressgate.transport.http_client import CertificateReloadingClient, create_internal_client
from egressgate.transport.http_server import serve_http
from egressgate.transport.router import Router
from egressgate.transport.rpc import call_endpoint
from egressgate.transport.tls import create_server_context
from tests.unit.transport.support import ECHO, WAIT_TIMEOUT_SECONDS, Organisation, Text, echo_text


@pytest.mark.parametrize("has_new_files", [False, True])
def test_first_request_after_a_new_authority_succeeds_only_with_its_files(tmp_path, has_new_files):
    client_tls, renewed, router = Organisation(tmp_path).issue_client(), Organisation(tmp_path), Router()
    router.add_endpoint(ECHO, echo_text, ["releaser"])
    context = create_server_context(server_tls := renewed.issue_server(), require_client_certificate=True)

    async def run():
        async with (
            serve_http("127.0.0.1:0", router, context) as server,
            create_internal_client(client_tls, ["gate"]) as pooled,
        ):
            if has_new_files:
                renewed.issue_client().ca_file.write_bytes(server_tls.ca_file.read_bytes())
            http, url = CertificateReloadingClient(pooled), f"https://127.0.0.1:{server.port}"
            with contextlib.nullcontext() if has_new_files else pytest.raises(AuthorizationError):
                assert await call_endpoint(http, url, ECHO, Text("a"), WAIT_TIMEOUT_SECONDS) == Text("a")
            assert server.request_count == has_new_files

    uvloop.run(run())
