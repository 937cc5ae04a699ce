"""Where an organisation's nodes run. A layout is public: it holds no key."""

import re
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Literal

from egressgate.api.ingest import MAX_INGEST_NODE_COUNT
from egressgate.errors import InputError
from egressgate.ledger.roster import MAX_WITNESS_COUNT
from egressgate.signedlog.config import DEFAULT_RECHECK_INTERVAL_SECONDS
from egressgate.transport.config import GROUP_SIZES, Config, OutboundConfig, parse_address
from egressgate.transport.redaction import redact_url

PORTS_PER_NODE = 3
MIN_WITNESS_COUNT = 4  # The smallest group that both survives a stopped witness and excludes a fork.
MODEL_LOG_NAME = "model-log"
NODE_CONFIG_FILE_NAME = "node.toml"
DATA_DIRECTORY_NAME = "data"

# A node's name adds a suffix to its site's, and a certificate's common name has at most 64 characters.
_SITE_PATTERN = re.compile(r"[a-z0-9][a-z0-9-]{0,47}")
_VENDOR_PATTERN = re.compile(r"[a-z0-9][a-z0-9.-]{0,63}")
_HOST_PATTERN = re.compile(r"[A-Za-z0-9._:-]{1,180}")
# No character needs quoting in a URL or in a load balancer's configuration.
_PUBLIC_URL_PATTERN = re.compile(
    r"https://([a-z0-9-]{1,63}(\.[a-z0-9-]{1,63})*)(:(?P<port>[1-9][0-9]{0,4}))?(/[A-Za-z0-9_-]+)*"
)
_MAX_PUBLIC_URL_LENGTH = 180  # Leaves room for a node's name in a roster's `Url`.

NodeRole = Literal["gate", "witness", "shard", "model-log", "accumulator", "ingest-node"]


def format_address(host: str, port: int) -> str:
    return f"[{host}]:{port}" if ":" in host else f"{host}:{port}"


class Address(Config, frozen=True):
    """A node serves HTTPS on `port`, its replica group on `port + 1` and metrics on `port + 2`."""

    host: str
    port: int

    def __post_init__(self) -> None:
        max_port = 65_536 - PORTS_PER_NODE
        if not _HOST_PATTERN.fullmatch(self.host) or not 1 <= self.port <= max_port:
            raise InputError(
                f"{self.host}:{self.port} needs an ASCII host name and a port from 1 to {max_port}"
            )

    @classmethod
    def parse_text(cls, text: str) -> "Address":
        try:
            return cls(*parse_address(text))
        except ValueError as error:
            raise InputError(f"address {text!r} must have the form HOST:PORT") from error

    @property
    def url(self) -> str:
        return f"https://{self.format_socket(0)}"

    def format_socket(self, port_offset: int, host: str | None = None) -> str:
        return format_address(host or self.host, self.port + port_offset)


class NodeSettings(Config, frozen=True, kw_only=True):
    """Settings that all nodes of one organisation share."""

    listen_host: str | None = None  # None binds each node to the host in its own address.
    metrics_host: str = "127.0.0.1"  # Metrics have no authentication.
    runtime_root: str = "/run/egressgate"  # On tmpfs. Each node gets a subdirectory.
    recheck_interval_seconds: float = DEFAULT_RECHECK_INTERVAL_SECONDS
    proxy_url: str | None = None  # For connections that leave the organisation.
    outbound_ca: str = ""  # More PEM authorities for those connections, such as the proxy's.

    def __post_init__(self) -> None:
        if not Path(self.runtime_root).is_absolute():
            raise InputError(f"runtime_root must be an absolute path, not {self.runtime_root}")
        for name, host in (("listen_host", self.listen_host), ("metrics_host", self.metrics_host)):
            try:
                if host:
                    parse_address(format_address(host, 1))
            except ValueError as error:
                raise InputError(
                    f"{name} must be a host name or IP address without a port or brackets, not {host!r}"
                ) from error
        try:
            OutboundConfig(proxy_url=self.proxy_url)
        except ValueError as error:
            raise InputError(str(error)) from error


@dataclass(frozen=True, slots=True)
class NodeLayout:
    name: str
    role: NodeRole  # Of its certificate.
    directory_name: str  # Within its organisation's directory.
    address: Address
    group: str | None = None  # The replica group; None for a witness.
    member_id: int = 0
    public_url: str | None = None  # Of its organisation's load balancer.

    @property
    def url(self) -> str:
        """The URL for rosters and enrolments. A client that presents a certificate uses `address.url`."""
        return self.address.url if self.public_url is None else f"{self.public_url}/{self.name}"


class SiteLayout(Config, frozen=True, kw_only=True, omit_defaults=True):
    name: str
    replicas: tuple[Address, ...]
    witness: Address | None = None  # The customer's own witness, which must cosign every checkpoint.
    accumulator: Address | None = None
    settings: NodeSettings = NodeSettings()

    def __post_init__(self) -> None:
        check_site_name(self.name)
        _check_group_size("the gate", self.replicas)
        check_distinct_ports(self.list_nodes())

    def list_replicas(self) -> list[NodeLayout]:
        return [
            NodeLayout(
                f"{self.name}-gate-{index}", "gate", f"gate-{index}", address, f"{self.name}-gate", index
            )
            for index, address in enumerate(self.replicas)
        ]

    def get_witness(self) -> NodeLayout | None:
        if self.witness is None:
            return None
        return NodeLayout(f"{self.name}-witness", "witness", "witness", self.witness)

    def list_accumulators(self) -> list[NodeLayout]:
        """Return at most one node."""
        if self.accumulator is None:
            return []
        return [NodeLayout(f"{self.name}-accumulator", "accumulator", "accumulator", self.accumulator)]

    def list_nodes(self) -> list[NodeLayout]:
        return [*self.list_replicas(), *filter(None, [self.get_witness()]), *self.list_accumulators()]


