"""Releases each completed day at a fixed time, so that the send time does not reveal the table's size.

Totals are computed half a retry interval before a send time, and held in memory until then. The scheduler
keeps no state: the gate's ledger says which days are released.
"""

import asyncio
import datetime
import logging
from collections.abc import Callable
from dataclasses import dataclass

import pyarrow as pa
from pyarrow.fs import FileType

from egressgate.errors import EgressGateError, InputError
from egressgate.ledger.period import SECONDS_PER_DAY, convert_to_date
from egressgate.ledger.site_ledger import SiteLedger
from egressgate.releaser.client import ReleaseClient
from egressgate.releaser.config import ScheduleConfig
from egressgate.releaser.estimates import advance_ledger, estimate_charges
from egressgate.releaser.files import FileListing, list_outcome_files
from egressgate.releaser.locations import resolve_location
from egressgate.releaser.marker import MARKER_FILE_NAME, MAX_MARKER_SIZE_BYTES, Marker, parse_marker
from egressgate.releaser.results import Totals
from egressgate.releaser.totals import compute_totals_in_thread

_CLOCK_POLL_INTERVAL_SECONDS = 1.0

logger = logging.getLogger(__name__)


@dataclass(frozen=True)
class _PreparedDay:
    window: datetime.date
    encoded_plan: bytes
    base_version: int | None
    totals: Totals


class Scheduler:
    def __init__(
        self,
        config: ScheduleConfig,
        create_client: Callable[[], ReleaseClient],
        get_time_seconds: Callable[[], float],
    ) -> None:
        """`create_client` is called for each attempt, which thus uses the newest certificate."""
        self._config = config
        self._create_client = create_client
        self._get_time_seconds = get_time_seconds
        self._filesystem, self._root = resolve_location(config.directory or config.uri or "")
        time = config.send_time
        self._send_offset_seconds = 3600 * time.hour + 60 * time.minute + time.second
        self.metrics = dict.fromkeys(
            (
                "releaser_attempts_total",
                "releaser_days_logged_total",
                "releaser_errors_total",
                "releaser_warnings_total",
            ),
            0,
        )

    async def run(self) -> None:
        """Run until cancelled. An error costs one attempt."""
        lead_seconds = self._config.retry_interval_seconds / 2
        while True:
            send_time_seconds = self._find_send_time(self._get_time_seconds() + lead_seconds)
            await self._sleep_until(send_time_seconds - lead_seconds)
            if abs(send_time_seconds - lead_seconds - self._get_time_seconds()) > lead_seconds:
                continue  # The clock jumped.
            try:
                async with self._create_client() as client:
                    await self._release_due_days(client, send_time_seconds)
            except EgressGateError as error:
                self._report_error("the attempt failed", error)
            self.metrics["releaser_attempts_total"] += 1

    async def _release_due_days(self, client: ReleaseClient, send_time_seconds: int) -> None:
        ledger = await client.fetch_ledger()
        ledger_time_seconds = max(ledger.time, send_time_seconds)
        ledger = advance_ledger(ledger, ledger_time_seconds)
        newest_window = convert_to_date(send_time_seconds - self._send_offset_seconds - SECONDS_PER_DAY)
        days = []
        for age_days in reversed(range(self._config.catch_up_days)):
            window = newest_window - datetime.timedelta(days=age_days)
            try:
                if day := await self._prepare_day(ledger, window, ledger_time_seconds):
                    days.append(day)
            except EgressGateError as error:
                self._report_error(f"window {window} cannot be read", error)
        if days:
            # If reading took too long, this is a later send time, never the moment at which reading ended.
            await self._sleep_until(self._find_send_time(self._get_time_seconds()))
        for day in days:
            try:
                await self._submit_day(client, day)
            except EgressGateError as error:
                self._report_error(f"window {day.window} was not released", error)

    async def _prepare_day(
        self, ledger: SiteLedger, window: datetime.date, time_seconds: int
    ) -> _PreparedDay | None:
        """Return the day's totals, unless it is released, incomplete or certain to be refused."""
        # One release settles a day. Otherwise a new plan would spend its new queries on every earlier day.
        if any(ledger.is_released(window, query) for query in ledger.query_bits):
            return None
        if (completed_day := await asyncio.to_thread(self._list_completed_day, window)) is None:
            return None
        schedule = ledger.get_schedule()
        estimates = estimate_charges(ledger, schedule.plan.queries if schedule else (), window, time_seconds)
        if ledger.plan is None or all(estimate.status == "refused" for estimate in estimates):
            reason = estimates[0].reason if estimates else "the owner has not set both a budget and a plan"
            logger.warning("window %s waits: %s", window, reason)
            return None
        marker, files = completed_day
        totals = await compute_totals_in_thread(ledger.plan, files)
        return _PreparedDay(window, ledger.plan, marker.base_version, totals)

    def _list_completed_day(self, window: datetime.date) -> tuple[Marker, FileListing] | None:
        directory = f"{self._root.rstrip('/')}/{window}"
        try:
            if self._filesystem.get_file_info(self._root).type != FileType.Directory:
                raise InputError(f"{self._root} is not a directory")
            if self._filesystem.get_file_info(f"{directory}/{MARKER_FILE_NAME}").type != FileType.File:
                return None
            with self._filesystem.open_input_stream(f"{directory}/{MARKER_FILE_NAME}") as stream:
                marker = parse_marker(stream.read(MAX_MARKER_SIZE_BYTES))
            return marker, list_outcome_files(self._filesystem, directory)
        except (OSError, pa.ArrowException) as error:
            raise InputError(str(error)) from None

    async def _submit_day(self, client: ReleaseClient, day: _PreparedDay) -> None:
        for warning in day.totals.diagnostics.list_warnings():
            self.metrics["releaser_warnings_total"] += 1
            logger.error("window %s: %s", day.window, warning)
        # The gate delivers whatever it logged, with or without a client.
        report = await client.submit_totals(
            day.encoded_plan,
            day.totals.payloads,
            day.window,
            base_version=day.base_version,
            wait_for="logged",
        )
        unlogged = {item.query: item.reason or item.status for item in report.releases if item.index is None}
        if unlogged:
            self.metrics["releaser_errors_total"] += 1
            logger.error("window %s is not fully logged", day.window, extra={"queries": unlogged})
        else:
            self.metrics["releaser_days_logged_total"] += 1
            logger.info("window %s is logged", day.window)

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

    def _report_error(self, context: str, error: EgressGateError) -> None:
        self.metrics["releaser_errors_total"] += 1
        logger.error("%s: %s", context, error)
