"""Requests to one running node of the caller's own organisation: its version, and its checks."""

import functools
from pathlib import Path

import msgspec
from msgspec.structs import replace

from egressgate.api.exclusion import READ_MEMBERSHIP, MembershipReport
from egressgate.api.log import Empty
from egressgate.api.node_status import CHECK_STOP, READ_BUILD_INFO, StopVerdict
from egressgate.errors import InputError, NotFoundError, UnavailableError
from egressgate.node.event_loop import run_event_loop
from egressgate.provision.layout import Address
from egressgate.transport.certificates import read_identity
from egressgate.transport.config import NodeConfig, TlsConfig, load_config, parse_address
from egressgate.transport.http_client import PooledHttpClient
from egressgate.transport.interfaces import CheckServer, PeerIdentity
from egressgate.transport.rpc import Call, Endpoint, Reply
from egressgate.transport.tls import ReloadableContext, create_client_context

_LOOPBACK_BY_WILDCARD = {"0.0.0.0": "127.0.0.1", "::": "::1"}


class _ListeningNodeConfig(msgspec.Struct, frozen=True, kw_only=True):
    """The keys that the check needs from any role's `node.toml`."""

    name: str
    listen: str
    tls: TlsConfig

    def __post_init__(self) -> None:
        parse_address(self.listen)


def check_stop(config_file: Path, timeout_seconds: float) -> tuple[str, StopVerdict]:
    """Return the node's name and verdict, or raise `UnavailableError` if the verdict is unknown."""
    config = load_config(config_file, _ListeningNodeConfig)
    try:
        return config.name, call_own_node(config, CHECK_STOP, timeout_seconds)
    except UnavailableError as error:
        raise UnavailableError(f"it is unknown whether {config.name} can reboot: {error}") from error


def read_membership(config_file: Path, timeout_seconds: float) -> MembershipReport:
    """Return the node's view of its group. A witness, and a replica of 0.6.0, exclude nobody."""
    try:
        return call_own_node(load_config(config_file, _ListeningNodeConfig), READ_MEMBERSHIP, timeout_seconds)
    except NotFoundError:
        return MembershipReport(excluded_ids=())


def get_local_address(listen: str) -> Address:
    host, port = parse_address(listen)
    return Address(_LOOPBACK_BY_WILDCARD.get(host, host), port)


def call_own_node(
    config: NodeConfig | _ListeningNodeConfig, endpoint: Endpoint[Empty, Reply], timeout_seconds: float
) -> Reply:
    """Call the node of `config` on this machine, with its own certificate."""
    url = get_local_address(config.listen).url
    if (expected := read_identity(config.tls.certificate_file)) is None:
        raise InputError(f"certificate_file {config.tls.certificate_file} names no node")

    def check_server(identity: PeerIdentity | None) -> None:
        if identity is None or (identity.role, identity.name) != (expected.role, expected.name):
            raise InputError(f"the server at {url} is not {config.name}; run the command on its machine")

    return run_event_loop(
        call_node(config.tls, url, Call(endpoint, Empty(), None), timeout_seconds, check_server)
    )


async def fetch_version(tls: TlsConfig, url: str, timeout_seconds: float) -> str:
    return (await call_node(tls, url, Call(READ_BUILD_INFO, Empty(), None), timeout_seconds)).version


async def call_node(
    tls: TlsConfig,
    url: str,
    call: Call[Reply],
    timeout_seconds: float,
    check_server: CheckServer | None = None,
) -> Reply:
    """The host name is not checked, because a certificate need not list the node's `listen` address."""
    context = ReloadableContext(functools.partial(create_client_context, tls, check_hostname=False))
    http = PooledHttpClient(context, tls)
    try:
        request = replace(call.request, check_server=check_server)
        return call.decode_reply(await http.send_request(url, request, timeout_seconds))
    finally:
        http.close_connections()
