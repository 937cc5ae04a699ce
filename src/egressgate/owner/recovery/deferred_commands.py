"""The commands that a successor log accepts only after its first period. They wait in the archive."""

from typing import Literal

import msgspec

from egressgate.ledger.canonical import compute_digest
from egressgate.ledger.commands import ApprovePlan, SetBudget
from egressgate.owner.archive import Archive
from egressgate.owner.files import read_json_file, write_json_file
from egressgate.owner.session import LogSession, fetch_policy, submit_action
from egressgate.owner.stop import fetch_command_base
from egressgate.storage.files import delete_file

_PLAN_FILE_NAME = "pending-plan.json"
_BUDGET_FILE_NAME = "unfinished-recovery.json"  # Version 0.4.0 wrote it.


class _PendingPlan(msgspec.Struct, frozen=True):
    generation: int  # Of the successor.
    plan: bytes
    format: Literal[1] = 1


class _StartedLog(msgspec.Struct, frozen=True):
    origin: str


class _UnfinishedRecovery(msgspec.Struct, frozen=True):
    successor: _StartedLog
    bootstrap_command_count: int
    next_budget: SetBudget | None


def store_pending_plan(archive: Archive, generation: int, plan: bytes) -> None:
    write_json_file(archive.directory / _PLAN_FILE_NAME, _PendingPlan(generation, plan))


async def submit_deferred_commands(session: LogSession) -> None:
    """Log each unless a later command has replaced it, and remove its file."""
    await _submit_deferred_budget(session)
    if not (path := session.archive.directory / _PLAN_FILE_NAME).exists():
        return
    pending, ledger = read_json_file(path, _PendingPlan), (await fetch_policy(session)).ledger
    generations = range(pending.generation, ledger.chain.roster.generation + 1)
    is_replaced = any(
        copy.acknowledgement and isinstance(copy.command.action, ApprovePlan)
        for generation in generations
        for copy in session.archive.list_commands(generation)
    )
    if generations and not (is_replaced or ledger.is_closed or ledger.newest_plan == pending.plan):
        approval = ApprovePlan(plan_sha256=compute_digest(pending.plan))
        await submit_action(session, await fetch_command_base(session), approval, pending.plan)
    delete_file(path)


async def _submit_deferred_budget(session: LogSession) -> None:
    if not (path := session.archive.directory / _BUDGET_FILE_NAME).exists():
        return
    unfinished, ledger = read_json_file(path, _UnfinishedRecovery), (await fetch_policy(session)).ledger
    roster = ledger.chain.roster
    copies = session.archive.list_commands(roster.generation, unfinished.bootstrap_command_count)
    # A refused run leaves the file too, and a successor with a forfeit may then have taken its origin.
    is_other_log = roster.origin != unfinished.successor.origin or ledger.forfeit is not None
    is_replaced = is_other_log or any(
        isinstance(copy.command.action, SetBudget) and copy.command.sequence < ledger.next_sequence
        for copy in copies
    )
    if unfinished.next_budget is not None and not is_replaced and not ledger.is_closed:
        await submit_action(session, await fetch_command_base(session), unfinished.next_budget)
    path.unlink()
