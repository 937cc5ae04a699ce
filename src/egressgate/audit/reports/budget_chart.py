"""The geometry of the HTML report's chart: budget use over time, against each period's cap."""

import collections
import datetime
import math
from dataclasses import dataclass

from egressgate.audit.checks.periods import PeriodRow
from egressgate.audit.reports.formatting import describe_cap
from egressgate.audit.reports.report import AuditReport

WIDTH, PHONE_WIDTH, HEIGHT = 1000, 340, 250
LEFT, RIGHT_MARGIN, TOP, BOTTOM = 46, 8, 26, 222
PHONE_PERIOD_COUNT = 4  # A phone's chart has only the newest ones.
DATE_TICK_WIDTH = 125
LABEL_CHARACTER_WIDTH = 8  # Above the mean of the label's font.


@dataclass(frozen=True, slots=True)
class PeriodShape:
    period: PeriodRow
    left: float
    right: float
    cap_y: float
    spend_points: str  # A step line from the period's start to the last verified day.
    spend_right: float
    label: str
    label_left: float | None  # None if the label is not drawn.


@dataclass(frozen=True, slots=True)
class BudgetChart:
    shapes: list[PeriodShape]
    date_ticks: list[tuple[float, datetime.date]]
    share_ticks: list[tuple[float, int]]  # In percent of each period's cap.
    width: int
    right: int
    height: int = HEIGHT
    left: int = LEFT
    bottom: int = BOTTOM


def build_budget_chart(report: AuditReport, *, is_for_phone: bool = False) -> BudgetChart | None:
    if not report.periods or report.cosigned_at is None:
        return None
    periods, width = (
        (report.periods[-PHONE_PERIOD_COUNT:], PHONE_WIDTH) if is_for_phone else (report.periods, WIDTH)
    )
    first_day = periods[0].start.toordinal()
    day_count = max(period.end for period in periods).toordinal() - first_day
    daily_rho: collections.Counter[int] = collections.Counter()
    for row in report.releases:
        daily_rho[row.logged_at.toordinal()] += row.rho
    last_day = max([report.cosigned_at.toordinal(), *daily_rho])

    def scale_day(day: int) -> float:
        return round(LEFT + (width - RIGHT_MARGIN - LEFT) * (day - first_day) / day_count, 2)

    def scale_share(share: float) -> float:
        return round(BOTTOM - (BOTTOM - TOP) * min(1, share), 2)

    shapes: list[PeriodShape] = []
    previous_label, label_right = "", 0.0
    for period in periods:
        start, end = period.start.toordinal(), period.end.toordinal()
        left, right, stop = scale_day(start), scale_day(end), max(start, min(end, last_day + 1))
        points, rho = [f"{left},{BOTTOM}"], 0
        for day in range(start, stop):
            rho += daily_rho[day]
            y = scale_share(rho / max(1, period.rho_cap))
            points.append(f"{scale_day(day)},{y} {scale_day(day + 1)},{y}")
        # A cap is labelled where it changes, if the label fits. The table below the chart has all of them.
        label = f"Cap: ε = {describe_cap(period)}"
        label_left = min(left + 2, width - LABEL_CHARACTER_WIDTH * len(label))
        if has_label := label != previous_label and label_right <= label_left:
            previous_label, label_right = label, label_left + LABEL_CHARACTER_WIDTH * len(label)
        shapes.append(
            PeriodShape(
                period,
                left,
                right,
                TOP,
                " ".join(points),
                scale_day(stop),
                label,
                label_left if has_label else None,
            )
        )

    dates = [datetime.date.fromordinal(first_day + offset) for offset in range(day_count)]
    ticks = [date for date in dates if date.day == 1 or day_count <= 31]
    return BudgetChart(
        shapes,
        [
            (scale_day(date.toordinal()), date)
            for date in ticks[:: math.ceil(len(ticks) / (width // DATE_TICK_WIDTH))]
        ],
        [(scale_share(percent / 100), percent) for percent in range(0, 101, 25)],
        width,
        width - RIGHT_MARGIN,
    )
