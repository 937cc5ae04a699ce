"""The operator's side of the model log's mirror: recovery from it, and its addition to an older log."""

import asyncio
from pathlib import Path

from msgspec.structs import replace

from egressgate.admin.roster_changes import RosterEditor
from egressgate.admin.roster_confirmation import confirm_model_rosters
from egressgate.aggregator.config import OperatorConfig
from egressgate.aggregator.copy_progress import refill_model_log
from egressgate.aggregator.inventory import fetch_inventory
from egressgate.aggregator.proposals import restore_service_proposals
from egressgate.aggregator.registry import read_verified_files
from egressgate.aggregator.session import Session, run_operation
from egressgate.api import vendor
from egressgate.api.model_log import READ_MODEL_HEAD, ModelHeadRequest
from egressgate.api.restores import FINISH_MODEL_RECOVERY, SiteMoves
from egressgate.errors import InputError, UnavailableError
from egressgate.ledger.chain import RosterChain, verify_chain
from egressgate.ledger.roster import Mirror
from egressgate.node.waiting import open_task_scope
from egressgate.owner.archive import Archive
from egressgate.owner.overridden_witnesses import send_overrides
from egressgate.owner.roster_entries import read_roster_entries
from egressgate.provision.organisation import Organisation
from egressgate.provision.vendor import (
    VENDOR_FILE_NAME,
    list_enrolled_mirrors,
    load_vendor_key,
    load_vendor_record,
)
from egressgate.transport.config import load_config
from egressgate.transport.group_client import GroupClient
from egressgate.transport.timing import DEFAULT_TIMEOUT_SECONDS


def recover_model_log(
    config_file: Path, timeout_seconds: float = DEFAULT_TIMEOUT_SECONDS
) -> vendor.RecoveryResult:
    """Refill a halted model log, its proposals, slots and moves. A complete log without a mirror gets one."""
    archive = _open_archive(config_file)
    notes, entries = (archive.read_chain().notes, read_roster_entries(archive)) if archive else ((), None)

    async def request_recovery(session: Session) -> vendor.RecoveryResult:
        if archive is not None:
            await send_overrides(session.outbound_http or session.http, archive, config_file.parent)
        group = GroupClient(session.http, session.model_log_urls)
        with open_task_scope() as spawn:
            if archive is not None:
                spawn(confirm_model_rosters(session, group, archive))
            result = await refill_model_log(group, notes, timeout_seconds, entries)
        await restore_service_proposals(session)
        await _restore_reservations(session, config := load_config(config_file, OperatorConfig))
        await _restore_moves(session, config)
        return result

    result = run_operation(config_file, request_recovery, timeout_seconds)
    if not result.has_mirror:
        add_missing_mirror(config_file, timeout_seconds)
    return replace(result, has_mirror=True)


def add_missing_mirror(config_file: Path, timeout_seconds: float = DEFAULT_TIMEOUT_SECONDS) -> Mirror | None:
    """Give a model log from version 0.1.0 the first shard as its mirror, and return it once it is filled.

    Return None if the log has a mirror already.
    """
    archive = _open_archive(config_file)
    chain = archive.read_chain() if archive else run_operation(config_file, _fetch_chain, timeout_seconds)
    if chain.enrolment.mirror is not None:
        return None
    if archive is None:
        raise InputError(
            f"adding the mirror needs the operator.toml beside {VENDOR_FILE_NAME} and the vendor's keys"
        )
    config = load_config(config_file, OperatorConfig)
    mirror = list_enrolled_mirrors(load_vendor_record(config_file.parent).layout, config.shards)[0]
    enrolment_note = replace(chain.enrolment, mirror=mirror).sign_note(
        load_vendor_key(config, chain.enrolment.vendor_key)
    )
    editor = RosterEditor(config_file, timeout_seconds)
    if editor.get_chain().enrolment.mirror is None:  # An earlier call may have timed out after its commit.
        editor.set_enrolment(enrolment_note)
    return mirror


async def _restore_reservations(session: Session, config: OperatorConfig) -> None:
    """Reservations are outside the tree, so the mirror has none."""
    enrolments = read_verified_files(config.registry_directory, *config.vendor_keys).values()
    next_slot = max((enrolment.slot or 0 for enrolment in enrolments), default=-1) + 1
    await session.model_log_client.call_leader(vendor.RECORD_SLOTS, vendor.AssignedSlots(next_slot=next_slot))


async def _restore_moves(session: Session, config: OperatorConfig) -> None:
    """A site that was restored too may know nothing of the shard to which it had moved."""
    try:
        inventories = await asyncio.gather(
            *(fetch_inventory(session, shard, session.shard_timeout_seconds) for shard in config.shards)
        )
    except UnavailableError as error:
        raise UnavailableError(
            "the model log is complete, but sites' recoveries need it to know every move; repeat the command "
            f"when each shard in operator.toml answers, or remove a retired one there: {error}"
        ) from error
    notes = {note for inventory in inventories for note, epoch in inventory.enrolments.items() if epoch}
    await session.model_log_client.call_leader(
        FINISH_MODEL_RECOVERY, SiteMoves(enrolments=tuple(sorted(notes)))
    )


def _open_archive(config_file: Path) -> Archive | None:
    directory = config_file.parent
    if not (directory / VENDOR_FILE_NAME).exists():
        return None
    signer = Organisation(directory, load_vendor_record(directory).layout).signer
    return Archive(signer.archive_directory, load_config(config_file, OperatorConfig).model_log)


async def _fetch_chain(session: Session) -> RosterChain:
    request = ModelHeadRequest(origin=session.model_log.origin, is_linearizable=True)
    group = GroupClient(session.http, session.model_log_urls)
    head = await group.call(READ_MODEL_HEAD, request, session.timeout_seconds)
    return verify_chain(head.roster_notes).verify_anchor(session.model_log)
