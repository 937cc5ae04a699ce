"""Releases each completed day at a fixed time, so that no row decides whether or when a release leaves.

Reading starts one lead time, half a retry interval, before a send time. Large totals go to the gate at a
fixed time before it, and the others wait in memory. A row that cannot be used is skipped and counted. A day
is held back if it lacks a manifest or differs from it, if a file is malformed, or if its files change before
the send time. The gate's ledger says which days are released.
"""

import asyncio
import datetime
import logging
from collections import Counter
from collections.abc import AsyncIterator, Callable
from contextlib import asynccontextmanager, closing, suppress
from dataclasses import dataclass, replace
from pathlib import Path

from egressgate.api.path_check import PATH_CHECK_LEADS_SECONDS
from egressgate.api.policy_version import pin_policy
from egressgate.api.withdrawals import CADENCE_REASON_PREFIX, WITHDRAWN_REASON_PREFIX
from egressgate.authorization.vouching import VOUCHER_LIFETIME_SECONDS
from egressgate.errors import ConflictError, EgressGateError, InputError
from egressgate.ledger.cadence import is_due
from egressgate.ledger.canonical import compute_digest
from egressgate.ledger.period import SECONDS_PER_DAY, convert_to_date
from egressgate.ledger.site_ledger import SiteLedger
from egressgate.node.waiting import open_task_scope
from egressgate.privacy.plan import Query, decode_plan
from egressgate.releaser.client import ReleaseClient
from egressgate.releaser.config import ScheduleConfig
from egressgate.releaser.export_settings import refuse_exported_files
from egressgate.releaser.options import DEFAULT_READ_OPTIONS, MIN_MEMORY_LIMIT_MIB, ReadOptions
from egressgate.releaser.register import is_current_entry, list_register_entries
from egressgate.releaser.results import Diagnostics, ReadTotals
from egressgate.releaser.scheduling.catch_up import displaces_own_day
from egressgate.releaser.scheduling.past_days import (
    PastDayMonitor,
    has_no_due_query,
    has_release,
    is_settled,
    is_withdrawn,
    list_monitored_windows,
)
from egressgate.releaser.scheduling.schedule_metrics import DayState, ScheduleMetrics, count_skips
from egressgate.releaser.scheduling.sent_days import SentDays
from egressgate.releaser.sending.due_queries import encode_due_plan, list_cadence_warnings, list_unread_tables
from egressgate.releaser.sending.estimates import estimate_charges
from egressgate.releaser.sending.manual_days import ManualAttempt
from egressgate.releaser.sending.totals_sender import needs_chunks
from egressgate.releaser.sources.day_directories import DayDirectories, DayVersions
from egressgate.releaser.sources.file_names import redact_partition_values
from egressgate.releaser.stores.marker import MARKER_FILE_NAME, Marker
from egressgate.releaser.stores.store import FileEntry
from egressgate.releaser.stores.table_paths import find_table_name
from egressgate.releaser.totals import compute_totals_in_thread
from egressgate.transport.timing import PREPARATION_LEAD_SECONDS

_FINAL_POLICY_LEAD_SECONDS = VOUCHER_LIFETIME_SECONDS / 2
_FINAL_LISTING_LEAD_SECONDS = 5.0
_CLOCK_POLL_INTERVAL_SECONDS = 1.0
_CHECK_INTERVAL_SECONDS = 10.0
_HELD_TOTALS_DIVISOR = 8  # An attempt reads no further day once its totals exceed this part of the memory.
_FINAL_REASON_PREFIXES = (WITHDRAWN_REASON_PREFIX, CADENCE_REASON_PREFIX)


logger = logging.getLogger(__name__)


@dataclass(frozen=True)
class _PreparedDay:
    window: datetime.date
    encoded_plan: bytes
    marker: Marker
    base_version: int | None  # A marker in a subdirectory can state it.
    file_versions: DayVersions  # Without the files that a manifest leaves out.
    reading: ManualAttempt
    register_entries: list[FileEntry]
    listing_seconds: float
    read_seconds: float  # Including the listing.
    totals: ReadTotals


