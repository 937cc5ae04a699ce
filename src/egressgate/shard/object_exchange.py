"""Accepts the objects that workers write, and merges the replicas' lists of them. No chunk passes here.

Each accepted range is offered to a majority. So the replica that accepts a file's last range learns of all
others, wherever they arrived, and its peers sync their manifests while it syncs its own.
"""

import asyncio
import contextlib
import logging
from collections.abc import Callable
from typing import NamedTuple

from egressgate.errors import EgressGateError, UnavailableError
from egressgate.node.waiting import Spawn, open_task_scope
from egressgate.shard.file_writes import FileWrites, convert_disk_error
from egressgate.shard.object_keys import ObjectPart, build_leaf_label
from egressgate.shard.object_registry import Versions, list_uncovered_chunks
from egressgate.shard.payload_stores import ObjectTarget, Position, WriteGrant
from egressgate.shard.peer_messages import OBJECTS_FEATURE, PartsAnswer, PartsOffer, Refusal
from egressgate.shard.peers import Peer
from egressgate.shard.quorum import CONFIRM_TIMEOUT_SECONDS, Quorum
from egressgate.shard.segments import LoggedFile
from egressgate.shard.store_marker import StoreMarker
from egressgate.shard.worker_calls import WrittenRange

logger = logging.getLogger(__name__)


class PartAcceptance(NamedTuple):
    missing: list[int] | None  # The chunks that no accepted object has. None if the grant has ended.
    is_refused: bool = False  # The file is erased, other objects have the chunks, or the quota is used.
    is_on_majority: bool = False


