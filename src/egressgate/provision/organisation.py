"""An organisation's directory, and the node directories within it.

The directory stays on an administrator's machine. Each node directory holds that node's secrets and no
others, and refers to no file outside itself, so it is what gets copied to the node's machine.
"""

import functools
import itertools
import os
import shutil
from collections.abc import Iterator, Sequence
from contextlib import AbstractContextManager, contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import Any, Literal
from urllib.parse import urlsplit

import msgspec
from msgspec.structs import replace

from egressgate.api.log import Bootstrap
from egressgate.authorization.replica_serials import ReplicaSerials, get_serials_file
from egressgate.errors import InputError
from egressgate.gate.config import GateConfig
from egressgate.ledger.chain import RosterChain
from egressgate.ledger.roster import Replica, Roster, Witness
from egressgate.modellog.config import ModelLogConfig
from egressgate.node.highest_serial import read_clock_serial
from egressgate.node.revocations import (
    REVOCATIONS_FILE_NAME,
    Revocations,
    get_revocations_file,
    load_revocations,
)
from egressgate.owner.files import (
    LOCK_TIMEOUT_SECONDS,
    MAX_INPUT_FILE_BYTES,
    hold_lock,
    read_json_file,
    write_json_file,
)
from egressgate.owner.signer import Signer, create_key_file
from egressgate.provision.layout import (
    DATA_DIRECTORY_NAME,
    NODE_CONFIG_FILE_NAME,
    NodeLayout,
    SiteLayout,
    VendorLayout,
)
from egressgate.signedlog.config import SignedLogConfig
from egressgate.storage.files import (
    create_directory,
    is_mount_point,
    read_bounded_file,
    read_optional_file,
    sync_directory,
    write_file,
)
from egressgate.tlog.keys import KeyType
from egressgate.transport import certificates
from egressgate.transport.config import OutboundConfig, TlsConfig, load_signing_key, write_config
from egressgate.transport.interfaces import PeerIdentity
from egressgate.witness.config import WitnessConfig

BOOTSTRAP_FILE_NAME = "bootstrap.json"
OUTBOUND_CA_FILE_NAME = "outbound-ca.pem"
POLICY_FILE_NAME = "tlog-policy.txt"
_SERIALS_FILE_NAME = "serials.json"


class _IssuedSerials(msgspec.Struct, frozen=True, kw_only=True):
    format: Literal[1] = 1
    serials: dict[str, int] = {}  # The highest of each holder, by the name of its directory.
    external_serials: dict[str, int] = {}  # By role, that of another authority's certificate to revoke.


