"""Recovery of a gate that halted because a witness or its mirror holds entries that its replicas lack."""

import asyncio
import datetime
import statistics
from collections.abc import Iterable, Sequence
from typing import Literal

import msgspec

from egressgate.api import gate
from egressgate.api.log import Empty
from egressgate.api.withdrawals import LIST_WITHDRAWALS
from egressgate.ledger import commands
from egressgate.ledger.chain import RosterChain
from egressgate.ledger.commands import Action, PeriodLength, SetBudget
from egressgate.ledger.period import compute_period_bounds
from egressgate.ledger.roster import Roster, TreeHead
from egressgate.ledger.site_ledger import SiteLedger
from egressgate.owner.acknowledgement import verify_acknowledgement
from egressgate.owner.archive import Archive, CommandCopy
from egressgate.owner.bootstrap import sign_bootstrap
from egressgate.owner.divergence import find_conflicting_sequence, is_last_command_shared
from egressgate.owner.files import read_json_file, write_json_file
from egressgate.owner.lifetime import fetch_delivered_ledger, fetch_successor_actions
from egressgate.owner.policy import build_approval, summarize_policy
from egressgate.owner.session import LogSession, fetch_policy, find_diverged_sequence, submit_action
from egressgate.owner.stop import fetch_command_base
from egressgate.owner.unacknowledged import compute_conflict_restrictions, compute_restrictions
from egressgate.privacy.plan import decode_plan
from egressgate.tlog.keys import parse_verifier_key
from egressgate.transport.timing import POLL_INTERVAL_SECONDS

_UNFINISHED_FILE_NAME = "unfinished-recovery.json"


class Successor(msgspec.Struct, frozen=True, kw_only=True):
    """A new log that replaces one whose newest entries are lost, and what that cost."""

    origin: str
    cause: str | None  # Why the log that it replaces was halted.
    lost_entry_count: int  # A lower bound, if the log had diverged or only standard witnesses held more.
    restored_command_count: int  # The owner's commands that the gate had lost.
    forfeited_until: datetime.datetime | None  # No budget is left before this time. None for a closed site.
    closed_through: datetime.date | None  # No window up to this date can be released.
    unacknowledged_commands: tuple[str, ...] = ()  # The types of those that the successor restricts.
    has_conflicting_commands: bool = False  # The archive contradicts the gate, so the successor is paused.


class Recovery(msgspec.Struct, frozen=True, kw_only=True, omit_defaults=True):
    refilled_count: int  # Entries copied back from the aggregator's mirror.
    successor: Successor | None
    is_stopped: bool = False  # A stop is in force: the archive's, or one that the gate's disks hold.


class _UnfinishedRecovery(msgspec.Struct, frozen=True, kw_only=True):
    """What a later run needs once the successor has started, and the gate no longer shows the halted log."""

    format: Literal[1] = 1
    refilled_count: int
    successor: Successor
    bootstrap_command_count: int
    next_budget: SetBudget | None


async def recover_log(
    session: LogSession,
    time_seconds: int,
    *,
    skips_former_shard: bool = False,
    skips_lost_witnesses: bool = False,
) -> Recovery:
    """Refill the log from its mirror, and start a successor log if that leaves it halted."""
    reply = await _request_refill(session, skips_former_shard, skips_lost_witnesses)
    refill = reply.recovery
    if refill.last_witnessed is None:
        # The gate can lose a roster that it committed before any witness saw it, and still be consistent.
        for roster_note in session.archive.extend_chain(refill.roster_notes).notes[
            len(refill.roster_notes) :
        ]:
            await session.submit_roster(roster_note)
    else:
        agreed_seconds = statistics.median_high([time_seconds, *reply.times_seconds])
        await _start_successor(session, refill, agreed_seconds)
    return await _finish_successor(session) or Recovery(refilled_count=refill.refilled_count, successor=None)


async def _request_refill(
    session: LogSession, skips_former_shard: bool, skips_lost_witnesses: bool
) -> gate.ChainRecoveryReply:
    chain = session.archive.find_chain()
    request = gate.ChainRecoveryRequest(
        roster_notes=chain.notes if chain else (),
        skips_former_shard=skips_former_shard,
        skips_lost_witnesses=skips_lost_witnesses,
    )
    return await session.call_endpoint(gate.RECOVER_FROM_CHAIN, request)


