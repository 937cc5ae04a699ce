"""Migrates the file with which version 0.4.0 deferred a successor's pending budget to a later step."""

import msgspec

from egressgate.ledger.commands import SetBudget
from egressgate.owner.files import read_json_file
from egressgate.owner.session import LogSession, fetch_policy, submit_action
from egressgate.owner.stop import fetch_command_base

_FILE_NAME = "unfinished-recovery.json"


class _StartedLog(msgspec.Struct, frozen=True):
    origin: str


class _UnfinishedRecovery(msgspec.Struct, frozen=True):
    successor: _StartedLog
    bootstrap_command_count: int
    next_budget: SetBudget | None


async def submit_deferred_budget(session: LogSession) -> None:
    """Log that budget unless a later one has replaced it, and remove the file."""
    if not (path := session.archive.directory / _FILE_NAME).exists():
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
