"""A shard's endpoints for erasure. They are signed like those of `api/shard.py`, and serve former sites."""

from collections.abc import Iterable

from egressgate.api.log import MAX_ROSTER_CHAIN_BYTES, Empty, Message
from egressgate.api.shard import MirrorRequest
from egressgate.errors import VerificationError
from egressgate.ledger.canonical import Timestamp
from egressgate.ledger.chain import RosterChain
from egressgate.ledger.commands import Command, Erase, SetRetention
from egressgate.ledger.entries import CommandEntry
from egressgate.ledger.erasure import ErasurePolicy
from egressgate.ledger.log_state import Entry
from egressgate.ledger.period import convert_to_date
from egressgate.ledger.site_ledger import SiteLedger
from egressgate.ledger.statement import verify_any_signer
from egressgate.transport.rpc import Endpoint


class ErasureNotice(MirrorRequest, frozen=True, kw_only=True):
    """Tells a shard that the site has left, and that gets no more entries, of one witnessed command."""

    entry: bytes  # Of an `erase` or `set-retention` command of `generation`.
    start_time: Timestamp  # Of that generation's first entry whose time is not 0.

    def verify_policy(self, chain: RosterChain) -> ErasurePolicy:
        """Return what the command erases of the releases before it. `chain` is the site's verified chain."""
        entry = SiteLedger.decode_entry(self.entry)
        owner_keys = [each.owner_key for each in chain.rosters if each.generation == self.generation]
        if not isinstance(entry, CommandEntry) or not owner_keys:
            raise VerificationError("erasure", f"the entry is no command of generation {self.generation}")
        command = verify_any_signer(entry.command, Command, owner_keys)
        if (
            not isinstance(command.action, Erase | SetRetention)
            or command.origin != chain.enrolment.format_origin(self.generation)
            or entry.time >= (command.expires_at or 0)
        ):
            raise VerificationError("erasure", "the entry is no valid erase or set-retention of this log")
        policy = ErasurePolicy().apply_command(command.action, entry.time)
        # A successor's repetition has time 0. The site may return, so the rule must not stay open for ever.
        return policy.limit_retention(convert_to_date(entry.time or self.start_time))


def find_start_time(entries: Iterable[Entry]) -> int:
    return next((entry.time for entry in entries if entry.time), 0)


class ErasureReply(Message, frozen=True, kw_only=True):
    # An `ErasureStatement`, signed by `Mirror.key`, which replaces any earlier one. It is empty if the shard
    # mirrors the site and knows of no erasure, as after a restore. None leaves the earlier one in force.
    statement: str | None


# Replica keys only. Idempotent, and outside any quota. A majority has stored the policy by the reply.
ADD_ERASURE = Endpoint("/v1/add-erasure", ErasureNotice, Empty, MAX_ROSTER_CHAIN_BYTES)
# Replica and auditor keys. It states what has been removed so far, and waits for no removal.
READ_ERASURE = Endpoint("/v1/erasure", MirrorRequest, ErasureReply, MAX_ROSTER_CHAIN_BYTES)
