"""Moves the leadership away from a replica that missed a key rotation, to one that can sign."""

import asyncio
import logging
from contextlib import suppress
from typing import Any

import msgspec

from egressgate.errors import UnavailableError
from egressgate.ledger.roster import Roster
from egressgate.raft.node import RaftNode
from egressgate.signedlog.keyring import Keyring
from egressgate.signedlog.member_calls import CallDispatcher
from egressgate.signedlog.store import LogStore
from egressgate.transport.timing import PEER_TIMEOUT_SECONDS

_CATCHING_UP = b"catching up"

logger = logging.getLogger(__name__)


class _MissingKeyRequest(msgspec.Struct, frozen=True, array_like=True, tag="missing-key/1"):
    """The reply is a verifier key whose private half the member lacks, `_CATCHING_UP`, or empty."""


class _KeysRequest(msgspec.Struct, frozen=True, array_like=True, tag="has-keys/1"):
    """The reply has one byte for each of `vkeys`: 1 if the member has its private half, and otherwise 0."""

    vkeys: tuple[str, ...]


class KeyCheck:
    def __init__(self, node: RaftNode, store: LogStore[Any], keyring: Keyring, calls: CallDispatcher) -> None:
        self._node = node
        self._store = store
        self._keyring = keyring
        calls.add_handler(_MissingKeyRequest, self._report_missing_key)
        calls.add_handler(_KeysRequest, self._report_keys)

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
        if b"" in missing_keys:
            logger.warning("transferring leadership: key_directory of this member lacks %s", vkey)
            await self._node.transfer_leadership(follower_ids[missing_keys.index(b"")])

    async def transfer_to_key_holder(self, roster: Roster) -> None:
        """Raise `UnavailableError` after trying a transfer, if only a follower has its key of `roster`."""
        if self._keyring.find_key(vkey := roster.replicas[self._node.member_id].key) is not None:
            return
        for member_id in filter(self._node.has_link, self._node.list_current_followers()):
            request, reply = msgspec.msgpack.encode(_KeysRequest((roster.replicas[member_id].key,))), b""
            with suppress(UnavailableError):
                reply = await self._node.call_member(member_id, request, PEER_TIMEOUT_SECONDS)
            if any(reply):
                await self._node.transfer_leadership(member_id)
                raise UnavailableError(
                    f"member {member_id} must lead: key_directory of this one lacks {vkey}"
                )

    async def lacks_keys(self, roster: Roster) -> bool:
        """Return whether the members cannot sign under `roster`, even if the silent ones have their keys."""
        replies = []
        for member_id, member in enumerate(roster.replicas):
            request, reply = _KeysRequest((roster.log_key, member.key)), bytes([True, True])
            if member_id == self._node.member_id:
                reply = await self._report_keys(member_id, request)
            elif self._node.has_link(member_id):
                with suppress(UnavailableError):
                    data = msgspec.msgpack.encode(request)
                    reply = await self._node.call_member(member_id, data, PEER_TIMEOUT_SECONDS)
            replies.append(reply)
        log_key_count, replica_key_count = map(sum, zip(*replies, strict=True))
        return not log_key_count or replica_key_count < roster.replica_majority

    async def require_roster_keys(self, current: Roster, roster: Roster) -> None:
        """Raise if the members lack new keys that the handover from `current` to `roster` needs."""
        if roster.internal_keys == current.internal_keys:
            return

        async def fetch_keys(member_id: int) -> bytes:
            request = _KeysRequest((roster.log_key, roster.replicas[member_id].key))
            if member_id == self._node.member_id:
                return await self._report_keys(member_id, request)
            if self._node.has_link(member_id):  # Otherwise the request is dropped, and the call times out.
                with suppress(UnavailableError):
                    return await self._node.call_member(
                        member_id, msgspec.msgpack.encode(request), PEER_TIMEOUT_SECONDS
                    )
            # A slow member may have both keys. An absent one cannot lead, but may be a replacement.
            is_running = self._node.has_link(member_id) and not self._node.is_follower_silent(member_id)
            return bytes([is_running, True])

        tasks = [asyncio.create_task(fetch_keys(member_id)) for member_id in range(len(roster.replicas))]
        is_log_key_missing, replica_key_count = roster.log_key != current.log_key, 0
        try:
            for reply in asyncio.as_completed(tasks):
                has_log_key, has_replica_key = await reply
                is_log_key_missing = is_log_key_missing and not has_log_key
                replica_key_count += has_replica_key
                if not is_log_key_missing and replica_key_count >= roster.replica_majority:
                    return  # No further reply can change the result.
        finally:
            for task in tasks:
                task.cancel()
        prefix = "the roster is not logged, because key_directory of"
        if is_log_key_missing:
            raise UnavailableError(f"{prefix} each running member lacks the log key {roster.log_key}")
        missing_ids = [str(member_id) for member_id, task in enumerate(tasks) if not task.result()[1]]
        raise UnavailableError(f"{prefix} members {', '.join(missing_ids)} lacks their replica keys")

    async def _report_keys(self, _leader_id: int, request: _KeysRequest) -> bytes:
        return bytes(self._keyring.find_key(vkey) is not None for vkey in request.vkeys)

    async def _fetch_missing_key(self, member_id: int) -> bytes | None:
        request = msgspec.msgpack.encode(_MissingKeyRequest())
        try:
            return await self._node.call_member(member_id, request, PEER_TIMEOUT_SECONDS)
        except UnavailableError:
            return None

    async def _report_missing_key(self, _leader_id: int, _request: _MissingKeyRequest) -> bytes:
        if not self._node.is_verified or self._store.state.size == 0:
            return _CATCHING_UP
        return (self.find_missing_key() or "").encode()
