"""Reports a bound on the certificate serials in use, which a restored administrator's directory may lack.

Every node answers from memory, without a quorum or a check for revocations: TLS shows serials too.
"""

import time
from collections.abc import Callable
from typing import Annotated

import msgspec

from egressgate.node.revocations import Revocations
from egressgate.transport.interfaces import Request, Response
from egressgate.transport.peer_network import TlsPeerNetwork
from egressgate.transport.request_scheduler import RequestHandler
from egressgate.transport.router import Router, RouteRule
from egressgate.transport.rpc import Endpoint

MAX_REPORTED_SERIAL = 10**14  # A faulty node cannot exhaust the serials that a roster can state.


class HighestSerialRequest(msgspec.Struct, frozen=True):
    pass


class HighestSerial(msgspec.Struct, frozen=True, kw_only=True):
    serial: Annotated[int, msgspec.Meta(ge=0, le=MAX_REPORTED_SERIAL)]
    minimum_operator_serial: int  # As in the node's `revocations.json`.


# Role owner or operator. The maximum of the node's clock serial and of the serials of its group's members.
READ_HIGHEST_SERIAL = Endpoint("/v1/highest-serial", HighestSerialRequest, HighestSerial)


def read_clock_serial() -> int:
    """Return the time in milliseconds. It exceeds the serials that a restored directory lacks."""
    return int(time.time() * 1000)


class HighestSerialHandler:
    """Serves `READ_HIGHEST_SERIAL`, and passes every other request to `service`."""

    def __init__(
        self,
        service: RequestHandler,
        network: TlsPeerNetwork | None,
        get_revocations: Callable[[], Revocations],
    ) -> None:
        self._get_revocations = get_revocations
        self._service = service
        self._network = network
        self._router = Router()
        self._router.add_endpoint(READ_HIGHEST_SERIAL, self._read_serial, ("owner", "operator"))

    def list_own_rules(self) -> list[RouteRule]:
        return self._router.list_rules()

    def get_max_request_bytes(self, request: Request) -> int:
        return self._select_handler(request).get_max_request_bytes(request)

    async def handle_request(self, request: Request) -> Response:
        return await self._select_handler(request).handle_request(request)

    def _select_handler(self, request: Request) -> RequestHandler:
        return self._router if request.path == READ_HIGHEST_SERIAL.path else self._service

    async def _read_serial(self, _message: HighestSerialRequest, _: Request) -> HighestSerial:
        peer_serial = self._network.get_highest_serial() if self._network else 0
        return HighestSerial(
            serial=max(read_clock_serial(), peer_serial),
            minimum_operator_serial=self._get_revocations().minimum_operator_serial,
        )
