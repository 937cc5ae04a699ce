"""An outbound client that connects to one address of a host, so that `site doctor` can probe each."""

from functools import partial

from egressgate.transport.config import OutboundConfig
from egressgate.transport.http_client import PooledHttpClient
from egressgate.transport.http_connector import Connector
from egressgate.transport.resolver import Resolver, SocketAddress
from egressgate.transport.tls import ReloadableContext, create_outbound_context


class _PinnedResolver(Resolver):
    def __init__(self, address: SocketAddress) -> None:
        super().__init__()
        self._address = address

    async def resolve_host(self, host: str, port: int, wait_seconds: float = 0) -> list[SocketAddress]:
        return [self._address]


class PinnedHttpClient(PooledHttpClient):
    """The certificate must still be valid for the host of each URL. Call `close_connections` afterwards."""

    def __init__(self, config: OutboundConfig, address: SocketAddress) -> None:
        super().__init__(ReloadableContext(partial(create_outbound_context, config)), config)
        self._connector = Connector(self.context, None, _PinnedResolver(address))
