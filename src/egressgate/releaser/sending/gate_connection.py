"""A releaser's connection to its gate, and the requests that only read the gate's state."""

import asyncio
import contextlib
import datetime
import functools
import random
from collections.abc import Iterable
from os import PathLike
from pathlib import Path
from typing import Self

from egressgate.api.gate import (
    FIND_RELEASED,
    GET_PLAN,
    GET_POLICY,
    GET_ROSTER,
    WindowRequest,
)
from egressgate.api.log import Empty, RosterView
from egressgate.api.path_check import CHECK_PATHS
from egressgate.api.policy_version import PolicyVersionClient
from egressgate.api.withdrawals import GET_WITHDRAWN, WithdrawnRequest
from egressgate.authorization.replica_serials import ReplicaSerials, get_serials_file
from egressgate.authorization.vouching import VouchedGroupClient
from egressgate.errors import (
    EgressGateError,
    RefusedError,
)
from egressgate.ledger.chain import Trust
from egressgate.ledger.site_ledger import SiteLedger
from egressgate.releaser.config import ReleaserConfig
from egressgate.releaser.sending.pause_record import get_pause_file, read_pause, store_pause
from egressgate.releaser.sending.roster_confirmation import RosterConfirmation
from egressgate.releaser.sending.totals_sender import TotalsSender
from egressgate.transport.config import load_config
from egressgate.transport.http_client import CertificateReloadingClient, create_internal_client
from egressgate.transport.interfaces import HttpClient
from egressgate.transport.rpc import call_endpoint

DEFAULT_TIMEOUT_SECONDS = 60.0


class GateConnection:
    """Requests go only to replicas for which a current majority of the gate vouches."""

    def __init__(
        self,
        config: ReleaserConfig,
        *,
        http: HttpClient | None = None,
        trust: Trust | None = None,
        random_source: random.Random | None = None,
    ) -> None:
        """The keyword arguments replace the TLS client, the trust file and the source of attempt IDs.

        Without `http`, entering the client raises InputError unless `replica-serials.json` exists.
        """
        self.config = config
        self._read_options = config.get_read_options()
        self._anchor = (trust or load_config(config.trust_file, Trust)).site
        self._random = random_source or random.SystemRandom()
        self._resources = contextlib.AsyncExitStack()
        self._gate = None if http is None else self._create_gate(PolicyVersionClient(http))

    @classmethod
    def from_config_file(cls, path: str | PathLike[str]) -> Self:
        return cls(load_config(Path(path), ReleaserConfig))

    async def __aenter__(self) -> Self:
        if self._gate is None:
            self._load_serials().require_file()
            pooled = await self._resources.enter_async_context(
                create_internal_client(self.config.tls, ["gate"])
            )
            http, path = CertificateReloadingClient(pooled), get_pause_file(self.config.tls, self._anchor)
            self._gate = self._create_gate(
                PolicyVersionClient(http, read_pause(path), functools.partial(store_pause, path))
            )
            self._resources.push_async_callback(self._gate.cancel_polls)
            self._resources.callback(setattr, self, "_gate", None)
        return self

    async def __aexit__(self, *_: object) -> None:
        await self._resources.aclose()

    def _load_serials(self) -> ReplicaSerials:
        return ReplicaSerials(get_serials_file(self.config.tls), self._anchor.origin)

    def _create_gate(self, http: PolicyVersionClient) -> VouchedGroupClient:
        self._versions = http
        serials = self._load_serials()
        gate = VouchedGroupClient(http, self.config.gate_urls, self._anchor, serials, _fetch_roster_view)
        self._confirmation = RosterConfirmation(gate, self._random)
        self._prepared_senders: dict[datetime.date, TotalsSender] = {}
        return gate

    def _get_gate(self) -> VouchedGroupClient:
        if self._gate is None:
            raise RuntimeError("ReleaseClient must be used inside `async with`")
        return self._gate

    @property
    def is_replay_enabled(self) -> bool | None:
        """As of the gate's last reply. None unless that has shown a log format with replay records."""
        return self._versions.is_replay_enabled

    def require_new_windows(self) -> None:
        """Make the gate refuse this connection's further queries for any window that has a release."""
        self._versions.requires_new_window = True

    def create_attempt_id(self) -> bytes:
        return self._random.randbytes(16)

    async def fetch_plan(self, timeout_seconds: float = DEFAULT_TIMEOUT_SECONDS) -> bytes:
        """Return the approved plan in its canonical encoding. Raises RefusedError if there is none."""
        reply = await self._get_gate().call_and_report_serials(GET_PLAN, Empty(), timeout_seconds)
        return require_plan(reply.plan)

    async def fetch_ledger(self, timeout_seconds: float = DEFAULT_TIMEOUT_SECONDS) -> SiteLedger:
        """Return the gate's committed state. Unlike a release, it comes without a proof."""
        return (await self._get_gate().call_and_report_serials(GET_POLICY, Empty(), timeout_seconds)).ledger

    async def fetch_released_queries(
        self,
        ledger: SiteLedger,
        window: datetime.date,
        timeout_seconds: float = DEFAULT_TIMEOUT_SECONDS,
    ) -> set[str]:
        """Return the queries, of any plan, that `ledger` or a predecessor log has released for `window`."""
        if ledger.chain.roster.generation > 0 and not ledger.remembers_window(window):
            request = WindowRequest(window=window)
            return set((await self._get_gate().call(FIND_RELEASED, request, timeout_seconds)).queries)
        return {name for name in ledger.query_bits if ledger.is_released(window, name)}

    async def fetch_withdrawn_queries(
        self,
        window: datetime.date,
        query_names: Iterable[str],
        timeout_seconds: float = DEFAULT_TIMEOUT_SECONDS,
    ) -> dict[str, str]:
        """Return the reason for each of `query_names` that a withdrawal refuses in `window`."""
        request = WithdrawnRequest(window=window, queries=list(query_names))
        return (await self._get_gate().call(GET_WITHDRAWN, request, timeout_seconds)).refusals

    async def request_path_check(self, timeout_seconds: float, *, confirms_roster: bool = True) -> None:
        """Let the gate open and check its connections to the vendor. A failure raises nothing.

        The vendor sees the time of this call, so it must not depend on when reading starts or ends.
        `confirms_roster` saves a round trip for totals that follow within 2 s.
        """
        loop = asyncio.get_running_loop()
        deadline = loop.time() + timeout_seconds
        with contextlib.suppress(EgressGateError):
            await self._get_gate().call(CHECK_PATHS, Empty(), timeout_seconds)
            if confirms_roster:
                await self._confirmation.confirm_roster(deadline - loop.time())


async def _fetch_roster_view(http: HttpClient, url: str, timeout_seconds: float) -> RosterView:
    return await call_endpoint(http, url, GET_ROSTER, Empty(), timeout_seconds)


def require_plan(encoded_plan: bytes | None) -> bytes:
    if encoded_plan is None:
        raise RefusedError("the owner has not approved a plan")
    return encoded_plan
