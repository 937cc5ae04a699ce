"""Checks that model versions use logged releases, each at most once, and that all sites see one model log."""

import datetime
import math
from collections import Counter
from dataclasses import dataclass, field

from tests.history import schema
from tests.history.erasure_checks import is_erased
from tests.history.events import FinalLineage, LineageItem, MergeCall, Withdrawal
from tests.history.formats import (
    compute_digest,
    compute_proof_root,
    decode_canonical,
    hash_leaf,
    parse_checkpoint,
)
from tests.history.signed_log import SignedLog
from tests.history.site_history import Key, SiteHistory
from tests.history.site_log import LoggedRelease, convert_to_date
from tests.history.violations import Kind, ViolationList


@dataclass
class SiteLineage:
    """What one site was shown of the model log."""

    site: str
    entry_hashes: list[bytes] = field(default_factory=list)
    manifests: dict[int, schema.Manifest] = field(default_factory=dict)
    # For each version, the end of its range in each generation of the site's log.
    range_ends: dict[int, list[int]] = field(default_factory=lambda: {0: []})
    versions_by_key: dict[Key, int] = field(default_factory=dict)


def check_site_lineage(history: SiteHistory, merges: list[MergeCall]) -> SiteLineage | None:
    if not history.list_events(FinalLineage):
        return None
    final_lineage = history.list_events(FinalLineage)[-1]
    lineage = SiteLineage(history.trust.site, [hash_leaf(item.entry) for item in final_lineage.items])
    model_log = SignedLog(history.trust.model_log, [(item.entry, b"") for item in final_lineage.items])
    with history.violations.catch_invalid_data(Kind.WRONG_LINEAGE, "the model log"):
        for index, item in enumerate(final_lineage.items):
            entry = decode_canonical(item.entry, schema.ModelEntry)
            if isinstance(entry, schema.GenesisEntry | schema.RosterEntry):
                model_log.apply_roster_entry(index, entry)
            elif isinstance(entry, schema.VersionEntry):
                _apply_version(history, lineage, entry, item)
        checkpoint = parse_checkpoint(final_lineage.checkpoint)
        is_covered = checkpoint.size == model_log.tree.size and model_log.is_witnessed(checkpoint)
        if not is_covered or not model_log.tree.has_prefix(checkpoint.size, checkpoint.root):
            raise ValueError("its entries do not hash to a witnessed checkpoint")
    _check_merge_times(history, lineage, merges)
    return lineage


def _apply_version(
    history: SiteHistory, lineage: SiteLineage, entry: schema.VersionEntry, item: LineageItem
) -> None:
    manifest = decode_canonical(item.manifest or b"", schema.Manifest)
    version = len(lineage.manifests) + 1
    expected = version, version, compute_digest(item.manifest or b"")
    is_parent_valid = manifest.kind != "merge" or manifest.parent_version == version - 1
    if (entry.version, manifest.version, entry.manifest_sha256) != expected or not is_parent_valid:
        raise ValueError(f"{entry} with {manifest} is not version {version}")
    ranges = _verify_record(history, manifest, item)
    previous_ends = lineage.range_ends[version - 1]
    if not len(previous_ends) <= len(ranges) <= len(history.logs):
        raise ValueError(f"version {version} has {len(ranges)} ranges, after {len(previous_ends)}")
    lineage.manifests[version] = manifest
    lineage.range_ends[version] = [usage.end for usage in ranges]
    withdrawals: list[tuple[tuple[int, int], schema.Withdraw]] = []
    lost_positions = {
        position
        for log, usage in zip(history.logs, ranges, strict=False)
        for position, index in log.lost_positions.items()
        if index < usage.end
    }
    for generation, usage in reversed(list(enumerate(ranges))):
        log, subject = history.logs[generation], f"range {usage.start}..{usage.end} of version {version}"
        cursor = previous_ends[generation] if generation < len(previous_ends) else 0
        if usage.start < cursor or usage.end < usage.start:
            history.violations.add(Kind.DOUBLE_MERGED, f"{subject} goes back before index {cursor}")
        elif usage.start > cursor:
            history.violations.add(Kind.WRONG_LINEAGE, f"{subject} skips the entries from index {cursor}")
        if not log.tree.has_prefix(usage.end, bytes.fromhex(usage.root)):
            history.violations.add(Kind.WRONG_LINEAGE, f"{subject} has a root that the site's log never had")
        indexes = range(usage.start, usage.end)
        withdrawals += [((generation, i), action) for i, action in log.withdrawals.items() if i in indexes]
        reasons = {exclusion.index: exclusion.reason for exclusion in usage.exclusions}
        for release in log.select_releases(usage.start, usage.end):
            reason = reasons.pop(release.index, None)
            if (reason == "withdrawn") != any(_is_withdrawn(release, *item) for item in withdrawals):
                history.violations.add(
                    Kind.WRONG_LINEAGE, f"{subject} misstates a withdrawal: {release.index}"
                )
            is_lost = release.entry.file is not None and (generation, release.index) in lost_positions
            if reason == (None if is_lost else "payload-lost"):
                history.violations.add(Kind.WRONG_LINEAGE, f"{subject} misstates a loss: {release.index}")
            # The merge may have read the mirror on the day before its version's.
            has_ended = max(log.erasures, default=math.inf) < usage.end and log.is_erased(
                release.entry, convert_to_date(entry.time) - datetime.timedelta(days=1)
            )
            if (reason is None and has_ended) or (
                reason == "erased" and not is_erased(history, generation, release.index)
            ):
                history.violations.add(Kind.WRONG_LINEAGE, f"{subject} misstates an erasure: {release.index}")
            if reason is None:
                lineage.versions_by_key[release.entry.key] = version
        if reasons:
            history.violations.add(Kind.WRONG_LINEAGE, f"{subject} excludes {reasons}, which are not its own")


