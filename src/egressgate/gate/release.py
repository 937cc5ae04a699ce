"""One release request, from the releaser's totals to the reply with its proofs."""

import asyncio
from collections.abc import Callable, Collection, Iterable
from dataclasses import dataclass

import msgspec

from egressgate.api.gate import ReleaseOutcome, ReleaseReply, ReleaseRequest, WindowQueries, WindowRequest
from egressgate.api.policy_version import PolicyVersion
from egressgate.errors import SignatureError, UnavailableError
from egressgate.gate.deliverable_entries import get_deliverable_size
from egressgate.gate.delivery import Deliverer
from egressgate.gate.event_log import log_release
from egressgate.gate.payload_arrival import find_release_status
from egressgate.gate.payload_builder import MissingTotalsError
from egressgate.gate.periods import GateLog
from egressgate.gate.sequencer import Sequencer
from egressgate.gate.totals_uploads import TotalsUploads
from egressgate.ledger.chain import verify_chain
from egressgate.ledger.entries import ReleaseEntry, format_plan_key, format_release_key
from egressgate.ledger.erasure import ERASED_REASON
from egressgate.node.waiting import open_task_scope
from egressgate.tlog.merkle import build_inclusion_proofs
from egressgate.transport.timing import MIN_OVERDUE_SECONDS

_RELEASE_DECODER = msgspec.json.Decoder(ReleaseEntry)
_LOSS_REASON = "no replica and no shard has its payload; it stays charged, and cannot be released again"


@dataclass(frozen=True, slots=True)
class _Position:
    generation: int
    index: int


class _ProgressReporter:
    """Keeps the client of a slow but advancing release from sending copies through the followers.

    Only a commit causes a heartbeat, so a leader that hangs or has lost its quorum sends none.
    """

    def __init__(self, send_heartbeat: Callable[[float], None] | None) -> None:
        self._send_heartbeat = send_heartbeat
        self._report_time = asyncio.get_running_loop().time()

    def report_commit(self) -> None:
        now = asyncio.get_running_loop().time()
        # A heartbeat wakes the client, so none is sent while most of the client's delay remains.
        if self._send_heartbeat is not None and now - self._report_time > MIN_OVERDUE_SECONDS / 3:
            self._report_time = now
            self._send_heartbeat(MIN_OVERDUE_SECONDS / 2)


async def run_release(
    log: GateLog,
    uploads: TotalsUploads,
    sequencer: Sequencer,
    deliverer: Deliverer,
    request: ReleaseRequest,
    version: PolicyVersion,
    send_heartbeat: Callable[[float], None] | None,
    *,
    requires_new_window: bool,
    first_log_size: tuple[int, int] | None,
) -> ReleaseReply:
    """Take a request through the steps of a release. After step 2, they also run with no client waiting.

    `first_log_size` is a generation and a size that the log had before any request with this attempt ID.
    """
    # 1. The releaser has clipped and summed its rows. The totals exist in memory only, and large
    #    ones only until each block has its noise (`TotalsUploads`).
    log.require_leadership()
    loop = asyncio.get_running_loop()
    deadline, progress = loop.time() + request.wait_seconds, _ProgressReporter(send_heartbeat)

    # 2. A known key keeps its stored bytes. For each other key, the charge, the entry and the noised payload
    #    commit as one record. A crash before the commit loses only noise that nobody has seen.
    if positions := _find_releases(log, request, request.totals):
        await log.confirm_leadership()  # Another leader may have logged the revocation of this client.
    refusals: dict[str, str] = {}
    if new_queries := [query for query in request.totals if query not in positions]:
        try:
            refusals = await sequencer.submit_request(
                request, new_queries, version, requires_new_window, await uploads.find_payloads(request)
            )
        except MissingTotalsError as error:  # The client uploads them, and repeats this request.
            if request.upload:
                uploads.open_upload(request.window, request.upload, error.charges)
            raise
        committed = _find_releases(log, request, new_queries)
        log_release(request.window, [position.index for position in committed.values()], refusals)
        positions |= committed
        if committed:  # A refused request must stay invisible to the vendor.
            log.open_mirror_connection()  # Step 5 would otherwise connect only after step 4.
            progress.report_commit()
    if request.upload and request.totals.keys() <= positions.keys() | refusals.keys():
        uploads.discard_upload(request.upload.reading_id)
    generation = max((position.generation for position in positions.values()), default=log.store.generation)
    end = max((each.index + 1 for each in positions.values() if each.generation == generation), default=0)

    with open_task_scope() as spawn:
        if send_heartbeat is not None and log.has_undelivered_file():
            spawn(deliverer.files.send_heartbeats(send_heartbeat))

        # 3. A replica majority cosigns the committed tree, and 4. a witness quorum cosigns that checkpoint
        #    (`Publisher`). A crash leaves charged releases, which the next leader takes through both steps.
        is_logged = await log.wait_as_leader(
            lambda: log.store.heads[generation].witnessed_size >= end, deadline - loop.time()
        )

        # 5. The shard mirrors the log and signs a receipt, which is committed (`Deliverer`). A crash leaves
        #    witnessed releases, which the next leader sends again, or a receipt, which the shard repeats.
        if is_logged and end and request.wait_for == "delivered":
            progress.report_commit()
            await log.wait_as_leader(
                lambda: log.store.heads[generation].delivered_size >= end, deadline - loop.time()
            )

    if not new_queries and log.store.heads[generation].delivered_size < end:
        await log.confirm_leadership()  # A later leader may have reported a receipt.
    if _find_releases(log, request, positions) != positions:
        raise UnavailableError("a recovery has discarded the release's unwitnessed entry; send it again")
    delay_reason = log.delay_reason or sequencer.delay_reason or deliverer.delay_reason
    return _build_reply(log, request, generation, positions, refusals, delay_reason, first_log_size)


