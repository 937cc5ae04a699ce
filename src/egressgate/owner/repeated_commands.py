"""Completes a command that finds its action logged, by an attempt that timed out or from another archive."""

from egressgate.api.commands import READ_COMMAND, CommandQuery
from egressgate.ledger.commands import Action
from egressgate.ledger.site_ledger import SiteLedger
from egressgate.owner.archive import CommandCopy
from egressgate.owner.session import LogSession, submit_note


async def confirm_logged_action(session: LogSession, ledger: SiteLedger, action: Action) -> None:
    """Archive the newest logged command with `action`, and the proof that it is witnessed.

    If the gate, the witnesses and the shard all lose a command, only that proof makes a recovery restore it.
    """
    generation = ledger.chain.roster.generation
    for sequence in reversed(range(ledger.next_sequence)):
        logged = await session.call_endpoint(READ_COMMAND, CommandQuery(sequence=sequence))
        if (copy := CommandCopy(note=logged.command, payload=logged.payload)).command.action == action:
            stored = session.archive.find_command(generation, copy)
            # A bootstrap's command has no `log_time`, and needs no proof: its log cannot lack it.
            if stored is None or stored.note != copy.note or (stored.log_time and not stored.acknowledgement):
                await submit_note(session, generation, copy.note, copy.payload, ledger.time)
            return
