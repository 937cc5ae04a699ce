"""Verification that a log acknowledged one of its owner's statements."""

from egressgate.api.log import Acknowledgement
from egressgate.errors import UnavailableError, VerificationError
from egressgate.ledger.chain import verify_chain
from egressgate.ledger.entries import CommandEntry
from egressgate.ledger.log_state import GenesisEntry, RosterEntry
from egressgate.ledger.site_ledger import SiteLedger
from egressgate.owner.archive import Archive
from egressgate.tlog.merkle import hash_leaf, verify_inclusion
from egressgate.tlog.note import parse_note


def verify_acknowledgement(acknowledgement: Acknowledgement, archive: Archive, statement_note: str) -> None:
    """Check that `statement_note` is in a witnessed checkpoint, and archive the log's chain."""
    # 1. The chain is the owner's, and omits no change that the owner knows of, so no revoked key counts.
    chain = verify_chain(acknowledgement.roster_notes).verify_anchor(archive.anchor)
    is_last_link = statement_note == chain.notes[-1]  # A recovery logs the lost rosters again, one by one.
    if chain.select_longer(archive.read_chain()).notes != chain.notes and not is_last_link:
        if len(chain.notes) >= archive.count_witnessed_links():
            raise UnavailableError(f"the proof lacks roster {len(chain.notes)}, which is not witnessed yet")
        raise VerificationError("roster-rollback", f"the proof uses the replaced roster {chain.roster.epoch}")

    # 2. The log key, a replica majority and a witness quorum signed the checkpoint.
    checkpoint = chain.roster.verify_checkpoint(parse_note(acknowledgement.checkpoint))

    # 3. The checkpoint includes the entry.
    leaf_hash = hash_leaf(acknowledgement.entry)
    verify_inclusion(
        acknowledgement.index, checkpoint.size, leaf_hash, acknowledgement.proof, checkpoint.root
    )

    # 4. The entry holds the statement.
    match SiteLedger.decode_entry(acknowledgement.entry):
        case CommandEntry(command=note) | RosterEntry(roster=note) | GenesisEntry(roster=note) if (
            note == statement_note
        ):
            archive.extend_chain(chain.notes)
        case _:
            raise VerificationError(
                "acknowledgement", f"entry {acknowledgement.index} is not the statement that was submitted"
            )
