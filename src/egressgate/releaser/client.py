"""The Python API of `egressgate release`."""

import asyncio
import contextlib
import datetime
import functools
import random
from collections.abc import Collection, Iterable, Mapping
from os import PathLike
from pathlib import Path
from typing import Literal, Self

import msgspec

from egressgate.api.commands import GET_CLOCK
from egressgate.api.gate import (
    FIND_RELEASED,
    GET_PLAN,
    GET_POLICY,
    GET_ROSTER,
    RELEASE,
    ReleaseOutcome,
    ReleaseReply,
    ReleaseRequest,
    WindowRequest,
)
from egressgate.api.log import Empty, RosterView
from egressgate.api.path_check import CHECK_PATHS
from egressgate.api.policy_version import PolicyVersionClient, pin_policy
from egressgate.api.recovery import READ_PENDING_RESTORE, RESTORED_REASON
from egressgate.api.withdrawals import GET_WITHDRAWN, WithdrawnRequest
from egressgate.authorization.replica_serials import ReplicaSerials, get_serials_file
from egressgate.authorization.vouching import VouchedGroupClient
from egressgate.errors import (
    AuthorizationError,
    ConflictError,
    EgressGateError,
    InputError,
    RefusedError,
    UnavailableError,
)
from egressgate.ledger.cadence import list_due_names
from egressgate.ledger.canonical import compute_digest
from egressgate.ledger.chain import Trust
from egressgate.ledger.erasure import ERASED_REASON
from egressgate.ledger.period import convert_to_date
from egressgate.ledger.site_ledger import SiteLedger
from egressgate.node.event_loop import run_event_loop
from egressgate.privacy.plan import decode_plan
from egressgate.releaser.config import ReleaserConfig
from egressgate.releaser.export_settings import refuse_exported_files
from egressgate.releaser.packed_totals import QueryTotals
from egressgate.releaser.reports import DECLINED_REASON, DryRunReport, Release, ReleaseReport
from egressgate.releaser.results import Diagnostics, ReadTotals
from egressgate.releaser.schema_checks import (
    check_table_schemas,
    check_vector_types,
)
from egressgate.releaser.sending.due_queries import encode_due_plan, list_cadence_warnings
from egressgate.releaser.sending.estimates import estimate_charges
from egressgate.releaser.sending.file_values import add_file_values
from egressgate.releaser.sending.manual_days import (
    ManualAttempt,
    get_manual_days_file,
    record_first_release,
    record_manual_attempt,
)
from egressgate.releaser.sending.pause_record import get_pause_file, read_pause, store_pause
from egressgate.releaser.sending.roster_confirmation import RosterConfirmation
from egressgate.releaser.sending.totals_sender import TotalsSender, needs_chunks
from egressgate.releaser.sending.verification import verify_reply
from egressgate.releaser.sources.files import FileListing, Outcomes, find_outcome_files
from egressgate.releaser.stores.client_calls import ClientCalls
from egressgate.releaser.stores.marker import check_base_version
from egressgate.releaser.stores.store import FileEntry
from egressgate.releaser.summed_tables import unpack_totals
from egressgate.releaser.totals import compute_totals_in_thread
from egressgate.transport.config import load_config
from egressgate.transport.http_client import CertificateReloadingClient, create_internal_client
from egressgate.transport.interfaces import HttpClient
from egressgate.transport.rpc import call_endpoint
from egressgate.transport.timing import CALL_TIMEOUT_SECONDS, MAX_PREPARATION_LEAD_SECONDS

DEFAULT_TIMEOUT_SECONDS = 60.0
_MAX_PLAN_ATTEMPT_COUNT = 3
_MIN_POLL_INTERVAL_SECONDS = 0.05

WaitFor = Literal["logged", "delivered"]