def _verify_record(
    history: SiteHistory, manifest: schema.Manifest, item: LineageItem
) -> list[schema.UsageRange]:
    enrolment = history.logs[0].parse_enrolment()
    if enrolment.slot is None or enrolment.slot >= manifest.usage_size:
        return []
    record = decode_canonical(item.record or b"", schema.UsageRecord)
    root = compute_proof_root(hash_leaf(item.record or b""), enrolment.slot, manifest.usage_size, item.proof)
    if (root.hex(), record.version, record.slot) != (manifest.usage_root, manifest.version, enrolment.slot):
        raise ValueError(f"{record} is not at slot {enrolment.slot} of version {manifest.version}")
    if record.ranges and record.origin != enrolment.origin:
        raise ValueError(f"{record} belongs to another site")
    return record.ranges


def _is_withdrawn(release: LoggedRelease, position: tuple[int, int], action: schema.Withdraw) -> bool:
    return (
        (release.generation, release.index) < position
        and release.entry.overlaps_range(action.first_window, action.last_window)
        and (not action.queries or release.entry.query in action.queries)
    )


def _check_merge_times(history: SiteHistory, lineage: SiteLineage, merges: list[MergeCall]) -> None:
    completed_at: dict[int, float] = {}
    for merge in sorted(merges, key=lambda merge: merge.invoked_at):
        is_first_call = merge.version not in completed_at
        completed_at[merge.version] = min(merge.completed_at, completed_at.get(merge.version, math.inf))
        if merge.is_quorum_up and is_first_call and merge.version in lineage.range_ends:
            ends = lineage.range_ends[merge.version] + [0] * len(history.logs)
            for generation in range(len(history.logs)):
                if key := history.find_missed_delivery(merge.invoked_at, generation, ends[generation]):
                    history.violations.add(Kind.ROLLBACK, f"version {merge.version} missed {key}")
    for key, version in lineage.versions_by_key.items():
        if history.is_before(completed_at.get(version, math.inf), history.requested_at.get(key, -math.inf)):
            history.violations.add(
                Kind.WRONG_LINEAGE, f"version {version} used {key} before it was requested"
            )


def check_withdrawals(history: SiteHistory, lineage: SiteLineage | None, merges: list[MergeCall]) -> None:
    """An acknowledged withdrawal stays logged. No later entry releases its windows, or merge uses them."""
    for event in history.list_events(Withdrawal):
        positions = [
            (generation, index)
            for generation, log in enumerate(history.logs)
            for index, action in log.withdrawals.items()
            if (action.first_window, action.last_window) == (event.first_window, event.last_window)
        ]
        if not positions:
            history.violations.add(Kind.LOST, f"the final log lacks {event}")
            continue
        later_versions = {merge.version for merge in merges} - {
            merge.version
            for merge in merges
            if not history.is_before(event.acknowledged_at, merge.invoked_at)
        }
        for key, release in history.releases.items():
            if not release.entry.overlaps_range(event.first_window, event.last_window):
                continue
            if (release.generation, release.index) > min(positions):
                history.violations.add(Kind.UNAUTHORISED, f"{key} was logged after {event}")
            if lineage and lineage.versions_by_key.get(key) in later_versions:
                history.violations.add(Kind.WRONG_LINEAGE, f"{key} was merged after {event}")


def check_model_versions(
    lineages: list[SiteLineage], merges: list[MergeCall], violations: ViolationList
) -> None:
    """Compare the sites' views with each other and with the mergers' results. Every site must have one."""
    if not lineages:
        return
    longest = max(lineages, key=lambda lineage: len(lineage.entry_hashes))
    for lineage in lineages:
        if lineage.entry_hashes != longest.entry_hashes[: len(lineage.entry_hashes)]:
            violations.add(Kind.FORK, f"{lineage.site} and {longest.site} were shown different model logs")
    for label, count in Counter(manifest.label for manifest in longest.manifests.values()).items():
        if count > 1:
            violations.add(Kind.DOUBLE_MERGED, f"label {label!r} names {count} versions")
    release_counts = Counter(version for lineage in lineages for version in lineage.versions_by_key.values())
    common_version_count = min(len(lineage.manifests) for lineage in lineages)
    for merge in merges:
        manifest = longest.manifests.get(merge.version)
        if manifest is None or (manifest.label, manifest.model_sha256) != (merge.label, merge.model_sha256):
            violations.add(Kind.LOST, f"a merge returned {merge}; the model log has {manifest}")
        elif merge.version <= common_version_count and merge.release_count != release_counts[merge.version]:
            detail = f"a merge returned {merge}; the sites' records list {release_counts[merge.version]}"
            violations.add(Kind.WRONG_LINEAGE, detail)
