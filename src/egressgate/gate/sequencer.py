"""Step 2 of a release: checks the budget, draws noise, and commits charge, entry and payload together."""

import asyncio
import collections
import contextlib
import functools
from collections.abc import Callable
from dataclasses import dataclass, field

from msgspec import UNSET
from msgspec.structs import replace

from egressgate import limits
from egressgate.api.gate import ReleaseRequest
from egressgate.api.policy_version import PolicyVersion
from egressgate.errors import (
    ActionNeededError,
    ConflictError,
    EgressGateError,
    InputError,
    UnavailableError,
)
from egressgate.gate.noise_supply import NoiseSupply
from egressgate.gate.pending_stop import get_pending_stop
from egressgate.gate.periods import GateLog, is_period_due, update_time
from egressgate.gate.policy_version import OutdatedRequestError, check_policy_version
from egressgate.gate.restore_wait import describe_restore_delay, is_restore_settled
from egressgate.gate.stop import (
    STOP_REFUSAL,
    repeat_lost_stop,
)
from egressgate.gate.withdrawals import WithdrawalIndex
from egressgate.ledger.admission import admit_queries
from egressgate.ledger.cadence import compute_first_window
from egressgate.ledger.entries import ReleaseEntry
from egressgate.ledger.formats import LogFeature
from egressgate.ledger.payload_file import PayloadFile, describe_payload
from egressgate.ledger.period import convert_to_date
from egressgate.ledger.schedule import Charge
from egressgate.ledger.site_ledger import SiteLedger
from egressgate.node.backoff import Backoff
from egressgate.privacy.noise import add_noise
from egressgate.privacy.plan import VALUE_SIZE_BYTES
from egressgate.signedlog.draft import Draft

MAX_QUEUED_REQUEST_COUNT = 256
# Of totals. It also bounds a record, because a batch is the whole queue. A larger upload is queued alone.
MAX_QUEUED_BYTES = 16 * 2**20
_PARTIAL_WINDOW_REFUSAL = "partly-released: another request has released other queries of this window"


@dataclass(slots=True, eq=False)
class _Submission:
    request: ReleaseRequest
    queries: list[str]  # The request's keys that had no release when it arrived.
    version: PolicyVersion
    requires_new_window: bool
    refusals: dict[str, str] = field(default_factory=dict)  # The reason, by query.
    # By query: the noised values, and the charge for which they were drawn.
    payloads: dict[str, tuple[Charge, bytes | PayloadFile]] = field(default_factory=dict)
    error: EgressGateError | None = None
    is_finished: bool = False

    def count_bytes(self) -> int:
        return sum(len(self.request.totals[query]) for query in self.queries)


