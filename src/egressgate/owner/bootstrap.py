"""The owner's signatures that start a log: a site's first, or a successor."""

from collections.abc import Sequence

from egressgate.api.log import Bootstrap
from egressgate.ledger.chain import RosterNotes, verify_chain
from egressgate.ledger.commands import Action, build_opening_commands
from egressgate.ledger.roster import Roster
from egressgate.owner.archive import Archive, CommandCopy
from egressgate.owner.signer import Signer


def sign_bootstrap(
    signer: Signer,
    archive: Archive,
    earlier_notes: RosterNotes,
    roster: Roster,
    actions: Sequence[tuple[Action, bytes]],
) -> Bootstrap:
    """Sign `roster` and one command for each action and payload, and archive the commands."""
    commands = build_opening_commands(roster.origin, [action for action, _ in actions])
    link_key = verify_chain(earlier_notes).roster.owner_key if earlier_notes else roster.owner_key
    if link_key == roster.owner_key:  # An offline key then signs all statements at once.
        roster_note, *command_notes = signer.sign_statements([roster, *commands], link_key)
    else:
        (roster_note,) = signer.sign_statements([roster], link_key)
        command_notes = signer.sign_statements(commands, roster.owner_key)
    bootstrap = Bootstrap(
        roster_notes=verify_chain((*earlier_notes, roster_note)).notes,
        commands=tuple(zip(command_notes, (payload for _, payload in actions), strict=True)),
    )
    for note, payload in bootstrap.commands:
        archive.store_command(roster.generation, CommandCopy(note=note, payload=payload))
    for copy in archive.list_commands(roster.generation, len(commands)):
        if copy.is_in_bootstrap:  # An interrupted run had signed a longer one.
            archive.remove_command(roster.generation, copy)
    return bootstrap
