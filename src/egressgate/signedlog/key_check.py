"""Moves the leadership away from a replica that missed a key rotation, to one that can sign."""

import asyncio
import logging
from collections.abc import Awaitable, Callable, Sequence
from contextlib import suppress
from typing import Any

import msgspec

from egressgate.api.node_status import StopVerdict, build_replica_verdict
from egressgate.errors import ActionNeededError, InputError, UnavailableError
from egressgate.ledger.chain import RosterChain
from egressgate.ledger.roster import Roster
from egressgate.raft.node import RaftNode
from egressgate.signedlog.keyring import Keyring
from egressgate.signedlog.member_calls import CallDispatcher
from egressgate.signedlog.store import LogStore
from egressgate.tlog.keys import parse_verifier_key
from egressgate.transport.interfaces import PeerNetwork
from egressgate.transport.timing import CALL_TIMEOUT_SECONDS, PEER_TIMEOUT_SECONDS

_CATCHING_UP, _NO_SPACE = b"catching up", b"free space"
_UNAVAILABLE_REASONS = {_CATCHING_UP: "unverified", _NO_SPACE: "its disk has too little free space"}

logger = logging.getLogger(__name__)


class _MissingKeyRequest(msgspec.Struct, frozen=True, array_like=True, tag="missing-key/1"):
    """The reply is a verifier key whose secret the member lacks, one of `_UNAVAILABLE_REASONS`, or empty."""


class _KeysRequest(msgspec.Struct, frozen=True, array_like=True, tag="has-keys/1"):
    """The reply has one byte for each of `vkeys`: 1 if the member has its private half, and otherwise 0."""

    vkeys: tuple[str, ...]


class _SerialRequest(msgspec.Struct, frozen=True, array_like=True, tag="caller-serial/1"):
    """The reply is the serial of the caller's certificate, in decimal."""


