"""Releases each completed day at a fixed time, so that no row decides whether or when a release leaves.

Reading starts one lead time, half a retry interval, before a send time, and the totals wait in memory. A row
that cannot be used is skipped and counted. A day is held back if a file is malformed, or if its files
change before the send time. The gate's ledger says which days are released.
"""

import asyncio
import datetime
import itertools
import logging
from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass, replace
from pathlib import Path

from egressgate.api.announcement import ANNOUNCEMENT_LIFETIME_SECONDS, PATH_CHECK_LEADS_SECONDS
from egressgate.api.vouching import VOUCHER_LIFETIME_SECONDS
from egressgate.errors import ConflictError, EgressGateError
from egressgate.ledger.period import SECONDS_PER_DAY, convert_to_date
from egressgate.ledger.site_ledger import SiteLedger
from egressgate.releaser.client import ReleaseClient
from egressgate.releaser.config import ScheduleConfig
from egressgate.releaser.options import DEFAULT_READ_OPTIONS, ReadOptions
from egressgate.releaser.results import Diagnostics, Totals
from egressgate.releaser.sending.estimates import advance_ledger, estimate_charges
from egressgate.releaser.sending.past_days import PastDayMonitor, is_settled
from egressgate.releaser.sending.schedule_metrics import DayState, ScheduleMetrics, count_skips
from egressgate.releaser.sending.sent_days import SentDays
from egressgate.releaser.sources.day_directories import DayDirectories, FileVersions
from egressgate.releaser.sources.marker import Marker
from egressgate.releaser.totals import compute_totals_in_thread

_ANNOUNCEMENT_LEAD_SECONDS = ANNOUNCEMENT_LIFETIME_SECONDS / 2
_FINAL_ANNOUNCEMENT_LEAD_SECONDS = VOUCHER_LIFETIME_SECONDS / 2
_FINAL_LISTING_LEAD_SECONDS = 5.0
_CLOCK_POLL_INTERVAL_SECONDS = 1.0
_CHECK_INTERVAL_SECONDS = 10.0
_WITHDRAWN_REASON_PREFIX = "withdrawn: "

_StartedDays = asyncio.Queue[tuple[bytes, datetime.date]]  # Each day's plan and window, as its read starts.

logger = logging.getLogger(__name__)


@dataclass(frozen=True)
class _PreparedDay:
    window: datetime.date
    encoded_plan: bytes
    marker: Marker
    file_versions: FileVersions
    listing_seconds: float
    totals: Totals


