"""Derives an `AuditReport` from verified records. The auditor and the offline verifier share it."""

import collections
from collections.abc import Collection

import msgspec

from egressgate.audit.checks.erasures import list_erasures
from egressgate.audit.checks.log_copy import SiteCopy, SiteHistory
from egressgate.audit.checks.periods import PeriodRow, list_lost_generations, list_periods
from egressgate.audit.checks.usage import (
    list_versions,
)
from egressgate.audit.findings import Assessment, AuditState, Coverage, Verdict
from egressgate.audit.reports.erasure_rows import build_erasure_row, list_statement_rows
from egressgate.audit.reports.policy_changes import list_plans, list_policy_changes
from egressgate.audit.reports.release_states import VerifiedRecords, iterate_releases
from egressgate.audit.reports.report import (
    AuditReport,
    Lifetime,
    Traffic,
    VersionRow,
    WitnessRow,
    convert_to_datetime,
)
from egressgate.errors import UnavailableError, UpgradeNeededError, VerificationError
from egressgate.ledger.budget_forecast import forecast_budget
from egressgate.ledger.period import SECONDS_PER_DAY
from egressgate.ledger.site_ledger import SiteLedger
from egressgate.lineage.manifest import list_inheriting_versions
from egressgate.privacy.accounting import compute_epsilon
from egressgate.tlog.keys import parse_verifier_key

_OUTCOMES: dict[AuditState, tuple[Verdict, int]] = {
    "ok": ("proven", 0),
    "lagging": ("incomplete", UnavailableError.exit_code),
    "upgrade-needed": ("incomplete", UpgradeNeededError.exit_code),
    "violation": ("violated", VerificationError.exit_code),
}


def summarize_findings(assessment: Assessment) -> AuditReport:
    """Return a report with a verdict and no records."""
    verdict, exit_code = _OUTCOMES[assessment.state]
    return AuditReport(
        ok=exit_code == 0,
        verdict=verdict,
        state=assessment.state,
        exit_code=exit_code,
        violations=assessment.violations,
        warnings=assessment.list_warnings(),
        acknowledged=assessment.acknowledged,
        views=assessment.views,
    )


def build_report(
    records: VerifiedRecords,
    assessment: Assessment,
    coverage: Coverage,
    traffic: Traffic | None,
    checked_positions: Collection[tuple[int, int]] = (),
) -> AuditReport:
    """Return the verdict of `assessment`, with everything that `records` show.

    `checked_positions` has the generation and index of each release whose file was verified.
    """
    releases = list(iterate_releases(records, is_model_log_current=coverage.is_model_log_current))
    for row in releases if checked_positions else ():
        row.is_payload_verified |= (row.generation, row.index) in checked_positions
    return msgspec.structs.replace(
        build_summary(records, assessment, coverage, traffic),
        checked_file_count=len(checked_positions),
        releases=releases,
        versions=_list_version_rows(records, collections.Counter(row.model_version for row in releases)),
        erasure_statements=list_statement_rows(records.erasure_statements, releases),
    )


def build_summary(
    records: VerifiedRecords, assessment: Assessment, coverage: Coverage, traffic: Traffic | None
) -> AuditReport:
    """Return the report without `releases` and `versions`, at a cost that does not grow with them."""
    verdict = msgspec.structs.replace(summarize_findings(assessment), **msgspec.structs.asdict(coverage))
    site, log = records.site, records.site.newest_copy
    if log is None:
        return verdict
    roster, periods = log.state.chain.roster, list_periods(site, records.receipts)
    model_log = records.model.newest_copy
    model_time = convert_to_datetime(model_log.read_witness_time()) if model_log else None
    return msgspec.structs.replace(
        verdict,
        site=log.state.chain.enrolment.site,
        origin=roster.origin,
        generation=roster.generation,
        tree_size=log.size,
        root_hash=log.compute_root(log.size).hex(),
        witnessed_at=convert_to_datetime(log.read_witness_time()),
        cosigned_at=convert_to_datetime(log.read_witness_time()),
        model_witnessed_at=model_time,
        model_cosigned_at=model_time,
        periods=periods,
        budget=forecast_budget(log.state, _find_next_run_day(log) * SECONDS_PER_DAY),
        lifetime=_compute_lifetime(site, periods),
        payload_file_count=sum(each.file_count for each in records.site.copies.values()),
        payload_size_bytes=sum(period.payload_size_bytes for period in periods),
        journalled_request_count=traffic.request_count if traffic else None,
        journalled_size_bytes=traffic.size_bytes if traffic else None,
        policy_changes=list_policy_changes(site, records.receipts),
        erasures=list(
            map(build_erasure_row, list_erasures(site, records.receipts, records.erasure_statements))
        ),
        erasure_statements=list_statement_rows(records.erasure_statements),
        plans=list_plans(site),
        witness_threshold=roster.witness_threshold,
        witnesses=[
            WitnessRow(
                name=parse_verifier_key(witness.key).name,
                operator=witness.operator,
                url=witness.url,
                key=witness.key,
                is_mandatory=witness.is_mandatory,
            )
            for witness in roster.witnesses
        ],
    )


def _list_version_rows(
    records: VerifiedRecords, merged_counts: collections.Counter[int | None]
) -> list[VersionRow]:
    model = records.model
    manifests = {usage.manifest.version: usage.manifest for usage in list_versions(model)}
    supplied_versions: dict[int, int | None] = {0: None}
    for version, manifest in manifests.items():
        is_supplied = manifest.kind == "init" or manifest.is_published
        supplied_versions[version] = version if is_supplied else supplied_versions[manifest.parent_version]
    return [
        VersionRow(
            version=usage.manifest.version,
            label=usage.manifest.label,
            kind=usage.manifest.reported_kind,
            parent_version=usage.manifest.parent_version,
            logged_at=convert_to_datetime(usage.time),
            model_sha256=usage.manifest.model_sha256,
            release_count=merged_counts[usage.manifest.version],
            excluded_count=sum(len(span.exclusions) for span in usage.ranges),
            inherited_by=list_inheriting_versions(manifests, usage.manifest.version),
            supplied_in_version=supplied_versions[usage.manifest.version],
            is_lower_bound=any(
                span.end > max(span.start, records.site.get_size(generation))
                for generation, span in enumerate(usage.ranges)
            ),
        )
        for usage in list_versions(model)
    ]


def _find_next_run_day(log: SiteCopy) -> int:
    """Return the witnesses' day, in days since 1970, or the next one if it has a release already."""
    index = next((index for index in reversed(range(log.size)) if index not in log.control_entries), None)
    last_run_day = -1 if index is None else log.entries.read_entry(index).time // SECONDS_PER_DAY
    return max(log.read_witness_time() // SECONDS_PER_DAY, last_run_day + 1)


def _compute_lifetime(site: SiteHistory, periods: list[PeriodRow]) -> Lifetime | None:
    if not periods:
        return None
    rho, delta = sum(period.rho_spent for period in periods), periods[-1].delta
    is_lower_bound = bool(list_lost_generations(site))
    ledger = site.newest_copy.state if site.newest_copy else SiteLedger()
    cap = ledger.lifetime_cap
    return Lifetime(
        rho=rho,
        epsilon=compute_epsilon(rho, repr(delta)),
        delta=delta,
        is_lower_bound=is_lower_bound,
        cap_epsilon=float(cap.epsilon) if cap else None,
        cap_delta=float(cap.delta) if cap else None,
        rho_remaining=ledger.compute_remaining_lifetime_rho(),
        privacy_units=list(
            dict.fromkeys(unit for row in periods if row.rho_spent for unit in row.privacy_units)
        ),
    )
