"""Submits computed totals to the gate, and follows each release to its final status."""

import asyncio
import datetime
from collections.abc import Iterable, Mapping
from typing import Literal

import msgspec

from egressgate.api.gate import (
    RELEASE,
    ReleaseOutcome,
    ReleaseReply,
    ReleaseRequest,
)
from egressgate.errors import (
    AuthorizationError,
    InputError,
    UnavailableError,
)
from egressgate.ledger.canonical import compute_digest
from egressgate.ledger.erasure import ERASED_REASON
from egressgate.ledger.site_ledger import SiteLedger
from egressgate.releaser.packed_totals import QueryTotals
from egressgate.releaser.readings import TableReading, encode_readings
from egressgate.releaser.reports import DECLINED_REASON, Release, ReleaseReport
from egressgate.releaser.sending.file_values import add_file_values
from egressgate.releaser.sending.gate_connection import DEFAULT_TIMEOUT_SECONDS, GateConnection, require_plan
from egressgate.releaser.sending.manual_days import (
    ManualAttempt,
)
from egressgate.releaser.sending.totals_sender import TotalsSender, needs_chunks
from egressgate.releaser.sending.transfer_monitor import TransferMonitor
from egressgate.releaser.sending.verification import verify_reply
from egressgate.releaser.stores.marker import check_base_version
from egressgate.releaser.summed_tables import unpack_totals
from egressgate.transport.timing import CALL_TIMEOUT_SECONDS, MAX_PREPARATION_LEAD_SECONDS

_MIN_POLL_INTERVAL_SECONDS = 0.05

WaitFor = Literal["logged", "delivered"]


class TotalsSubmitter(GateConnection):
    """The part of `ReleaseClient` that reads no outcome file."""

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
        check_window(window)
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
        timeout_seconds: float | None = None,
        attempt_id: bytes | None = None,
        downloads_values: bool = True,
        readings: Mapping[str, TableReading] | None = None,
    ) -> ReleaseReport:
        """Release `Totals.payloads` that were computed for `encoded_plan`.

        The gate trusts that they are clipped. Raises ConflictError if the plan is no longer the approved one.
        A release that a request with another `attempt_id` made is a duplicate.
        Without `downloads_values`, a payload file's `values` are None. As a list, each takes 32 bytes.
        `readings` is for `releaser serve`. Without it, no replay of the release has the status "identical".
        """
        deadline = asyncio.get_running_loop().time() + resolve_timeout(timeout_seconds)
        request = build_request(
            encoded_plan, payloads, window, base_version, wait_for, attempt_id or self.create_attempt_id()
        )
        request = self._add_readings(request, readings or {})
        return await self._submit_request(
            request, payloads, encoded_plan, deadline, timeout_seconds is None, downloads_values
        )

    def _add_readings(self, request: ReleaseRequest, readings: Mapping[str, TableReading]) -> ReleaseRequest:
        """They are also sent without a replay key, because the owner may set one before the commit."""
        encoded_readings = encode_readings(readings, bool(self.is_replay_enabled))
        return msgspec.structs.replace(request, readings=encoded_readings or msgspec.UNSET)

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
        request = build_request(require_plan(ledger.plan), totals, window, None, "logged", attempt_id)
        request = msgspec.structs.replace(request, wait_seconds=0)
        return (await self._get_gate().call(RELEASE, request, timeout_seconds)).outcomes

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
        extends_deadline: bool,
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
        first_deadline, monitor = (
            deadline,
            TransferMonitor(self._get_gate(), extends_deadline=extends_deadline),
        )

        def get_deadline() -> float:
            return first_deadline + sender.upload_seconds + monitor.extension_seconds

        while request.totals and (remaining_seconds := deadline - loop.time()) > 0:
            # The gate must reply before the call times out, or "logged" would never be seen.
            wait_seconds = min(remaining_seconds / 2, CALL_TIMEOUT_SECONDS)
            request = msgspec.structs.replace(request, wait_seconds=wait_seconds)
            next_poll_time = min(loop.time() + _MIN_POLL_INTERVAL_SECONDS, deadline)
            try:
                reply = await sender.release_in_chunks(request, deadline)
                deadline = get_deadline()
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
                await monitor.check_progress(deadline)
                deadline = get_deadline()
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


def resolve_timeout(timeout_seconds: float | None) -> float:
    return DEFAULT_TIMEOUT_SECONDS if timeout_seconds is None else timeout_seconds


def check_window(window: datetime.date) -> None:
    if type(window) is not datetime.date:
        raise InputError(f"window must be a datetime.date, not {type(window).__name__}")


def build_request(
    encoded_plan: bytes,
    payloads: Mapping[str, QueryTotals],
    window: datetime.date,
    base_version: int | None,
    wait_for: WaitFor,
    attempt_id: bytes,
) -> ReleaseRequest:
    if not payloads:
        raise InputError("there are no totals to release")
    check_window(window)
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