async def find_released_queries(log: GateLog, request: WindowRequest) -> WindowQueries:
    await log.confirm_leadership()
    store, prefix = log.store, format_release_key(request.window, "")
    names = set(store.state.query_bits)  # `_find_releases` detects an index that lacks a key of the ledger.
    for generation in range(len(store.heads)):
        names.update(store.list_key_suffixes(generation, prefix))
    return WindowQueries(window=request.window, queries=list(_find_releases(log, request, sorted(names))))


def _find_releases(
    log: GateLog, request: ReleaseRequest | WindowRequest, queries: Iterable[str]
) -> dict[str, _Position]:
    """Return the committed releases of `queries` in the request's window."""
    store = log.store
    positions = {}
    if store.state.remembers_window(request.window):
        queries = [query for query in queries if store.state.is_released(request.window, query)]
    for query in queries:
        key = format_release_key(request.window, query)
        for generation in reversed(range(len(store.heads))):
            index = store.find_index(generation, key)
            # A predecessor log's other entries never left, and never will.
            if index is not None and (
                generation == store.generation or index < get_deliverable_size(log, generation)
            ):
                positions[query] = _Position(generation, index)
                break
        else:
            if store.state.is_released(request.window, query):
                raise log.schedule_rebuild(f"the index lacks the logged key {key}")
    return positions


def _build_reply(
    log: GateLog,
    request: ReleaseRequest,
    generation: int,
    positions: dict[str, _Position],
    refusals: dict[str, str],
    delay_reason: str | None,
    first_log_size: tuple[int, int] | None,
) -> ReleaseReply:
    store = log.store
    checkpoint, receipt = store.heads[generation].checkpoint, store.heads[generation].receipt
    witnessed_size = store.heads[generation].witnessed_size
    indexes = {
        query: position.index
        for query, position in positions.items()
        if position.generation == generation and position.index < witnessed_size
    }
    proofs = build_inclusion_proofs(indexes.values(), witnessed_size, store.get_subtree_reader(generation))
    # A retention period also ends while no entry is logged.
    time_seconds = max(store.state.time, log.estimate_time() or int(log.environment.get_time_seconds()))
    reasons = {"logged": delay_reason, "lost": _LOSS_REASON, "unconfirmed": ERASED_REASON}
    outcomes = []
    for query in _sort_in_plan_order(log, request.totals):
        if (index := indexes.get(query)) is not None:
            leaf, attempt_id = store.read_leaf(generation, index)
            entry = _RELEASE_DECODER.decode(leaf.entry)
            status = find_release_status(store, generation, index, entry, time_seconds)
            is_unknown = not attempt_id and first_log_size and first_log_size <= (generation, index)
            outcome = ReleaseOutcome(
                query=query,
                status=status,
                is_duplicate=None if is_unknown else attempt_id != request.attempt_id,
                index=index,
                entry=leaf.entry,
                payload=leaf.payload,
                proof=proofs[index],
                reason=reasons.get(status),
            )
        elif query in refusals and query not in positions:
            outcome = ReleaseOutcome(query=query, status="refused", reason=refusals[query])
        else:
            outcome = ReleaseOutcome(query=query, status="pending", reason=delay_reason or "no quorum yet")
        outcomes.append(outcome)
    plan_digests = {
        _RELEASE_DECODER.decode(each.entry).plan_sha256: None
        for each in outcomes
        if each.entry and each.is_duplicate is not False
    }
    roster_notes = store.state.roster_notes[: checkpoint.epoch + 1] if checkpoint else ()
    if receipt and checkpoint and generation < store.generation:
        try:
            verify_chain(roster_notes).verify_receipt(receipt.note)
        except SignatureError:  # A predecessor log was refilled from a shard that a later roster names.
            roster_notes = store.state.roster_notes
    return ReleaseReply(
        outcomes=outcomes,
        checkpoint=checkpoint.note if checkpoint else None,
        roster_notes=roster_notes,
        receipt=receipt.note if receipt else None,
        earlier_plans=[
            _read_plan(log, generation, each) for each in plan_digests if each != request.plan_sha256
        ],
    )


def _sort_in_plan_order(log: GateLog, queries: Collection[str]) -> list[str]:
    """Queries that the plan lacks come last."""
    schedule = log.store.state.get_schedule()
    planned = schedule.charges if schedule else {}
    return [query for query in planned if query in queries] + [
        query for query in queries if query not in planned
    ]


def _read_plan(log: GateLog, generation: int, plan_sha256: str) -> bytes:
    index = log.store.find_index(generation, format_plan_key(plan_sha256))
    if index is None:
        raise log.schedule_rebuild(f"the index lacks plan {plan_sha256}")
    return log.store.read_leaf(generation, index)[0].payload