async def _start_successor(session: LogSession, reply: gate.RecoveryReply, time_seconds: int) -> None:
    halted_reply = await fetch_policy(session)
    ledger = halted_reply.ledger
    time_seconds = max(time_seconds, ledger.time)
    chain = session.archive.extend_chain(reply.roster_notes)
    diverged_sequence = await find_diverged_sequence(session, ledger)
    withdrawals = await _fetch_withdrawals(session)
    conflicting_sequence, branch_lengths = None, []
    if not await is_last_command_shared(session, ledger):  # Both calls download every delivered payload.
        conflicting_sequence = await find_conflicting_sequence(
            session, ledger, withdrawals, diverged_sequence
        )
        branch_lengths = await _fetch_branch_lengths(session, ledger.chain.roster.generation, time_seconds)
    sequences = (ledger.next_sequence, diverged_sequence, conflicting_sequence)
    lost_sequence = min(sequence for sequence in sequences if sequence is not None)
    lost_copies = _list_copies(session.archive, ledger, chain, lost_sequence)
    restrictions = compute_restrictions(
        ledger, lost_copies, time_seconds, _find_unfinished_budget(session.archive)
    )
    if ledger.is_closed or session.archive.list_lost_closure_files(ledger):
        ledger = msgspec.structs.replace(ledger, is_closed=True)
        restrictions.pop("close", None)
    unacknowledged_commands = tuple(restrictions)
    if conflicting_sequence is not None:
        copies = _list_copies(session.archive, ledger, chain, 0)
        restrictions |= compute_conflict_restrictions(ledger, copies, time_seconds)
    actions, next_budget = select_restored_actions(
        ledger, withdrawals, lost_copies, time_seconds, restrictions.values(), branch_lengths
    )
    lost_commands = [copy.command for copy in lost_copies]
    lost_commands += [
        msgspec.structs.replace(lost_commands[-1], action=each) for each in restrictions.values()
    ]
    cap_actions = await fetch_successor_actions(session, ledger, lost_commands, time_seconds)
    actions = [(action, b"") for action in cap_actions] + actions

    # `next_budget` is signed and archived now too, so an offline key is needed only once.
    later_actions: list[tuple[Action, bytes]] = [(next_budget, b"")] if next_budget else []
    roster = _build_successor_roster(chain, reply.last_witnessed)
    bootstrap = sign_bootstrap(session.signer, session.archive, chain.notes, roster, actions + later_actions)
    bootstrap = msgspec.structs.replace(bootstrap, commands=bootstrap.commands[: len(actions)])
    kept_count = ledger.size if ledger.chain.roster.origin == chain.roster.origin else 0
    successor = Successor(
        origin=roster.origin,
        cause=halted_reply.halt_reason and halted_reply.halt_reason.partition(";")[0],
        lost_entry_count=max(0, reply.last_witnessed.size - kept_count) if reply.last_witnessed else 0,
        restored_command_count=len(lost_copies),
        forfeited_until=None,
        closed_through=None,
        unacknowledged_commands=unacknowledged_commands,
        has_conflicting_commands=conflicting_sequence is not None,
    )
    unfinished = _UnfinishedRecovery(
        refilled_count=reply.refilled_count,
        successor=successor,
        bootstrap_command_count=len(actions),
        next_budget=next_budget,
    )
    write_json_file(session.archive.directory / _UNFINISHED_FILE_NAME, unfinished)
    acknowledgement = await session.call_endpoint(gate.START_SUCCESSOR, bootstrap)
    verify_acknowledgement(acknowledgement, session.archive, bootstrap.roster_notes[-1])


def _list_copies(
    archive: Archive, ledger: SiteLedger, chain: RosterChain, first_sequence: int
) -> list[CommandCopy]:
    """Return the copies from `first_sequence` of `ledger` on, with those of later generations of `chain`."""
    copies = archive.list_commands(ledger.chain.roster.generation, first_sequence)
    for generation in range(ledger.chain.roster.generation + 1, chain.roster.generation + 1):
        copies += archive.list_commands(generation)
    return copies


async def _finish_successor(session: LogSession) -> Recovery | None:
    """Take the steps that follow a successor's start, if this run or an interrupted one started it."""
    if not (path := session.archive.directory / _UNFINISHED_FILE_NAME).exists():
        return None
    unfinished, reply = read_json_file(path, _UnfinishedRecovery), await _wait_for_period(session)
    ledger, recovery = reply.ledger, None
    if ledger.chain.roster.origin == unfinished.successor.origin:
        copies = session.archive.list_commands(
            ledger.chain.roster.generation, unfinished.bootstrap_command_count
        )
        has_later_budget = any(
            isinstance(copy.command.action, SetBudget) and copy.command.sequence < ledger.next_sequence
            for copy in copies
        )
        if unfinished.next_budget is not None and not has_later_budget and not ledger.is_closed:
            await submit_action(session, await fetch_command_base(session), unfinished.next_budget)
        period = summarize_policy(reply).period if ledger.period and ledger.period.is_forfeited else None
        successor = msgspec.structs.replace(
            unfinished.successor,
            forfeited_until=period.end if period else None,
            closed_through=ledger.closed_through,
        )
        recovery = Recovery(refilled_count=unfinished.refilled_count, successor=successor)
    path.unlink()
    return recovery