class VendorLayout(Config, frozen=True, kw_only=True, omit_defaults=True):
    name: str
    # Sites are divided among the groups. The first group also witnesses the model log.
    witness_groups: tuple[tuple[Address, ...], ...]
    shards: tuple[tuple[Address, ...], ...]
    model_log: tuple[Address, ...]
    settings: NodeSettings = NodeSettings()
    public_url: str | None = None  # Sites reach each node at the path of its name under this URL.
    ingest: tuple[Address | None, ...] = ()  # None keeps the name of a removed node from being used again.

    def __post_init__(self) -> None:
        if self.public_url is not None:
            _check_public_url(self.public_url)
        elif self.ingest:
            raise InputError(
                "ingest nodes need a public URL; adopt one with `vendor write-balancer --public-url URL`"
            )
        if len(self.ingest) > MAX_INGEST_NODE_COUNT:
            raise InputError(f"a vendor can add at most {MAX_INGEST_NODE_COUNT} ingest nodes")
        if not _VENDOR_PATTERN.fullmatch(self.name):
            raise InputError(f"vendor name {self.name!r} must be 1 to 64 characters from a-z, 0-9, . and -")
        if not self.witness_groups or not self.shards:
            raise InputError("a vendor needs at least one group of witnesses and one shard")
        # A site may add a witness of its own to the group.
        if not all(MIN_WITNESS_COUNT <= len(group) < MAX_WITNESS_COUNT for group in self.witness_groups):
            raise InputError(
                f"a group of witnesses has {MIN_WITNESS_COUNT} to {MAX_WITNESS_COUNT - 1} members"
            )
        for addresses in self.shards:
            _check_group_size("a shard", addresses)
        _check_group_size("the model log", self.model_log)
        check_distinct_ports(self.list_nodes())

    def list_witnesses(self, group_index: int) -> list[NodeLayout]:
        first_index = sum(map(len, self.witness_groups[:group_index]))
        return [
            NodeLayout(f"witness-{index}", "witness", f"witness-{index}", address, public_url=self.public_url)
            for index, address in enumerate(self.witness_groups[group_index], first_index)
        ]

    def list_shard_replicas(self, shard_index: int) -> list[NodeLayout]:
        return self._list_members("shard", f"shard-{shard_index}", self.shards[shard_index])

    def list_replicas(self) -> list[NodeLayout]:
        """Return the replicas of the model log."""
        return self._list_members("model-log", MODEL_LOG_NAME, self.model_log)

    def list_ingest_nodes(self) -> list[NodeLayout]:
        """No site has their URLs. The load balancer sends them requests for the replicas' URLs."""
        return [
            NodeLayout(f"ingest-{index}", "ingest-node", f"ingest-{index}", address)
            for index, address in enumerate(self.ingest)
            if address is not None
        ]

    def list_nodes(self) -> list[NodeLayout]:
        return [
            *(node for index in range(len(self.witness_groups)) for node in self.list_witnesses(index)),
            *(node for index in range(len(self.shards)) for node in self.list_shard_replicas(index)),
            *self.list_replicas(),
            *self.list_ingest_nodes(),
        ]

    def _list_members(self, role: NodeRole, group: str, addresses: Sequence[Address]) -> list[NodeLayout]:
        return [
            NodeLayout(f"{group}-{index}", role, f"{group}-{index}", address, group, index, self.public_url)
            for index, address in enumerate(addresses)
        ]


def repeat_groups(groups: Sequence[tuple[Address, ...]], copy_count: int) -> tuple[tuple[Address, ...], ...]:
    """Return `copy_count` groups on each group's machines. Each takes the ports after the previous one."""
    return tuple(
        tuple(Address(address.host, address.port + index * PORTS_PER_NODE) for address in group)
        for index in range(copy_count)
        for group in groups
    )


def check_site_name(name: str) -> None:
    if not _SITE_PATTERN.fullmatch(name) or name == MODEL_LOG_NAME:
        raise InputError(
            f"site name {name!r} must be 1 to 48 characters from a-z, 0-9 and -, must not start with -, "
            f"and must not be {MODEL_LOG_NAME}"
        )


def check_distinct_ports(nodes: Sequence[NodeLayout]) -> None:
    owners: dict[tuple[str, int], NodeLayout] = {}
    for node in nodes:
        for port in range(node.address.port, node.address.port + PORTS_PER_NODE):
            if (other := owners.setdefault((node.address.host, port), node)) is not node:
                raise InputError(
                    f"{other.name} and {node.name} both need {node.address.host}:{port}; "
                    f"each node uses {PORTS_PER_NODE} consecutive ports"
                )


def _check_group_size(description: str, addresses: Sequence[Address]) -> None:
    if len(addresses) not in GROUP_SIZES:
        raise InputError(f"{description} needs 3 or 5 replicas, not {len(addresses)}")


def _check_public_url(url: str) -> None:
    match = _PUBLIC_URL_PATTERN.fullmatch(url) if len(url) <= _MAX_PUBLIC_URL_LENGTH else None
    if match is None or int(match["port"] or 0) > 65_535:
        raise InputError(
            f"public_url {redact_url(url)!r} must have the form https://HOST[:PORT][/PATH], with a lowercase "
            f"HOST, a PATH of letters, digits, _, - and /, and at most {_MAX_PUBLIC_URL_LENGTH} characters"
        )