class ReleaseClient:
    """A site's connection to its gate. Inside `async with`, it stays open between runs.

    `timeout_seconds` bounds the time spent waiting for the gate, and excludes the time spent reading files.
    Every method is safe to repeat: a key that has a release returns the original. Requests go only to
    replicas for which a current majority of the gate vouches.
    """

    def __init__(
        self,
        config: ReleaserConfig,
        *,
        http: HttpClient | None = None,
        trust: Trust | None = None,
        random_source: random.Random | None = None,
    ) -> None:
        """The keyword arguments replace the TLS client, the trust file and the source of attempt IDs.

        Without `http`, entering the client raises InputError unless `replica-serials.json` exists.
        """
        self.config = config
        self._read_options = config.get_read_options()
        self._anchor = (trust or load_config(config.trust_file, Trust)).site
        self._random = random_source or random.SystemRandom()
        self._resources = contextlib.AsyncExitStack()
        self._gate = None if http is None else self._create_gate(PolicyVersionClient(http))

    @classmethod
    def from_config_file(cls, path: str | PathLike[str]) -> Self:
        return cls(load_config(Path(path), ReleaserConfig))

    async def __aenter__(self) -> Self:
        if self._gate is None:
            self._load_serials().require_file()
            pooled = await self._resources.enter_async_context(
                create_internal_client(self.config.tls, ["gate"])
            )
            http, path = CertificateReloadingClient(pooled), get_pause_file(self.config.tls, self._anchor)
            self._gate = self._create_gate(
                PolicyVersionClient(http, read_pause(path), functools.partial(store_pause, path))
            )
            self._resources.push_async_callback(self._gate.cancel_polls)
            self._resources.callback(setattr, self, "_gate", None)
        return self

    async def __aexit__(self, *_: object) -> None:
        await self._resources.aclose()

    def _load_serials(self) -> ReplicaSerials:
        return ReplicaSerials(get_serials_file(self.config.tls), self._anchor.origin)

    def _create_gate(self, http: PolicyVersionClient) -> VouchedGroupClient:
        self._versions = http
        serials = self._load_serials()
        gate = VouchedGroupClient(http, self.config.gate_urls, self._anchor, serials, _fetch_roster_view)
        self._confirmation = RosterConfirmation(gate, self._random)
        self._prepared_senders: dict[datetime.date, TotalsSender] = {}
        return gate

    def _get_gate(self) -> VouchedGroupClient:
        if self._gate is None:
            raise RuntimeError("ReleaseClient must be used inside `async with`")
        return self._gate

    def require_new_windows(self) -> None:
        """Make the gate refuse this connection's further queries for any window that has a release."""
        self._versions.requires_new_window = True

    def create_attempt_id(self) -> bytes:
        return self._random.randbytes(16)

    async def fetch_plan(self, timeout_seconds: float = DEFAULT_TIMEOUT_SECONDS) -> bytes:
        """Return the approved plan in its canonical encoding. Raises RefusedError if there is none."""
        reply = await self._get_gate().call_and_report_serials(GET_PLAN, Empty(), timeout_seconds)
        return _require_plan(reply.plan)

    async def fetch_ledger(self, timeout_seconds: float = DEFAULT_TIMEOUT_SECONDS) -> SiteLedger:
        """Return the gate's committed state. Unlike a release, it comes without a proof."""
        return (await self._get_gate().call_and_report_serials(GET_POLICY, Empty(), timeout_seconds)).ledger

    async def fetch_released_queries(
        self,
        ledger: SiteLedger,
        window: datetime.date,
        timeout_seconds: float = DEFAULT_TIMEOUT_SECONDS,
    ) -> set[str]:
        """Return the queries, of any plan, that `ledger` or a predecessor log has released for `window`."""
        if ledger.chain.roster.generation > 0 and not ledger.remembers_window(window):
            request = WindowRequest(window=window)
            return set((await self._get_gate().call(FIND_RELEASED, request, timeout_seconds)).queries)
        return {name for name in ledger.query_bits if ledger.is_released(window, name)}

    async def fetch_withdrawn_queries(
        self,
        window: datetime.date,
        query_names: Iterable[str],
        timeout_seconds: float = DEFAULT_TIMEOUT_SECONDS,
    ) -> dict[str, str]:
        """Return the reason for each of `query_names` that a withdrawal refuses in `window`."""
        request = WithdrawnRequest(window=window, queries=list(query_names))
        return (await self._get_gate().call(GET_WITHDRAWN, request, timeout_seconds)).refusals

    async def fetch_release_time(
        self, ledger: SiteLedger, window: datetime.date, timeout_seconds: float = DEFAULT_TIMEOUT_SECONDS
    ) -> int:
        """Return the time of a release that `ledger` has for `window`; until it is logged, a later time."""
        name = next(name for name in ledger.query_bits if ledger.is_released(window, name))
        (outcome,) = await self._fetch_originals(
            ledger, window, [name], self.create_attempt_id(), timeout_seconds
        )
        return ledger.time if outcome.entry is None else SiteLedger.decode_entry(outcome.entry).time

    async def is_committed_attempt(
        self,
        ledger: SiteLedger,
        window: datetime.date,
        attempt: ManualAttempt,
        timeout_seconds: float = DEFAULT_TIMEOUT_SECONDS,
    ) -> bool | None:
        """Return whether `attempt` made the first release of `window`, or None until that is logged."""
        names = [name for name in ledger.query_bits if ledger.is_released(window, name)]
        outcomes = await self._fetch_originals(ledger, window, names, attempt.attempt_id, timeout_seconds)
        # A gate that was refilled from its shard has no attempt IDs, and calls every release a duplicate.
        is_committed = {
            each.index: not each.is_duplicate
            or attempt.first_release
            == (each.index, SiteLedger.decode_entry(each.entry or b"").payload_sha256)
            for each in outcomes
            if each.index is not None
        }
        return is_committed[min(is_committed)] if is_committed else None

    async def _fetch_originals(
        self,
        ledger: SiteLedger,
        window: datetime.date,
        query_names: Iterable[str],
        attempt_id: bytes,
        timeout_seconds: float,
    ) -> list[ReleaseOutcome]:
        """The gate returns the originals of `query_names`. It cannot charge for an empty total."""
        totals = dict.fromkeys(query_names, b"")
        request = _build_request(_require_plan(ledger.plan), totals, window, None, "logged", attempt_id)
        request = msgspec.structs.replace(request, wait_seconds=0)
        return (await self._get_gate().call(RELEASE, request, timeout_seconds)).outcomes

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

    async def request_path_check(self, timeout_seconds: float, *, confirms_roster: bool = True) -> None:
        """Let the gate open and check its connections to the vendor. A failure raises nothing.

        The vendor sees the time of this call, so it must not depend on when reading starts or ends.
        `confirms_roster` saves a round trip for totals that follow within 2 s.
        """
        loop = asyncio.get_running_loop()
        deadline = loop.time() + timeout_seconds
        with contextlib.suppress(EgressGateError):
            await self._get_gate().call(CHECK_PATHS, Empty(), timeout_seconds)
            if confirms_roster:
                await self._confirmation.confirm_roster(deadline - loop.time())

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
        timeout_seconds: float = DEFAULT_TIMEOUT_SECONDS,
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
            _check_window(window)
            try:
                ledger = await self.fetch_ledger(timeout_seconds)
                encoded_plan = _require_plan(ledger.plan)
                names = query_names or list_due_names(decode_plan(encoded_plan), window)
                released_names = set(names) & await self.fetch_released_queries(
                    ledger, window, timeout_seconds
                )
            except EgressGateError:
                raise error from None
            if not names:
                return ReleaseReport(site=self.config.site, window=window, releases=[])
            if not released_names.issuperset(names):
                raise
            warning = f"these are the original releases, and the files are now refused: {error}"
        totals, attempt_id = dict.fromkeys(names, b""), self.create_attempt_id()
        request = _build_request(encoded_plan, totals, window, base_version, wait_for, attempt_id)
        deadline = asyncio.get_running_loop().time() + timeout_seconds
        report = await self._submit_request(request, totals, encoded_plan, deadline)
        return msgspec.structs.replace(report, warnings=[warning])

    async def _find_files(
        self,
        outcomes: Outcomes,
        window: datetime.date,
        allow_partial: bool,
        allow_unsealed: bool,
        calls: ClientCalls,
    ) -> FileListing:
        _check_window(window)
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
        timeout_seconds: float,
    ) -> ReleaseReport:
        loop = asyncio.get_running_loop()
        base_version = files.choose_base_version(base_version)
        attempt_id = self.create_attempt_id()
        deadline = loop.time() + timeout_seconds
        for _ in range(_MAX_PLAN_ATTEMPT_COUNT):
            encoded_plan = await self.fetch_plan(deadline - loop.time())
            # The gate returns the original of a query that the plan has dropped since, and needs no totals.
            dropped = await self._fetch_dropped_queries(encoded_plan, window, query_names, deadline)
            planned_names = [name for name in query_names if name not in dropped]
            if dropped and not planned_names:
                request = _build_request(encoded_plan, dropped, window, base_version, wait_for, attempt_id)
                return await self._submit_request(request, dropped, encoded_plan, deadline)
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
            totals = await calls.close_if_cancelled(
                compute_totals_in_thread(
                    due_plan, files, planned_names, options=self._read_options, approved_plan=encoded_plan
                )
            )
            payloads = {**totals.payloads, **dropped}
            request = _build_request(encoded_plan, payloads, window, base_version, wait_for, attempt_id)
            if ledger is not None:
                await self._record_files(ledger, request, files.entries)
            deadline = loop.time() + remaining_seconds
            try:
                with policy_scope:
                    report = await self._submit_request(request, payloads, encoded_plan, deadline)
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

    async def prepare_totals(
        self,
        encoded_plan: bytes,
        payloads: Mapping[str, QueryTotals],
        window: datetime.date,
        lead_seconds: float,
    ) -> None:
        """Let the gate noise and replicate totals of over 128 KiB now. Nothing is logged or charged.

        A `submit_totals` of the same objects, up to `lead_seconds` later, then need not send them. It does
        whatever a failure or a cancellation here has left undone. The vendor sees the time of this call.
        """
        _check_window(window)
        if not 0 < lead_seconds <= MAX_PREPARATION_LEAD_SECONDS:
            raise InputError(
                f"lead_seconds must be over 0 and up to {MAX_PREPARATION_LEAD_SECONDS:g}, not {lead_seconds}"
            )
        sender = self._prepared_senders[window] = self._create_sender(payloads)
        await sender.prepare_release(window, compute_digest(encoded_plan), lead_seconds)

    def _create_sender(self, payloads: Mapping[str, QueryTotals]) -> TotalsSender:
        return TotalsSender(
            self._get_gate(), dict(payloads), self._random, self._confirmation.renew_if_expired
        )

    async def submit_totals(
        self,
        encoded_plan: bytes,
        payloads: Mapping[str, QueryTotals],
        window: datetime.date,
        *,
        base_version: int | None = None,
        wait_for: WaitFor = "delivered",
        timeout_seconds: float = DEFAULT_TIMEOUT_SECONDS,
        attempt_id: bytes | None = None,
        downloads_values: bool = True,
    ) -> ReleaseReport:
        """Release `Totals.payloads` that were computed for `encoded_plan`.

        The gate trusts that they are clipped. Raises ConflictError if the plan is no longer the approved one.
        A release that a request with another `attempt_id` made is a duplicate.
        Without `downloads_values`, a payload file's `values` are None. As a list, each takes 32 bytes.
        """
        deadline = asyncio.get_running_loop().time() + timeout_seconds
        request = _build_request(
            encoded_plan, payloads, window, base_version, wait_for, attempt_id or self.create_attempt_id()
        )
        return await self._submit_request(request, payloads, encoded_plan, deadline, downloads_values)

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
        encoded_plan = _require_plan(ledger.plan)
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
                asyncio.to_thread(self._list_schedule_warnings, files, encoded_plan, due_plan)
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

    def _list_schedule_warnings(self, files: FileListing, encoded_plan: bytes, due_plan: bytes) -> list[str]:
        """Return each declaration that is missing, and that only the scheduler requires."""
        if (schedule := self.config.schedule) is None:
            return []
        plan, queries, warnings = decode_plan(encoded_plan), decode_plan(due_plan).queries, []
        queries = tuple(query for query in queries if not self._read_options.is_summed(query.table))
        checks = [
            functools.partial(refuse_exported_files, files, plan, queries, self._read_options, schedule),
            functools.partial(check_table_schemas, files, plan, queries, is_unattended=True),
        ]
        if schedule.ambiguous_rows != "skip":
            checks.append(functools.partial(check_vector_types, files, plan, queries))
        for check_declaration in checks:
            try:
                check_declaration()
            except InputError as error:
                warnings.append(f"`releaser serve` would hold this day back: {error}")
        return warnings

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

    async def _is_certificate_accepted(self, timeout_seconds: float) -> bool:
        try:
            await self.fetch_plan(timeout_seconds)
        except (AuthorizationError, UnavailableError):
            return False
        return True

    async def _call_release(self, request: ReleaseRequest, deadline: float) -> ReleaseReply:
        """Send the totals only once the gate can admit them, and the witnesses have confirmed its roster."""
        loop, gate = asyncio.get_running_loop(), self._get_gate()
        if self._versions.is_leader_unchecked or not self._confirmation.is_valid():
            empty_request = msgspec.structs.replace(request, totals=dict.fromkeys(request.totals, b""))
            try:
                return await gate.call(RELEASE, empty_request, deadline - loop.time())
            except InputError as error:
                # A gate checks the sizes of the totals only once it could admit them.
                if type(error) is not InputError:
                    raise
            await self._confirmation.renew_if_expired(deadline - loop.time())
        return await gate.call(RELEASE, request, deadline - loop.time())

    async def _submit_request(
        self,
        request: ReleaseRequest,
        payloads: Mapping[str, QueryTotals],
        encoded_plan: bytes,
        deadline: float,
        downloads_values: bool = True,
    ) -> ReleaseReport:
        """Resend unfinished queries until each is refused or reaches `request.wait_for`, or `deadline`."""
        loop = asyncio.get_running_loop()
        releases = {name: Release(query=name, status="pending") for name in request.totals}
        replies: dict[str, ReleaseReply] = {}  # By query: the one that proves its release.
        final_statuses = ("refused", "delivered", "lost", "unconfirmed", request.wait_for)
        sender = self._prepared_senders.pop(request.window, None)
        if sender is None or not sender.has_totals(payloads):
            sender = self._create_sender(payloads)
        first_deadline = deadline
        while request.totals and (remaining_seconds := deadline - loop.time()) > 0:
            # The gate must reply before the call times out, or "logged" would never be seen.
            wait_seconds = min(remaining_seconds / 2, CALL_TIMEOUT_SECONDS)
            request = msgspec.structs.replace(request, wait_seconds=wait_seconds)
            next_poll_time = min(loop.time() + _MIN_POLL_INTERVAL_SECONDS, deadline)
            try:
                reply = await sender.release_in_chunks(request, deadline)
                deadline = first_deadline + sender.upload_seconds
                reply = reply or await self._call_release(request, deadline)
            except UnavailableError as error:
                for name, release in releases.items():
                    if release.status == "pending" and release.reason is None:
                        releases[name] = msgspec.structs.replace(release, reason=str(error))
                break
            except AuthorizationError as error:
                if await self._is_certificate_accepted(deadline - loop.time()):
                    raise  # It has another role, so no attempt was charged. One before a revocation may be.
                for name in request.totals:
                    releases[name] = msgspec.structs.replace(releases[name], reason=str(error))
                break
            for release in verify_reply(reply, request, encoded_plan, self._anchor):
                # A verified proof stays valid, even if a new leader cannot repeat it yet.
                if release.index is not None or releases[release.query].index is None:
                    releases[release.query], replies[release.query] = release, reply
            unfinished = {
                name: payload
                for name, payload in request.totals.items()
                if releases[name].status not in final_statuses
            }
            request = msgspec.structs.replace(request, totals=unfinished)
            if unfinished:
                await asyncio.sleep(max(next_poll_time - loop.time(), 0.001))
        for name, release in releases.items():
            if downloads_values and release.status in ("logged", "delivered") and release.values is None:
                timeout_seconds = max(deadline - loop.time(), CALL_TIMEOUT_SECONDS)
                releases[name] = await add_file_values(
                    self._get_gate().call, release, replies[name], encoded_plan, timeout_seconds
                )
        reasons = {release.reason for release in releases.values()}
        return ReleaseReport(
            site=self.config.site,
            window=request.window,
            releases=list(releases.values()),
            warnings=[each for each in (DECLINED_REASON, ERASED_REASON) if each in reasons],
        )