async def _fetch_withdrawals(session: LogSession) -> list[commands.Withdraw]:
    """Return the gate's withdrawals. A merge reads only the mirror, which may lack any of them."""
    return (await session.call_endpoint(LIST_WITHDRAWALS, Empty())).withdrawals


def _find_unfinished_budget(archive: Archive) -> SetBudget | None:
    path = archive.directory / _UNFINISHED_FILE_NAME
    return read_json_file(path, _UnfinishedRecovery).next_budget if path.exists() else None


async def _fetch_branch_lengths(
    session: LogSession, generation: int, time_seconds: int
) -> list[PeriodLength]:
    """Return the lengths with which a branch after the last receipt can have opened a new period."""
    delivered = await fetch_delivered_ledger(session, generation)
    if delivered.period is not None and time_seconds < delivered.period.end:
        return []
    copies = session.archive.list_commands(generation, delivered.next_sequence)
    actions = (delivered.next_budget or delivered.budget, *(copy.command.action for copy in copies))
    return [action.period_length for action in actions if isinstance(action, SetBudget)]


def select_restored_actions(
    ledger: SiteLedger,
    logged_withdrawals: Sequence[commands.Withdraw],
    lost_copies: Sequence[CommandCopy],
    time_seconds: int,
    restrictions: Iterable[Action] = (),
    branch_lengths: Iterable[PeriodLength] = (),
) -> tuple[list[tuple[Action, bytes]], SetBudget | None]:
    """Return the successor's first actions, and the budget to set once its first period is open, if any."""
    budgets = [budget for budget in (ledger.budget, ledger.next_budget) if budget is not None]
    plan = ledger.next_plan or ledger.plan
    withdrawals = [*logged_withdrawals, *filter(None, map(CommandCopy.find_withdrawal, lost_copies))]
    is_paused, is_closed = ledger.is_paused, ledger.is_closed
    lost_actions = [
        (commands.Pause() if copy.is_unconfirmed_closure else copy.command.action, copy.payload)
        for copy in lost_copies
    ]
    for action, payload in lost_actions + [(each, b"") for each in restrictions]:
        match action:
            case SetBudget():
                budgets.append(action)
            case commands.ApprovePlan():
                plan = payload
            case commands.Pause() | commands.Resume():
                is_paused = isinstance(action, commands.Pause)
            case commands.Close():
                is_closed = True

    if budgets:  # `ledger` may have cancelled one of `branch_lengths`. The newest limits apply to it.
        # A week can end last, but must not get a longer period's limits.
        lengths = [each for each in branch_lengths if each != "week"]
        budgets[:0] = [msgspec.structs.replace(budgets[-1], period_length=each) for each in lengths]
    # Any of these budgets may have opened the period whose spend is unknown. The successor forfeits the
    # period that ends last; a shorter one would hand out new budget within the old period.
    first_budget = max(
        reversed(budgets),
        key=lambda budget: compute_period_bounds(time_seconds, budget.period_length)[1],
        default=None,
    )
    actions: list[tuple[Action, bytes]] = [(first_budget, b"")] if first_budget else []
    actions += [build_approval(decode_plan(plan))] if plan else []
    actions += [(withdrawal, b"") for withdrawal in dict.fromkeys(withdrawals)]
    actions += [(commands.Pause(), b"")] if is_paused else []
    actions += [(commands.Close(), b"")] if is_closed else []
    return actions, None if is_closed or not budgets or budgets[-1] == first_budget else budgets[-1]


def build_next_roster(chain: RosterChain, **changes: object) -> Roster:
    """Return the unsigned link that follows `chain` and differs from its newest roster by `changes`."""
    fields = {"epoch": len(chain.notes), "previous_sha256": chain.head_sha256, "last_witnessed": None}
    return msgspec.structs.replace(chain.roster, **(fields | changes))


def _build_successor_roster(chain: RosterChain, last_witnessed: TreeHead | None) -> Roster:
    generation = chain.roster.generation + 1
    origin = chain.enrolment.format_origin(generation)
    log_key = msgspec.structs.replace(parse_verifier_key(chain.roster.log_key), name=origin)
    return build_next_roster(
        chain, generation=generation, log_key=log_key.encode(), last_witnessed=last_witnessed
    )


async def _wait_for_period(session: LogSession) -> gate.PolicyReply:
    """Poll until the successor's first period is open. The session's deadline bounds the loop."""
    while True:
        reply = await fetch_policy(session)
        if reply.ledger.period is not None or reply.ledger.is_closed or reply.ledger.budget is None:
            return reply
        await asyncio.sleep(POLL_INTERVAL_SECONDS)
