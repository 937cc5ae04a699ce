"""The fleet's status as one self-contained HTML page."""

import datetime
from collections import Counter
from typing import NamedTuple

from egressgate.aggregator import fleet_report
from egressgate.aggregator.fleet import FleetSite, summarize_arrivals
from egressgate.aggregator.fleet_report import FleetReport, classify_site, find_exhaustion_date
from egressgate.ledger.period import convert_to_date
from egressgate.pages import render_page

FIRST_ROW_COUNT = 100  # The page shows the other rows on request.
WIDTH, PHONE_WIDTH, HEIGHT = 1000, 340, 220
LEFT, RIGHT_MARGIN, TOP, BOTTOM = 46, 32, 14, 192
TIME_TICK_WIDTH = 80
_TICK_INTERVALS_SECONDS = (1, 2, 5, 10, 30, 60, 120, 300, 600, 1800, 3600, 7200, 14400, 28800)


class ArrivalChart(NamedTuple):
    width: int
    points: str  # A step line of the number of sites that have delivered.
    time_ticks: list[tuple[float, str]]
    count_ticks: list[tuple[float, int]]
    right: int
    height: int = HEIGHT
    left: int = LEFT
    bottom: int = BOTTOM


class SiteRow(NamedTuple):
    cells: list[str | None]
    tags: list[str]  # The values of the page's filter that select this row.
    notes: list[str]


def render_fleet_page(report: FleetReport) -> str:
    columns = report.list_columns()
    rows = [
        SiteRow(
            [format_cell(site) for format_cell in columns.values()], _list_tags(site), report.list_notes(site)
        )
        for site in sorted(report.sites, key=lambda site: (not site.is_late, site.state == "delivered"))
    ]
    # A site without a due query shows another window.
    sites = [site for site in report.sites if not site.window] or report.sites
    night = ((sites[0].window if sites else None) or report.window) + datetime.timedelta(days=1)
    delivered = [site for site in sites if site.state == "delivered" and site.query_count]
    times = sorted(
        site.arrival_time
        for site in delivered
        if site.arrival_time and convert_to_date(site.arrival_time) == night
    )
    expected_count = len(delivered) + sum(bool(site.due_time) or site.state == "unknown" for site in sites)
    exhaustion_dates = [date for site in report.sites if (date := find_exhaustion_date(site))]
    base_versions = Counter(site.base_version for site in report.sites if site.base_version is not None)
    return render_page(
        "egressgate.aggregator",
        "fleet",
        {"time": fleet_report.format_time, "counts": fleet_report.format_counts, "number": "{:,}".format},
        report=report,
        problems=[
            *filter(None, [report.describe_conflicts()]),
            *report.list_delay_causes(),
            *report.list_warnings(),
        ],
        titles=list(columns),
        rows=rows,
        first_row_count=FIRST_ROW_COUNT,
        tag_counts=Counter(tag for row in rows for tag in row.tags),
        exhaustion_dates=sorted(exhaustion_dates),
        base_versions=sorted(base_versions.items(), reverse=True),
        night=night,
        arrivals=summarize_arrivals(sites),
        delivered_count=len(delivered),
        plotted_count=len(times),
        expected_count=expected_count,
        charts={
            name: build_arrival_chart(times, expected_count, width)
            for name, width in (("wide", WIDTH), ("phone", PHONE_WIDTH))
            if times
        },
    )


def build_arrival_chart(times_seconds: list[int], site_count: int, width: int) -> ArrivalChart:
    """`times_seconds` are sorted, of one UTC day, and at most `site_count`."""
    right, first_seconds, last_seconds = width - RIGHT_MARGIN, times_seconds[0], times_seconds[-1]
    for interval_seconds in _TICK_INTERVALS_SECONDS:
        start_seconds = first_seconds // interval_seconds * interval_seconds
        ticks = range(start_seconds, last_seconds + interval_seconds + 1, interval_seconds)
        if len(ticks) - 1 <= (right - LEFT) // TIME_TICK_WIDTH:
            break

    def scale_time(time_seconds: int) -> float:
        return round(LEFT + (right - LEFT) * (time_seconds - ticks[0]) / (ticks[-1] - ticks[0]), 1)

    def scale_count(count: int) -> float:
        return round(BOTTOM - (BOTTOM - TOP) * count / site_count, 1)

    points, count = [f"{LEFT},{BOTTOM}"], 0
    for x, arrival_count in Counter(map(scale_time, times_seconds)).items():
        points.append(f"{x},{scale_count(count)} {x},{scale_count(count := count + arrival_count)}")
    time_format = "%H:%M" if interval_seconds % 60 == 0 else "%H:%M:%S"
    return ArrivalChart(
        width,
        " ".join([*points, f"{right},{scale_count(count)}"]),
        [
            (scale_time(tick), f"{datetime.datetime.fromtimestamp(tick, datetime.UTC):{time_format}}")
            for tick in ticks
        ],
        [(scale_count(tick), tick) for tick in sorted({site_count * quarter // 4 for quarter in range(5)})],
        right,
    )


def _list_tags(site: FleetSite) -> list[str]:
    tags = [classify_site(site), site.state, "budget runs out" if find_exhaustion_date(site) else None]
    if site.base_version is not None:
        tags.append(f"base version {site.base_version}")
    return list(dict.fromkeys(filter(None, tags)))
