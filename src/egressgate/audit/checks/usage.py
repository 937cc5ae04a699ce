"""The site's copy of the model log, and the check of its usage records against the site log."""

from collections.abc import Mapping
from typing import Self

import msgspec

from egressgate.api.witness import build_listed_head
from egressgate.audit.checks.log_copy import LogCopy, LogHistory, Position, SiteHistory
from egressgate.audit.checks.periods import find_final_heads
from egressgate.audit.findings import Assessment, Finding
from egressgate.errors import FormatError, VerificationError
from egressgate.ledger.chain import TrustAnchor
from egressgate.ledger.entries import ReleaseEntry
from egressgate.ledger.log_state import Entry, Leaf
from egressgate.ledger.period import convert_to_date
from egressgate.lineage.site_lineage import LineageItem, SiteLineage, VersionUsage
from egressgate.lineage.usage import LoggedWithdrawal, UsageRange, list_withdrawals
from egressgate.tlog.merkle import Frontier, hash_leaf


def convert_to_leaf(item: LineageItem) -> Leaf:
    """Return the form in which the auditor stores `item`. The whole item takes the payload's position."""
    return Leaf(item.entry, msgspec.msgpack.encode(item))


def convert_to_item(leaf: Leaf) -> LineageItem:
    try:
        return msgspec.msgpack.decode(leaf.payload, type=LineageItem)
    except msgspec.DecodeError as error:
        raise FormatError(f"invalid model-log item: {error}") from error


class ModelCopy(LogCopy[SiteLineage]):
    versions: tuple[VersionUsage, ...] = ()  # From version 1.

    def _apply_prefix(self, leaves: list[Leaf]) -> tuple[list[Entry], list[bytes]]:
        item = convert_to_item(leaves[0])
        hashes = self.state.frontier.copy().append(hash_leaf(item.entry))
        if (usage := self.state.apply_item(item)) is not None:
            self.versions += (usage,)
        return [self.state.decode_entry(item.entry)], hashes

    def _take_snapshot(self) -> SiteLineage:
        return msgspec.structs.replace(self.state, frontier=Frontier(), model_digests=(), cursor=None)

    @classmethod
    def create_for_site(cls, anchor: TrustAnchor, site: SiteHistory) -> Self:
        if site.chain is None or site.chain.enrolment.slot is None:
            raise VerificationError("usage-record", "no verified enrolment names a slot for this site")
        enrolment = site.chain.enrolment
        return cls(
            SiteLineage(model_log=anchor, site_origin=enrolment.origin, slot=site.chain.enrolment.slot)
        )


ModelHistory = LogHistory[ModelCopy]


def create_model_history(anchor: TrustAnchor, site: SiteHistory) -> ModelHistory:
    return LogHistory("model", anchor, lambda: ModelCopy.create_for_site(anchor, site), site.eviction)


def list_versions(model: ModelHistory) -> tuple[VersionUsage, ...]:
    return model.newest_copy.versions if model.newest_copy else ()


def find_merged_position(model: ModelHistory) -> Position:
    """Return how much of the site log the newest version claims to have read."""
    ranges = versions[-1].ranges if (versions := list_versions(model)) else ()
    return max(((generation, span.end) for generation, span in enumerate(ranges) if span.end), default=(0, 0))


def find_pending_releases(site: SiteHistory, model: ModelHistory) -> dict[Position, bool]:
    """Map each release that no verified version has read to whether the owner has withdrawn it."""
    ranges = versions[-1].ranges if (versions := list_versions(model)) else ()
    cursors = {generation: span.end for generation, span in enumerate(ranges)}
    spans = {
        generation: range(cursors.get(generation, 0), log.size) for generation, log in site.copies.items()
    }
    return _match_releases(site, spans, _list_site_withdrawals(site))


def _list_site_withdrawals(site: SiteHistory) -> list[LoggedWithdrawal]:
    return list_withdrawals(
        (generation, index, entry)
        for generation, log in site.copies.items()
        for index, entry in log.control_entries.items()
    )


def _match_releases(
    site: SiteHistory, spans: Mapping[int, range], withdrawals: list[LoggedWithdrawal]
) -> dict[Position, bool]:
    """Map each release in `spans`, which are by generation, to whether one of `withdrawals` covers it."""
    withdrawals = [
        each._replace(is_before_ranges=each.log_index < spans[each.generation].start)
        for each in withdrawals
        if each.log_index < spans.get(each.generation, range(0)).stop
    ]
    in_spans = [each for each in withdrawals if not each.is_before_ranges]
    return {
        (generation, index): any(
            each.covers_release((generation, index), first_window, entry.window, entry.query)
            for each in (withdrawals if first_window else in_spans)
        )
        for generation, span in spans.items()
        for index, entry, _ in site.copies[generation].entries.read_entries(span.start, span.stop)
        if isinstance(entry, ReleaseEntry)
        for first_window in [entry.get_first_window()]
    }


