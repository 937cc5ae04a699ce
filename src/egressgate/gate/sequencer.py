"""Step 2 of a release: checks the budget, draws noise, and commits charge, entry and payload together."""

import asyncio
import collections
from dataclasses import dataclass, field

from msgspec import UNSET
from msgspec.structs import replace

from egressgate.api.gate import ReleaseRequest
from egressgate.api.policy_version import PolicyVersion
from egressgate.errors import (
    ActionNeededError,
    ConflictError,
    EgressGateError,
    InputError,
    UnavailableError,
)
from egressgate.gate.payload_builder import PayloadBuilder, UploadedPayloads, is_stored_as_file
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
from egressgate.ledger.canonical import compute_digest
from egressgate.ledger.entries import ReleaseEntry
from egressgate.ledger.formats import LogFeature
from egressgate.ledger.log_state import Leaf
from egressgate.ledger.payload_file import PayloadFile
from egressgate.ledger.period import convert_to_date
from egressgate.ledger.schedule import Charge
from egressgate.ledger.site_ledger import SiteLedger
from egressgate.node.backoff import Backoff
from egressgate.privacy.noise import Sampler
from egressgate.signedlog.draft import Draft

MAX_QUEUED_REQUEST_COUNT = 256
# Of totals and payloads in memory. It also bounds a record, because a batch can be the whole queue.
MAX_QUEUED_BYTES = 16 * 2**20
_PARTIAL_WINDOW_REFUSAL = "partly-released: another request has released other queries of this window"


@dataclass(slots=True, eq=False)
class _Submission:
    request: ReleaseRequest
    queries: list[str]  # The request's keys that had no release when it arrived.
    version: PolicyVersion
    requires_new_window: bool
    builder: PayloadBuilder
    refusals: dict[str, str] = field(default_factory=dict)  # The reason, by query.
    error: EgressGateError | None = None
    is_finished: bool = False

    def shares_key(self, other: "_Submission") -> bool:
        return self.request.window == other.request.window and not set(self.queries).isdisjoint(other.queries)