class Scheduler:
    def __init__(
        self,
        config: ScheduleConfig,
        create_client: Callable[[], ReleaseClient],
        get_time_seconds: Callable[[], float],
        read_options: ReadOptions = DEFAULT_READ_OPTIONS,
        sent_days_file: Path | None = None,
    ) -> None:
        """`create_client` is called for each attempt, which thus uses the newest certificate."""
        self._config = config
        self._create_client = create_client
        self._get_time_seconds = get_time_seconds
        self._read_options = replace(read_options, is_unattended=True)
        self._directories = DayDirectories(config.directory or config.uri or "")
        self._sent_days = SentDays(sent_days_file)
        time = config.send_time
        self._send_offset_seconds = 3600 * time.hour + 60 * time.minute + time.second
        self._lead_seconds = config.retry_interval_seconds / 2
        self._is_check_requested = asyncio.Event()
        # Both hold only windows that are still due.
        self._withdrawn_windows: set[datetime.date] = set()
        self._reported_diagnostics: dict[datetime.date, Diagnostics] = {}
        self.metrics = ScheduleMetrics(config.retry_interval_seconds, self._lead_seconds)
        self._past_days = PastDayMonitor(self._directories, self._sent_days, self.metrics)

    async def run(self) -> None:
        """Run until cancelled. An error costs one attempt."""
        self.request_check()
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._run_checks())
            tasks.create_task(self._run_attempts())

    def request_check(self) -> None:
        """Load the certificates and try the gate and the outcome directory now, not at the next attempt."""
        self._is_check_requested.set()

    async def _run_checks(self) -> None:
        while await self._is_check_requested.wait():
            self._is_check_requested.clear()
            try:
                await asyncio.to_thread(self._directories.check_root)
                async with self._create_client() as client:
                    await client.fetch_ledger(_CHECK_INTERVAL_SECONDS)
            except EgressGateError as error:
                self.metrics.is_check_passed = False
                logger.error("the releaser is not ready: %s", error)
                await asyncio.sleep(_CHECK_INTERVAL_SECONDS)
                self.request_check()
            else:
                self.metrics.is_check_passed = True
                logger.info("the certificates are loaded, and the gate and the outcome directory answer")

    async def _run_attempts(self) -> None:
        while True:
            send_time_seconds = self._find_send_time(self._get_time_seconds() + self._lead_seconds)
            start_time_seconds = send_time_seconds - self._lead_seconds
            await self._sleep_until(start_time_seconds)
            if abs(start_time_seconds - self._get_time_seconds()) > self._lead_seconds:
                continue  # The clock jumped.
            with self.metrics.record_attempt(), self.metrics.report_errors("the attempt failed"):
                await asyncio.to_thread(self._directories.check_root)
                async with self._create_client() as client:
                    ledger = await client.fetch_ledger()
                    windows = self._list_windows(send_time_seconds, self._config.catch_up_days)
                    sent_windows = [window for window in windows if is_settled(ledger, window)]
                    await asyncio.to_thread(self._sent_days.retain_days, sent_windows)
                    await self._release_due_days(client, ledger, send_time_seconds)
                    await self._past_days.report_changed_days(sent_windows)
                    await self._past_days.report_expired_days(client, ledger, windows)
                    await self._past_days.report_partial_days(client, ledger, windows)

    async def _release_due_days(
        self, client: ReleaseClient, ledger: SiteLedger, send_time_seconds: int
    ) -> None:
        started_days = _StartedDays()
        announcer = asyncio.create_task(self._announce_first_day(client, started_days, send_time_seconds))
        try:
            days = await self._read_until_send_time(client, ledger, started_days, send_time_seconds)
        finally:
            announcer.cancel()
        for day in days:
            with self.metrics.report_errors(f"window {day.window} was not released"):
                await self._submit_day(client, day)

    async def _announce_first_day(
        self, client: ReleaseClient, started_days: _StartedDays, send_time_seconds: int
    ) -> None:
        """Announce at a time that no row affects: a late draw would delay the release, and so reveal it."""
        encoded_plan, window = await started_days.get()
        # If reading overruns, each later send time is announced alike.
        for time_seconds in itertools.count(send_time_seconds, self._config.retry_interval_seconds):
            async with asyncio.TaskGroup() as tasks:
                tasks.create_task(self._request_path_checks(client, time_seconds))
                # The second also finds the leader, and collects vouchers that are valid at the send time.
                for lead_seconds in (_ANNOUNCEMENT_LEAD_SECONDS, _FINAL_ANNOUNCEMENT_LEAD_SECONDS):
                    await self._sleep_until(time_seconds - lead_seconds)
                    await client.announce_release(encoded_plan, window)
            await self._sleep_until(time_seconds + self._lead_seconds)

    async def _request_path_checks(self, client: ReleaseClient, send_time_seconds: int) -> None:
        """The vendor sees each check, so one whose time has passed is omitted."""
        for lead_seconds in PATH_CHECK_LEADS_SECONDS:
            if self._get_time_seconds() <= send_time_seconds - lead_seconds:
                await self._sleep_until(send_time_seconds - lead_seconds)
                await client.request_path_check(lead_seconds / 2)

    async def _read_until_send_time(
        self, client: ReleaseClient, ledger: SiteLedger, started_days: _StartedDays, send_time_seconds: int
    ) -> list[_PreparedDay]:
        self.metrics.start_reading()
        try:
            days = await self._prepare_days(ledger, send_time_seconds, started_days)
        finally:
            read_seconds = self.metrics.finish_reading()
        if not days:
            return []
        self.metrics.read_seconds = read_seconds
        if read_seconds > self._lead_seconds / 2:
            logger.warning(
                "reading took more than half of the lead time of %g s, after which the send time would move; "
                "raise retry_interval_seconds",
                self._lead_seconds,
            )
        return await self._wait_for_send_time(client, ledger, days)

    async def _wait_for_send_time(
        self, client: ReleaseClient, ledger: SiteLedger, days: list[_PreparedDay]
    ) -> list[_PreparedDay]:
        """Return, at a send time, the days whose files are still those that were read.

        After slow reading or listing, that is a later send time, never the moment at which either ended.
        Whatever depends on the rows, logging included, comes before it.
        """
        listing_lead_seconds = min(_FINAL_LISTING_LEAD_SECONDS, self._lead_seconds / 4)
        policy_lead_seconds = min(_FINAL_ANNOUNCEMENT_LEAD_SECONDS, listing_lead_seconds / 2)
        listing_seconds = sum(day.listing_seconds for day in days)
        send_time_seconds = self._find_send_time(self._get_time_seconds())
        while True:
            await self._sleep_until(send_time_seconds - listing_lead_seconds - 2 * listing_seconds)
            start_seconds = asyncio.get_running_loop().time()
            if not (days := [day for day in days if await self._is_unchanged(day)]):
                return []
            listing_seconds = asyncio.get_running_loop().time() - start_seconds
            is_on_time = self._get_time_seconds() < send_time_seconds - policy_lead_seconds
            await self._sleep_until(send_time_seconds - policy_lead_seconds)
            previous_sequence, ledger = ledger.next_sequence, await client.fetch_ledger()
            if ledger.is_paused:
                self.metrics.day_counts["waiting"] += len(days)
                logger.warning("the owner paused releases, so the totals that were read are dropped")
                return []
            # An owner can pause, delete files and resume, so the listing must follow the last command.
            if ledger.next_sequence == previous_sequence and (
                is_on_time or self._get_time_seconds() < send_time_seconds
            ):
                await self._sleep_until(send_time_seconds)
                return days
            send_time_seconds = self._find_send_time(self._get_time_seconds() + listing_seconds)

    async def _is_unchanged(self, day: _PreparedDay) -> bool:
        """List the day again, and hold it back if its marker or any file differs."""
        with self.metrics.report_errors(f"window {day.window} is held back"):
            marker = await asyncio.to_thread(self._directories.read_marker, day.window)
            versions = await asyncio.to_thread(self._directories.list_versions, day.window)
            if (marker, versions) == (day.marker, day.file_versions):
                return True
            raise ConflictError(
                "its files changed after they were read, so the next attempt reads them again; "
                "write the marker after the last file"
            )
        self.metrics.day_counts["held_back"] += 1
        return False

    async def _prepare_days(
        self, ledger: SiteLedger, send_time_seconds: int, started_days: _StartedDays
    ) -> list[_PreparedDay]:
        """Read the due days, oldest first, and count those that cannot be sent."""
        time_seconds = max(ledger.time, send_time_seconds)
        ledger = advance_ledger(ledger, time_seconds)
        windows = self._list_windows(send_time_seconds, self._config.catch_up_days)
        self._withdrawn_windows.intersection_update(windows)
        for window in self._reported_diagnostics.keys() - windows:
            del self._reported_diagnostics[window]
        days = []
        day_counts: Counter[DayState] = Counter()
        for window in sorted(set(windows) - self._withdrawn_windows):
            if is_settled(ledger, window):
                continue
            result: _PreparedDay | DayState | None = "held_back"
            with self.metrics.report_errors(f"window {window} is held back"):
                result = await self._prepare_day(
                    ledger, window, time_seconds, window == windows[0], started_days
                )
            if isinstance(result, _PreparedDay):
                days.append(result)
            elif result is not None:
                day_counts[result] += 1
        self.metrics.day_counts = day_counts
        return days

    async def _prepare_day(
        self,
        ledger: SiteLedger,
        window: datetime.date,
        time_seconds: int,
        is_newest: bool,
        started_days: _StartedDays,
    ) -> _PreparedDay | DayState | None:
        """Return the day's totals, or why it has none. An earlier day without a directory gives None."""
        if (marker := await asyncio.to_thread(self._directories.read_marker, window)) is None:
            is_expected = is_newest or await asyncio.to_thread(self._directories.has_day, window)
            return "incomplete" if is_expected else None
        schedule = ledger.get_schedule()
        estimates = estimate_charges(ledger, schedule.plan.queries if schedule else (), window, time_seconds)
        if ledger.plan is None or all(estimate.status == "refused" for estimate in estimates):
            reason = estimates[0].reason if estimates else "the owner has not set both a budget and a plan"
            logger.warning("window %s waits: %s", window, reason)
            return "waiting"
        started_days.put_nowait((ledger.plan, window))
        start_seconds = asyncio.get_running_loop().time()
        files, versions = await asyncio.to_thread(self._directories.list_files, window)
        listing_seconds = asyncio.get_running_loop().time() - start_seconds
        totals = await compute_totals_in_thread(ledger.plan, files, options=self._read_options)
        self._report_diagnostics(window, totals.diagnostics)
        # The record precedes the request, which can take effect without a reply.
        await asyncio.to_thread(self._sent_days.record_day, window, versions)
        return _PreparedDay(window, ledger.plan, marker, versions, listing_seconds, totals)

    def _report_diagnostics(self, window: datetime.date, diagnostics: Diagnostics) -> None:
        """Log names and causes, and leave the counts to the metrics. A retry does not count a day again."""
        if self._reported_diagnostics.get(window) == diagnostics:
            return
        self._reported_diagnostics[window] = diagnostics
        logger.info("window %s is read", window, extra={"ignored_files": diagnostics.ignored_files})
        if skip_counts := count_skips(diagnostics):
            self.metrics.skip_counts += skip_counts
            logger.warning("window %s has skipped rows or cells: %s", window, ", ".join(sorted(skip_counts)))
        for warning in diagnostics.list_warnings():
            self.metrics.warning_count += 1
            logger.error("window %s: %s", window, warning)

    async def _submit_day(self, client: ReleaseClient, day: _PreparedDay) -> None:
        # The gate delivers whatever it logged, with or without a client.
        report = await client.submit_totals(
            day.encoded_plan,
            day.totals.payloads,
            day.window,
            base_version=day.marker.base_version,
            wait_for="logged",
        )
        unlogged = {item.query: item.reason or item.status for item in report.releases if item.index is None}
        if not all(reason.startswith(_WITHDRAWN_REASON_PREFIX) for reason in unlogged.values()):
            self.metrics.error_count += 1
            logger.error("window %s is not fully logged", day.window, extra={"queries": unlogged})
        elif len(unlogged) == len(report.releases):
            self._withdrawn_windows.add(day.window)
            logger.info("window %s is withdrawn, and will not be released", day.window)
        else:
            self.metrics.logged_day_count += 1
            logger.info("window %s is logged", day.window, extra={"withdrawn_queries": list(unlogged)})

    def _list_windows(self, send_time_seconds: int, day_count: int) -> list[datetime.date]:
        """Return the last `day_count` windows that are due at `send_time_seconds`, newest first."""
        newest_window = convert_to_date(send_time_seconds - self._send_offset_seconds - SECONDS_PER_DAY)
        return [newest_window - datetime.timedelta(days=age) for age in range(day_count)]

    def _find_send_time(self, earliest_seconds: float) -> int:
        """Return the first send time after `earliest_seconds`."""
        interval_seconds = self._config.retry_interval_seconds
        interval_count = int((earliest_seconds - self._send_offset_seconds) // interval_seconds) + 1
        return self._send_offset_seconds + interval_count * interval_seconds

    async def _sleep_until(self, time_seconds: float) -> None:
        """Follow the wall clock. Return early only if it jumps back by more than an interval."""
        while (remaining_seconds := time_seconds - self._get_time_seconds()) > 0:
            if remaining_seconds > 2 * self._config.retry_interval_seconds:
                return
            await asyncio.sleep(min(max(remaining_seconds, 0.001), _CLOCK_POLL_INTERVAL_SECONDS))