@dataclass(frozen=True)
class Organisation:
    """A site or the vendor. Each owns one signed log: its gate, or the model log."""

    directory: Path
    layout: SiteLayout | VendorLayout
    ca_file: Path | None = None  # The administrator's, if it may be outside the default directory.
    # From `owner.toml` or `operator.toml`. None selects the default paths.
    administrator_tls: TlsConfig | None = None
    owner_signer: Signer | None = None

    @property
    def log_directory(self) -> Path:
        """Holds what every replica gets a copy of: the log key, the bootstrap and the authorities."""
        return self.directory / "log"

    @property
    def default_key_directory(self) -> Path:
        return self.directory / "owner/keys"

    @property
    def signer(self) -> Signer:
        return self.owner_signer or Signer(self.default_key_directory, self.directory / "owner/archive")

    @property
    def client_roles(self) -> tuple[str, ...]:
        """Each has a certificate, in a directory of the same name."""
        return ("owner", "releaser", "auditor") if isinstance(self.layout, SiteLayout) else ("operator",)

    @property
    def serials_file(self) -> Path:
        """Lists the replaced replicas, for the client that keeps no roster chain."""
        role = "releaser" if isinstance(self.layout, SiteLayout) else "operator"
        return get_serials_file(self.get_tls_config(role))

    @functools.cached_property
    def authority(self) -> certificates.Authority:
        return certificates.load_authority(self.directory / "authority")

    def hold_lock(self, timeout_seconds: float = LOCK_TIMEOUT_SECONDS) -> AbstractContextManager[int]:
        """Exclude every other command that changes the directory's keys, certificates or layout."""
        return hold_lock(self.directory / "lock", timeout_seconds)

    @contextmanager
    def create_directory(self) -> Iterator[None]:
        """Create the directory, the organisation's certificate authority and its clients' certificates.

        If that or the block fails, the directory is emptied again, so that the command can be repeated.
        """
        if self.directory.exists() and any(self.directory.iterdir()):
            raise InputError(f"{self.directory} is not empty")
        create_directory(self.directory.parent)
        create_directory(self.directory, 0o700)
        try:
            # Concurrent commands can all pass the check above, but only one `mkdir` succeeds.
            (self.directory / "authority").mkdir(0o700)
        except FileExistsError:
            raise InputError(f"{self.directory} is not empty") from None
        try:
            sync_directory(self.directory)
            authority = certificates.create_authority(self.layout.name)
            certificates.write_authority(authority, self.directory / "authority")
            for role in self.client_roles:
                certificates.issue_tls_files(
                    authority, self.directory / role / "tls", PeerIdentity(role, role)
                )
            yield
        except BaseException:
            # `authority` is removed last, because it excludes concurrent commands.
            for path in sorted(self.directory.iterdir(), key=lambda path: path.name == "authority"):
                if path.is_dir():
                    shutil.rmtree(path)
                else:
                    path.unlink()
            raise

    def get_key_directory(self, node: NodeLayout) -> Path:
        return self.directory / node.directory_name / "keys"

    def get_witness_key_file(self, node: NodeLayout) -> Path:
        return self.get_key_directory(node) / "witness.key"

    def get_tls_config(self, directory_name: str) -> TlsConfig:
        if self.administrator_tls and directory_name == self.client_roles[0]:
            return self.administrator_tls
        return certificates.build_tls_config(self.directory / directory_name / "tls")

    def list_tls_destinations(self, directory_name: str, *, has_new_key: bool = True) -> list[TlsConfig]:
        """Return the configured files if a rename can replace them, and the default ones that users copy."""
        configured = self.get_tls_config(directory_name)
        default = certificates.build_tls_config(self.directory / directory_name / "tls")
        paths = [configured.certificate_file, *([configured.key_file] if has_new_key else [])]
        if not all(_is_replaceable(path.resolve()) for path in paths):
            return [default]
        if configured.certificate_file.resolve() == default.certificate_file.resolve():
            return [configured]
        return [configured, default] if default.certificate_file.exists() else [configured]

    def issue_node_certificate(
        self, node: NodeLayout, serial: int = 0, other_hosts: Sequence[str] = ()
    ) -> None:
        hosts = list(dict.fromkeys([node.address.host, *other_hosts]))
        self.issue_certificate(node.directory_name, PeerIdentity(node.role, node.name, serial), hosts)
        self._copy_revocations(node)

    def read_revocations(self) -> Revocations:
        return load_revocations(self.log_directory / REVOCATIONS_FILE_NAME)

    def write_revocations(self, revocations: Revocations) -> None:
        """Write the file for every node, and for those that are created later."""
        write_file(
            self.log_directory / REVOCATIONS_FILE_NAME, msgspec.json.encode(revocations, order="sorted")
        )
        for node in self.layout.list_nodes():
            self._copy_revocations(node)

    def _copy_revocations(self, node: NodeLayout) -> None:
        if data := read_optional_file(self.log_directory / REVOCATIONS_FILE_NAME):
            write_file(get_revocations_file(self.get_tls_config(node.directory_name)), data)

    def issue_certificate(
        self, directory_name: str, identity: PeerIdentity, hosts: Sequence[str] = ()
    ) -> None:
        """The holder keeps the authorities that it trusts. A new one trusts those of the administrator."""
        tls = self.get_tls_config(directory_name)
        default_file = self.ca_file or self.get_tls_config(self.client_roles[0]).ca_file
        trusted_pem = read_optional_file(tls.ca_file) or read_optional_file(default_file)
        destination, *copies = self.list_tls_destinations(directory_name)
        certificates.issue_tls_files(
            self.authority, destination, identity, hosts, trusted_pem=trusted_pem, copies=copies
        )

    def reissue_client_certificate(self, role: str, minimum_serial: int) -> int:
        """Replace the key and certificate of `role`. Return the new serial, which is the highest yet.

        A certificate of another authority is kept: the owner replaces it between two calls.
        """
        path = self.get_tls_config(role).certificate_file
        if path.exists() and not certificates.is_issued_by(self.authority, path):
            return self._adopt_external_serial(role, path, minimum_serial)
        serial = self.allocate_serial(role, minimum_serial)
        self.issue_certificate(role, PeerIdentity(role, role, serial))
        return serial

    def _adopt_external_serial(self, role: str, certificate_file: Path, minimum_serial: int) -> int:
        """The first call records the serial to revoke, and raises. A later one returns a higher serial."""
        identity, record = certificates.read_identity(certificate_file), self._read_serials()
        serial = identity.serial if identity else 0
        if minimum_serial <= record.external_serials.get(role, -1) < serial:
            return serial
        self._write_serials(
            replace(record, external_serials=record.external_serials | {role: max(serial, minimum_serial)})
        )
        raise InputError(
            f"nothing is revoked yet: another authority issued {certificate_file}; replace it and its key, "
            f"with a serialNumber above {max(serial, minimum_serial)} in the subject, and run this again"
        )

    def _read_serials(self) -> _IssuedSerials:
        path = self.log_directory / _SERIALS_FILE_NAME
        return read_json_file(path, _IssuedSerials) if path.exists() else _IssuedSerials()

    def _write_serials(self, record: _IssuedSerials) -> None:
        write_json_file(self.log_directory / _SERIALS_FILE_NAME, record)

    def allocate_serial(self, directory_name: str, minimum_serial: int) -> int:
        """Return a serial above every one that the holder was issued, by a cancelled change too."""
        record, certificate_file = self._read_serials(), self.get_tls_config(directory_name).certificate_file
        # The certificate is absent if it was moved to its machine.
        identity = certificates.read_identity(certificate_file) if certificate_file.exists() else None
        issued_serial = max(record.serials.get(directory_name, 0), identity.serial if identity else 0)
        serial = max(minimum_serial, issued_serial, read_clock_serial()) + 1
        self._write_serials(replace(record, serials=record.serials | {directory_name: serial}))
        return serial

    def find_unused_key_label(self, epoch: int) -> str:
        """Return `epoch` for the name of a new key file, with a suffix if a cancelled change has used it."""
        labels = (f"{epoch}-{number}" if number else str(epoch) for number in itertools.count())
        directories = [
            self.log_directory,
            self.signer.key_directory,
            *map(self.get_key_directory, self.layout.list_replicas()),
        ]
        names = {path.stem.partition("-")[2] for directory in directories for path in directory.glob("*.key")}
        return next(label for label in labels if label not in names)

    def write_replica_serials(self, chain: RosterChain) -> Path:
        return ReplicaSerials.write_file(self.serials_file, chain)

    def store_outbound_authorities(self, *authorities: str) -> None:
        """Set the authorities that outbound connections trust, in addition to the organisation's own."""
        texts = (self.authority.encode_certificate().decode(), *authorities, self.layout.settings.outbound_ca)
        write_file(self.log_directory / OUTBOUND_CA_FILE_NAME, "\n".join(texts).encode())

    def create_outbound_config(self, directory_name: str) -> OutboundConfig:
        ca_file = self._copy_log_file(OUTBOUND_CA_FILE_NAME, self.directory / directory_name)
        if self.ca_file and (trusted_pem := read_optional_file(self.ca_file)) not in ca_file.read_bytes():
            write_file(ca_file, ca_file.read_bytes() + b"\n" + trusted_pem)  # A witness calls its peers.
        proxy_url = self.layout.settings.proxy_url
        # The organisation's own witnesses and shards are inside its network, where a proxy does not route.
        hosts = {
            str(urlsplit(node.url).hostname)
            for node in self.layout.list_nodes()
            if node.role in ("witness", "shard") and proxy_url
        }
        return OutboundConfig(ca_file=ca_file, proxy_url=proxy_url, direct_hosts=tuple(sorted(hosts)))

    def build_node_fields(self, node: NodeLayout, members: Sequence[NodeLayout] = ()) -> dict[str, Any]:
        """Return the fields of a `NodeConfig`, or with `members` those of a `ReplicaConfig`."""
        settings = self.layout.settings
        fields: dict[str, Any] = {
            "name": node.name,
            "listen": node.address.format_socket(0, settings.listen_host),
            "metrics_listen": node.address.format_socket(2, settings.metrics_host),
            "data_directory": self.directory / node.directory_name / DATA_DIRECTORY_NAME,
            "runtime_directory": Path(settings.runtime_root) / node.name,
            "tls": self.get_tls_config(node.directory_name),
            "outbound": self.create_outbound_config(node.directory_name),
        }
        if members:
            fields["member_id"] = node.member_id
            fields["peer_listen"] = node.address.format_socket(1, settings.listen_host)
            fields["peer_addresses"] = [member.address.format_socket(1) for member in members]
            fields["peer_names"] = [member.name for member in members]
        return fields

    def get_config_file(self, node: NodeLayout) -> Path:
        return self.directory / node.directory_name / NODE_CONFIG_FILE_NAME

    def create_witness(self, node: NodeLayout, *, is_mandatory: bool) -> Witness:
        """Create a witness's key and certificate, and return its roster entry."""
        self.issue_node_certificate(node)
        return self.create_witness_key(node, is_mandatory=is_mandatory)

    def create_witness_key(self, node: NodeLayout, *, is_mandatory: bool) -> Witness:
        key_file = self.get_witness_key_file(node)
        key = create_key_file(key_file, f"{self.layout.name}/{node.directory_name}", KeyType.COSIGNATURE)
        return Witness(key, node.url, self.layout.name, is_mandatory)

    def write_witness_config(self, node: NodeLayout, **fields: Any) -> None:
        key_file = self.get_witness_key_file(node)
        config = WitnessConfig(key_file=key_file, **fields, **self.build_node_fields(node))
        write_config(self.get_config_file(node), config)

    def create_replica(
        self, node: NodeLayout, epoch: int, serial: int, other_hosts: Sequence[str] = ()
    ) -> Replica:
        """Create a replica's key and certificate, and return its roster entry."""
        self.issue_node_certificate(node, serial, other_hosts)
        return Replica(self.ensure_replica_key(node, epoch), serial)

    def ensure_replica_key(self, node: NodeLayout, epoch: int | str) -> str:
        key_file = self.get_key_directory(node) / f"replica-{epoch}.key"
        return ensure_key_file(key_file, f"{self.layout.name}/{node.directory_name}", KeyType.COSIGNATURE)

    def ensure_log_key(self, origin: str, epoch: int | str) -> str:
        return ensure_key_file(self.log_directory / f"log-{epoch}.key", origin)

    def ensure_owner_key(self, epoch: int | str) -> str:
        return ensure_key_file(self.signer.key_directory / f"owner-{epoch}.key", f"{self.layout.name}/owner")

    def copy_log_keys(self, node: NodeLayout) -> None:
        for key_file in sorted(self.log_directory.glob("log-*.key")):
            self._copy_log_file(key_file.name, self.get_key_directory(node))

    def write_replica_config(self, node: NodeLayout) -> None:
        """Complete the directory of a replica of the organisation's log."""
        self.copy_log_keys(node)
        config = get_replica_config_type(node)(
            key_directory=self.get_key_directory(node),
            bootstrap_file=self._copy_log_file(BOOTSTRAP_FILE_NAME, self.directory / node.directory_name),
            recheck_interval_seconds=self.layout.settings.recheck_interval_seconds,
            **self.build_node_fields(node, self.layout.list_replicas()),
        )
        write_config(self.get_config_file(node), config)

    def install_bootstrap(self, bootstrap: Bootstrap) -> None:
        write_json_file(self.log_directory / BOOTSTRAP_FILE_NAME, bootstrap)
        for node in self.layout.list_replicas():
            self.write_replica_config(node)

    def write_policy_file(self, chain: RosterChain) -> None:
        write_file(self.directory / POLICY_FILE_NAME, chain.roster.format_policy().encode())

    def _copy_log_file(self, name: str, target_directory: Path) -> Path:
        data = read_bounded_file(self.log_directory / name, "file", MAX_INPUT_FILE_BYTES)
        write_file(target_directory / name, data, is_secret=name.endswith(".key"))
        return target_directory / name


