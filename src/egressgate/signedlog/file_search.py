"""The leader's search for a file that no replica has: on the shards, until all of them have answered."""

import contextlib
import math
from collections.abc import Awaitable, Callable
from typing import Any

from egressgate.errors import (
    EgressGateError,
    NotFoundError,
    UnavailableError,
)
from egressgate.ledger.log_state import format_roster_key
from egressgate.ledger.roster import Mirror
from egressgate.node.peer_files import download_missing_chunks
from egressgate.signedlog.file_index import LeafFiles
from egressgate.signedlog.file_repair import FileRepairer
from egressgate.signedlog.mirror_link import list_move_epochs
from egressgate.signedlog.outbound import get_mirror
from egressgate.signedlog.replica import LogReplica
from egressgate.transport.chunk_transfer import require_chunk_count

# By the key of a former shard that the owner has skipped in a recovery.
# Its value is the newest roster's epoch at that time, in decimal.
SKIPPED_SHARD_SETTING = "skipped-shard/1/{}"
_FORMER_SHARD_MESSAGE = (
    "{}, a shard that the site left, may hold it; if the vendor has removed that shard, the owner runs "
    "`gate recover --skip-former-shard`: {}"
)

LogLoss = Callable[[int, int], Awaitable[None]]  # Gets the generation and the index of a leaf.


class FileSearch:
    def __init__(self, replica: LogReplica[Any], repairer: FileRepairer) -> None:
        self._replica = replica
        self._store = replica.store
        self._payloads = replica.payloads
        self._repairer = repairer

    async def search_forever(self, may_send: Callable[[], bool], log_loss: LogLoss) -> None:
        async def repair_leaf(leaf: LeafFiles) -> None:
            await self._replica.wait_as_leader(may_send)
            position, failures = (leaf.generation, leaf.leaf_index), self._repairer.search_failures
            try:
                is_found = await self._copy_from_any_source(leaf)
            except EgressGateError as error:
                failures[position] = f"member {self._replica.node.member_id} is searching for it: {error}"
                raise
            failures.pop(position, None)
            if not is_found:
                await log_loss(*position)

        await self._repairer.repair_forever(repair_leaf)

    async def _copy_from_any_source(self, leaf: LeafFiles) -> bool:
        """Return False if every source has answered or is skipped, and a file is still incomplete."""
        store = self._store
        # The model log's mirror gets a leaf before the witnesses do.
        is_mirrored = (
            leaf.leaf_index < store.get_head(leaf.generation).witnessed_size
            or store.state.chain.enrolment.is_model_log
        )
        if not is_mirrored and leaf.generation == store.generation:
            raise UnavailableError(f"entry {leaf.leaf_index} is not witnessed yet")
        is_found = True
        for file_index, file in enumerate(leaf.files):
            missing, errors = await self._payloads.list_missing_chunks(file), []
            for mirror in [None, *(self._list_mirrors(leaf) if is_mirrored else ())]:
                try:
                    await (
                        self._copy_from_mirror(mirror, leaf, file_index)
                        if mirror
                        else self._repairer.copy_from_peers(file)
                    )
                except EgressGateError as error:
                    if mirror is None or mirror.key == get_mirror(store.state.chain).key:
                        errors.append(error)
                    elif not self._is_skipped(mirror):
                        errors.append(UnavailableError(_FORMER_SHARD_MESSAGE.format(mirror.shard, error)))
            if remaining := await self._payloads.list_missing_chunks(file):
                if errors:
                    raise errors[0]
                self._payloads.require_readable(file)
                if remaining != missing or leaf not in store.files.leaves:  # Another pass may complete it.
                    raise UnavailableError(f"{len(remaining)} chunks of entry {leaf.leaf_index} remain")
                is_found = False  # The leaf's other files are still copied.
        return is_found

    def _is_skipped(self, mirror: Mirror) -> bool:
        """A skip ends once a later roster names the shard again, because it then receives every file."""
        if (epoch := self._store.settings.get(SKIPPED_SHARD_SETTING.format(mirror.key))) is None:
            return False
        later_rosters = self._store.state.chain.rosters[int(epoch) + 1 :]
        return not any(roster.mirror and roster.mirror.key == mirror.key for roster in later_rosters)

    def _list_mirrors(self, leaf: LeafFiles) -> list[Mirror]:
        """Return the present shard, and each one that the log left after `leaf`."""
        store, chain = self._store, self._store.state.chain
        mirrors = [chain.roster.mirror]
        for epoch in list_move_epochs(chain.rosters):
            generation = chain.rosters[epoch].generation
            move_index = store.find_index(generation, format_roster_key(chain.notes[epoch]))
            # A move that the log lacks followed every entry that its generation has kept.
            if (leaf.generation, leaf.leaf_index) < (
                generation,
                math.inf if move_index is None else move_index,
            ):
                mirrors.append(chain.rosters[epoch - 1].mirror)
        return [mirror for mirror in mirrors if mirror is not None]

    async def _copy_from_mirror(self, mirror: Mirror, leaf: LeafFiles, file_index: int) -> None:
        file, chain = leaf.files[file_index], self._store.state.chain

        async def copy_range(chunks: range) -> None:
            data = await self._replica.outbound.fetch_mirror_chunks(
                chain, leaf.generation, leaf.leaf_index, file_index, chunks, mirror
            )
            await self._payloads.write_chunks(file, chunks.start, require_chunk_count(chunks, data))

        with contextlib.suppress(NotFoundError):
            await download_missing_chunks(self._payloads, file, copy_range)
