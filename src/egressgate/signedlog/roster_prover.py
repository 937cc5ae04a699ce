"""Collects the witnesses' signed reports that a releaser needs before it sends totals.

Their timestamps also check the leader's estimate of the time, which misses a suspension of its machine.
"""

import asyncio
import contextlib
from collections.abc import Callable, Coroutine
from typing import Any

from egressgate.api.roster_proof import (
    RosterProof,
    SignedReport,
    confirms_roster,
    derive_nonce,
    has_confirming_quorum,
    needs_shard_report,
)
from egressgate.api.witness import LogReport
from egressgate.errors import UnavailableError, VerificationError
from egressgate.ledger.roster import CLOCK_TOLERANCE_SECONDS, Roster, Witness
from egressgate.signedlog.outbound import WitnessAttempt, get_mirror
from egressgate.signedlog.publisher import Publisher
from egressgate.signedlog.replica import LogReplica
from egressgate.tlog.keys import VerifierKey, parse_verifier_key
from egressgate.tlog.note import parse_note, verify_signatures
from egressgate.transport.signed import NONCE_SIZE_BYTES
from egressgate.transport.timing import MAX_BACKOFF_SECONDS

_running_tasks: set[asyncio.Task[None]] = set()


def _finish_requests(coroutine: Coroutine[Any, Any, None]) -> None:
    """Cancelling the slowest request would close its connection. The leader's tasks may have ended."""
    _running_tasks.add(task := asyncio.create_task(coroutine))
    task.add_done_callback(_running_tasks.discard)


async def prove_roster(
    replica: LogReplica[Any], get_publisher: Callable[[], Publisher[Any]], challenge: bytes
) -> RosterProof:
    proof, is_time_confirmed = await _collect_proof(replica, publisher := get_publisher(), challenge)
    if is_time_confirmed:
        return proof
    # Totals are now admitted only after a round of cosignatures. The proof waits for it, because a slow round
    # would outlast the request with the totals, and the proof of each retry would discard its result.
    publisher.clock.discard_time()
    await publisher.confirm_time()
    proof, _ = await _collect_proof(replica, get_publisher(), challenge)  # The first reports are old by now.
    return proof


async def _collect_proof(
    replica: LogReplica[Any], publisher: Publisher[Any], challenge: bytes
) -> tuple[RosterProof, bool]:
    """Return the proof, and whether its reports confirm the estimated time."""
    chain = replica.store.state.chain
    salt = replica.environment.random.randbytes(NONCE_SIZE_BYTES)
    nonce, reports = derive_nonce(challenge, salt), dict[str, SignedReport]()
    confirming_keys: list[str] = []  # Of the witnesses that confirm the estimated time.

    async def request_report(witness: Witness, attempt: WitnessAttempt) -> None:
        if not witness.is_standard:
            report, signed = await replica.outbound.fetch_signed_report(attempt, witness, chain.roster, nonce)
            if not confirms_roster(report, chain):
                publisher.start_round()  # It gives the witness the chain, or halts the log.
                raise UnavailableError("it does not hold this log's roster")
            reports[witness.key] = signed
            if _confirms_time(report, parse_verifier_key(witness.key), publisher.clock.estimate_time()):
                confirming_keys.append(witness.key)

    def has_quorum() -> bool:
        return has_confirming_quorum(chain.roster, reports)

    answers = await replica.outbound.call_witnesses(
        [chain.roster],
        request_report,
        has_quorum,
        _finish_requests,
        operation="report",
    )
    if not has_quorum():
        # A failed round sets `is_delayed`. Waiting for it limits the rate of the releaser's retries.
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(MAX_BACKOFF_SECONDS):
                await publisher.request_round()
        raise UnavailableError(f"no witness quorum confirmed the roster: {answers.describe_errors()}")
    if needs_shard_report(chain.roster, reports):
        try:
            reports[get_mirror(chain).key] = await replica.outbound.fetch_signed_head(chain, nonce)
        except UnavailableError:
            if needs_shard_report(chain.roster, reports):  # The slower witnesses have not replied meanwhile.
                raise
    proof = RosterProof(roster_notes=chain.notes, salt=salt, reports=reports)
    return proof, _is_confirming_set(chain.roster, confirming_keys)


def _is_confirming_set(roster: Roster, keys: list[str]) -> bool:
    """A standard witness sends no report. It counts without one, if no quorum can form without `keys`."""
    return roster.has_witness_quorum(list(map(parse_verifier_key, keys))) or (
        has_confirming_quorum(roster, keys) and not needs_shard_report(roster, keys)
    )


def _confirms_time(report: LogReport, key: VerifierKey, estimated_seconds: int | None) -> bool:
    """A witness cosigns the checkpoint of each report again, with its present time."""
    with contextlib.suppress(VerificationError):
        timestamps = verify_signatures(parse_note(report.checkpoint), [key]) if report.checkpoint else {}
        if key in timestamps and estimated_seconds is not None:
            return abs(timestamps[key] - estimated_seconds) <= CLOCK_TOLERANCE_SECONDS
    return False
