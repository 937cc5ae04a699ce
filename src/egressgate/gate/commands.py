"""Logs the owner's signed commands."""

import asyncio

import msgspec

from egressgate.errors import ConflictError, NotLeaderError, UnavailableError
from egressgate.gate.periods import GateLog, update_time
from egressgate.ledger.commands import Command, Withdraw
from egressgate.ledger.entries import CommandEntry, format_command_key
from egressgate.ledger.statement import parse_statement
from egressgate.signedlog.log import WAIT_TIMEOUT_SECONDS, refuse_invalid_entry
from egressgate.transport.messages.log import Acknowledgement, Bootstrap


async def submit_command(
    log: GateLog, bootstrap: Bootstrap, command_note: str, payload: bytes
) -> Acknowledgement:
    """Log a command, unless it is logged already. It commits even while the clocks disagree."""
    await log.confirm_leadership()
    check_bootstrap(log, bootstrap)
    with refuse_invalid_entry():
        command = parse_statement(command_note, Command).body
    sequence = command.sequence
    if sequence >= log.store.state.next_sequence:
        async with log.open_draft(is_time_required=False) as draft:
            if sequence >= draft.state.next_sequence:
                await update_time(log, draft)
                with refuse_invalid_entry():
                    draft.add_entry(CommandEntry(time=draft.time_seconds, command=command_note), payload)

    generation = log.store.generation
    if (index := log.store.find_index(generation, format_command_key(sequence))) is None:
        raise log.report_damage(f"the index lacks command {sequence}")
    if (
        msgspec.json.decode(log.store.read_leaf(generation, index)[0].entry, type=CommandEntry).command
        != command_note
    ):
        raise ConflictError(f"another command already has sequence {sequence}")
    # A merge reads only the mirror, so a withdrawal binds later merges once the shard has signed for it.
    if isinstance(command.action, Withdraw) and not await log.wait_as_leader(
        lambda: log.store.heads[generation].delivered_size > index, WAIT_TIMEOUT_SECONDS
    ):
        raise UnavailableError("the withdrawal is logged, but the aggregator has not received it yet")
    return await log.acknowledge_leaf(index)


def check_bootstrap(log: GateLog, bootstrap: Bootstrap) -> None:
    if _is_bootstrap_pending(log, bootstrap):
        raise UnavailableError(
            log.delay_reason or "the gate has not yet logged the commands in bootstrap_file"
        )


def _is_bootstrap_pending(log: GateLog, bootstrap: Bootstrap) -> bool:
    return log.store.generation == 0 and log.store.state.next_sequence < len(bootstrap.commands)


async def submit_bootstrap(log: GateLog, bootstrap: Bootstrap) -> None:
    """Log the commands that the owner signed before the gate first started."""
    failure_count = 0
    while _is_bootstrap_pending(log, bootstrap):
        try:
            async with log.open_draft() as draft:
                if log.store.generation == 0:
                    for command_note, payload in bootstrap.commands[draft.state.next_sequence :]:
                        draft.add_entry(CommandEntry(time=draft.time_seconds, command=command_note), payload)
        except NotLeaderError:
            raise
        except UnavailableError:
            failure_count += 1
            await asyncio.sleep(log.draw_backoff_seconds(failure_count))
