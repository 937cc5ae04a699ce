"""Finds the archived commands that delete payloads, and that no log is known to have had."""

from collections.abc import Sequence

from egressgate.ledger.commands import NO_EXPIRY, Erase, SetRetention
from egressgate.owner.archive import CommandCopy


def list_unproven_deletions(copies: Sequence[CommandCopy]) -> list[CommandCopy]:
    """`copies` are consecutive commands of one generation.

    The proof is an acknowledgement, of the command or of a later one whose digests lead back to it. A later
    sequence number is none, because another copy of the archive may have used the earlier one.
    """
    unproven_copies = []
    proven_digest: str | None = None
    for copy in reversed(copies):
        expected_digest, proven_digest = proven_digest, None
        for candidate in copy.list_candidates():
            command = candidate.command
            is_chained = expected_digest is not None and expected_digest == command.compute_chain_digest()
            # Only a bootstrap's commands have no expiry, and they repeat logged ones.
            if candidate.acknowledgement or is_chained or command.expires_at == NO_EXPIRY:
                proven_digest = command.previous_sha256
            elif isinstance(command.action, Erase | SetRetention):
                unproven_copies.append(candidate)
    return unproven_copies
