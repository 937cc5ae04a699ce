"""The votes of all replicas on one connection, which saves a client its TLS handshakes with the others.

One member asks the rest to sign the client's nonce and their committed roster chain. The client accepts only
the signatures of every member of that roster. Otherwise it asks each member itself (`api/vouching.py`).
"""

from typing import Annotated

import msgspec

from egressgate.api.log import Message, RosterView
from egressgate.api.replica_serials import ReplicaSerials
from egressgate.errors import VerificationError
from egressgate.ledger.chain import RosterChain, TrustAnchor, verify_chain
from egressgate.transport.rpc import Endpoint
from egressgate.transport.signed import NONCE_SIZE_BYTES

# A signed note cannot contain NUL, and requests and replies have their own prefixes.
_VOTE_DOMAIN = b"\x00egressgate/vote/v1\x00"


class VotesRequest(Message, frozen=True, kw_only=True):
    nonce: Annotated[bytes, msgspec.Meta(min_length=NONCE_SIZE_BYTES, max_length=NONCE_SIZE_BYTES)]


class Votes(Message, frozen=True, kw_only=True):
    view: RosterView  # Of the member that relays them.
    signatures: list[bytes]  # Of `encode_vote`, by member ID.


# Role releaser. Any verified replica. Unavailable unless every member answers.
GET_VOTES = Endpoint("/v1/votes", VotesRequest, Votes)


def encode_vote(chain: RosterChain, nonce: bytes) -> bytes:
    return _VOTE_DOMAIN + bytes.fromhex(chain.head_sha256) + nonce


def verify_votes(votes: Votes, nonce: bytes, anchor: TrustAnchor, serials: ReplicaSerials) -> None:
    """Verify that `serials`, which this updates, were current at some time after `nonce` was drawn."""
    # 1. The owner signed the chain.
    chain = verify_chain(votes.view.roster_notes).verify_anchor(anchor)
    serials.add_roster(chain.roster)

    # 2. The client knows of no later replacement.
    if serials.is_superseded(chain.roster):
        raise VerificationError("votes", f"a member of roster epoch {chain.roster.epoch} has been replaced")

    # 3. Every member of the roster signed the nonce and this chain.
    keys, message = chain.roster.list_replica_keys(), encode_vote(chain, nonce)
    if len(votes.signatures) != len(keys):
        raise VerificationError("votes", f"there are {len(votes.signatures)} votes for {len(keys)} members")
    for key, signature in zip(keys, votes.signatures, strict=True):
        key.verify_message(message, signature)
