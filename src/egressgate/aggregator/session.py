"""What every operator action needs: the vendor's addresses and keys, a client, and a timeout."""

import contextlib
import functools
import random
from collections.abc import AsyncIterator, Awaitable, Callable, Mapping
from dataclasses import dataclass, field
from pathlib import Path
from typing import TypeVar
from urllib.parse import urlsplit

from egressgate.aggregator.config import OperatorConfig
from egressgate.aggregator.model_log_client import History, ModelLogClient
from egressgate.aggregator.registry import load_enrolment_notes, load_enrolments
from egressgate.aggregator.witness_reader import WitnessReader
from egressgate.api.ingest import INGEST_NODE_ROLE
from egressgate.authorization.replica_serials import ReplicaSerials, get_serials_file
from egressgate.errors import UnavailableError
from egressgate.ledger.chain import TrustAnchor
from egressgate.ledger.roster import Enrolment, Mirror
from egressgate.node.event_loop import run_event_loop
from egressgate.transport.awaited_servers import limit_operation
from egressgate.transport.config import load_config
from egressgate.transport.http_client import create_internal_client, create_outbound_client
from egressgate.transport.interfaces import HttpClient
from egressgate.transport.timing import DEFAULT_TIMEOUT_SECONDS

Result = TypeVar("Result")


@dataclass(frozen=True)
class Session:
    http: HttpClient  # With a certificate of the role operator.
    model_log: TrustAnchor
    model_log_urls: tuple[str, ...]
    load_enrolments: Callable[[], Mapping[int, Enrolment]]  # By slot.
    timeout_seconds: float = DEFAULT_TIMEOUT_SECONDS  # For each request.
    salt_source: random.Random = field(default_factory=random.SystemRandom)
    model_log_serials: ReplicaSerials = field(default_factory=ReplicaSerials)
    outbound_http: HttpClient | None = None  # For the witnesses, if `http` cannot reach them.
    other_witness_urls: tuple[str, ...] = ()
    config: OperatorConfig | None = None  # From which another process can open a session of its own.
    has_deadline: bool = True  # Whether `timeout_seconds` also limits each whole operation.
    load_enrolment_notes: Callable[[], Mapping[str, str]] = dict  # The signed enrolments, by origin.

    @functools.cached_property
    def model_log_client(self) -> ModelLogClient:
        return ModelLogClient(
            self.http, self.model_log, self.model_log_urls, self.timeout_seconds, self.model_log_serials
        )

    @property
    def shard_timeout_seconds(self) -> float:
        """The timeout of one request to a shard. It leaves time to finish without that shard."""
        return min(DEFAULT_TIMEOUT_SECONDS, self.timeout_seconds) / 3

    @property
    def page_timeout_seconds(self) -> float:
        """The timeout of one page from a shard that has answered. Its transfer may be slow."""
        return self.timeout_seconds / 2 if self.has_deadline else self.timeout_seconds

    @property
    def witness_timeout_seconds(self) -> float:
        return self.shard_timeout_seconds / 4

    def get_shard_urls(self, mirror: Mirror) -> tuple[str, ...]:
        """Return the URLs in `config`. An enrolment's may be stale, or end TLS at a load balancer."""
        shards = self.config.shards if self.config else ()
        if urls := next((shard.urls for shard in shards if shard.key == mirror.key), None):
            return urls
        if urlsplit(mirror.urls[0]).path:  # A balancer that routes by path cannot pass a client certificate.
            raise UnavailableError(
                f"operator.toml does not list {mirror.shard}; copy that file from the vendor's directory"
            )
        return mirror.urls

    def list_ingest_urls(self, mirror: Mirror) -> tuple[str, ...]:
        """Return the base URLs at which the ingest nodes serve `READ_SITE_CHUNKS` of the shard."""
        urls = (self.config and self.config.ingest_urls) or ()
        return tuple(f"{url}/{mirror.shard}-{index % len(mirror.urls)}" for index, url in enumerate(urls))

    def get_payload_urls(self, mirror: Mirror, reader_index: int) -> tuple[str, ...]:
        """Return every base URL for `READ_SITE_CHUNKS`, those of the ingest nodes first.

        Consecutive values of `reader_index` start at consecutive nodes.
        """
        groups = (self.list_ingest_urls(mirror), self.get_shard_urls(mirror))
        return tuple(
            urls[(reader_index + index) % len(urls)] for urls in groups for index in range(len(urls))
        )

    def create_witness_reader(self, history: History) -> WitnessReader:
        urls = (*history.witness_urls, *self.other_witness_urls)
        return WitnessReader(
            self.outbound_http or self.http,
            urls,
            self.witness_timeout_seconds,
            history.former_witness_urls,
            max_timeout_seconds=self.shard_timeout_seconds,
        )

    def limit_duration(self, operation: str) -> contextlib.AbstractAsyncContextManager[None]:
        # The margin lets a first request that times out report its own, more specific, error.
        return limit_operation(
            self.timeout_seconds + 0.1 if self.has_deadline else None,
            f"{operation} did not finish within {self.timeout_seconds:g} s; running it again is safe",
        )


@contextlib.asynccontextmanager
async def open_session(
    config: OperatorConfig, timeout_seconds: float | None = None
) -> AsyncIterator[Session]:
    """Without `timeout_seconds`, only requests are limited: a merge's duration grows with its input."""
    async with (
        create_internal_client(config.tls, ["shard", "model-log", INGEST_NODE_ROLE]) as http,
        create_outbound_client(config.outbound) as outbound_http,
    ):
        load_registry = functools.partial(load_enrolments, config.registry_directory, *config.vendor_keys)
        serials = ReplicaSerials(get_serials_file(config.tls), config.model_log.origin)
        session = Session(
            http,
            config.model_log,
            config.model_log_urls,
            load_registry,
            DEFAULT_TIMEOUT_SECONDS if timeout_seconds is None else timeout_seconds,
            model_log_serials=serials,
            outbound_http=outbound_http,
            other_witness_urls=config.other_witness_urls or (),
            config=config,
            has_deadline=timeout_seconds is not None,
            load_enrolment_notes=functools.partial(load_enrolment_notes, config.registry_directory),
        )
        try:
            yield session
        finally:
            await session.model_log_client.cancel_polls()


def run_operation(
    config_file: Path,
    operation: Callable[[Session], Awaitable[Result]],
    timeout_seconds: float | None = None,
) -> Result:
    """Run one operation from synchronous code, with the `operator.toml` at `config_file`."""

    async def run_in_session() -> Result:
        async with open_session(load_config(config_file, OperatorConfig), timeout_seconds) as session:
            return await operation(session)

    return run_event_loop(run_in_session())
