"""Detects that the owner's archive and a restored gate have different commands at one sequence number.

Either one can come from the older backup, so neither branch takes precedence.
"""

from collections.abc import Sequence

from msgspec.structs import replace

from egressgate.api.gate import READ_LEAVES
from egressgate.api.log import LeavesRequest
from egressgate.ledger.commands import (
    ActivateFormat,
    ApprovePlan,
    Pause,
    Resume,
    SetBudget,
    SetLifetimeCap,
    Withdraw,
)
from egressgate.ledger.entries import CommandEntry
from egressgate.ledger.period import convert_to_date
from egressgate.ledger.site_ledger import SiteLedger
from egressgate.owner.archive import CommandCopy
from egressgate.owner.lifetime import fetch_delivered_size, iterate_delivered_leaves
from egressgate.owner.session import LogSession
from egressgate.owner.stop import fetch_stop


async def is_last_command_shared(session: LogSession, ledger: SiteLedger) -> bool:
    """Return whether the last command of `ledger` is delivered and archived, which rules out a conflict."""
    generation, sequence = ledger.chain.roster.generation, ledger.next_sequence - 1
    copies = session.archive.list_commands(generation, sequence)
    if not copies or copies[0].command.sequence != sequence:
        return False
    # A bootstrap's commands have no acknowledgement, and directly follow the genesis entry.
    index = proof.index if (proof := copies[0].acknowledgement) else sequence + 1
    if index >= await fetch_delivered_size(session, generation):
        return False
    request = LeavesRequest(generation=generation, start=index if proof else 1, end=index + 1)
    if not (leaves := (await session.call_endpoint(READ_LEAVES, request)).leaves):
        return False
    if proof is not None:
        return proof.entry == leaves[0].entry
    # Unlike an acknowledged entry, a note can be equal on two branches, so every earlier one is compared.
    entries = [SiteLedger.decode_entry(leaf.entry) for leaf in leaves]
    notes = [entry.command for entry in entries if isinstance(entry, CommandEntry)]
    archived_notes = [copy.note for copy in session.archive.list_commands(generation)]
    return len(notes) == sequence + 1 and notes == archived_notes[: sequence + 1]


async def find_conflicting_sequence(
    session: LogSession, ledger: SiteLedger, withdrawals: Sequence[Withdraw], diverged_sequence: int | None
) -> int | None:
    """Return a sequence number from which the archive contradicts `ledger`, or None if they agree."""
    generation, delivered = ledger.chain.roster.generation, SiteLedger()
    copies = {copy.command.sequence: copy for copy in session.archive.list_commands(generation)}
    conflicts: list[int] = []
    async for leaves in iterate_delivered_leaves(session, generation):
        sequence = delivered.next_sequence
        delivered.apply_leaves(leaves)
        for leaf in leaves:
            if not isinstance(entry := SiteLedger.decode_entry(leaf.entry), CommandEntry):
                continue
            if (copy := copies.get(sequence)) is not None:
                if copy.acknowledgement is not None and copy.acknowledgement.entry == leaf.entry:
                    conflicts.clear()  # The archive has followed this branch since.
                elif copy.acknowledgement is not None or copy.command != entry.parse_command():
                    conflicts.append(sequence)  # An equal command in another entry is on another branch.
            sequence += 1
    if conflicts:
        return conflicts[0]
    last_copy = copies.get(ledger.next_sequence - 1)
    is_last_entry_shared = last_copy and last_copy.acknowledgement and diverged_sequence is None
    later_copies = [copy for sequence, copy in copies.items() if sequence >= ledger.next_sequence]
    if not is_last_entry_shared and any(_predates_ledger(copy, ledger) for copy in later_copies):
        return delivered.next_sequence
    # A gate does not serve its unwitnessed entries, so undelivered commands are compared by their effect.
    sequences = range(delivered.next_sequence, ledger.next_sequence)
    if not sequences or any(sequence not in copies for sequence in sequences):
        return diverged_sequence  # Repeated copies must not override a command that the archive lacks.
    undelivered = [copies[sequence] for sequence in sequences]
    has_withdrawals = all(_has_withdrawal(withdrawals, copy, delivered.time) for copy in undelivered)
    if await fetch_stop(session, ledger) is not None:  # A stop hides the logged pause state, and stays.
        ledger = replace(ledger, is_paused=_compute_policy(delivered, undelivered)[0])
    is_equal = has_withdrawals and _compute_policy(delivered, undelivered) == _compute_policy(ledger, [])
    return None if is_equal else sequences.start


def _predates_ledger(copy: CommandCopy, ledger: SiteLedger) -> bool:
    """Return whether the entry of `copy` cannot follow `ledger`, because log time never decreases."""
    proof = copy.acknowledgement
    return proof is not None and SiteLedger.decode_entry(proof.entry).time < ledger.time


def _has_withdrawal(withdrawals: Sequence[Withdraw], copy: CommandCopy, min_time_seconds: int) -> bool:
    """Return whether `withdrawals` has that of `copy`, if any, logged at `min_time_seconds` or later."""
    if (own := copy.find_withdrawal()) is None:
        return True
    if own.last_window and own in [each.limit_range(own.last_window) for each in withdrawals]:
        return True
    # The gate ends a withdrawal by the date of its entry, which an unacknowledged copy of 0.3.0 lacks.
    min_date = convert_to_date(min_time_seconds)
    return not (copy.acknowledgement or copy.log_time) and any(
        each == own.limit_range(max(min_date, each.last_window or min_date)) for each in withdrawals
    )


def _compute_policy(ledger: SiteLedger, copies: Sequence[CommandCopy]) -> tuple[bool, object]:
    """Return the newest pause state, budget, cap, plan and format after `copies` are applied to `ledger`."""
    budget, cap = ledger.next_budget or ledger.budget, ledger.lifetime_cap
    plan, is_paused, log_format = ledger.next_plan or ledger.plan, ledger.is_paused, ledger.log_format
    for copy in copies:
        match action := copy.command.action:
            case SetBudget():
                budget = action
            case SetLifetimeCap():
                cap = action
            case ApprovePlan():
                plan = copy.payload
            case ActivateFormat():
                log_format = max(log_format, action.format)
            case Pause() | Resume():
                is_paused = isinstance(action, Pause)
    return is_paused, (budget, cap and (cap.epsilon, cap.delta), plan, log_format)
