"""The steps of a replica's replacement before and after its roster change."""

import contextlib
import itertools
import shutil
from pathlib import Path

from msgspec.structs import replace

from egressgate.api.serial_reports import REPORT_SERIALS, StoredSerials, list_unreported_members
from egressgate.errors import NotFoundError, UnavailableError
from egressgate.ledger.roster import Replica
from egressgate.node.disk import lock_directory
from egressgate.owner.session import LogSession
from egressgate.provision.layout import DATA_DIRECTORY_NAME, NodeLayout
from egressgate.provision.organisation import Organisation, get_replica_config_type
from egressgate.transport.config import load_config, write_config


def write_replacement(organisation: Organisation, node: NodeLayout, epoch: int, serial: int) -> Replica:
    """Replace the directory of `node`, and return the new replica's roster entry."""
    config_file, config_type = organisation.get_config_file(node), get_replica_config_type(node)
    if config_file.exists():
        load_config(config_file, config_type)  # An invalid file is reported before anything is moved.
    settings_files = _retire_directory(config_file.parent)
    replica = organisation.create_replica(node, epoch, serial)
    organisation.write_replica_config(node)
    for path in settings_files:
        shutil.copy(path, config_file.parent)

    config, tls = load_config(config_file, config_type), organisation.get_tls_config(node.directory_name)
    new_config = replace(
        config,
        key_directory=organisation.get_key_directory(node).resolve(),
        tls=replace(
            config.tls, certificate_file=tls.certificate_file.resolve(), key_file=tls.key_file.resolve()
        ),
    )
    if new_config != config:  # The edits name the revoked keys at another path.
        write_config(config_file, new_config)
    return replica


async def check_reported_serials(session: LogSession, organisation: Organisation, node: NodeLayout) -> None:
    """Raise `UnavailableError` while revoked certificates could pose as a majority to the log's client."""
    roster = session.archive.read_chain().roster
    member_ids = list_unreported_members(roster, ())
    if len(member_ids) >= roster.replica_majority:
        with contextlib.suppress(NotFoundError):  # Replicas of 0.2.0 keep no reports.
            reply = await session.call_endpoint(REPORT_SERIALS, StoredSerials())
            member_ids = list_unreported_members(roster, reply.minimum_serials)
    if len(member_ids) >= roster.replica_majority:
        client, command = ("releaser", "release") if node.role == "gate" else ("operator", "model merge")
        raise UnavailableError(
            f"{node.name} is replaced, and its old certificate is revoked: start the new replica from "
            f"{organisation.get_config_file(node).parent}. But no {client} has reported the replacements of "
            f"members {', '.join(map(str, member_ids))}, whose old certificates form a majority. Copy "
            f"{organisation.serials_file} to the {client}'s machine. Its next `{command}` reports them, "
            "if it and the replicas run 0.3.0 or later. Then run this command again; it replaces nothing"
        )


def _retire_directory(directory: Path) -> list[Path]:
    """Rename the old replica's directory, if it is here: its send journal is evidence for audits.

    Return its top-level files, which hold its settings and no key.
    """
    if not directory.exists():
        return []
    paths = (directory.with_name(f"{directory.name}.replaced-{number}") for number in itertools.count(1))
    retired_directory = next(path for path in paths if not path.exists())
    with lock_directory(directory / DATA_DIRECTORY_NAME):  # Fails if the replica is still running.
        directory.rename(retired_directory)
    return list(filter(Path.is_file, retired_directory.iterdir()))
