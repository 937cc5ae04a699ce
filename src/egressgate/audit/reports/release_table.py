"""The data of the HTML page's release table. `templates/report.js` reads it."""

import bisect
import functools
from collections.abc import Callable
from typing import Any

from egressgate.audit.reports import formatting
from egressgate.audit.reports.payloads import MAX_VALUE_COUNT, PayloadPrefixes
from egressgate.audit.reports.report import AuditReport, ReleaseRow
from egressgate.privacy.accounting import compute_grid_sigma, get_grid_step
from egressgate.privacy.payload import decode_first_values

# The values of the page's two status filters. A release has each status whose test it passes.
STATUS_FILTERS: dict[str, dict[str, Callable[[ReleaseRow], bool]]] = {
    "delivery": {
        "delivered": lambda row: row.delivery == "delivered",
        "not delivered": lambda row: row.delivery != "delivered",
        "no receipt": lambda row: row.delivery in ("sent", "no-receipt"),
        "sent, no receipt yet": lambda row: row.delivery == "sent",
        "delivery unconfirmed": lambda row: row.delivery == "unconfirmed",
        "payload held": lambda row: row.vendor_copy == "stored",
        "copy unconfirmed": lambda row: formatting.describe_copy(row) == "copy unconfirmed",
        "erasure unconfirmed": lambda row: formatting.describe_copy(row) == "erasure unconfirmed",
        "payload lost": lambda row: row.vendor_copy == "lost",
        "payload erased": lambda row: row.vendor_copy == "erased",
    },
    "usage": {
        "merged": lambda row: row.usage == "merged",
        "not merged": lambda row: row.usage not in ("merged", "unknown"),
        "not merged yet": lambda row: row.usage == "not-merged",
        "never to be merged": lambda row: row.usage in ("withdrawn", "unmergeable"),
        "excluded": lambda row: row.usage == "excluded",
        "withdrawn": lambda row: "withdrawn" in (row.usage, row.exclusion_reason),
        "withdrawn, never to be merged": lambda row: row.usage == "withdrawn",
        "use unknown": lambda row: row.usage == "unknown",
    },
}


def build_release_table(
    report: AuditReport, releases: list[ReleaseRow], payloads: PayloadPrefixes
) -> dict[str, Any]:
    """Return the rows, newest first. Each has an index into `charges` and one into `statuses`."""
    plans = {row.sha256: row.plan for row in report.plans}
    supplied = [row for row in report.versions if row.supplied_in_version == row.version]
    format_time = functools.cache(formatting.format_time)
    charges: dict[tuple[str, str, int], int] = {}
    statuses: dict[tuple[str, ...], int] = {}
    rows = []
    for row in reversed(releases):
        query, prefix = plans[row.plan_sha256].get_query(row.query), payloads.get(row.payload_sha256)
        values = decode_first_values(query, prefix, MAX_VALUE_COUNT) if prefix else []
        # Versions are logged in order, so all that follow the first one may derive from the release too.
        heir_index = bisect.bisect_left(supplied, True, key=lambda version: version.may_derive_from(row))
        rows.append(
            (
                formatting.format_index(report, row),
                formatting.format_windows(row),
                charges.setdefault((row.plan_sha256, row.query, row.rho), len(charges)),
                format_time(row.logged_at),
                format_time(row.delivered_at) if row.delivered_at else formatting.describe_delivery(row),
                formatting.describe_copy(row),
                row.model_version or formatting.describe_usage(row),
                supplied[heir_index].version if heir_index < len(supplied) else None,
                statuses.setdefault(_list_statuses(row), len(statuses)),
                row.payload_sha256,
                [_round_value(value) for value in values],
            )
        )
    return {
        "rows": rows,
        "statuses": list(statuses),
        "charges": [
            {
                "query": name,
                "plan": plan_sha256,
                "rho": rho / 1e12,
                "sigma": compute_grid_sigma(rho) * get_grid_step(query),
                "sizeBytes": query.payload_size_bytes,
                "valueCount": query.size,
                "labels": query.categories and query.categories[:MAX_VALUE_COUNT],
            }
            for plan_sha256, name, rho in charges
            for query in [plans[plan_sha256].get_query(name)]
        ],
        "versions": [
            {"label": row.label, "parent": row.parent_version, "suppliedIn": row.supplied_in_version}
            for row in report.versions
        ],
    }


def _round_value(value: float) -> float:
    """Keep every digit before the point, because zeros in their place would look exact."""
    return round(value) if abs(value) >= 1e5 else float(f"{value:.6g}")


def _list_statuses(row: ReleaseRow) -> tuple[str, ...]:
    return tuple(name for tests in STATUS_FILTERS.values() for name, test in tests.items() if test(row))
