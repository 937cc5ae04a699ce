"""The replicas' side of `api/relayed_votes.py`."""

import asyncio
from typing import Any

from egressgate.api.log import RosterView
from egressgate.api.relayed_votes import Votes, encode_vote
from egressgate.errors import UnavailableError
from egressgate.raft.node import RaftNode
from egressgate.signedlog.keyring import Keyring
from egressgate.signedlog.store import LogStore

# The nonce follows. A replica that predates this module answers with an error, as to any unknown call.
VOTE_CALL_PREFIX = b"vote/1 "
_CALL_TIMEOUT_SECONDS = 1.0


class VoteRelay:
    def __init__(self, node: RaftNode, store: LogStore[Any], keyring: Keyring) -> None:
        self._node = node
        self._store = store
        self._keyring = keyring

    async def collect_votes(self, nonce: bytes) -> Votes:
        node = self._node
        own_signature = self.sign_vote(nonce)
        view = RosterView(roster_notes=self._store.state.roster_notes, leader_id=node.leader_id)
        calls = (
            node.call_member(member_id, VOTE_CALL_PREFIX + nonce, _CALL_TIMEOUT_SECONDS)
            for member_id in range(node.member_count)
            if member_id != node.member_id
        )
        signatures = list(await asyncio.gather(*calls))
        signatures.insert(node.member_id, own_signature)
        return Votes(view=view, signatures=signatures)

    def sign_vote(self, nonce: bytes) -> bytes:
        """Sign the committed chain. An unverified replica may have lost a replacement, so it has no vote."""
        node, state = self._node, self._store.state
        if not node.is_loaded or not node.is_verified or state.size == 0:
            raise UnavailableError(f"member {node.member_id} is catching up")
        key = self._keyring.find_key(state.chain.roster.replicas[node.member_id].key)
        if key is None:
            raise UnavailableError(f"member {node.member_id} lacks its key of the newest roster")
        return key.sign_message(encode_vote(state.chain, nonce))
