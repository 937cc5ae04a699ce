"""Certificates, ports and endpoints shared by the transport tests."""

import asyncio
import socket
from collections.abc import Callable
from contextlib import ExitStack
from pathlib import Path

import msgspec

from egressgate.storage.group_identity import GroupIdentity
from egressgate.transport.certificates import create_authority, issue_tls_files
from egressgate.transport.config import ReplicaConfig, TlsConfig
from egressgate.transport.interfaces import PeerIdentity, Request
from egressgate.transport.rpc import Endpoint

WAIT_TIMEOUT_SECONDS = 60
GROUP = GroupIdentity("gate", "vendor/site/0123")


class Text(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    value: str


ECHO = Endpoint("/v1/echo", Text, Text, max_request_bytes=1000)


async def echo_text(message: Text, request: Request) -> Text:
    return message


class Organisation:
    """An authority that issues certificates into `directory`."""

    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self.authority = create_authority(directory.name)

    def issue_server(self, name: str = "gate-0", role: str = "gate", serial: int = 0) -> TlsConfig:
        directory = self.directory / f"{role}-{name}-{serial}"
        return issue_tls_files(self.authority, directory, PeerIdentity(role, name, serial), ["127.0.0.1"])

    def issue_client(self, role: str = "releaser", validity_days: float = 1) -> TlsConfig:
        identity = PeerIdentity(role, f"{role}-0")
        return issue_tls_files(self.authority, self.directory / role, identity, (), validity_days)

    def create_group(self, runtime_directory: Path) -> list[ReplicaConfig]:
        addresses = allocate_addresses(9)
        names = [f"gate-{member_id}" for member_id in range(3)]
        return [
            ReplicaConfig(
                name=name,
                listen=addresses[3 + member_id],
                metrics_listen=addresses[6 + member_id],
                data_directory=self.directory / "data" / name,
                runtime_directory=runtime_directory / name,
                tls=self.issue_server(name),
                member_id=member_id,
                peer_listen=addresses[member_id],
                peer_addresses=addresses[:3],
                peer_names=names,
            )
            for member_id, name in enumerate(names)
        ]


def allocate_addresses(count: int) -> list[str]:
    """Return loopback addresses that were free.

    Each port is left in TIME_WAIT, so for a minute the kernel gives it to no other test, while a listener
    with SO_REUSEADDR can still bind it.
    """
    with ExitStack() as stack:
        listeners = [stack.enter_context(socket.create_server(("127.0.0.1", 0))) for _ in range(count)]
        for listener in listeners:
            with socket.create_connection(listener.getsockname()):
                listener.accept()[0].close()
        return [f"127.0.0.1:{listener.getsockname()[1]}" for listener in listeners]


async def wait_until(condition: Callable[[], object]) -> None:
    async with asyncio.timeout(WAIT_TIMEOUT_SECONDS):
        while not condition():  # noqa: ASYNC110 - the conditions are arbitrary predicates
            await asyncio.sleep(0.005)
