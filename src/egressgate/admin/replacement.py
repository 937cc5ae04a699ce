"""The steps of a replica's replacement before and after its roster change."""

import contextlib
import itertools
import shutil
import socket
from pathlib import Path
from typing import Any

from msgspec.structs import replace

from egressgate.api.serial_reports import REPORT_SERIALS, StoredSerials, list_unreported_members
from egressgate.errors import RefusedError, UnavailableError
from egressgate.ledger.roster import Replica, Roster
from egressgate.node.disk import lock_directory
from egressgate.owner.session import LogSession
from egressgate.provision.layout import DATA_DIRECTORY_NAME, NodeLayout
from egressgate.provision.organisation import Organisation, get_replica_config_type
from egressgate.storage.files import sync_directory, write_file
from egressgate.transport.certificates import is_issued_by, load_certificates, read_host_names, read_identity
from egressgate.transport.config import TlsConfig, load_config, load_signing_key, write_config
from egressgate.transport.retirement_code import add_destroyed_code, read_destroyed_codes
from egressgate.transport.timing import PEER_TIMEOUT_SECONDS
from egressgate.transport.tls import create_client_context, parse_identity


def require_signing_majority(
    organisation: Organisation, node: NodeLayout, roster: Roster, tls: TlsConfig | None = None
) -> None:
    """Raise unless the other members keep enough keys of `roster` to cosign the replacement of `node`.

    With the client's `tls`, a member whose directory was replaced counts if its former copy still runs.
    """
    replaced_ids = []
    for member, replica in zip(organisation.layout.list_replicas(), roster.replicas, strict=True):
        path = organisation.get_tls_config(member.directory_name).certificate_file
        identity = read_identity(path) if member != node and path.exists() else None
        key_files = organisation.get_key_directory(member).glob("*.key")
        is_replaced = (
            identity is not None
            and identity.serial > replica.serial
            and replica.key not in {load_signing_key(each).verifier.encode() for each in key_files}
        )
        if is_replaced and (tls is None or _fetch_serial(member, tls) != replica.serial):
            replaced_ids.append(member.member_id)
    if len(roster.replicas) - len(replaced_ids) - 1 < roster.replica_majority:
        raise RefusedError(
            f"nothing was changed: the replacement of member {replaced_ids[0]} is unfinished, and a majority "
            f"of the old keys must cosign it. Start {node.name} from "
            f"{organisation.get_config_file(node).parent} on a machine that you trust, finish "
            f"`roster replace-replica {replaced_ids[0]}`, and then run this command again"
        )


def _fetch_serial(member: NodeLayout, tls: TlsConfig) -> int | None:
    """Return the certificate serial of the server at the address of `member`, or None if none answers."""
    host, context = member.address.host, create_client_context(tls, check_hostname=False)
    with (
        contextlib.suppress(OSError),
        socket.create_connection((host, member.address.port), PEER_TIMEOUT_SECONDS) as connection,
        context.wrap_socket(connection, server_hostname=host) as stream,
    ):
        certificate: Any = stream.getpeercert()
        identity = parse_identity(itertools.chain(*certificate["subject"]))
        return identity.serial if identity and identity.name == member.name else None
    return None


def is_authority_external(organisation: Organisation, tls: TlsConfig) -> bool:
    """Return whether the client with `tls` distrusts the built-in authority, or has another issuer."""
    is_trusted = organisation.authority.certificate in load_certificates(tls.ca_file)
    return not (is_trusted and is_issued_by(organisation.authority, tls.certificate_file))


def describe_needed_certificate(organisation: Organisation, node: NodeLayout, serial: int) -> str:
    directory = organisation.get_tls_config(node.directory_name).key_file.parent
    public_host = " and that of the public URL" if node.role == "ingest-node" else ""
    return (
        f"Before you start {node.name}, replace the key and the certificate in {directory} with ones from "
        f"your own authority: OU={node.role}, CN={node.name}, serialNumber={serial}, "
        f"for host {node.address.host}{public_host}."
    )


def write_replacement(
    organisation: Organisation, node: NodeLayout, epoch: int, minimum_serial: int
) -> Replica:
    """Replace the directory of `node`, and return the new replica's roster entry."""
    config_file, config_type = organisation.get_config_file(node), get_replica_config_type(node)
    # Until the new directory is complete, this link tells a repeated call which one has the settings.
    settings_link = organisation.log_directory / f"replacing-{node.directory_name}"
    if config_file.exists():
        load_config(config_file, config_type)  # An invalid file is reported before anything is moved.
    serial = organisation.allocate_serial(node.directory_name, minimum_serial)
    _retire_directory(config_file.parent, settings_link)
    tls = organisation.get_tls_config(node.directory_name)
    old_certificate_file = settings_link / tls.certificate_file.relative_to(config_file.parent)
    is_built_in = old_certificate_file.exists() and is_issued_by(organisation.authority, old_certificate_file)
    other_hosts = read_host_names(old_certificate_file) if is_built_in else []
    replica = organisation.create_replica(node, epoch, serial, other_hosts)
    organisation.write_replica_config(node)
    for path in filter(Path.is_file, settings_link.glob("*")):
        write_file(config_file.parent / path.name, path.read_bytes(), is_secret=True)
        shutil.copymode(path, config_file.parent / path.name)
    key_file = organisation.get_tls_config(node.directory_name).key_file
    for code in read_destroyed_codes(settings_link / key_file.relative_to(config_file.parent)):
        add_destroyed_code(key_file, code)

    config = load_config(config_file, config_type)
    new_config = replace(
        config,
        key_directory=organisation.get_key_directory(node).resolve(),
        tls=replace(
            config.tls, certificate_file=tls.certificate_file.resolve(), key_file=tls.key_file.resolve()
        ),
    )
    if new_config != config:  # The edits name the revoked keys at another path.
        write_config(config_file, new_config)
    settings_link.unlink(missing_ok=True)
    return replica


async def check_reported_serials(session: LogSession, organisation: Organisation, node: NodeLayout) -> None:
    """Raise `UnavailableError` while revoked certificates could pose as a majority to the log's client."""
    roster = session.archive.read_chain().roster
    member_ids = list_unreported_members(roster, ())
    if len(member_ids) >= roster.replica_majority:
        reply = await session.call_endpoint(REPORT_SERIALS, StoredSerials())
        member_ids = list_unreported_members(roster, reply.minimum_serials)
    if len(member_ids) >= roster.replica_majority:
        client, command = ("releaser", "release") if node.role == "gate" else ("operator", "model merge")
        raise UnavailableError(
            f"{node.name} is replaced, and its old certificate is revoked: start the new replica from "
            f"{organisation.get_config_file(node).parent}. But no {client} has reported the replacements of "
            f"members {', '.join(map(str, member_ids))}, whose old certificates form a majority. Copy "
            f"{organisation.serials_file} to the {client}'s machine. Its next `{command}` reports them"
        )


def _retire_directory(directory: Path, settings_link: Path) -> None:
    """Rename the old replica's directory, if it is here: its send journal is evidence for audits."""
    if not directory.exists():
        return
    paths = (directory.with_name(f"{directory.name}.replaced-{number}") for number in itertools.count(1))
    retired_directory = next(path for path in paths if not path.exists())
    with lock_directory(directory / DATA_DIRECTORY_NAME):  # Fails if the replica is still running.
        if not settings_link.exists():
            settings_link.unlink(missing_ok=True)
            settings_link.symlink_to(Path("..", retired_directory.name))
            sync_directory(settings_link.parent)
        directory.rename(retired_directory)