class ObjectExchanger:
    """`record_arrival` gets the key and the position of each file that may have become complete."""

    def __init__(
        self,
        quorum: Quorum,
        marker: StoreMarker,
        writes: FileWrites,
        record_arrival: Callable[[str, Position], None],
        spawn: Spawn,
    ) -> None:
        self.failed_write_count = 0
        self._quorum = quorum
        self._files = quorum.store.files
        self._marker = marker
        self._writes = writes
        self._record_arrival = record_arrival
        self._spawn = spawn
        self._last_failure: str | None = None
        self._foreign_marker_keys: dict[int, str] = {}  # By member ID: the last one that was logged.

    async def grant_write(self, logged: LoggedFile) -> WriteGrant | None:
        """Return None if the file is complete."""
        try:
            marker_key = await self._marker.open_key()
        except UnavailableError as error:
            raise self._record_failure(str(error)) from None
        label = self.find_leaf_label(logged)
        if label is None or self._files.open_store(logged.key).has_file(logged.file):
            return None
        return WriteGrant(logged.key, logged.position, logged.file, 0, ObjectTarget(marker_key, label))

    async def accept_part(self, written: WrittenRange, *, has_quota: bool) -> PartAcceptance:
        """It can be repeated, also at another replica. A worker deletes its object only after a refusal."""
        grant, part = written.grant, written.part
        if part is None or grant.objects is None:
            raise self._record_failure(written.error[1] if written.error else "the range has no object")
        self._last_failure = None
        if not await self._marker.is_store_shared(grant.objects.marker_key):
            raise UnavailableError("the shard's replicas have different stores as their payload_uri")
        logged = LoggedFile(grant.key, *grant.position, grant.file)
        if self.find_leaf_label(logged) is None:
            await self._quorum.confirm_state(grant.key)
            if self.find_leaf_label(logged) is None:
                return PartAcceptance(None, self._files.is_leaf_erased(grant.key, grant.position))
        registry = self._files.open_objects(grant.key)
        with convert_disk_error():
            is_admitted = await registry.admit_part(grant.file, part, has_quota)
            is_on_majority = await self._exchange_with_majority(logged)
            # A peer may know that the object which seemed to have these chunks is lost.
            if not is_admitted and (is_admitted := await registry.admit_part(grant.file, part, has_quota)):
                is_on_majority = await self._exchange_with_majority(logged)
        # Without a majority, two replicas could each refuse the object that the other one counts.
        is_refused = is_on_majority and not is_admitted
        return PartAcceptance(await self._list_missing_chunks(logged), is_refused, is_on_majority)

    async def answer_probe(self, logged: LoggedFile) -> list[int]:
        """After a failed write, raise until the store works again, so that gates send no chunks in vain."""
        if not self._files.open_store(logged.key).has_file(logged.file):
            if (reason := self._last_failure) is not None:
                try:
                    await asyncio.wait_for(self._marker.check_writes(), CONFIRM_TIMEOUT_SECONDS)
                except (TimeoutError, UnavailableError) as error:
                    raise self._record_failure(str(error) or reason) from None
                self._last_failure = None
            with convert_disk_error():
                await self._exchange_with_majority(logged)
        return await self._list_missing_chunks(logged)

    async def _list_missing_chunks(self, logged: LoggedFile) -> list[int]:
        registry, file = self._files.open_objects(logged.key), logged.file
        with convert_disk_error():
            versions = {} if registry.has_file(file) else await self._merge_versions(logged, [])
        if registry.has_file(file) or file.name in registry.erased_names:
            self._record_arrival(logged.key, logged.position)
            return []
        return list_uncovered_chunks(versions, file.chunk_count)

    def find_leaf_label(self, logged: LoggedFile) -> str | None:
        """Return None unless a stored leaf names the file, and is not erased."""
        self._quorum.log.require_loaded()
        row = self._files.find_row(logged.key, logged.position)
        if (
            row is None
            or logged.file not in row.files
            or self._files.is_leaf_erased(logged.key, logged.position)
        ):
            return None
        return build_leaf_label(*logged.position, row.windows)

    async def exchange_with_peer(self, peer: Peer, logged: LoggedFile) -> bool:
        """Return whether `peer` may have chunks that are not in this replica's store."""
        if peer.feature_names is None:
            raise UnavailableError(f"member {peer.member_id} has not yet reported its features")
        if OBJECTS_FEATURE not in peer.feature_names:
            return True
        with convert_disk_error():
            return await self._send_offer(peer, await self._build_offer(logged), logged)

    async def exchange_with_peers(self, logged: LoggedFile) -> set[int]:
        """Return the IDs of the members that have answered that they have nothing outside the store."""
        member_ids: set[int] = set()

        async def ask_peer(peer: Peer) -> None:
            with contextlib.suppress(UnavailableError):
                if not await self.exchange_with_peer(peer, logged):
                    member_ids.add(peer.member_id)

        await asyncio.gather(*map(ask_peer, self._list_responsive_peers()))
        return member_ids

    def answer_offer(self, peer: Peer, call_id: int, offer: PartsOffer) -> None:
        self._spawn(self._send_answer(peer, call_id, offer))

    async def _exchange_with_majority(self, logged: LoggedFile) -> bool:
        """Return whether a majority has answered. The offers to the other members are sent too."""
        offer, answer_count, outcomes = await self._build_offer(logged), 1, asyncio.Queue[bool]()

        async def ask_peer(peer: Peer) -> None:
            try:
                await self._send_offer(peer, offer, logged)
                outcomes.put_nowait(True)
            except (UnavailableError, OSError):
                outcomes.put_nowait(False)

        peers = [
            peer for peer in self._list_responsive_peers() if OBJECTS_FEATURE in (peer.feature_names or ())
        ]
        with open_task_scope() as spawn:
            for peer in peers:
                spawn(ask_peer(peer))
            await self._merge_versions(logged, [])
            for _ in peers:
                if (answer_count := answer_count + await outcomes.get()) >= self._quorum.group.majority:
                    return True
        return False

    async def _build_offer(self, logged: LoggedFile) -> PartsOffer:
        marker_key, name = await self._marker.open_key(), logged.file.name
        versions = await self._files.open_objects(logged.key).read_versions(name)
        return PartsOffer(
            marker_key, logged.key, logged.position, name, logged.file.chunk_count, list(versions.items())
        )

    async def _send_offer(self, peer: Peer, offer: PartsOffer, logged: LoggedFile) -> bool:
        try:
            async with asyncio.timeout(CONFIRM_TIMEOUT_SECONDS):
                answer: PartsAnswer = await peer.call(offer)
        except TimeoutError:
            raise UnavailableError(f"member {peer.member_id} has not listed the objects of a file") from None
        if answer.versions:
            await self._merge_versions(logged, answer.versions)
        return answer.may_have_chunks

    async def _merge_versions(self, logged: LoggedFile, updates: list[tuple[ObjectPart, int]]) -> Versions:
        registry, file = self._files.open_objects(logged.key), logged.file
        return await registry.merge_versions(file.name, file.chunk_count, updates)

    async def _send_answer(self, peer: Peer, call_id: int, offer: PartsOffer) -> None:
        try:
            with convert_disk_error():
                peer.send_message(call_id, await self._build_answer(peer, offer))
        except EgressGateError as error:
            peer.send_message(call_id, Refusal(str(error)))

    async def _build_answer(self, peer: Peer, offer: PartsOffer) -> PartsAnswer:
        if not await self._marker.is_store_shared(offer.marker_key):
            if self._foreign_marker_keys.get(peer.member_id) != offer.marker_key:
                self._foreign_marker_keys[peer.member_id] = offer.marker_key
                logger.warning("the payload_uri of member %d names another store", peer.member_id)
            return PartsAnswer([], may_have_chunks=True)
        registry, name = self._files.open_objects(offer.key), offer.file_name
        versions = await registry.merge_versions(name, offer.chunk_count, offer.versions)
        if registry.has_manifest(name):
            self._record_arrival(offer.key, offer.position)
        elif offer.versions:
            self._writes.record_write(offer.key)
        offered = set(offer.versions)
        return PartsAnswer(
            [item for item in versions.items() if item not in offered], registry.has_disk_chunks(name)
        )

    def _list_responsive_peers(self) -> list[Peer]:
        return [peer for peer in self._quorum.group.peers.values() if peer not in self._quorum.silent_peers]

    def _record_failure(self, reason: str) -> UnavailableError:
        self.failed_write_count += 1
        if reason != self._last_failure:
            self._last_failure = reason
            logger.warning("receipts wait, because %s", reason)
        return UnavailableError(reason)
