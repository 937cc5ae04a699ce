"""The auditor's connections, and the rule that only its own checks can find a violation."""

import random
from collections.abc import Awaitable, Iterator, Sequence
from contextlib import contextmanager
from dataclasses import dataclass, field
from typing import TypeVar

from egressgate.audit.findings import Assessment, Finding
from egressgate.audit.fork_evidence import ForkError
from egressgate.audit.store import AuditStore, StoreUnavailableError
from egressgate.errors import (
    CorruptStateError,
    EgressGateError,
    UnavailableError,
    UpgradeNeededError,
    VerificationError,
)
from egressgate.ledger.roster import Mirror
from egressgate.tlog.keys import SigningKey, parse_verifier_key
from egressgate.transport.call_history import CallHistory
from egressgate.transport.group_client import GroupClient, ShardClient
from egressgate.transport.interfaces import HttpClient
from egressgate.transport.signed import Credentials

Reply = TypeVar("Reply")


@dataclass(slots=True)
class Peers:
    gate_http: HttpClient
    outbound_http: HttpClient
    signing_key: SigningKey
    random: random.Random
    history: CallHistory = field(init=False)
    _clients: dict[tuple[object, ...], GroupClient] = field(default_factory=dict)

    def __post_init__(self) -> None:
        self.history = CallHistory(self.random)

    def create_credentials(self, audience: str, reply_key: str) -> Credentials:
        return Credentials(self.signing_key, audience, parse_verifier_key(reply_key), self.random)

    def get_signed_client(self, urls: Sequence[str], audience: str, reply_key: str) -> GroupClient:
        """Return one client for each service, so that it remembers the leader."""
        if (key := (*urls, audience, reply_key)) not in self._clients:
            credentials = self.create_credentials(audience, reply_key)
            self._clients[key] = GroupClient(self.outbound_http, urls, credentials, self.history)
        return self._clients[key]

    def get_shard_client(self, mirror: Mirror) -> ShardClient:
        credentials = self.create_credentials(mirror.shard, mirror.key)
        return ShardClient(self.outbound_http, mirror.urls, credentials, self.history)


async def await_reply(call: Awaitable[Reply]) -> Reply:
    """Return the reply. An error that a peer sends proves nothing, so it counts as no reply."""
    try:
        return await call
    except EgressGateError as error:
        raise UnavailableError(str(error)) from error


@contextmanager
def record_failure(assessment: Assessment, source: str, store: AuditStore) -> Iterator[None]:
    """Convert a failure to read or verify what `source` shows into a finding."""
    try:
        yield
    except (CorruptStateError, StoreUnavailableError):
        raise
    except ForkError as error:
        store.save_evidence(error.evidence)
        assessment.violations += store.list_forks(error.evidence.log)
    except VerificationError as error:
        assessment.violations.append(Finding.from_error(error, source))
    except UpgradeNeededError as error:
        assessment.upgrades.append(Finding("upgrade-needed", f"{source}: {error}"))
    except UnavailableError as error:
        assessment.lags.append(Finding("unavailable", f"{source}: {error}"))
