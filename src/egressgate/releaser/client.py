"""The Python API of `egressgate release`."""

import asyncio
import contextlib
import dataclasses
import datetime
from collections.abc import Collection
from os import PathLike

import msgspec

from egressgate.api.commands import GET_CLOCK
from egressgate.api.gate import (
    ReleaseRequest,
)
from egressgate.api.log import Empty
from egressgate.api.policy_version import pin_policy
from egressgate.api.recovery import READ_PENDING_RESTORE, RESTORED_REASON
from egressgate.errors import (
    ConflictError,
    EgressGateError,
    InputError,
    UnavailableError,
)
from egressgate.ledger.cadence import list_due_names
from egressgate.ledger.period import convert_to_date
from egressgate.ledger.site_ledger import SiteLedger
from egressgate.node.event_loop import run_event_loop
from egressgate.privacy.plan import decode_plan
from egressgate.releaser.reports import DryRunReport, ReleaseReport
from egressgate.releaser.results import Diagnostics, ReadTotals
from egressgate.releaser.sending.due_queries import encode_due_plan, list_cadence_warnings
from egressgate.releaser.sending.estimates import estimate_charges
from egressgate.releaser.sending.gate_connection import DEFAULT_TIMEOUT_SECONDS, require_plan
from egressgate.releaser.sending.manual_days import (
    get_manual_days_file,
    record_first_release,
    record_manual_attempt,
)
from egressgate.releaser.sending.schedule_warnings import list_schedule_warnings
from egressgate.releaser.sending.submission import (
    TotalsSubmitter,
    WaitFor,
    build_request,
    check_window,
    resolve_timeout,
)
from egressgate.releaser.sources.files import FileListing, Outcomes, find_outcome_files
from egressgate.releaser.stores.client_calls import ClientCalls
from egressgate.releaser.stores.marker import check_base_version
from egressgate.releaser.stores.store import FileEntry
from egressgate.releaser.totals import compute_totals_in_thread

__all__ = ["ReleaseClient", "WaitFor", "release_outcomes"]

_MAX_PLAN_ATTEMPT_COUNT = 3


