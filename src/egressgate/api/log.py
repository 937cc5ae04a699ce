"""Messages that a gate and the model log share, because both are signed logs."""

from typing import Literal

import msgspec

from egressgate.ledger.canonical import Count
from egressgate.ledger.chain import RosterNotes
from egressgate.ledger.log_state import Leaf
from egressgate.transport.rpc import Endpoint

MAX_ROSTER_CHAIN_BYTES = 2 * 2**20  # Of the links in one request across the boundary.
MAX_BATCH_BYTES = 60 * 2**20  # Bounds the leaves between two witnessed checkpoints.
PAGE_SIZE_BYTES = 4 * 2**20  # A paged reply ends with the item that reaches this size.
# In a reply that a follower relays: the member ID of the leader that produced it.
LEADER_HEADER = "egressgate-leader-id"
# In a read of the send journal. An auditor of 0.6.0 sends 3, and one that knows longer ranges sends 4.
JOURNAL_VERSION_HEADER = "egressgate-journal-version"
SERVER_TIME_HEADER = "egressgate-time"  # In a reply to a site's request for chunks, in seconds since 1970.


class Message(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """Base class of wire messages. Their schema is closed; the endpoint's path carries its version."""


class Empty(Message, frozen=True):
    pass


class Acknowledgement(Message, frozen=True, kw_only=True):
    """Proof that an entry is logged: the only kind of acknowledgement."""

    index: Count
    entry: bytes
    proof: list[bytes]
    checkpoint: bytes
    roster_notes: RosterNotes  # The chain up to the roster in force at `checkpoint`.


class RosterChange(Message, frozen=True, kw_only=True):
    roster: str  # The next owner-signed link of the chain.


class RosterView(Message, frozen=True, kw_only=True):
    """One replica's own view. A majority of them shows which certificates are current."""

    roster_notes: RosterNotes  # The committed chain, witnessed or not.
    leader_id: Count | None


class Bootstrap(Message, frozen=True, kw_only=True):
    """The owner-signed start of a log. A replica reads it as JSON from its `bootstrap_file`."""

    format: Literal[1] = 1
    roster_notes: RosterNotes
    commands: tuple[tuple[str, bytes], ...] = ()  # Each signed command from sequence 0, with its payload.


class LeavesRequest(Message, frozen=True, kw_only=True):
    generation: Count
    start: Count
    end: Count


class Leaves(Message, frozen=True, kw_only=True):
    leaves: list[Leaf]  # From `start`; fewer than requested if the page is full.


# Role owner on a gate, and operator on the model log. Idempotent. Returns after the handover.
CHANGE_ROSTER = Endpoint("/v1/change-roster", RosterChange, Acknowledgement, 128 * 2**10)