def release_outcomes(
    config_file: str | PathLike[str],
    outcomes: Outcomes,
    window: datetime.date,
    *,
    query_names: Collection[str] = (),
    base_version: int | None = None,
    allow_partial: bool = False,
    allow_unsealed: bool = False,
    timeout_seconds: float = DEFAULT_TIMEOUT_SECONDS,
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


async def _fetch_roster_view(http: HttpClient, url: str, timeout_seconds: float) -> RosterView:
    return await call_endpoint(http, url, GET_ROSTER, Empty(), timeout_seconds)


def _require_plan(encoded_plan: bytes | None) -> bytes:
    if encoded_plan is None:
        raise RefusedError("the owner has not approved a plan")
    return encoded_plan


def _check_window(window: datetime.date) -> None:
    if type(window) is not datetime.date:
        raise InputError(f"window must be a datetime.date, not {type(window).__name__}")


def _build_request(
    encoded_plan: bytes,
    payloads: Mapping[str, QueryTotals],
    window: datetime.date,
    base_version: int | None,
    wait_for: WaitFor,
    attempt_id: bytes,
) -> ReleaseRequest:
    if not payloads:
        raise InputError("there are no totals to release")
    _check_window(window)
    check_base_version(base_version)
    is_chunked = needs_chunks(payloads)  # Then a `TotalsSender` has the values.
    return ReleaseRequest(
        window=window,
        plan_sha256=compute_digest(encoded_plan),
        totals={name: b"" if is_chunked else unpack_totals(payload) for name, payload in payloads.items()},
        attempt_id=attempt_id,
        base_version=base_version,
        wait_for=wait_for,
    )