class ReleaseClient(TotalsSubmitter):
    """A site's connection to its gate. Inside `async with`, it stays open between runs.

    `timeout_seconds` bounds the time spent waiting for the gate, and excludes the time spent reading files.
    Where it defaults to None, a release waits for 60 s after its payload files have last advanced.
    Every method is safe to repeat: a key that has a release returns the original.
    """

    async def announce_release(
        self,
        encoded_plan: bytes,
        window: datetime.date,
        *,
        query_names: Collection[str] = (),
        min_value_count: int = 0,
        timeout_seconds: float = DEFAULT_TIMEOUT_SECONDS,
    ) -> None:
        """Do nothing. It remains for programs of 0.6.0, whose gate drew noise before the totals arrived."""

    async def release(
        self,
        outcomes: Outcomes,
        window: datetime.date,
        *,
        query_names: Collection[str] = (),
        base_version: int | None = None,
        allow_partial: bool = False,
        allow_unsealed: bool = False,
        wait_for: WaitFor = "delivered",
        timeout_seconds: float | None = None,
    ) -> ReleaseReport:
        """Release the named queries (default: all that are due) over files, directories or a table.

        `base_version` defaults to that of the files' completion marker. `allow_partial` permits a subset of
        the files that it lists, and `allow_unsealed` a directory whose files no marker lists.
        A directory of days stands for that of `window`.
        Raises InputError for bad input, and UnavailableError if the gate does not return its plan in time.
        Once the totals are submitted, refusals and timeouts are statuses in the report.
        """
        query_names = tuple(query_names)  # An exhausted iterator would select every query.
        check_base_version(base_version)
        try:
            files = await self._find_files(
                outcomes, window, allow_partial, allow_unsealed, calls := ClientCalls()
            )
            return await self._release_files(
                files, calls, window, query_names, base_version, wait_for, timeout_seconds
            )
        except InputError as error:
            # A repeat needs no files, because the gate returns each original without its totals.
            check_window(window)
            call_timeout_seconds = resolve_timeout(timeout_seconds)
            try:
                ledger = await self.fetch_ledger(call_timeout_seconds)
                encoded_plan = require_plan(ledger.plan)
                names = query_names or list_due_names(decode_plan(encoded_plan), window)
                released_names = set(names) & await self.fetch_released_queries(
                    ledger, window, call_timeout_seconds
                )
            except EgressGateError:
                raise error from None
            if not names:
                return ReleaseReport(site=self.config.site, window=window, releases=[])
            if not released_names.issuperset(names):
                raise
            warning = f"these are the original releases, and the files are now refused: {error}"
        totals, attempt_id = dict.fromkeys(names, b""), self.create_attempt_id()
        request = build_request(encoded_plan, totals, window, base_version, wait_for, attempt_id)
        deadline = asyncio.get_running_loop().time() + call_timeout_seconds
        report = await self._submit_request(request, totals, encoded_plan, deadline, timeout_seconds is None)
        return msgspec.structs.replace(report, warnings=[warning])

    async def _find_files(
        self,
        outcomes: Outcomes,
        window: datetime.date,
        allow_partial: bool,
        allow_unsealed: bool,
        calls: ClientCalls,
    ) -> FileListing:
        check_window(window)
        files = await calls.close_if_cancelled(
            asyncio.to_thread(find_outcome_files, outcomes, calls, window=window, allow_partial=allow_partial)
        )
        if not allow_unsealed:
            schedule = self.config.schedule
            files.refuse_unsealed_directories(schedule is not None and schedule.completion == "success-file")
        return files

    async def _release_files(
        self,
        files: FileListing,
        calls: ClientCalls,
        window: datetime.date,
        query_names: Collection[str],
        base_version: int | None,
        wait_for: WaitFor,
        timeout_seconds: float | None,
    ) -> ReleaseReport:
        loop = asyncio.get_running_loop()
        base_version = files.choose_base_version(base_version)
        attempt_id = self.create_attempt_id()
        deadline, extends_deadline = loop.time() + resolve_timeout(timeout_seconds), timeout_seconds is None
        for _ in range(_MAX_PLAN_ATTEMPT_COUNT):
            encoded_plan = await self.fetch_plan(deadline - loop.time())
            # The gate returns the original of a query that the plan has dropped since, and needs no totals.
            dropped = await self._fetch_dropped_queries(encoded_plan, window, query_names, deadline)
            planned_names = [name for name in query_names if name not in dropped]
            if dropped and not planned_names:
                request = build_request(encoded_plan, dropped, window, base_version, wait_for, attempt_id)
                return await self._submit_request(request, dropped, encoded_plan, deadline, extends_deadline)
            warnings = list_cadence_warnings(encoded_plan, window, (file.table for file in files))
            if (due_plan := encode_due_plan(encoded_plan, window, planned_names)) is None:
                return ReleaseReport(site=self.config.site, window=window, releases=[], warnings=warnings)
            policy_scope: contextlib.AbstractContextManager[None] = contextlib.nullcontext()
            ledger = None
            if self._read_options.unit_register or self.config.schedule:
                ledger = await self.fetch_ledger(deadline - loop.time())
                if self._read_options.unit_register:  # The owner may pause, remove a unit and resume.
                    policy_scope = pin_policy(ledger)
            remaining_seconds = deadline - loop.time()
            options = dataclasses.replace(self._read_options, streams_summed_totals=True)
            totals = await calls.close_if_cancelled(
                compute_totals_in_thread(
                    due_plan,
                    files,
                    planned_names,
                    options=options,
                    approved_plan=encoded_plan,
                    is_replay_enabled=self.is_replay_enabled,
                )
            )
            payloads = {**totals.payloads, **dropped}
            request = build_request(encoded_plan, payloads, window, base_version, wait_for, attempt_id)
            request = self._add_readings(request, totals.readings)
            if ledger is not None:
                await self._record_files(ledger, request, files.entries)
            deadline = loop.time() + remaining_seconds
            try:
                with policy_scope:
                    report = await self._submit_request(
                        request, payloads, encoded_plan, deadline, extends_deadline
                    )
            except ConflictError:
                continue  # The owner changed the plan or the pinned policy while the files were read.
            await self._record_first_release(report, attempt_id)
            diagnostics = totals.diagnostics
            return msgspec.structs.replace(
                report,
                warnings=report.warnings + files.warnings + warnings + diagnostics.list_warnings(),
                diagnostics=diagnostics,
            )
        raise UnavailableError(f"the plan or policy changed {_MAX_PLAN_ATTEMPT_COUNT} times during the run")

    async def _record_files(
        self, ledger: SiteLedger, request: ReleaseRequest, entries: list[FileEntry]
    ) -> None:
        """Record `entries` for the scheduler, unless `ledger` already has a release of the window."""
        schedule, window = self.config.schedule, request.window
        if schedule is not None and window.toordinal() not in ledger.released_queries:
            path, today = get_manual_days_file(self.config), convert_to_date(ledger.time)
            await asyncio.to_thread(
                record_manual_attempt, path, schedule, window, request.attempt_id, entries, today
            )

    async def _record_first_release(self, report: ReleaseReport, attempt_id: bytes) -> None:
        releases = [
            (each.index, each.payload_sha256)
            for each in report.releases
            if each.index is not None and each.payload_sha256 is not None and not each.duplicate
        ]
        if self.config.schedule is not None and releases:
            path = get_manual_days_file(self.config)
            await asyncio.to_thread(record_first_release, path, report.window, attempt_id, min(releases))

    async def dry_run(
        self,
        outcomes: Outcomes,
        window: datetime.date,
        *,
        query_names: Collection[str] = (),
        base_version: int | None = None,
        allow_partial: bool = False,
        allow_unsealed: bool = False,
        timeout_seconds: float = DEFAULT_TIMEOUT_SECONDS,
    ) -> DryRunReport:
        """Read the outcomes and report skipped rows and cost. The totals are discarded, not sent."""
        check_base_version(base_version)
        files = await self._find_files(
            outcomes, window, allow_partial, allow_unsealed, calls := ClientCalls()
        )
        files.choose_base_version(base_version)
        ledger = await self.fetch_ledger(timeout_seconds)
        if ledger.plan is None:
            await self.fetch_plan(timeout_seconds)  # Only this request waits for a new or emptied gate.
            ledger = await self.fetch_ledger(timeout_seconds)
        time_seconds = (await self._get_gate().call(GET_CLOCK, Empty(), timeout_seconds)).time
        time_seconds = max(ledger.time, time_seconds)
        ledger = ledger.advance_time(time_seconds)
        encoded_plan = require_plan(ledger.plan)
        query_names, totals = tuple(query_names), ReadTotals({}, Diagnostics(0, 0, 0, {}))
        if (due_plan := encode_due_plan(encoded_plan, window, query_names)) is not None:
            totals = await calls.close_if_cancelled(
                compute_totals_in_thread(
                    due_plan, files, query_names, options=self._read_options, approved_plan=encoded_plan
                )
            )
        queries = map(decode_plan(encoded_plan).get_query, totals.payloads)
        refusals = await self.fetch_withdrawn_queries(window, totals.payloads, timeout_seconds)
        if (await self._get_gate().call(READ_PENDING_RESTORE, Empty(), timeout_seconds)).restore_id:
            refusals = dict.fromkeys(totals.payloads, RESTORED_REASON) | refusals
        released_names = await self.fetch_released_queries(ledger, window, timeout_seconds)
        estimates = estimate_charges(ledger, queries, window, time_seconds, refusals, released_names)
        warnings = list_cadence_warnings(encoded_plan, window, (file.table for file in files))
        if due_plan is not None and not files.has_only_named_files:
            warnings += await calls.close_if_cancelled(
                asyncio.to_thread(list_schedule_warnings, self.config, files, encoded_plan, due_plan)
            )
        return DryRunReport(
            site=self.config.site,
            window=window,
            estimates=estimates,
            rho=sum(estimate.rho or 0 for estimate in estimates),
            rho_remaining=ledger.period.rho_cap - ledger.period.rho_spent if ledger.period else 0,
            warnings=files.warnings + warnings + totals.diagnostics.list_warnings(),
            diagnostics=totals.diagnostics,
        )

    async def _fetch_dropped_queries(
        self, encoded_plan: bytes, window: datetime.date, query_names: Collection[str], deadline: float
    ) -> dict[str, bytes]:
        """Return an empty total for each of `query_names` that is released, but not due under this plan."""
        due_names = list_due_names(decode_plan(encoded_plan), window)
        if not (names := [name for name in query_names if name not in due_names]):
            return {}
        loop = asyncio.get_running_loop()
        ledger = await self.fetch_ledger(deadline - loop.time())
        released_names = await self.fetch_released_queries(ledger, window, deadline - loop.time())
        return {name: b"" for name in names if name in released_names}


def release_outcomes(
    config_file: str | PathLike[str],
    outcomes: Outcomes,
    window: datetime.date,
    *,
    query_names: Collection[str] = (),
    base_version: int | None = None,
    allow_partial: bool = False,
    allow_unsealed: bool = False,
    timeout_seconds: float | None = None,
) -> ReleaseReport:
    """Run `ReleaseClient.release` once, from code that has no event loop."""

    async def run_release() -> ReleaseReport:
        async with ReleaseClient.from_config_file(config_file) as client:
            return await client.release(
                outcomes,
                window,
                query_names=query_names,
                base_version=base_version,
                allow_partial=allow_partial,
                allow_unsealed=allow_unsealed,
                timeout_seconds=timeout_seconds,
            )

    return run_event_loop(run_release())
