"""Brings a registry that is old, empty or contradictory in line with the model log and the shards."""

import asyncio
from collections.abc import Collection, Mapping, Sequence

import msgspec

from egressgate.aggregator.config import OperatorConfig
from egressgate.aggregator.inventory import (
    fetch_inventory,
    find_newest_proposal,
    has_newest_signer,
    merge_epochs,
    publish_proposal,
    restore_targeted_proposals,
)
from egressgate.aggregator.proposal_archive import ProposalArchive
from egressgate.aggregator.registry import get_enrolment_path, get_rejected_path, read_verified_files
from egressgate.aggregator.removed_sites import select_removed_sites
from egressgate.aggregator.session import Session
from egressgate.aggregator.used_shards import record_used_shards
from egressgate.api import vendor
from egressgate.errors import UnavailableError
from egressgate.ledger.roster import Enrolment, Mirror
from egressgate.ledger.statement import parse_statement, verify_any_signer
from egressgate.lineage.version_payload import SiteUsage
from egressgate.storage.files import write_file
from egressgate.transport.timing import CALL_TIMEOUT_SECONDS

_NO_REPLY = vendor.Inventory(enrolments={}, proposal=None)


class RegistryRepair(msgspec.Struct, frozen=True, kw_only=True):
    restored_sites: list[str] = []
    moved_sites: list[str] = []  # Their files now name the shard and the URLs that their owners accepted.
    rejected_sites: list[str] = []  # Another site has their slot, so they must enrol again.
    # A version lists them, and neither the registry nor a mirror has their enrolment. None is removed.
    unrecovered_sites: list[str] = []
    shards_without_proposal: list[str] = []  # They are unused, and did not reply.
    unreachable_shards: list[str] = []  # They are unused, and get no new site by default.
    next_slot: int = 0  # Above every slot that the registry or the services know.


async def rebuild_registry(
    session: Session, config: OperatorConfig, *, requires_unused_shards: bool = True
) -> RegistryRepair:
    """Write the enrolments that the registry lacks, and give every shard the newest plan proposals.

    Without `requires_unused_shards`, an added shard on which the registry has no site need not reply.
    """
    config.registry_directory.mkdir(exist_ok=True)
    files = read_verified_files(config.registry_directory, *config.vendor_keys)
    registered = {enrolment.origin: enrolment for enrolment in files.values()}
    used_shards = {enrolment.mirror.shard for enrolment in files.values() if enrolment.mirror}
    unused_shards = [shard for shard in config.shards[1:] if shard.shard not in used_shards]

    versions = (await session.model_log_client.fetch_history()).versions
    usages = (await session.model_log_client.fetch_usage(versions[-1])).sites if versions else ()
    inventories = await _fetch_inventories(
        session, config.shards, () if requires_unused_shards else unused_shards
    )
    epochs = merge_epochs(inventories)

    # A site that has moved is on two shards, and its later roster has the current enrolment.
    notes = {
        parse_statement(note, Enrolment).body.origin: note for note in sorted(epochs, key=epochs.__getitem__)
    }
    lost = [
        verify_any_signer(note, Enrolment, config.vendor_keys)
        for origin, note in notes.items()
        if origin not in registered
    ]
    candidates = [*registered.values(), *lost]
    selected = select_enrolments(candidates, notes.keys(), usages)
    for path, enrolment in files.items():
        if selected.get(enrolment.site) is not enrolment:
            path.rename(get_rejected_path(config.registry_directory, enrolment.site, enrolment.slot))
    for enrolment in (each for each in lost if each.site not in selected):
        path = get_rejected_path(config.registry_directory, enrolment.site, enrolment.slot)
        write_file(path, notes[enrolment.origin].encode())
    restored = [enrolment for enrolment in lost if selected.get(enrolment.site) is enrolment]
    moved = [
        enrolment
        for enrolment in selected.values()
        if epochs.get(note := notes.get(enrolment.origin, ""))
        and verify_any_signer(note, Enrolment, config.vendor_keys) != enrolment
    ]
    for enrolment in (*restored, *moved):
        write_file(
            get_enrolment_path(config.registry_directory, enrolment.site), notes[enrolment.origin].encode()
        )

    pairs = list(zip(config.shards, inventories, strict=True))
    unreachable_shards = [shard.shard for shard, item in pairs if item is _NO_REPLY]
    proposal = find_newest_proposal(inventories, ProposalArchive(config).read_plan())
    if proposal is not None and has_newest_signer(session, proposal.proposal):
        shards = [shard for shard, item in pairs if item is not _NO_REPLY and item.proposal != proposal]
        await publish_proposal(session, shards, proposal)
    await restore_targeted_proposals(session, config.shards, {shard.shard: item for shard, item in pairs})
    slots = [*(enrolment.slot or 0 for enrolment in candidates), *(usage.slot for usage in usages)]
    assigned = vendor.AssignedSlots(next_slot=max(slots, default=-1) + 1)
    await session.model_log_client.call_leader(vendor.RECORD_SLOTS, assigned)
    await record_used_shards(session, sorted(notes.values()))
    removed_sites = select_removed_sites(session.model_log_client.history_chain, usages)
    return RegistryRepair(
        restored_sites=sorted(enrolment.site for enrolment in restored),
        moved_sites=sorted(enrolment.site for enrolment in moved),
        rejected_sites=sorted({enrolment.site for enrolment in candidates} - selected.keys()),
        unrecovered_sites=sorted({usage.site for usage in usages} - selected.keys() - removed_sites),
        shards_without_proposal=unreachable_shards if proposal is not None else [],
        unreachable_shards=unreachable_shards,
        next_slot=assigned.next_slot,
    )


def select_enrolments(
    candidates: Sequence[Enrolment], joined_origins: Collection[str], usages: Sequence[SiteUsage]
) -> Mapping[str, Enrolment]:
    """Return, by site, `candidates` that share no slot and no name.

    A slot in a version's `usages` is permanent. Otherwise a site that has joined wins, and then the first.
    """
    origins: dict[int | None, str] = {usage.slot: usage.origin for usage in usages}
    selected: dict[str, Enrolment] = {}
    for item in sorted(candidates, key=lambda item: item.origin not in joined_origins):
        if item.site not in selected and origins.setdefault(item.slot, item.origin) == item.origin:
            selected[item.site] = item
    return selected


async def _fetch_inventories(
    session: Session, shards: Sequence[Mirror], optional_shards: Collection[Mirror]
) -> list[vendor.Inventory]:
    async def fetch_from_shard(shard: Mirror) -> vendor.Inventory:
        if shard not in optional_shards:
            return await fetch_inventory(session, shard, session.timeout_seconds)
        try:  # The service may never have been started.
            return await fetch_inventory(session, shard, min(session.timeout_seconds, CALL_TIMEOUT_SECONDS))
        except UnavailableError:
            return _NO_REPLY

    return await asyncio.gather(*map(fetch_from_shard, shards))