class Sequencer:
    """Commits the queued requests in one record, while the next batch queues behind it.

    A request with files leaves its batch until a majority has them, and is then admitted again. So no
    command, stop or release of another key waits for a file.
    """

    def __init__(self, log: GateLog, sampler: Sampler) -> None:
        self._backoff = Backoff(log.environment.random)
        self._file_backoff = Backoff(log.environment.random)
        self._log = log
        self._sampler = sampler
        self._withdrawals = WithdrawalIndex(log)
        self._queue: collections.deque[_Submission] = collections.deque()  # Those whose client is waiting.
        # Each builds the files of one submission, which then commits even if its client has stopped waiting.
        self._file_tasks: dict[_Submission, asyncio.Task[None]] = {}
        self.is_waiting_for_noise = False

    @property
    def delay_reason(self) -> str | None:
        return (
            describe_restore_delay(self._log)
            or self._log.file_delay_reason
            or self._backoff.delay_reason
            or (self._file_backoff.delay_reason if self._file_tasks else None)
        )

    @property
    def queue_length(self) -> int:
        return len(self._queue)

    async def submit_request(
        self,
        request: ReleaseRequest,
        queries: list[str],
        version: PolicyVersion,
        requires_new_window: bool,
        uploaded: UploadedPayloads | None = None,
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
        builder = PayloadBuilder(self._log, self._sampler, request, uploaded or {})
        submission, earlier = (
            _Submission(request, queries, version, requires_new_window, builder),
            self._list_all(),
        )
        queued_bytes = sum(each.builder.count_record_bytes() for each in (*earlier, submission))
        if len(earlier) >= MAX_QUEUED_REQUEST_COUNT or (earlier and queued_bytes > MAX_QUEUED_BYTES):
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
        try:
            while True:
                await log.wait_as_leader(lambda: bool(self._list_ready()) or is_period_due(log))
                for task in self._file_tasks.values():
                    if task.done():
                        task.result()  # A disk error stops the node.
                await self._backoff.run_attempt(self._commit_batch)
        finally:
            for submission in list(self._file_tasks):
                self._end_file_task(submission)

    def _list_all(self) -> list[_Submission]:
        return list(dict.fromkeys((*self._file_tasks, *self._queue)))

    def _list_ready(self) -> list[_Submission]:
        return [submission for submission in self._list_all() if not self._awaits_files(submission)]

    def _awaits_files(self, submission: _Submission) -> bool:
        """Another request for the same key waits too, so that it draws no second file."""
        return any(not task.done() and submission.shares_key(each) for each, task in self._file_tasks.items())

    async def _commit_batch(self) -> None:
        try:
            async with self._log.open_draft() as draft:
                await update_time(self._log, draft)
                if not draft.leaves and any(_depends_on_time(draft, each) for each in self._list_ready()):
                    await update_time(self._log, draft, is_forced=True)
                decided = [each for each in self._list_ready() if await self._add_submission(draft, each)]
        except UnavailableError:
            for submission, task in list(self._file_tasks.items()):
                if task.done() and submission not in self._queue:
                    self._end_file_task(submission)
            raise
        if not draft.leaves and (decided or not self._file_tasks):
            await self._log.confirm_leadership()  # A deposed leader must not refuse from a stale ledger.
        for submission in decided:
            self._finish_submission(submission)

    def _finish_submission(self, submission: _Submission) -> None:
        submission.is_finished = True
        if submission in self._queue:
            self._queue.remove(submission)
        self._end_file_task(submission)
        self._log.notify_waiters()

    def _end_file_task(self, submission: _Submission) -> None:
        if (task := self._file_tasks.pop(submission, None)) is not None:
            if not task.cancel() and not task.cancelled():
                task.exception()  # Otherwise the event loop logs it as unread.
            submission.builder.release_files()

    async def _add_submission(self, draft: Draft[SiteLedger], submission: _Submission) -> bool:
        """Return whether `draft` decides `submission`, which may instead wait for files."""
        if self._awaits_files(submission):
            return False
        submission.refusals, submission.error = {}, None
        try:
            return await self._add_releases(draft, submission)
        except (InputError, OutdatedRequestError, ActionNeededError) as error:
            submission.error = error
            return True

    async def _add_releases(self, draft: Draft[SiteLedger], submission: _Submission) -> bool:
        request, time_seconds = submission.request, draft.time_seconds
        check_policy_version(submission.version, draft, request.window)
        await repeat_lost_stop(self._log, submission.version)
        queries = _list_new_queries(draft, submission)
        if get_pending_stop(self._log) is not None:
            submission.refusals = dict.fromkeys(queries, STOP_REFUSAL)
            return True
        withdrawn = self._withdrawals.find_refusals(draft.state.plan, request.window, queries, time_seconds)
        charges, refusals = admit_queries(
            draft.state, request.window, [each for each in queries if each not in withdrawn], time_seconds
        )
        if submission.requires_new_window and request.window.toordinal() in draft.state.released_queries:
            charges, refusals = {}, refusals | dict.fromkeys(charges, _PARTIAL_WINDOW_REFUSAL)
        builder = submission.builder
        builder.require_totals(charges)
        submission.refusals, unbuilt = withdrawn | refusals, builder.select_unbuilt(charges)
        if any(is_stored_as_file(draft.state, charge) for charge in unbuilt.values()):
            task = asyncio.create_task(self._build_files(draft.base_state, submission, unbuilt))
            task.add_done_callback(lambda _: self._log.notify_waiters())
            self._file_tasks[submission] = task
            return False
        self.is_waiting_for_noise = True
        try:
            await builder.build_payloads(draft.state, unbuilt)
        finally:
            self.is_waiting_for_noise = False
        records = {query: builder.build_replay_record(draft.state, query) for query in charges}
        leaves = [
            self._build_leaf(draft, submission, query, charges[query], records[query]) for query in charges
        ]
        draft.replay_records.update(
            (index, record) for index, record in enumerate(records.values(), draft.state.size) if record
        )
        draft.add_leaves(leaves, request.attempt_id)
        return True

    async def _build_files(
        self, ledger: SiteLedger, submission: _Submission, charges: dict[str, Charge]
    ) -> None:
        """After a failure, the next batch starts this again, unless the client has stopped waiting."""

        async def build_payloads() -> None:
            try:
                await submission.builder.build_payloads(ledger, charges)
            except (InputError, ActionNeededError) as error:
                await self._log.confirm_leadership()  # Another leader may have logged the release.
                submission.error = error
                self._finish_submission(submission)

        if not await self._file_backoff.run_attempt(build_payloads) and submission not in self._queue:
            self._end_file_task(submission)

    def _build_leaf(
        self, draft: Draft[SiteLedger], submission: _Submission, query: str, charge: Charge, record: bytes
    ) -> Leaf:
        entry = _build_entry(submission.request, query, charge, draft.time_seconds)
        if draft.state.supports_feature(LogFeature.REPLAY):
            digest = compute_digest(record) if record else self._log.environment.random.randbytes(32).hex()
            entry = replace(entry, replay_sha256=digest)
        payload = submission.builder.get_payload(query)
        return (
            entry.build_file_leaf(payload) if isinstance(payload, PayloadFile) else entry.build_leaf(payload)
        )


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
