"""A releaser's connection to its gate. It needs no pyarrow, so a command can open it before that import."""

import contextlib
import functools
import random
from collections.abc import AsyncIterator

from egressgate.api.gate import GET_ROSTER
from egressgate.api.log import Empty, RosterView
from egressgate.api.policy_version import PolicyVersionClient
from egressgate.api.replica_serials import ReplicaSerials, get_serials_file
from egressgate.api.vouching import VouchedGroupClient
from egressgate.ledger.chain import TrustAnchor
from egressgate.releaser.config import ReleaserConfig
from egressgate.releaser.sending.pause_record import get_pause_file, read_pause, store_pause
from egressgate.releaser.sending.roster_confirmation import RosterConfirmation
from egressgate.transport.http_client import CertificateReloadingClient, create_internal_client
from egressgate.transport.interfaces import HttpClient
from egressgate.transport.rpc import call_endpoint


class GateConnection:
    def __init__(
        self,
        config: ReleaserConfig,
        anchor: TrustAnchor,
        http: PolicyVersionClient,
        random_source: random.Random,
    ) -> None:
        self.versions = http
        serials = _load_serials(config, anchor)
        self.gate = VouchedGroupClient(http, config.gate_urls, anchor, serials, _fetch_roster_view)
        self.confirmation = RosterConfirmation(self.gate, random_source)


@contextlib.asynccontextmanager
async def open_gate_connection(
    config: ReleaserConfig, anchor: TrustAnchor, random_source: random.Random
) -> AsyncIterator[GateConnection]:
    _load_serials(config, anchor).require_file()
    async with create_internal_client(config.tls, ["gate"]) as pooled:
        http, path = CertificateReloadingClient(pooled), get_pause_file(config.tls, anchor)
        versions = PolicyVersionClient(http, read_pause(path), functools.partial(store_pause, path))
        connection = GateConnection(config, anchor, versions, random_source)
        try:
            yield connection
        finally:
            await connection.gate.cancel_polls()


def _load_serials(config: ReleaserConfig, anchor: TrustAnchor) -> ReplicaSerials:
    return ReplicaSerials(get_serials_file(config.tls), anchor.origin)


async def _fetch_roster_view(http: HttpClient, url: str, timeout_seconds: float) -> RosterView:
    return await call_endpoint(http, url, GET_ROSTER, Empty(), timeout_seconds)
