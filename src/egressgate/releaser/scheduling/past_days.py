"""Reports the rows that the scheduler will never release: late rows, and expired or partial days."""

import asyncio
import datetime
import logging
from pathlib import Path

from egressgate.ledger.cadence import list_due_names
from egressgate.ledger.period import SECONDS_PER_DAY
from egressgate.ledger.roster import CLOCK_TOLERANCE_SECONDS
from egressgate.ledger.site_ledger import SiteLedger
from egressgate.privacy.plan import decode_plan
from egressgate.releaser.client import ReleaseClient
from egressgate.releaser.scheduling.schedule_metrics import ScheduleMetrics
from egressgate.releaser.scheduling.sent_days import SentDays
from egressgate.releaser.sending.manual_days import ManualAttempt, read_manual_attempts
from egressgate.releaser.sources.day_directories import DayDirectories

_MIN_EXPIRY_ALERT_DAYS = 7

logger = logging.getLogger(__name__)


def is_settled(ledger: SiteLedger, window: datetime.date) -> bool:
    """One release settles a day. Otherwise a new plan would spend its new queries on earlier days."""
    return any(ledger.is_released(window, query) for query in ledger.query_bits)


async def has_release(client: ReleaseClient, ledger: SiteLedger, window: datetime.date) -> bool:
    """Like `is_settled`, but also true if a predecessor log delivered any query."""
    return is_settled(ledger, window) or bool(await client.fetch_released_queries(ledger, window))


async def is_withdrawn(client: ReleaseClient, ledger: SiteLedger, window: datetime.date) -> bool:
    """Return whether every query that is due for `window` is withdrawn, or was weekly at that time."""
    names = _get_query_names(ledger, window)
    return bool(names) and (await client.fetch_withdrawn_queries(window, names)).keys() == names


def has_no_due_query(ledger: SiteLedger, window: datetime.date) -> bool:
    """Return whether the plan has only weekly queries, and `window` is not a Sunday."""
    return ledger.plan is not None and not list_due_names(decode_plan(ledger.plan), window)


def _get_query_names(ledger: SiteLedger, window: datetime.date) -> frozenset[str]:
    schedule = ledger.get_schedule()
    return frozenset(list_due_names(schedule.plan, window) if schedule else ())


def _list_earlier_windows(ledger: SiteLedger, due_windows: list[datetime.date]) -> list[datetime.date]:
    """Return the monitored windows before `due_windows`, which include all that `release` would accept."""
    lookback_days = ledger.budget.lookback_days if ledger.budget else 0
    day_count = max(lookback_days, len(due_windows) + _MIN_EXPIRY_ALERT_DAYS)
    return [max(due_windows) - datetime.timedelta(days=age) for age in range(len(due_windows), day_count)]


def list_monitored_windows(ledger: SiteLedger, due_windows: list[datetime.date]) -> list[datetime.date]:
    """`egressgate release` also accepts the days that are not yet due, up to today."""
    later_windows = [max(due_windows) + datetime.timedelta(days=count) for count in (2, 1)]
    return later_windows + due_windows + _list_earlier_windows(ledger, due_windows)


