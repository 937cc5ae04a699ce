"""Selects and reads the releases of the next version: everything new, or what a dry run used."""

import dataclasses
import datetime
from collections.abc import Collection, Iterable, Mapping, Sequence

from msgspec.structs import replace

from egressgate.aggregator.deferrals import count_deferrals
from egressgate.aggregator.earlier_entries import drop_excluded_updates
from egressgate.aggregator.file_reader import limit_downloads
from egressgate.aggregator.inventory import locate_sites
from egressgate.aggregator.lost_withdrawals import fail_lost_withdrawals
from egressgate.aggregator.mirror_heads import SiteRead
from egressgate.aggregator.proposals import fetch_service_proposals
from egressgate.aggregator.registry import REBUILD_ADVICE
from egressgate.aggregator.release_reader import open_release_store, read_releases
from egressgate.aggregator.removed_sites import select_removed_sites
from egressgate.aggregator.restored_mirrors import fail_restored_mirrors
from egressgate.aggregator.session import Session
from egressgate.aggregator.version_attempt import VersionAttempt
from egressgate.api.merge_state import RegisteredWithdrawal
from egressgate.errors import InputError, RefusedError, UnavailableError
from egressgate.lineage.merge import resolve_recipe
from egressgate.lineage.preview import MergePin
from egressgate.lineage.recipe import Recipe
from egressgate.lineage.release_table import Definitions, ReleaseStore
from egressgate.lineage.releases import DeferralAllowance
from egressgate.lineage.version_builder import MergeInput
from egressgate.privacy.plan import Plan


async def read_new_releases(
    session: Session,
    attempt: VersionAttempt,
    store: ReleaseStore,
    site_reads: Sequence[SiteRead],
    recipe: Recipe,
    excluded_sites: Collection[str],
    max_input_bytes: int | None,
) -> MergeInput:
    """Read every mirror up to its head, and record in `attempt` the sites that are deferred or unchecked."""
    manifests = attempt.history.manifests
    removed_sites = select_removed_sites(session.model_log_client.history_chain, attempt.enrolments.values())
    excluded_sites = removed_sites.union(excluded_sites)
    recipe = replace(recipe, algorithm=recipe.rules.replacement_for_wide_updates or recipe.algorithm)
    limit_downloads(
        site_reads, resolve_recipe(recipe, {}, manifests), excluded_sites, manifests, attempt.version - 1
    )
    reads, plans = await read_releases(session, site_reads, store, attempt.history)
    await _fail_unconfirmed_moves(session, attempt, reads)
    await fail_lost_withdrawals(session, reads, reads)
    await fail_restored_mirrors(session, _select_new_releases(reads, excluded_sites), reads)
    attempt.unreachable_shards.update(_list_silent_shards(reads.values()))
    _apply_input_limit(reads.values(), excluded_sites, max_input_bytes)
    # No merge will use a removed site, so it is never deferred.
    reads = {
        slot: read
        for slot, read in reads.items()
        if read.releases or read.enrolment.site not in removed_sites
    }
    enrolled_sites = {enrolment.site for enrolment in attempt.enrolments.values()}
    removed_cursors = select_removed_sites(session.model_log_client.history_chain, attempt.cursors)
    for cursor in attempt.cursors:
        if (read := reads.get(cursor.slot)) is None:
            # An enrolled one has enrolled again, with another slot.
            if cursor.site not in enrolled_sites and cursor.site not in removed_cursors:
                attempt.deferrals[cursor.site] = UnavailableError(
                    f"the registry has no enrolment; {REBUILD_ADVICE}, or, if `vendor rotate-key` has "
                    f"dropped the site, `egressgate vendor remove-site {cursor.site} --erase`"
                )
        elif read.error is not None:
            attempt.deferrals[cursor.site] = read.error
        elif cursor.site not in removed_sites:
            if not read.witnessed.is_conclusive:
                attempt.unchecked_sites.append(cursor.site)
            if read.unreceipted_heads:  # If the shard has lost a file, later entries may even have receipts.
                remedy = (
                    "the shard's replicas are still copying that file"
                    if read.is_copying_files
                    else "the site's gate delivers that file, or logs its loss"
                )
                attempt.deferrals[cursor.site] = UnavailableError(
                    "its newest entries follow a payload file that its mirror lacks, and only the earlier "
                    f"ones were read; {remedy}"
                )
    return await _build_input(session, attempt, reads, reads, store, plans)