class Sequencer:
    """Commits the queued requests in one record, while the next batch queues behind it."""

    def __init__(self, log: GateLog, noise_supply: NoiseSupply) -> None:
        self._backoff = Backoff(log.environment.random)
        self._log = log
        self._noise_supply = noise_supply
        self._withdrawals = WithdrawalIndex(log)
        self._queue: collections.deque[_Submission] = collections.deque()
        self._file_holds = contextlib.ExitStack()  # Of the files of the batch that is being committed.
        self._unreplicated_files: list[PayloadFile] = []
        self.is_waiting_for_noise = False

    @property
    def delay_reason(self) -> str | None:
        return describe_restore_delay(self._log) or self._log.file_delay_reason or self._backoff.delay_reason

    @property
    def queue_length(self) -> int:
        return len(self._queue)

    async def submit_request(
        self,
        request: ReleaseRequest,
        queries: list[str],
        version: PolicyVersion,
        requires_new_window: bool,
    ) -> dict[str, str]:
        """Wait until each of `queries` is committed or refused, or time runs out. Return the refusals."""
        loop = asyncio.get_running_loop()
        deadline = loop.time() + request.wait_seconds
        mirror = self._log.get_mirror()
        # A log restored together with its witnesses would noise a delivered release again, or refuse it.
        if not await self._log.wait_as_leader(lambda: mirror.is_checked, deadline - loop.time()):
            return {}
        if get_pending_stop(self._log) is not None:  # A draft would first wait for the witnesses.
            await self._log.confirm_leadership()
            if get_pending_stop(self._log) is not None:
                return dict.fromkeys(queries, STOP_REFUSAL)
        if version.is_paused and not is_restore_settled(self._log):
            if await self._log.wait_as_leader(lambda: self._log.is_checked, deadline - loop.time()):
                await repeat_lost_stop(self._log, version)
            if get_pending_stop(self._log) is not None:
                return dict.fromkeys(queries, STOP_REFUSAL)
        if not await self._log.wait_as_leader(lambda: is_restore_settled(self._log), deadline - loop.time()):
            return {}
        # A releaser withholds its totals until the log has passed the rollback check. That needs no queue.
        if not any(request.totals.values()) and not await self._log.wait_as_leader(
            lambda: self._log.is_checked, deadline - loop.time()
        ):
            return {}
        submission = _Submission(request, queries, version, requires_new_window)
        queued_bytes = sum(each.count_bytes() for each in (*self._queue, submission))
        if len(self._queue) >= MAX_QUEUED_REQUEST_COUNT or (self._queue and queued_bytes > MAX_QUEUED_BYTES):
            raise UnavailableError("the gate's release queue is full; nothing was charged")
        self._queue.append(submission)
        self._log.notify_waiters()
        try:
            await self._log.wait_as_leader(lambda: submission.is_finished, deadline - loop.time())
        finally:
            if submission in self._queue:
                self._queue.remove(submission)
        if submission.error is not None and submission.is_finished:
            try:
                raise submission.error
            finally:
                submission.error = None  # The reference cycle through its traceback would keep the totals.
        return submission.refusals if submission.is_finished else {}

    async def sequence_forever(self) -> None:
        log = self._log
        while True:
            if not self._queue:
                await self._noise_supply.prepare_sampler()
            await log.wait_as_leader(lambda: bool(self._queue) or is_period_due(log))
            with self._file_holds:
                await self._backoff.run_attempt(self._commit_batch)

    async def _commit_batch(self) -> None:
        async with self._log.open_draft() as draft:
            await update_time(self._log, draft)
            if not draft.leaves and any(_depends_on_time(draft, each) for each in self._queue):
                await update_time(self._log, draft, is_forced=True)
            batch = list(self._queue)
            for submission in batch:
                submission.payloads.clear()
            await self._add_batch(draft, batch)
        # Files are copied outside the append lock, so that an owner's command passes them. The batch is then
        # admitted again. Only a new period that changes a charge causes a further pass.
        while self._unreplicated_files:
            await self._log.replicate_files(self._unreplicated_files)
            async with self._log.open_draft() as draft:
                await update_time(self._log, draft)
                await self._add_batch(draft, batch)
        if not draft.leaves:
            await self._log.confirm_leadership()  # A deposed leader must not refuse from a stale ledger.
        for submission in batch:
            submission.is_finished = True
            if submission in self._queue:
                self._queue.remove(submission)
        self._log.notify_waiters()

    async def _add_batch(self, draft: Draft[SiteLedger], batch: list[_Submission]) -> None:
        """Add the releases of `batch` to `draft`, unless that creates files, which must be copied first."""
        self._unreplicated_files, has_period_entry = [], bool(draft.leaves)
        for submission in batch:
            submission.refusals, submission.error = {}, None
            try:
                await self._add_releases(draft, submission)
            except (InputError, OutdatedRequestError, ActionNeededError) as error:
                submission.error = error
        if self._unreplicated_files:
            draft.truncate_leaves(int(has_period_entry))

    async def _add_releases(self, draft: Draft[SiteLedger], submission: _Submission) -> None:
        request, time_seconds = submission.request, draft.time_seconds
        check_policy_version(submission.version, draft, request.window)
        await repeat_lost_stop(self._log, submission.version)
        queries = _list_new_queries(draft, submission)
        if get_pending_stop(self._log) is not None:
            submission.refusals = dict.fromkeys(queries, STOP_REFUSAL)
            return
        withdrawn = self._withdrawals.find_refusals(draft.state.plan, request.window, queries, time_seconds)
        charges, refusals = admit_queries(
            draft.state, request.window, [each for each in queries if each not in withdrawn], time_seconds
        )
        if submission.requires_new_window and request.window.toordinal() in draft.state.released_queries:
            charges, refusals = {}, refusals | dict.fromkeys(charges, _PARTIAL_WINDOW_REFUSAL)
        # Only an admitted query needs its totals, so a request without them gets every refusal.
        for query, charge in charges.items():
            if len(request.totals[query]) != charge.value_count * VALUE_SIZE_BYTES:
                raise InputError(f"the totals of query {query} do not have the size that the plan fixes")
        submission.refusals = withdrawn | refusals
        await self._add_noise(draft.state, submission, charges)
        leaves = []
        for query, charge in charges.items():
            entry, (_, payload) = (
                _build_entry(request, query, charge, time_seconds),
                submission.payloads[query],
            )
            if draft.state.supports_feature(LogFeature.REPLAY):
                entry = replace(entry, replay_sha256=self._log.environment.random.randbytes(32).hex())
            leaves.append(
                entry.build_file_leaf(payload)
                if isinstance(payload, PayloadFile)
                else entry.build_leaf(payload)
            )
        draft.add_leaves(leaves, request.attempt_id)

    async def _add_noise(
        self, ledger: SiteLedger, submission: _Submission, charges: dict[str, Charge]
    ) -> None:
        """Give `submission` a payload for each of `charges` that an earlier pass has not noised."""
        payloads = submission.payloads
        charges = {
            query: charge
            for query, charge in charges.items()
            if query not in payloads or payloads[query][0] != charge
        }
        file_sizes = {
            query: charge.payload_size_bytes
            for query, charge in charges.items()
            if stores_payload_files(ledger) and charge.payload_size_bytes > limits.MAX_INLINE_PAYLOAD_BYTES
        }
        if file_sizes:
            await self._log.require_space(sum(file_sizes.values()))
        self.is_waiting_for_noise = True
        try:
            draws = await self._noise_supply.take_noise(ledger, charges)
        finally:
            self.is_waiting_for_noise = False
        for query, charge in charges.items():
            build_payload = functools.partial(
                add_noise, submission.request.totals[query], draws.pop(query), charge.encoding
            )
            payloads[query] = (
                charge,
                (await self._store_file(build_payload) if query in file_sizes else build_payload()),
            )

    async def _store_file(self, build_payload: Callable[[], bytes]) -> PayloadFile:
        """A crash before the commit leaves a file that no entry names. It is never sent, and is deleted."""
        run_in_worker = self._log.environment.run_in_worker
        payload = await run_in_worker(build_payload)
        file = await run_in_worker(functools.partial(describe_payload, payload))
        self._file_holds.enter_context(self._log.payloads.hold_files([file]))
        await self._log.payloads.write_file(file, payload)
        self._unreplicated_files.append(file)
        return file


