"""Rotates the vendor key. A former key stays valid only for the logs that it had enrolled by then."""

import asyncio
import functools
import itertools
import time
from pathlib import Path

import msgspec
from msgspec.structs import replace

from egressgate.admin.config_editor import ConfigEditor
from egressgate.admin.roster_changes import RosterEditor
from egressgate.admin.vendor_revocation import confirm_vendor_roster
from egressgate.aggregator.config import OperatorConfig
from egressgate.aggregator.credential_checks import require_newest_credentials
from egressgate.aggregator.inventory import fetch_inventory, merge_epochs
from egressgate.aggregator.session import Session, run_operation
from egressgate.errors import EgressGateError, InputError, NotFoundError, RefusedError
from egressgate.ledger.canonical import compute_digest
from egressgate.ledger.roster import Enrolment
from egressgate.ledger.statement import parse_statement
from egressgate.ledger.vendor_trust import encode_value, list_vendor_keys
from egressgate.node.event_loop import run_event_loop
from egressgate.node.revocations import compute_enrolment_digest
from egressgate.owner.signer import SignatureNeededError, create_key_file
from egressgate.owner.token_key import TOKEN_KEY_SUFFIX, TokenKey
from egressgate.provision.organisation import Organisation
from egressgate.provision.vendor import load_vendor_record
from egressgate.storage.files import read_optional_file, sync_directory, write_file
from egressgate.transport.config import load_config

_PENDING_FILE_NAME = "pending-vendor-key.txt"  # The verifier key of the rotation that `--resume` finishes.


class KeyRotation(msgspec.Struct, frozen=True, kw_only=True):
    vendor_key: str
    dropped_sites: list[str]  # A shard held them, and the registry did not.


def rotate_vendor_key(
    config_file: Path,
    token_key: TokenKey | None,
    timeout_seconds: float,
    *,
    is_resume: bool = False,
    drops_unregistered: bool = False,
) -> KeyRotation:
    load_vendor_record(config_file.parent)  # Names the cause if this is not the vendor's directory.
    editor, dropped_sites = RosterEditor(config_file, timeout_seconds), list[str]()
    vendor = editor.organisation
    pending_file = vendor.log_directory / _PENDING_FILE_NAME

    # 1. Write the key, the nodes' files and `operator.toml`. Before the last, a crash changes no signer.
    with vendor.hold_lock(timeout_seconds):
        config = load_config(config_file, OperatorConfig)
        if not is_resume:
            _check_successor(config, token_key)
            operation = functools.partial(_fetch_enrolments, config)
            digests, dropped_sites = run_operation(config_file, operation, timeout_seconds)
            if dropped_sites and not drops_unregistered:
                raise RefusedError(
                    "nothing was changed: the shards hold sites that the registry lacks: "
                    f"{', '.join(dropped_sites)}. "
                    "If you enrolled them, run `egressgate vendor rebuild-registry`. If the key's thief did, "
                    "pass --drop-unregistered"
                )
            _install_key(vendor, config_file, token_key, digests)
            config = load_config(config_file, OperatorConfig)
        elif read_optional_file(pending_file) != config.vendor_key.encode():
            raise NotFoundError("no `vendor rotate-key` is unfinished; omit --resume to create a new key")

    try:
        # 2. Propose it. Sites may have enrolled under the key of an interrupted call, so that is logged too.
        for key in config.vendor_keys[1:]:
            if key == config.vendor_key or key not in list_vendor_keys(editor.get_chain()):
                description = f"announce {compute_digest(key.encode())}"
                editor.add_annotations(encode_value("vendor-key", key.encode()), description)
        # 3. A node confirms that roster only once it has the file.
        deadline = time.monotonic() + timeout_seconds
        run_event_loop(
            confirm_vendor_roster(config_file, editor.read_archived_chain(), deadline, asks_witnesses=True)
        )
    except SignatureNeededError as error:
        error.args = (f"{error} with --resume",)
        raise
    except EgressGateError as error:
        error.args = (f"{error}. To finish with the same key, repeat the command with --resume",)
        raise
    pending_file.unlink(missing_ok=True)
    sync_directory(vendor.log_directory)
    return KeyRotation(vendor_key=config.vendor_key, dropped_sites=dropped_sites)


def _check_successor(config: OperatorConfig, token_key: TokenKey | None) -> None:
    if token_key is None and config.vendor_key_file.suffix == TOKEN_KEY_SUFFIX:
        raise InputError("the vendor key is in a token, so name its successor with --new-key")
    if token_key is not None:
        if token_key.verifier.encode() in config.vendor_keys:
            raise InputError("--new-key is the present vendor key or a former one")
        token_key.check_signing()


async def _fetch_enrolments(config: OperatorConfig, session: Session) -> tuple[frozenset[str], list[str]]:
    """Return the digests of the vendor's own enrolments, and the sites that a shard holds under another."""
    await require_newest_credentials(config, session, replaces_key=True)
    chain = await session.model_log_client.fetch_chain()
    digests = frozenset(map(compute_enrolment_digest, [chain.enrolment, *session.load_enrolments().values()]))
    inventories = await asyncio.gather(
        *(fetch_inventory(session, shard, session.timeout_seconds) for shard in config.shards)
    )
    mirrored = [parse_statement(note, Enrolment).body for note in merge_epochs(inventories)]
    return digests, sorted({each.site for each in mirrored if compute_enrolment_digest(each) not in digests})


def _install_key(
    vendor: Organisation, config_file: Path, token_key: TokenKey | None, digests: frozenset[str]
) -> None:
    config, editor = load_config(config_file, OperatorConfig), ConfigEditor()
    suffix = TOKEN_KEY_SUFFIX if token_key else ".key"
    names = (f"enrolment/vendor-{number}{suffix}" for number in itertools.count(len(config.vendor_keys)))
    name = next(name for name in names if not (vendor.directory / name).exists())
    if token_key is None:
        key = create_key_file(vendor.directory / name, vendor.layout.name)
    else:
        token_key.write_reference(vendor.directory / name)
        key = token_key.verifier.encode()
    write_file(vendor.log_directory / _PENDING_FILE_NAME, key.encode())
    vendor.write_revocations(
        replace(vendor.read_revocations(), vendor_keys=(*config.vendor_keys, key), earlier_enrolments=digests)
    )
    document = editor.open_document(config_file, OperatorConfig)
    former_key = {"key": config.vendor_key, "key_file": str(document["vendor_key_file"])}
    document["vendor_key"], document["vendor_key_file"] = key, name
    document["former_vendor_keys"] = [*map(dict, document.pop("former_vendor_keys", [])), former_key]
    editor.write_changes()
