"""Keeps a period's budget for its own days, which are those whose first send time is in that period.

By default the budget has one run for each of them. A run for an earlier day would therefore refuse the
period's last day, which would then take a run of the next period, and so on without end.
"""

import datetime
from collections.abc import Iterable, Iterator
from contextlib import suppress

from egressgate.errors import VerificationError
from egressgate.ledger.cadence import list_due_names
from egressgate.ledger.period import SECONDS_PER_DAY, convert_to_date, convert_to_days
from egressgate.ledger.site_ledger import SiteLedger
from egressgate.releaser.scheduling.past_days import is_settled


def displaces_own_day(
    ledger: SiteLedger,
    window: datetime.date,
    query_names: Iterable[str],
    time_seconds: int,
    send_offset_seconds: int,
) -> bool:
    """Return whether releasing `window` at `time_seconds` would refuse a query of the period's own days.

    It is False for one of those days. `ledger` is at `time_seconds`, and admits each of `query_names`.
    """
    if (period := ledger.period) is None:
        return False
    send_times = (
        day * SECONDS_PER_DAY + send_offset_seconds for day in convert_to_days(period.start, period.end)
    )
    times_by_window = {
        convert_to_date(send_time - SECONDS_PER_DAY): max(send_time, time_seconds) for send_time in send_times
    }
    if window in times_by_window:
        return False
    charged_ledger = ledger.copy_state()
    for name in query_names:
        charged_ledger.charge_admission(window, name, time_seconds)
    admitted_keys = set(_admit_windows(charged_ledger, times_by_window))
    return not admitted_keys.issuperset(_admit_windows(ledger.copy_state(), times_by_window))


def _admit_windows(
    ledger: SiteLedger, times_by_window: dict[datetime.date, int]
) -> Iterator[tuple[datetime.date, str]]:
    """Charge the unreleased windows to `ledger`, and yield each window and query that it admits."""
    schedule = ledger.get_schedule()
    for window, time_seconds in times_by_window.items():
        if schedule is not None and not is_settled(ledger, window):
            for name in list_due_names(schedule.plan, window):
                with suppress(VerificationError):
                    ledger.charge_admission(window, name, time_seconds)
                    yield window, name