class KeyCheck:
    def __init__(
        self,
        node: RaftNode,
        peers: PeerNetwork,
        store: LogStore[Any],
        keyring: Keyring,
        calls: CallDispatcher,
    ) -> None:
        self._node = node
        self._peers = peers
        self._store = store
        self._keyring = keyring
        calls.add_handler(_MissingKeyRequest, self._report_missing_key)
        calls.add_handler(_KeysRequest, self._report_keys)
        calls.add_handler(_SerialRequest, self._report_serial)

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

    async def check_stop(self, require_member_files: Callable[[int], Awaitable[None]]) -> StopVerdict:
        """Return whether the other members that are verified, with keys, space and files, are a quorum."""
        node, request = self._node, msgspec.msgpack.encode(_MissingKeyRequest())
        included_ids = node.membership_control.get_membership().new_ids

        async def fetch_unavailable_reason(member_id: int) -> str | None:
            if member_id not in included_ids:
                return "excluded"
            try:
                reply = await node.call_member(member_id, request, CALL_TIMEOUT_SECONDS)
                if not reply:
                    await require_member_files(member_id)
            except UnavailableError as error:
                return str(error)
            if reply in _UNAVAILABLE_REASONS:
                return _UNAVAILABLE_REASONS[reply]
            return f"key_directory lacks {reply.decode()}" if reply else None

        member_ids = [each for each in range(node.member_count) if each != node.member_id]
        reasons = await asyncio.gather(*map(fetch_unavailable_reason, member_ids))
        return build_replica_verdict(dict(zip(member_ids, reasons, strict=True)))

    async def transfer_if_key_is_missing(self) -> None:
        if (vkey := self.find_missing_key()) is None:
            return
        follower_ids = list(filter(self._node.has_link, self._node.list_current_followers()))
        missing_keys = await asyncio.gather(*map(self._fetch_missing_key, follower_ids))
        if b"" in missing_keys:
            logger.warning("transferring leadership: key_directory of this member lacks %s", vkey)
            await self._node.transfer_leadership(follower_ids[missing_keys.index(b"")])

    async def transfer_to_key_holder(self, chain: RosterChain, shard_roster: Roster | None) -> None:
        """Raise `UnavailableError` after trying a transfer, if a shard may accept only a follower's key.

        The shard accepts a key of `shard_roster`, the last that it stores. Any other key must be in the last
        roster of `chain`, and in a witnessed one, which favours the oldest key.
        """
        vkeys = [each.key for each in chain.roster.replicas]
        await self._transfer_unless_held(vkeys)
        listed_keys = [each.key for roster in chain.rosters for each in roster.replicas]

        async def rank_member(member_id: int) -> tuple[bool, int]:
            is_known = shard_roster and await self._is_key_held(
                member_id, shard_roster.replicas[member_id].key
            )
            return bool(is_known), listed_keys.count(vkeys[member_id])

        own_rank = await rank_member(self._node.member_id)
        for member_id in self._list_linked_followers():
            if await rank_member(member_id) > own_rank and await self._is_key_held(
                member_id, vkeys[member_id]
            ):
                await self._node.transfer_leadership(member_id)
                raise UnavailableError(
                    f"member {member_id} must lead: the shard has refused the newer key of this one"
                )

    async def _transfer_unless_held(self, vkeys: Sequence[str]) -> None:
        """`vkeys` has, by member ID, the key that each member would need as the leader."""
        if self._keyring.find_key(vkey := vkeys[self._node.member_id]) is not None:
            return
        for member_id in self._list_linked_followers():
            if await self._is_key_held(member_id, vkeys[member_id]):
                await self._node.transfer_leadership(member_id)
                raise UnavailableError(
                    f"member {member_id} must lead: key_directory of this one lacks {vkey}"
                )

    def _list_linked_followers(self) -> list[int]:
        return list(filter(self._node.has_link, self._node.list_current_followers()))

    async def _is_key_held(self, member_id: int, vkey: str) -> bool:
        if member_id == self._node.member_id:
            return self._keyring.find_key(vkey) is not None
        request = msgspec.msgpack.encode(_KeysRequest((vkey,)))
        with suppress(UnavailableError):
            return any(await self._node.call_member(member_id, request, PEER_TIMEOUT_SECONDS))
        return False

    async def lacks_keys(self, roster: Roster) -> bool:
        """Return whether the members cannot sign under `roster`, even if the silent ones have their keys."""
        replies = [
            await self._fetch_keys(member_id, (roster.log_key, member.key))
            for member_id, member in enumerate(roster.replicas)
        ]
        log_key_count, replica_key_count = map(sum, zip(*replies, strict=True))
        return not log_key_count or replica_key_count < roster.replica_majority

    async def require_roster_keys(self, current: Roster, roster: Roster) -> None:
        """Raise if the members lack new keys that the handover from `current` to `roster` needs."""
        if roster.internal_keys == current.internal_keys:
            return
        if any(each.is_standard for each in roster.witnesses):  # The leader offers them the new log key.
            await self._transfer_unless_held([roster.log_key] * len(roster.replicas))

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
            raise ActionNeededError(f"{prefix} each running member lacks the log key {roster.log_key}")
        missing_ids = [str(member_id) for member_id, task in enumerate(tasks) if not task.result()[1]]
        raise ActionNeededError(f"{prefix} members {', '.join(missing_ids)} lacks their replica keys")

    async def require_successor_credentials(self, previous: Roster, roster: Roster) -> None:
        """Raise if a running member lacks a key or a certificate that `roster` adds to `previous`."""
        own_id, known_keys = self._node.member_id, {key.public_key for key in previous.internal_keys}
        follower_ids = [each for each in range(len(roster.replicas)) if each != own_id]
        follower_ids = list(filter(self._node.has_link, follower_ids))
        missing_ids = []
        for member_id in sorted([own_id, *follower_ids]):
            member = roster.replicas[member_id]
            is_raised = member.serial > previous.replicas[member_id].serial
            if is_raised and await self._fetch_serial(member_id, follower_ids) < member.serial:
                raise InputError(
                    f"another roster branch revoked the certificate of member {member_id}, whose serial is "
                    f"below {member.serial}. If you replaced that replica, stop it, run `egressgate gate "
                    "recover`, and replace it again. Otherwise a former owner key is stolen"
                )
            vkeys = (roster.log_key, member.key)
            new_keys = tuple(key for key in vkeys if parse_verifier_key(key).public_key not in known_keys)
            if new_keys and not all(await self._fetch_keys(member_id, new_keys)):
                missing_ids.append(str(member_id))
        if missing_ids:
            raise ActionNeededError(
                f"key_directory of members {', '.join(missing_ids)} lacks the successor's new keys; copy "
                "their gate-N/keys/ to their machines, and run `egressgate gate recover` again"
            )

    async def _fetch_serial(self, member_id: int, follower_ids: list[int]) -> int:
        """Return the serial with which `member_id` is connected. Only a follower sees the leader's."""
        if member_id != self._node.member_id:
            serial = self._peers.get_link_serial(member_id)
        else:
            serial, data = None, msgspec.msgpack.encode(_SerialRequest())
            for follower_id in follower_ids:
                with suppress(UnavailableError):
                    return int(await self._node.call_member(follower_id, data, PEER_TIMEOUT_SECONDS))
        if serial is None:
            raise UnavailableError(f"the certificate serial of member {member_id} is unknown")
        return serial

    async def _report_serial(self, leader_id: int, _request: _SerialRequest) -> bytes:
        return b"%d" % await self._fetch_serial(leader_id, [])

    async def _fetch_keys(self, member_id: int, vkeys: tuple[str, ...]) -> bytes:
        """Return the member's reply to a `_KeysRequest`. A silent member is assumed to have every key."""
        if member_id == self._node.member_id:
            return await self._report_keys(member_id, _KeysRequest(vkeys))
        if self._node.has_link(member_id):
            with suppress(UnavailableError):
                data = msgspec.msgpack.encode(_KeysRequest(vkeys))
                return await self._node.call_member(member_id, data, PEER_TIMEOUT_SECONDS)
        return bytes([True] * len(vkeys))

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
        if self._node.lacks_space:
            return _NO_SPACE
        return (self.find_missing_key() or "").encode()