def stores_payload_files(ledger: SiteLedger) -> bool:
    return ledger.supports_feature(LogFeature.PAYLOAD_FILES)


def _depends_on_time(draft: Draft[SiteLedger], submission: _Submission) -> bool:
    """Return whether a later time could admit a release that the draft's time refuses."""
    schedule, period = draft.state.get_schedule(), draft.state.period
    if submission.request.window > convert_to_date(draft.time_seconds):
        return True
    if schedule is None or period is None:
        return False
    rho = sum(schedule.charges[query].rho for query in submission.queries if query in schedule.charges)
    return period.rho_spent + rho > period.rho_cap


def _list_new_queries(draft: Draft[SiteLedger], submission: _Submission) -> list[str]:
    """Return the queries that still have no release, in plan order. Raise if the request is invalid."""
    request, ledger = submission.request, draft.state
    schedule = ledger.get_schedule()
    queries = submission.queries
    if schedule is not None:
        if request.plan_sha256 != schedule.plan_sha256:
            raise ConflictError("the owner has replaced the plan that these totals were computed for")
        for query in queries:
            if query not in schedule.charges:
                raise InputError(f"the approved plan has no query {query}")
        queries = list(filter(set(queries).__contains__, schedule.charges))
    if request.window > (today := convert_to_date(draft.time_seconds)):
        raise InputError(f"window {request.window} is in the future: today is {today} (UTC)")

    return [query for query in queries if not ledger.is_released(request.window, query)]


def _build_entry(request: ReleaseRequest, query: str, charge: Charge, time_seconds: int) -> ReleaseEntry:
    return ReleaseEntry(
        time=time_seconds,
        window=request.window,
        query=query,
        plan_sha256=request.plan_sha256,
        rho=charge.rho,
        grid_sigma=charge.grid_sigma,
        base_version=request.base_version,
        first_window=compute_first_window(charge.cadence, request.window) or UNSET,
    )
