"""A release client for a simulated site, with real gates, witnesses and a shard in virtual time."""

from collections.abc import Awaitable, Callable
from pathlib import Path

import msgspec

from egressgate.api.gate import RELEASE, ReleaseReply, ReleaseRequest
from egressgate.ledger.chain import Trust
from egressgate.releaser.client import ReleaseClient
from egressgate.releaser.config import ReleaserConfig
from egressgate.transport.config import TlsConfig
from egressgate.transport.interfaces import PeerIdentity, Request, Response
from tests.simulation.runtime.loop import run_simulation
from tests.unit.gate.site import SimulatedSite

CSV = 'contract_id,update\na,"[1,0,0,0]"\nb,"[0,1,0,0]"\n'


class ClientSite(SimulatedSite):
    """Records the time of each release request, and lets a test alter the replies."""

    def __init__(self, **options: object) -> None:
        super().__init__(**options)
        self.release_times: list[float] = []
        self.totals_sizes_bytes: list[int] = []  # Of each release request.
        self.alter_reply: Callable[[ReleaseReply], ReleaseReply] = lambda reply: reply
        self._http = self.world.create_client("releaser", PeerIdentity("releaser", "releaser"))

    def get_time_seconds(self) -> float:
        return self.world.get_time_seconds()

    def create_client(self, **settings: object) -> ReleaseClient:
        unused = Path("unused")
        config = ReleaserConfig(
            site="site-0000",
            gate_urls=tuple(host.url for host in self.gates),
            tls=TlsConfig(ca_file=unused, certificate_file=unused, key_file=unused),
            trust_file=unused,
            **settings,
        )
        anchor = self.keys.ledger.chain.anchor
        return ReleaseClient(config, http=self, trust=Trust(anchor, anchor), random_source=self.world.random)

    async def send_request(self, base_url: str, request: Request, timeout_seconds: float) -> Response:
        if request.path == RELEASE.path:
            self.release_times.append(self.get_time_seconds())
            totals = msgspec.msgpack.decode(request.body, type=ReleaseRequest).totals
            self.totals_sizes_bytes.append(sum(map(len, totals.values())))
        response = await self._http.send_request(base_url, request, timeout_seconds)
        if request.path != RELEASE.path or response.status != 200:
            return response
        reply = self.alter_reply(msgspec.msgpack.decode(response.body, type=ReleaseReply))
        return Response(200, msgspec.msgpack.encode(reply), response.headers)


def run_scenario(scenario: Callable[[ClientSite], Awaitable[None]], **options: object) -> None:
    async def start_and_run() -> None:
        site = ClientSite(**options)
        await site.start_hosts()
        await scenario(site)

    run_simulation(start_and_run())