class PastDayMonitor:
    def __init__(
        self,
        directories: DayDirectories,
        sent_days: SentDays,
        metrics: ScheduleMetrics,
        manual_days_file: Path | None,
    ) -> None:
        self._directories = directories
        self._sent_days = sent_days
        self._metrics = metrics
        self._manual_days_file = manual_days_file
        self._checked_attempts: dict[datetime.date, list[ManualAttempt]] = {}

    async def report_changed_days(
        self,
        client: ReleaseClient,
        ledger: SiteLedger,
        sent_windows: list[datetime.date],
        due_windows: list[datetime.date],
        time_seconds: float,
    ) -> None:
        """A day stays reported while it is due, and for as many days after its change as there are due."""
        attempts = await asyncio.to_thread(read_manual_attempts, self._manual_days_file)
        for window in self._checked_attempts.keys() - sent_windows:
            del self._checked_attempts[window]
        for window in sent_windows:
            with self._metrics.report_errors(f"window {window} cannot be compared with its release"):
                window_attempts = attempts.get(window, []) + self._sent_days.get_readings(window)
                if not await self._apply_attempts(client, ledger, window, window_attempts, time_seconds):
                    continue
                versions = await asyncio.to_thread(self._directories.list_versions, window)
                known_versions = self._sent_days.get_file_versions().get(window)
                if known_versions is not None and versions.without_change_times <= known_versions:
                    continue  # Deleting a sent day's files is normal.
                if known_versions is not None or await self._has_late_file(
                    client, ledger, window, time_seconds
                ):
                    await asyncio.to_thread(self._sent_days.record_change, window, time_seconds)
                    self._metrics.changed_windows.add(window)
                    logger.error(
                        "window %s changed after it was sent: its release lacks the files that were added or "
                        "replaced, and cannot be repeated; write the marker after the last file",
                        window,
                    )
                await asyncio.to_thread(self._sent_days.record_day, window, versions.without_change_times)
        self._metrics.changed_windows = self._sent_days.list_recent_changes(
            time_seconds - len(due_windows) * SECONDS_PER_DAY
        ).union(self._sent_days.get_changed_windows().intersection(due_windows))

    async def _has_late_file(
        self, client: ReleaseClient, ledger: SiteLedger, window: datetime.date, time_seconds: float
    ) -> bool:
        """Judge a day whose release left no record of its files on this host."""
        return await asyncio.to_thread(
            self._directories.has_modification,
            window,
            await client.fetch_release_time(ledger, window) + CLOCK_TOLERANCE_SECONDS,
            time_seconds + CLOCK_TOLERANCE_SECONDS,  # A time in the future shows nothing.
        ) or await asyncio.to_thread(self._directories.has_unlisted_file, window)

    async def _apply_attempts(
        self,
        client: ReleaseClient,
        ledger: SiteLedger,
        window: datetime.date,
        attempts: list[ManualAttempt],
        time_seconds: float,
    ) -> bool:
        """Make the files of the committed attempt the record of `window`. Return False until it is known."""
        if window in self._sent_days.get_changed_windows() or self._checked_attempts.get(window) == attempts:
            return True
        for attempt in reversed(attempts):
            is_committed = await client.is_committed_attempt(ledger, window, attempt)
            if is_committed is None:
                return False
            if is_committed:
                # Dropping a file before the release is a correction, which the day's files do not show.
                if attempt.read_files_sha256 not in (None, attempts[-1].read_files_sha256):
                    await asyncio.to_thread(self._sent_days.record_change, window, time_seconds)
                    logger.error(
                        "window %s was corrected too late: a delayed request released the files of an "
                        "earlier attempt, and the release cannot be repeated",
                        window,
                    )
                await asyncio.to_thread(self._sent_days.record_day, window, attempt.file_versions)
                break
        self._checked_attempts[window] = attempts
        return True

    async def report_partial_days(
        self, client: ReleaseClient, ledger: SiteLedger, due_windows: list[datetime.date]
    ) -> None:
        """Report each settled day that lacks a query which the plan has had since before the day's release.

        The rest is not sent: the files may differ from those of the release, and a sum would then be divided
        by the count of other rows.
        """
        recorded_names = self._sent_days.get_unreleased_queries()
        unreleased_names, partial_windows = {}, set()
        for window in due_windows + _list_earlier_windows(ledger, due_windows):
            plan_names = _get_query_names(ledger, window)
            released_names = {name for name in ledger.query_bits if ledger.is_released(window, name)}
            is_inherited = not released_names
            if is_inherited and window in due_windows:
                released_names = await client.fetch_released_queries(ledger, window)
            if not released_names:
                unreleased_names[window] = plan_names
                continue
            names = recorded_names.get(window, plan_names if window in due_windows else frozenset())
            names = (names & plan_names) - released_names
            if names:
                names = names.difference(await client.fetch_withdrawn_queries(window, names))
            if window in recorded_names or not names:  # Otherwise `names` may come from a later plan.
                unreleased_names[window] = names
            if len(names) > 0 and await asyncio.to_thread(self._directories.has_day, window):
                partial_windows.add(window)
                if window not in self._metrics.partial_windows:
                    logger.warning(
                        "window %s is partly released, and lacks %s; %s",
                        window,
                        ", ".join(sorted(names)),
                        "a recovery closed it, so they cannot be released"
                        if is_inherited
                        else "run `egressgate release` for it, unless a later plan added those queries",
                    )
        self._metrics.partial_windows = partial_windows
        await asyncio.to_thread(self._sent_days.record_unreleased_queries, unreleased_names)

    async def report_expired_days(
        self, client: ReleaseClient, ledger: SiteLedger, due_windows: list[datetime.date]
    ) -> None:
        """Report each unreleased day beyond `catch_up_days`."""
        catch_up_days = len(due_windows)
        expired_windows = set()
        windows = [
            window
            for window in _list_earlier_windows(ledger, due_windows)
            if ledger.remembers_window(window)
            and not is_settled(ledger, window)
            and not has_no_due_query(ledger, window)
        ]
        for window in await asyncio.to_thread(lambda: list(filter(self._directories.has_day, windows))):
            if not await is_withdrawn(client, ledger, window):
                expired_windows.add(window)
        for window in sorted(expired_windows - self._metrics.expired_windows):
            logger.warning(
                "window %s has expired: it has no release, and is older than catch_up_days = %d; "
                "run `egressgate release` for it, or remove its directory",
                window,
                catch_up_days,
            )
        self._metrics.expired_windows = expired_windows
