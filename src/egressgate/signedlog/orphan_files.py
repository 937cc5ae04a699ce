"""Deletes the files that no entry names: those of aborted uploads, and of releases that never committed.

After a restore, such a file may be the last copy of a release whose entry a recovery will bring back. So a
replica deletes nothing until its leader has confirmed that the log is complete.
"""

import asyncio
import logging
from collections.abc import Awaitable, Callable, Iterable
from typing import Any

import msgspec

from egressgate.errors import EgressGateError, UnavailableError
from egressgate.node.payload_store import TRANSFER_IDLE_SECONDS
from egressgate.signedlog.replica import LogReplica
from egressgate.transport.timing import LONG_OUTAGE_BACKOFF_SECONDS, MAX_CALL_SECONDS

SWEEP_INTERVAL_SECONDS = TRANSFER_IDLE_SECONDS

logger = logging.getLogger(__name__)


class _CompletenessRequest(msgspec.Struct, frozen=True, array_like=True, tag="confirm-complete/1"):
    """The reply is the leader's applied index."""


class OrphanCollector:
    """`confirm_complete_log` raises unless this replica leads a log that covers every head outside it."""

    def __init__(self, replica: LogReplica[Any], confirm_complete_log: Callable[[], Awaitable[None]]) -> None:
        self._replica = replica
        self._node = replica.node
        self._confirm_complete_log = confirm_complete_log
        self._logged_names: set[str] = set()  # Of the committed records, also of rejected or discarded ones.
        self._scanned_index = 0
        replica.calls.add_handler(_CompletenessRequest, self._handle_request)

    async def collect_forever(self) -> None:
        while True:
            await asyncio.sleep(SWEEP_INTERVAL_SECONDS)
            try:
                await self.delete_orphans()
            except (EgressGateError, TimeoutError):  # The leader, its witnesses or its shard are unavailable.
                await asyncio.sleep(LONG_OUTAGE_BACKOFF_SECONDS)

    async def delete_orphans(self) -> None:
        node, payloads = self._node, self._replica.payloads
        # 1. Usually the derived index names every unused file. Step 2 costs a round of cosignatures.
        indexed_names = {file.name for leaf in self._replica.store.files.leaves for file in leaf.files}
        names = set(payloads.select_unused_names(payloads.list_names())) - indexed_names - self._logged_names
        if not names or not node.is_verified:
            return
        # 2. This replica's log covers the heads of the witnesses and of the mirror.
        async with asyncio.timeout(MAX_CALL_SECONDS):
            await node.wait_until_applied(await self._fetch_complete_index())
        # 3. No record names the files. The log itself decides that, and nothing suspends after its last read.
        while self._scanned_index < node.applied_index:
            index = self._scanned_index + 1
            self._logged_names |= self._list_names(node.iterate_records(index, index))
            self._scanned_index = index
            await asyncio.sleep(0)
        names -= self._logged_names | self._list_names(node.iterate_records(node.applied_index + 1))
        if node.is_verified and (deleted_names := await payloads.delete_files(sorted(names))):
            logger.info("deleted %d payload files that no entry names", len(deleted_names))

    def _list_names(self, records: Iterable[bytes]) -> set[str]:
        index = self._replica.store.files
        return {
            file.name for data in records for file in index.list_record_files(data, includes_refills=True)
        }

    async def _fetch_complete_index(self) -> int:
        node, request = self._node, _CompletenessRequest()
        if node.is_leader:
            reply = await self._handle_request(node.member_id, request)
        elif node.leader_id not in (None, node.member_id):
            reply = await node.call_member(
                node.leader_id or 0, msgspec.msgpack.encode(request), MAX_CALL_SECONDS
            )
        else:
            raise UnavailableError("no leader is known")
        return msgspec.msgpack.decode(reply, type=int)

    async def _handle_request(self, _sender_id: int, _request: _CompletenessRequest) -> bytes:
        await self._confirm_complete_log()
        return msgspec.msgpack.encode(self._node.applied_index)
