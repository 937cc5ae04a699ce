"""Reports the rows that the scheduler will never release: those of expired days, and those that came late."""

import asyncio
import datetime
import logging

from egressgate.ledger.site_ledger import SiteLedger
from egressgate.releaser.client import ReleaseClient
from egressgate.releaser.sending.schedule_metrics import ScheduleMetrics
from egressgate.releaser.sending.sent_days import SentDays
from egressgate.releaser.sources.day_directories import DayDirectories

_MIN_EXPIRY_ALERT_DAYS = 7

logger = logging.getLogger(__name__)


def is_settled(ledger: SiteLedger, window: datetime.date) -> bool:
    """One release settles a day. Otherwise a new plan would spend its new queries on earlier days."""
    return any(ledger.is_released(window, query) for query in ledger.query_bits)


class PastDayMonitor:
    def __init__(self, directories: DayDirectories, sent_days: SentDays, metrics: ScheduleMetrics) -> None:
        self._directories = directories
        self._sent_days = sent_days
        self._metrics = metrics

    async def report_changed_days(self, sent_windows: list[datetime.date]) -> None:
        for window in sent_windows:
            with self._metrics.report_errors(f"window {window} cannot be compared with its release"):
                versions = await asyncio.to_thread(self._directories.list_versions, window)
                if await asyncio.to_thread(self._sent_days.record_day, window, versions):
                    self._metrics.changed_windows.add(window)
                    logger.error(
                        "window %s changed after it was sent: its release lacks the files that were added or "
                        "replaced, and cannot be repeated; write the marker after the last file",
                        window,
                    )
        self._metrics.changed_windows.intersection_update(sent_windows)

    async def report_expired_days(
        self, client: ReleaseClient, ledger: SiteLedger, due_windows: list[datetime.date]
    ) -> None:
        """Report each unreleased day beyond `catch_up_days`, at least while `release` would accept it."""
        catch_up_days = len(due_windows)
        lookback_days = ledger.budget.lookback_days if ledger.budget else 0
        day_count = max(lookback_days, catch_up_days + _MIN_EXPIRY_ALERT_DAYS)
        schedule = ledger.get_schedule()
        query_names = set(schedule.charges if schedule else ())
        expired_windows = set()
        for age_days in range(catch_up_days, day_count):
            window = max(due_windows) - datetime.timedelta(days=age_days)
            if is_settled(ledger, window) or not ledger.remembers_window(window):
                continue
            if not await asyncio.to_thread(self._directories.has_day, window):
                continue
            refusals = await client.fetch_withdrawn_queries(window, query_names)
            if not refusals or refusals.keys() != query_names:
                expired_windows.add(window)
        for window in sorted(expired_windows - self._metrics.expired_windows):
            logger.warning(
                "window %s has expired: it has no release, and is older than catch_up_days = %d; "
                "run `egressgate release` for it, or remove its directory",
                window,
                catch_up_days,
            )
        self._metrics.expired_windows = expired_windows