def _is_replaceable(path: Path) -> bool:
    is_read_only_mount = path.exists() and os.statvfs(path).f_flag & os.ST_RDONLY
    return not is_read_only_mount and not is_mount_point(path) and os.access(path.parent, os.W_OK)


def get_replica_config_type(node: NodeLayout) -> type[SignedLogConfig]:
    return GateConfig if node.role == "gate" else ModelLogConfig


def ensure_key_file(path: Path, name: str, key_type: KeyType = KeyType.ED25519) -> str:
    """Return the verifier key of `path`, which is generated if absent, so that a command can be run again."""
    return (
        load_signing_key(path).verifier.encode() if path.exists() else create_key_file(path, name, key_type)
    )


def compute_witness_threshold(witnesses: Sequence[Witness]) -> int:
    """Return the lowest threshold at which any two quorums of the optional witnesses share two of them."""
    optional_count = sum(not witness.is_mandatory for witness in witnesses)
    return min(optional_count, (optional_count + 3) // 2)


def build_first_roster(
    *,
    enrolment: str,
    owner_key: str,
    log_key: str,
    replicas: Sequence[Replica],
    witnesses: Sequence[Witness],
    auditor_keys: Sequence[str] = (),
) -> Roster:
    return Roster(
        epoch=0,
        previous_sha256=None,
        generation=0,
        enrolment=enrolment,
        owner_key=owner_key,
        log_key=log_key,
        replicas=tuple(replicas),
        witnesses=tuple(witnesses),
        witness_threshold=compute_witness_threshold(witnesses),
        auditor_keys=tuple(auditor_keys),
    )
