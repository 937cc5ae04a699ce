"""Moves the leadership away from a replica that missed a key rotation, to one that can sign."""

import asyncio
import logging
from typing import Any

import msgspec

from egressgate.errors import UnavailableError
from egressgate.raft.node import RaftNode
from egressgate.signedlog.keyring import Keyring
from egressgate.signedlog.member_calls import CallDispatcher
from egressgate.signedlog.store import LogStore
from egressgate.transport.timing import PEER_TIMEOUT_SECONDS

_CATCHING_UP = b"catching up"

logger = logging.getLogger(__name__)


class _MissingKeyRequest(msgspec.Struct, frozen=True, array_like=True, tag="missing-key/1"):
    """The reply is a verifier key whose private half the member lacks, `_CATCHING_UP`, or empty."""


class KeyCheck:
    def __init__(self, node: RaftNode, store: LogStore[Any], keyring: Keyring, calls: CallDispatcher) -> None:
        self._node = node
        self._store = store
        self._keyring = keyring
        calls.add_handler(_MissingKeyRequest, self._report_missing_key)

    def find_missing_key(self) -> str | None:
        """Return a key that this replica would need as the leader, and that its `key_directory` lacks."""
        rosters = self._store.state.list_active_rosters()
        vkeys = [*(roster.log_key for roster in rosters), rosters[-1].replicas[self._node.member_id].key]
        return next((vkey for vkey in vkeys if self._keyring.find_key(vkey) is None), None)

    def has_missed_rotation(self) -> bool:
        """A prepared replacement lacks its member's key too, but holds the key of no earlier roster."""
        vkey, rosters = self.find_missing_key(), self._store.state.chain.rosters
        own_keys = {roster.replicas[self._node.member_id].key for roster in rosters}
        return vkey is not None and (vkey not in own_keys or any(map(self._keyring.find_key, own_keys)))

    async def transfer_if_key_is_missing(self) -> None:
        if (vkey := self.find_missing_key()) is None:
            return
        follower_ids = list(filter(self._node.has_link, self._node.list_current_followers()))
        missing_keys = await asyncio.gather(*map(self._fetch_missing_key, follower_ids))
        # A member of version 0.3.0 refuses the call. It never transfers back, so trying it causes no cycle.
        for reply in (b"", None):
            if reply in missing_keys:
                logger.warning("transferring leadership: key_directory of this member lacks %s", vkey)
                await self._node.transfer_leadership(follower_ids[missing_keys.index(reply)])
                return

    async def _fetch_missing_key(self, member_id: int) -> bytes | None:
        request = msgspec.msgpack.encode(_MissingKeyRequest())
        try:
            return await self._node.call_member(member_id, request, PEER_TIMEOUT_SECONDS)
        except UnavailableError:
            return None

    async def _report_missing_key(self, _leader_id: int, _request: _MissingKeyRequest) -> bytes:
        if not self._node.is_verified or self._store.state.size == 0:
            return _CATCHING_UP  # The leader takes an error for a member of version 0.3.0.
        return (self.find_missing_key() or "").encode()