async def read_pinned_releases(
    session: Session,
    attempt: VersionAttempt,
    store: ReleaseStore,
    pin: MergePin,
    max_input_bytes: int | None,
) -> tuple[MergeInput, dict[int, SiteRead]]:
    """Read each slot of `pin` up to its heads. Also return a read of the entries after them."""
    heads = pin.heads
    pinned = [read for read in await create_reads(session, attempt, pin.recipe) if read.slot in heads]
    if missing_slots := heads.keys() - {read.slot for read in pinned}:
        raise InputError(f"the dry run used slot {min(missing_slots)}, which the registry does not list")
    for read in pinned:
        read.heads = [(head.size, bytes.fromhex(head.root)) for head in heads[read.slot]]
        if len(read.heads) < len(read.cursors):
            raise InputError(f"the dry run omits a generation of {read.enrolment.site}")
    limit_downloads(pinned, pin.recipe, pin.excluded_sites, attempt.history.manifests, attempt.version - 1)
    reads, plans = await read_releases(session, pinned, store)
    _apply_input_limit(reads.values(), pin.excluded_sites, max_input_bytes)
    _raise_first_error(reads.values())
    later = [
        SiteRead(
            slot,
            read.enrolment,
            list(read.releases.frontiers),
            roster_head=read.roster_head,
            withdrawal=read.withdrawal,
            includes_earlier_entries=read.includes_earlier_entries,
            includes_files=False,
        )
        for slot, read in reads.items()
        if read.releases is not None
    ]
    with open_release_store() as later_store:
        later_reads, _ = await read_releases(session, later, later_store, attempt.history)
    await _fail_unconfirmed_moves(session, attempt, later_reads)
    await fail_lost_withdrawals(session, reads, later_reads)
    await fail_restored_mirrors(session, _select_new_releases(reads, pin.excluded_sites), later_reads)
    _raise_first_error(later_reads.values())
    attempt.unchecked_sites.extend(
        read.enrolment.site for read in later_reads.values() if not read.witnessed.is_conclusive
    )
    source = await _build_input(session, attempt, reads, later_reads, store, plans)
    return _add_erasures(source, later_reads), later_reads


def _select_new_releases(reads: Mapping[int, SiteRead], excluded_sites: Collection[str]) -> list[SiteRead]:
    return [
        read
        for read in reads.values()
        if read.releases and read.releases.release_count and read.enrolment.site not in excluded_sites
    ]


def _add_erasures(source: MergeInput, later_reads: Mapping[int, SiteRead]) -> MergeInput:
    """Only `later_reads` have waited for their mirrors to be complete, so they can know of more erasures."""
    slots = [slot for slot, read in later_reads.items() if read.has_erasures]
    positions = {slot: set(source.sites[slot].erased_positions) for slot in slots}
    for definition in source.definitions.values():
        is_erased = definition.find_matches(
            slots, lambda slot, position, first, last, _: later_reads[slot].is_erased(position, first, last)
        )
        for slot, generation, index in definition.rows[is_erased][["slot", "generation", "index"]].tolist():
            positions[slot].add((generation, index))
    sites = {
        slot: dataclasses.replace(source.sites[slot], erased_positions=frozenset(positions[slot]))
        for slot in slots
    }
    return dataclasses.replace(source, sites={**source.sites, **sites})


def refuse_later_withdrawals(used: Definitions, later_reads: Mapping[int, SiteRead]) -> None:
    withdrawals = {
        slot: read.releases.withdrawals
        for slot, read in later_reads.items()
        if read.releases and read.releases.withdrawals
    }
    for definition in used.values():
        withdrawn = definition.select_rows(definition.find_withdrawn(withdrawals))
        if len(withdrawn.rows):
            slot, day = withdrawn.rows[["slot", "window"]][0].item()
            raise RefusedError(
                f"since the dry run, {later_reads[slot].enrolment.site} has withdrawn {withdrawn.query.name} "
                f"of {datetime.date.fromordinal(day)}; run the dry run again"
            )


