"""Writes the key files of a rotation, whether a roster command makes it or a successor log repeats it."""

from pathlib import Path

from msgspec.structs import replace

from egressgate.errors import InputError
from egressgate.ledger.chain import RosterChain
from egressgate.ledger.roster import Roster
from egressgate.owner.supersession import KeyKind
from egressgate.provision.organisation import Organisation, ensure_key_file
from egressgate.provision.site import AUDITOR_KEY_PATH
from egressgate.storage.files import delete_file, write_file
from egressgate.transport.config import load_signing_key


def replace_key(
    organisation: Organisation, roster: Roster, kind: KeyKind, member_id: int, label: str
) -> Roster:
    """Return `roster` with the key whose file name has `label`. The file is generated if it is absent."""
    members = organisation.layout.list_replicas()
    match kind:
        case "replica":
            replicas = list(roster.replicas)
            key = organisation.ensure_replica_key(members[member_id], label)
            replicas[member_id] = replace(replicas[member_id], key=key)
            return replace(roster, replicas=tuple(replicas))
        case "log":
            key = organisation.ensure_log_key(roster.origin, label)
            for node in members:
                organisation.copy_log_keys(node)
            return replace(roster, log_key=key)
        case "auditor":
            key_file = organisation.log_directory / f"auditor-{label}.key"
            key = ensure_key_file(key_file, f"{organisation.layout.name}/auditor")
            return replace(roster, auditor_keys=(key,))
        case "owner":
            if organisation.signer.find_key(roster.owner_key) is None:
                raise InputError("the owner's key is offline, so name its successor with --new-key")
            return replace(roster, owner_key=organisation.ensure_owner_key(label))


def list_prepared_auditor_keys(organisation: Organisation) -> list[Path]:
    return sorted(organisation.log_directory.glob("auditor-*.key"))


def install_auditor_key(organisation: Organisation, chain: RosterChain) -> None:
    """Put the auditor's prepared key in use, if the newest roster of `chain` lists it."""
    for key_file in list_prepared_auditor_keys(organisation):
        if (key := load_signing_key(key_file).verifier.encode()) in chain.roster.auditor_keys:
            write_file(organisation.directory / AUDITOR_KEY_PATH, key_file.read_bytes(), is_secret=True)
        if any(key in roster.auditor_keys for roster in chain.rosters):
            delete_file(key_file)