def _count_held_mib(days: list[_PreparedDay]) -> int:
    """The plan fixes the size of totals, so no row affects it."""
    return sum(len(payload) for day in days for payload in day.totals.payloads.values()) >> 20


class Scheduler:
    def __init__(
        self,
        config: ScheduleConfig,
        create_client: Callable[[], ReleaseClient],
        get_time_seconds: Callable[[], float],
        read_options: ReadOptions = DEFAULT_READ_OPTIONS,
        sent_days_file: Path | None = None,
        manual_days_file: Path | None = None,
    ) -> None:
        """`create_client` is called for each attempt, which thus uses the newest certificate."""
        self._config = config
        self._create_client = create_client
        self._get_time_seconds = get_time_seconds
        self._read_options = replace(
            read_options,
            is_unattended=True,
            has_distinct_rows=config.equal_rows == "never",
            has_valid_rows=config.ambiguous_rows == "never",
            has_ambiguous_rows=config.ambiguous_rows == "skip",
        )
        self._directories = DayDirectories(config.get_location(), read_options.summed_table_names)
        self._sent_days = SentDays(sent_days_file)
        time = config.send_time
        self._send_offset_seconds = 3600 * time.hour + 60 * time.minute + time.second
        self._lead_seconds = config.retry_interval_seconds / 2
        self._is_check_requested = asyncio.Event()
        # Both hold only windows that are still due.
        self._withdrawn_windows: set[datetime.date] = set()  # Under `_encoded_plan`.
        self._cadence_checked_windows: set[datetime.date] = set()
        self._encoded_plan: bytes | None = None
        self._reported_diagnostics: dict[datetime.date, Diagnostics] = {}
        self.metrics = ScheduleMetrics(config.retry_interval_seconds, self._lead_seconds)
        self._past_days = PastDayMonitor(self._directories, self._sent_days, self.metrics, manual_days_file)

    async def run(self) -> None:
        """Run until cancelled. An error costs one attempt."""
        self.request_check()
        with closing(self._directories):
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
                    monitored_windows = list_monitored_windows(ledger, windows)
                    sent_windows = [window for window in monitored_windows if is_settled(ledger, window)]
                    await asyncio.to_thread(self._sent_days.retain_days, monitored_windows, sent_windows)
                    await self._release_due_days(client, ledger, send_time_seconds)
                    await self._past_days.report_changed_days(
                        client, ledger, sent_windows, windows, self._get_time_seconds()
                    )
                    await self._past_days.report_expired_days(client, ledger, windows)
                    await self._past_days.report_partial_days(client, ledger, windows)

    async def _release_due_days(
        self, client: ReleaseClient, ledger: SiteLedger, send_time_seconds: int
    ) -> None:
        has_started_day = asyncio.Event()
        checker = asyncio.create_task(self._check_paths_forever(client, has_started_day, send_time_seconds))
        try:
            ledger, days = await self._read_until_send_time(
                client, ledger, has_started_day, send_time_seconds
            )
        finally:
            checker.cancel()
        committed_days = []
        for index, day in enumerate(days):
            with self.metrics.report_errors(f"window {day.window} was not released"), pin_policy(ledger):
                try:
                    if await self._submit_day(client, day):
                        committed_days.append(day)
                except ConflictError as error:
                    self.metrics.day_counts["waiting"] += len(days) - index
                    logger.warning("windows from %s on wait for the next attempt: %s", day.window, error)
                    break
        for day in committed_days:
            await asyncio.to_thread(self._sent_days.record_day, day.window, day.reading.file_versions)

    async def _check_paths_forever(
        self, client: ReleaseClient, has_started_day: asyncio.Event, send_time_seconds: int
    ) -> None:
        """If reading overruns, each later send time gets the same checks."""
        await has_started_day.wait()
        while True:
            await self._request_path_checks(client, send_time_seconds)
            if not await self._sleep_until(send_time_seconds + self._lead_seconds):
                return
            send_time_seconds = self._find_send_time(max(send_time_seconds, self._get_time_seconds()))

    async def _request_path_checks(self, client: ReleaseClient, send_time_seconds: int) -> None:
        """The vendor sees each check, so one whose time has passed is omitted."""
        for lead_seconds in PATH_CHECK_LEADS_SECONDS:
            time_seconds = send_time_seconds - lead_seconds
            if self._get_time_seconds() <= time_seconds and await self._sleep_until(time_seconds):
                is_last = lead_seconds < VOUCHER_LIFETIME_SECONDS
                await client.request_path_check(
                    lead_seconds if is_last else lead_seconds / 2, confirms_roster=is_last
                )

    async def _read_until_send_time(
        self,
        client: ReleaseClient,
        ledger: SiteLedger,
        has_started_day: asyncio.Event,
        send_time_seconds: int,
    ) -> tuple[SiteLedger, list[_PreparedDay]]:
        self.metrics.start_reading()
        try:
            days = await self._prepare_days(client, ledger, send_time_seconds, has_started_day)
        finally:
            read_seconds = self.metrics.finish_reading()
        if not days:
            return ledger, []
        self.metrics.read_seconds = read_seconds
        if read_seconds > self._lead_seconds / 2:
            logger.warning(
                "reading took more than half of the lead time of %g s, after which the send time would move; "
                "raise retry_interval_seconds",
                self._lead_seconds,
            )
        upload_lead_seconds = 0.0
        if any(needs_chunks(day.totals.payloads) for day in days):
            upload_lead_seconds = min(PREPARATION_LEAD_SECONDS, self._lead_seconds / 3)
        next_time_seconds = self._find_send_time(self._get_time_seconds() + upload_lead_seconds)
        send_time_seconds = max(send_time_seconds, next_time_seconds)  # The clock may have stepped back.
        with open_task_scope() as spawn:
            if upload_lead_seconds:
                spawn(self._upload_days_forever(client, days, send_time_seconds, upload_lead_seconds))
            return await self._wait_for_send_time(
                client, ledger, days, send_time_seconds, upload_lead_seconds
            )

    async def _upload_days_forever(
        self, client: ReleaseClient, days: list[_PreparedDay], send_time_seconds: int, lead_seconds: float
    ) -> None:
        """Start `lead_seconds` before each send time. The vendor sees the roster's proof at that time.

        The days share that proof. In turn, each would show the duration of the previous day's upload.
        """

        async def upload_day(day: _PreparedDay, seconds: float) -> None:
            try:
                await client.prepare_totals(day.encoded_plan, day.totals.payloads, day.window, seconds)
            except EgressGateError as error:
                logger.info("the totals of window %s follow at the send time: %s", day.window, error)

        while await self._sleep_until(send_time_seconds - lead_seconds):
            if 0 < (seconds := send_time_seconds - self._get_time_seconds()) <= lead_seconds:
                await asyncio.gather(*(upload_day(day, seconds) for day in days))
            send_time_seconds = self._find_send_time(self._get_time_seconds() + lead_seconds)

    async def _wait_for_send_time(
        self,
        client: ReleaseClient,
        ledger: SiteLedger,
        days: list[_PreparedDay],
        send_time_seconds: int,
        upload_lead_seconds: float,
    ) -> tuple[SiteLedger, list[_PreparedDay]]:
        """Return, at a send time, the last ledger and the days whose files are still those that were read.

        After slow reading or listing, that is a later send time, never the moment at which either ended.
        Whatever depends on the rows, logging included, comes before it. `days` is updated in place.
        """
        listing_lead_seconds = min(_FINAL_LISTING_LEAD_SECONDS, self._lead_seconds / 4)
        policy_lead_seconds = min(_FINAL_POLICY_LEAD_SECONDS, listing_lead_seconds / 2)
        listing_seconds = sum(day.listing_seconds for day in days)
        while True:
            listing_time_seconds = send_time_seconds - listing_lead_seconds - 2 * listing_seconds
            refresh_lead_seconds = listing_lead_seconds + 2 * sum(day.read_seconds for day in days)
            refresh_deadline_seconds = min(listing_time_seconds, send_time_seconds - upload_lead_seconds)
            await self._sleep_until(refresh_deadline_seconds - refresh_lead_seconds)
            await self._refresh_days(client, ledger, days, refresh_deadline_seconds)
            await self._sleep_until(listing_time_seconds)
            start_seconds = asyncio.get_running_loop().time()
            days[:] = [day for day in days if await self._is_unchanged(client, ledger, day)]
            if not days:
                return ledger, []
            listing_seconds = asyncio.get_running_loop().time() - start_seconds
            is_on_time = self._get_time_seconds() < send_time_seconds - policy_lead_seconds
            await self._sleep_until(send_time_seconds - policy_lead_seconds)
            previous_sequence, ledger = ledger.next_sequence, await client.fetch_ledger()
            if ledger.is_paused:
                self.metrics.day_counts["waiting"] += len(days)
                logger.warning("the owner paused releases, so the totals that were read are dropped")
                return ledger, []
            days[:] = [day for day in days if not is_settled(ledger, day.window)]
            # An owner can pause, delete files or units and resume, so both are checked after any command.
            if ledger.next_sequence != previous_sequence:
                await self._reread_days(client, ledger, days, self._has_new_register)
            elif is_on_time or self._get_time_seconds() < send_time_seconds:
                return ledger, days if await self._sleep_until(send_time_seconds) else []
            send_time_seconds = self._find_send_time(self._get_time_seconds() + listing_seconds)

    async def _refresh_days(
        self, client: ReleaseClient, ledger: SiteLedger, days: list[_PreparedDay], deadline_seconds: float
    ) -> None:
        """Apply the changes that are routine, and that must therefore not move the send time."""

        def is_outdated(day: _PreparedDay) -> bool:
            versions = self._directories.list_versions(day.window, day.marker)
            if versions.without_change_times != day.file_versions.without_change_times:
                return False  # The last listing holds the day back.
            # A new mode, owner or link looks like a rewrite that keeps the size and the modification time.
            try:
                return versions != day.file_versions or self._has_new_register(day)
            except InputError as error:  # Its directory can hold the temporary file of an update.
                if not all(map(is_current_entry, day.register_entries)):
                    raise
                logger.warning("window %s keeps the register that was read: %s", day.window, error)
                return False

        if (timeout_seconds := deadline_seconds - self._get_time_seconds()) > 0:
            with suppress(TimeoutError):
                async with asyncio.timeout(timeout_seconds):
                    await self._reread_days(client, ledger, days, is_outdated)

    def _has_new_register(self, day: _PreparedDay) -> bool:
        return list_register_entries(self._read_options.unit_register) != day.register_entries

    async def _reread_days(
        self,
        client: ReleaseClient,
        ledger: SiteLedger,
        days: list[_PreparedDay],
        is_outdated: Callable[[_PreparedDay], bool],
    ) -> None:
        """Replace each outdated item of `days`, and remove each that can no longer be read."""
        for day in list(days):
            async with self._hold_back_on_error(client, ledger, day.window):
                if await asyncio.to_thread(is_outdated, day):
                    days[days.index(day)] = await self._read_day(
                        client, day.window, day.encoded_plan, day.marker, days
                    )
                continue
            days.remove(day)

    @asynccontextmanager
    async def _hold_back_on_error(
        self, client: ReleaseClient, ledger: SiteLedger, window: datetime.date
    ) -> AsyncIterator[None]:
        """An owner who withdraws a day may also delete its files, which is no error."""
        with self.metrics.report_errors(f"window {window} is held back"):
            try:
                yield
            except Exception:
                if not await self._record_withdrawal(client, ledger, window):
                    self.metrics.day_counts["held_back"] += 1
                    raise

    async def _record_withdrawal(
        self, client: ReleaseClient, ledger: SiteLedger, window: datetime.date
    ) -> bool:
        """Return whether the day is withdrawn. Later attempts then skip it."""
        if await is_withdrawn(client, ledger, window):
            self._skip_withdrawn_day(window)
        return window in self._withdrawn_windows

    def _skip_withdrawn_day(self, window: datetime.date) -> None:
        self._withdrawn_windows.add(window)
        logger.info("window %s is withdrawn or belongs to a weekly plan, and will not be released", window)

    async def _is_unchanged(self, client: ReleaseClient, ledger: SiteLedger, day: _PreparedDay) -> bool:
        """List the day again, and hold it back if its marker or any file differs."""
        async with self._hold_back_on_error(client, ledger, day.window):
            marker = await asyncio.to_thread(self._directories.read_marker, day.window)
            versions = await asyncio.to_thread(self._directories.list_versions, day.window, day.marker)
            if (marker, versions) == (day.marker, day.file_versions):
                return True
            raise ConflictError(
                "its files changed after they were read, so the next attempt reads them again; "
                "write the marker after the last file"
            )
        return False

    async def _prepare_days(
        self,
        client: ReleaseClient,
        ledger: SiteLedger,
        send_time_seconds: int,
        has_started_day: asyncio.Event,
    ) -> list[_PreparedDay]:
        """Read the due days, oldest first, and count those that cannot be sent."""
        time_seconds = max(ledger.time, send_time_seconds)
        ledger = ledger.advance_time(time_seconds).copy_state()  # Each prepared day is charged to it.
        windows = self._list_windows(send_time_seconds, self._config.catch_up_days)
        self._withdrawn_windows.intersection_update(windows if ledger.plan == self._encoded_plan else ())
        self._encoded_plan = ledger.plan
        self._cadence_checked_windows.intersection_update(windows)
        for window in self._reported_diagnostics.keys() - windows:
            del self._reported_diagnostics[window]
        days: list[_PreparedDay] = []
        day_counts: Counter[DayState] = Counter()
        for window in sorted(set(windows) - self._withdrawn_windows):
            if await has_release(client, ledger, window):
                continue
            await self._report_weekly_tables(ledger.plan, window)
            if has_no_due_query(ledger, window) or await self._record_withdrawal(client, ledger, window):
                continue
            if _count_held_mib(days) > self._read_options.memory_limit_mib // _HELD_TOTALS_DIVISOR:
                logger.info("windows from %s on follow in the next attempt, to keep memory_limit_mib", window)
                break
            result: _PreparedDay | DayState | None = "held_back"
            with self.metrics.report_errors(f"window {window} is held back"):
                result = await self._prepare_day(
                    client, ledger, window, time_seconds, window == windows[0], has_started_day, days
                )
            if isinstance(result, _PreparedDay):
                days.append(result)
            elif result is not None:
                day_counts[result] += 1
        self.metrics.day_counts = day_counts
        return days

    async def _report_weekly_tables(self, encoded_plan: bytes | None, window: datetime.date) -> None:
        """Warn once if a day's marker lists a table that is read only on Sundays."""
        if window in self._cadence_checked_windows or not (
            encoded_plan and list_unread_tables(encoded_plan, window)
        ):
            return
        with suppress(EgressGateError):  # If a query is due, `_prepare_day` reports it.
            if (marker := await asyncio.to_thread(self._directories.read_marker, window)) is not None:
                self._cadence_checked_windows.add(window)
                tables = (find_table_name(path.rpartition("/")[0], True) for path in marker.list_paths())
                self._report_warnings(window, list_cadence_warnings(encoded_plan, window, tables))

    async def _prepare_day(
        self,
        client: ReleaseClient,
        ledger: SiteLedger,
        window: datetime.date,
        time_seconds: int,
        is_newest: bool,
        has_started_day: asyncio.Event,
        held_days: list[_PreparedDay],
    ) -> _PreparedDay | DayState | None:
        """Return the day's totals, or why it has none. An earlier day without a directory gives None."""
        if (marker := await asyncio.to_thread(self._directories.read_marker, window)) is None:
            is_expected = is_newest or await asyncio.to_thread(self._directories.has_day, window)
            return "incomplete" if is_expected else None
        if marker.parts is None and self._config.completion == "manifest":
            raise InputError(
                f"its {MARKER_FILE_NAME} lists no files, so the day may be incomplete; "
                'run `egressgate outcomes seal` on its directory, or set completion = "success-file" '
                "in [schedule] if the marker always follows the last file"
            )
        schedule = ledger.get_schedule()
        queries = [each for each in schedule.plan.queries if is_due(each.cadence, window)] if schedule else []
        estimates = estimate_charges(ledger, queries, window, time_seconds)
        reasons = {each.query: each.reason for each in estimates if each.status == "refused"}
        if (
            ledger.plan is None
            or len(reasons) == len(queries)
            or (reasons and self._fits_next_period(ledger, queries, window))
        ):
            reason = next(iter(reasons.values()), "the owner has not set both a budget and a plan")
            logger.warning("window %s waits: %s", window, reason)
            return "waiting"
        names = [query.name for query in queries if query.name not in reasons]
        if displaces_own_day(ledger, window, names, time_seconds, self._send_offset_seconds):
            logger.warning(
                "window %s waits: it belongs to an earlier period, and this period's own days need the "
                "budget; `egressgate release` can still send it, at the cost of this period's last day",
                window,
            )
            return "waiting"
        has_started_day.set()
        day = await self._read_day(client, window, ledger.plan, marker, held_days)
        for name in names:
            ledger.charge_admission(window, name, time_seconds)
        return day

    def _fits_next_period(self, ledger: SiteLedger, queries: list[Query], window: datetime.date) -> bool:
        """Return whether the next period admits all `queries` in time. A partial day is never completed."""
        if ledger.period is None:
            return False
        time_seconds = self._find_send_time(ledger.period.end)
        ledger, names = ledger.advance_time(time_seconds), [query.name for query in queries]
        return (
            window in self._list_windows(time_seconds, self._config.catch_up_days)
            and all(
                each.status != "refused" for each in estimate_charges(ledger, queries, window, time_seconds)
            )
            and not displaces_own_day(ledger, window, names, time_seconds, self._send_offset_seconds)
        )

    async def _read_day(
        self,
        client: ReleaseClient,
        window: datetime.date,
        encoded_plan: bytes,
        marker: Marker,
        held_days: list[_PreparedDay],
    ) -> _PreparedDay:
        start_seconds = asyncio.get_running_loop().time()
        files, versions, all_versions = await asyncio.to_thread(self._directories.list_files, window, marker)
        listing_seconds = asyncio.get_running_loop().time() - start_seconds
        register_entries = await asyncio.to_thread(list_register_entries, self._read_options.unit_register)
        due_plan = encode_due_plan(encoded_plan, window) or encoded_plan
        base_version, warnings = marker.base_version, list(files.warnings)
        try:
            base_version = files.choose_base_version(base_version)
        except InputError:
            warnings.append(
                "its markers state different base versions, so those of its subdirectories are ignored; "
                "set base_version in the day's own marker"
            )
        queries = decode_plan(due_plan).queries
        await asyncio.to_thread(
            refuse_exported_files, files, decode_plan(encoded_plan), queries, self._read_options, self._config
        )
        limit_mib = max(
            MIN_MEMORY_LIMIT_MIB, self._read_options.memory_limit_mib - _count_held_mib(held_days)
        )
        options = replace(self._read_options, memory_limit_mib=limit_mib)
        totals = await compute_totals_in_thread(
            due_plan,
            files,
            options=options,
            approved_plan=encoded_plan,
            is_replay_enabled=client.is_replay_enabled,
        )
        read_seconds = asyncio.get_running_loop().time() - start_seconds
        self._report_diagnostics(window, totals.diagnostics, warnings)
        # The record precedes the request, which can take effect without a reply, even after later readings.
        reading = ManualAttempt(
            attempt_id=client.create_attempt_id(),
            file_versions=all_versions,
            read_files_sha256=compute_digest(b"".join(sorted(versions.without_change_times))),
        )
        reading = await asyncio.to_thread(self._sent_days.record_reading, window, reading)
        return _PreparedDay(
            window,
            encoded_plan,
            marker,
            base_version,
            versions,
            reading,
            register_entries,
            listing_seconds,
            read_seconds,
            totals,
        )

    def _report_diagnostics(
        self, window: datetime.date, diagnostics: Diagnostics, file_warnings: list[str]
    ) -> None:
        """Log names and causes, and leave the counts to the metrics. A retry does not count a day again."""
        if self._reported_diagnostics.get(window) == diagnostics:
            return
        self._reported_diagnostics[window] = diagnostics
        ignored_files = sorted(set(map(redact_partition_values, diagnostics.ignored_files)))
        logger.info("window %s is read", window, extra={"ignored_files": ignored_files})
        if skip_counts := count_skips(diagnostics):
            self.metrics.skip_counts += skip_counts
            logger.warning("window %s has skipped rows or cells: %s", window, ", ".join(sorted(skip_counts)))
        self._report_warnings(window, file_warnings + diagnostics.list_warnings())

    def _report_warnings(self, window: datetime.date, warnings: list[str]) -> None:
        for warning in warnings:
            self.metrics.warning_count += 1
            logger.error("window %s: %s", window, warning)

    async def _submit_day(self, client: ReleaseClient, day: _PreparedDay) -> bool:
        """Return whether the reply shows that this reading made the day's releases, or may have."""
        client.require_new_windows()  # A manual release can follow the last check of the ledger.
        # The gate delivers whatever it logged, with or without a client.
        report = await client.submit_totals(
            day.encoded_plan,
            day.totals.payloads,
            day.window,
            base_version=day.base_version,
            wait_for="logged",
            attempt_id=day.reading.attempt_id,
            downloads_values=False,
            readings=day.totals.readings,
        )
        duplicate_flags = {item.duplicate for item in report.releases if item.index is not None}
        if len(duplicate_flags) > 1:
            self.metrics.warning_count += 1
            logger.error(
                "window %s: another client released some queries at the send time, perhaps from other files",
                day.window,
            )
        self._report_warnings(report.window, report.warnings)
        unlogged = {item.query: item.reason or item.status for item in report.releases if item.index is None}
        if not all(reason.startswith(_FINAL_REASON_PREFIXES) for reason in unlogged.values()):
            self.metrics.error_count += 1
            logger.error("window %s is not fully logged", day.window, extra={"queries": unlogged})
        elif len(unlogged) == len(report.releases):
            self._skip_withdrawn_day(day.window)
        else:
            self.metrics.logged_day_count += 1
            logger.info("window %s is logged", day.window, extra={"withdrawn_queries": list(unlogged)})
        return duplicate_flags in ({False}, {None})  # After a refill, no later call can tell more.

    def _list_windows(self, send_time_seconds: int, day_count: int) -> list[datetime.date]:
        """Return the last `day_count` windows that are due at `send_time_seconds`, newest first."""
        newest_window = convert_to_date(send_time_seconds - self._send_offset_seconds - SECONDS_PER_DAY)
        return [newest_window - datetime.timedelta(days=age) for age in range(day_count)]

    def _find_send_time(self, earliest_seconds: float) -> int:
        """Return the first send time after `earliest_seconds`."""
        interval_seconds = self._config.retry_interval_seconds
        interval_count = int((earliest_seconds - self._send_offset_seconds) // interval_seconds) + 1
        return self._send_offset_seconds + interval_count * interval_seconds

    async def _sleep_until(self, time_seconds: float) -> bool:
        """Follow the wall clock. Return False, at once, if it steps back by more than an interval."""
        while (remaining_seconds := time_seconds - self._get_time_seconds()) > 0:
            if remaining_seconds > 2 * self._config.retry_interval_seconds:
                return False
            await asyncio.sleep(min(max(remaining_seconds, 0.001), _CLOCK_POLL_INTERVAL_SECONDS))
        return True