async def create_reads(session: Session, attempt: VersionAttempt, recipe: Recipe) -> list[SiteRead]:
    """Return a read from the cursor of each site that the registry lists, and defer any other."""
    enrolments, errors, unregistered_sites, shard_errors = await locate_sites(session, attempt.enrolments)
    attempt.located_enrolments.update(enrolments)
    attempt.shard_errors.extend(str(shard_errors[shard]) for shard in sorted(shard_errors))
    attempt.unreachable_shards.update(shard_errors)
    for site in unregistered_sites:
        attempt.deferrals[site] = UnavailableError(
            f"the registry has no enrolment for its mirrored log; {REBUILD_ADVICE}"
        )
    sites = [cursor.site for cursor in attempt.cursors] if recipe.rules.excuses_deferrals else []
    deferral_counts = await count_deferrals(session.model_log_client, attempt.history, sites)
    positions = await session.model_log_client.fetch_withdrawal_positions()
    return [
        SiteRead(
            cursor.slot,
            enrolment,
            list(cursor.frontiers),
            roster_head=cursor.roster_head,
            withdrawal=positions.get(cursor.origin, RegisteredWithdrawal()),
            includes_earlier_entries=recipe.rules.checks_earlier_entries,
            allowance=DeferralAllowance(deferral_counts[cursor.site]),
            error=errors.get(cursor.slot),
        )
        for cursor in attempt.cursors
        if (enrolment := enrolments.get(cursor.slot)) is not None
    ]


async def _fail_unconfirmed_moves(
    session: Session, attempt: VersionAttempt, reads: Mapping[int, SiteRead]
) -> None:
    """Fail the read of each unchecked site that may have moved to a shard that has not answered.

    A site's former shard may lack its move, while the next one has acknowledged a withdrawal. A proposal can
    have replaced an accepted one, so a site that has any may be on any shard.
    """
    if session.config is None:
        return
    unchecked = {
        slot: read for slot, read in reads.items() if read.releases and not read.witnessed.is_conclusive
    }
    configured_shards = {each.shard for each in session.config.shards}
    # A damaged archive must not stop an ordinary merge.
    records = await fetch_service_proposals(session, unchecked, reads_archive=bool(attempt.shard_errors))
    for slot, read in unchecked.items():
        reasons, mirror = list(attempt.shard_errors), read.enrolment.mirror
        if slot in records and mirror is not None:
            shard = records[slot].parse_proposal().parse_mirror().shard
            if shard not in configured_shards and shard != mirror.shard:
                reasons.append(
                    f"operator.toml does not list {shard}; update that file, or, if {shard} is retired, "
                    f"run `vendor propose --site {read.enrolment.site} --shard {mirror.shard}`"
                )
        if reasons and (slot in records or attempt.enrolments[slot] != read.enrolment):
            read.releases = None
            read.error = UnavailableError(f"{read.enrolment.site} may have moved, and {reasons[0]}")


def _list_silent_shards(reads: Collection[SiteRead]) -> set[str]:
    """Return the shards of `reads` that returned the heads of no site."""
    shards = [(read.enrolment.mirror.shard, read.heads) for read in reads if read.enrolment.mirror]
    return {shard for shard, _ in shards} - {shard for shard, heads in shards if heads is not None}


def _apply_input_limit(
    reads: Iterable[SiteRead], excluded_sites: Collection[str], max_input_bytes: int | None
) -> None:
    """Fail each read that does not fit. A site is used whole, withdrawals included.

    The sites that have waited for the most merges come first, and otherwise the lowest slots.
    """
    if (free_bytes := max_input_bytes) is None:
        return
    for read in sorted(reads, key=lambda read: -read.allowance.merge_count):
        if read.releases is None or read.enrolment.site in excluded_sites:
            continue
        if read.releases.size_bytes <= free_bytes:
            free_bytes -= read.releases.size_bytes
            continue
        read.releases = None
        read.error = InputError(
            f"the new releases exceed the merge's limit of {max_input_bytes:,} bytes; "
            "merge again, or raise --max-input-bytes"
        )


async def _build_input(
    session: Session,
    attempt: VersionAttempt,
    reads: Mapping[int, SiteRead],
    head_reads: Mapping[int, SiteRead],
    store: ReleaseStore,
    plans: Mapping[str, Plan],
) -> MergeInput:
    """Take the releases of the `reads` that succeeded, and each site's newest roster from `head_reads`."""
    cursors = [
        replace(cursor, roster_head=head_reads[cursor.slot].roster_head)
        if cursor.slot in head_reads
        else cursor
        for cursor in attempt.cursors
    ]
    sites = {slot: read.releases for slot, read in reads.items() if read.releases}
    await drop_excluded_updates(session.model_log_client, attempt.history.versions, sites)
    allowances = {slot: read.allowance for slot, read in reads.items()}
    enrolments = {slot: read.enrolment for slot, read in reads.items()}
    return MergeInput(cursors, sites, store.take_definitions(plans, sites), allowances, enrolments)


def _raise_first_error(reads: Iterable[SiteRead]) -> None:
    for read in reads:
        if read.error is not None:
            raise read.error