def is_range_verified(site: SiteHistory, generation: int, span: UsageRange) -> bool:
    log = site.copies.get(generation)
    return log is not None and log.has_prefix(span.end, bytes.fromhex(span.root))


def assess_usage(
    site: SiteHistory, model: ModelHistory, is_site_current: bool, verified_versions: set[int]
) -> Assessment:
    """Check each usage record. `is_site_current` means that `site` was complete after `model` was read.

    Both copies only grow, so a version that passes is added to `verified_versions` and not checked again.
    """
    assessment = Assessment()
    final_heads, withdrawals = find_final_heads(site), _list_site_withdrawals(site)
    lost_sizes = _find_accepted_sizes(site, model)
    for usage in list_versions(model):
        if (version := usage.manifest.version) in verified_versions:
            continue
        try:
            verified_ranges = {}
            for generation, span in enumerate(usage.ranges):
                if span.start == span.end:
                    continue
                may_be_lost = span.end <= lost_sizes.get(generation, 0)
                if may_be_lost and not is_range_verified(site, generation, span):
                    detail = f"version {version} used entries up to size {span.end}, which a restore has lost"
                    assessment.warnings.append(Finding("usage-lost", detail))
                    continue
                if span.end <= site.get_size(generation):
                    _verify_range(site, generation, span)
                    verified_ranges[generation] = span
                    continue
                detail = f"version {version} used entries up to size {span.end}, beyond the verified log"
                if generation in final_heads and span.end <= final_heads[generation].size:
                    assessment.warnings.append(Finding("usage-lost", detail))
                else:
                    findings = assessment.violations if is_site_current else assessment.lags
                    findings.append(Finding("usage-range", detail))
            # A withdrawal can be in a part of the record's ranges that the copy lacks.
            if len(verified_ranges) == sum(span.start < span.end for span in usage.ranges):
                _verify_withdrawals(site, verified_ranges, withdrawals)
                if count := sum(_count_ended_releases(site, *item) for item in verified_ranges.items()):
                    detail = f"version {version} used {count:,} of the releases whose retention had ended"
                    assessment.warnings.append(Finding("usage-retention", detail))
                else:
                    verified_versions.add(version)
        except VerificationError as error:
            assessment.violations.append(Finding.from_error(error, f"version {version}"))
    return assessment


def _find_accepted_sizes(site: SiteHistory, model: ModelHistory) -> dict[int, int]:
    """Return, by generation, the largest used tree that the copy lacks, and a successor names as lost."""
    charges = site.newest_copy.state.branch_charges if site.newest_copy else ()
    heads = {(each.generation, each.head) for each in charges}
    return {
        generation: span.end
        for usage in (list_versions(model) if heads else ())
        for generation, span in enumerate(usage.ranges)
        if (generation, build_listed_head(span.end, bytes.fromhex(span.root))) in heads
        and not is_range_verified(site, generation, span)
    }


def _count_ended_releases(site: SiteHistory, generation: int, span: UsageRange) -> int:
    """Count the used releases that were past retention at the range's last entry."""
    log = site.copies[generation]
    policy = next(
        log.snapshots[index] for index in reversed(log.snapshots) if index < span.end
    ).erasure_policy
    if not policy.retention_rules:
        return 0
    if (
        last_window := policy.find_last_ended_window(
            convert_to_date(log.entries.read_entry(span.end - 1).time)
        )
    ) is None:
        return 0
    excluded_indexes = {exclusion.index for exclusion in span.exclusions}
    return sum(
        isinstance(entry, ReleaseEntry) and entry.window <= last_window and index not in excluded_indexes
        for index, entry, _ in log.entries.read_entries(span.start, span.end)
    )


def _verify_range(site: SiteHistory, generation: int, span: UsageRange) -> None:
    # 1. The version read this log, and not another branch.
    if not is_range_verified(site, generation, span):
        raise VerificationError("usage-root", f"the root at size {span.end} is not that of the site log")
    # 2. Only releases are excluded.
    if any(exclusion.index in site.copies[generation].control_entries for exclusion in span.exclusions):
        raise VerificationError("usage-exclusion", "an excluded entry is not a release")


def _verify_withdrawals(
    site: SiteHistory, ranges: dict[int, UsageRange], withdrawals: list[LoggedWithdrawal]
) -> None:
    """Check that the releases listed as withdrawn are those that a withdrawal covers."""
    spans = {generation: range(span.start, span.end) for generation, span in ranges.items()}
    matches = _match_releases(site, spans, withdrawals) if withdrawals else {}
    withdrawn = {position for position, is_withdrawn in matches.items() if is_withdrawn}
    listed = {
        (generation, exclusion.index)
        for generation, span in ranges.items()
        for exclusion in span.exclusions
        if exclusion.reason == "withdrawn"
    }
    if mismatches := withdrawn ^ listed:
        detail = (
            f"the record and the owner's withdrawals disagree on the release at index {min(mismatches)[1]}"
        )
        raise VerificationError("usage-withdrawn", detail)
