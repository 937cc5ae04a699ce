"""Reports what a recovered gate, which serves already, has yet to copy from the shards."""

import asyncio
import contextlib

from egressgate.api.recovery import RecoveryProgress
from egressgate.gate.periods import GateLog
from egressgate.signedlog.file_index import LeafFiles
from egressgate.transport.timing import CALL_TIMEOUT_SECONDS

_MAX_BATCH_LEAF_COUNT = 16


class ProgressReader:
    def __init__(self, log: GateLog) -> None:
        self._log = log
        self._replicated_leaves: set[LeafFiles] = set()

    async def read_progress(self) -> RecoveryProgress:
        log = self._log
        await log.confirm_leadership()
        # Not only a refilled leaf can lack its files: a restored backup may have omitted them.
        pending = [
            leaf
            for leaf in log.store.files.leaves
            if leaf not in self._replicated_leaves
            and not log.is_payload_lost(leaf.generation, leaf.leaf_index)
        ]
        copied = [leaf for leaf in pending if all(map(log.file_repairer.check_presence, leaf.files))]
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(CALL_TIMEOUT_SECONDS / 4):
                for start in range(0, len(copied), _MAX_BATCH_LEAF_COUNT):
                    batch = copied[start : start + _MAX_BATCH_LEAF_COUNT]
                    await log.replicate_files([file for leaf in batch for file in leaf.files])
                    await log.confirm_leadership()
                    self._replicated_leaves.update(batch)
        positions = [
            (each.generation, each.leaf_index) for each in pending if each not in self._replicated_leaves
        ]
        reason = None
        if positions:
            failure = next(filter(None, map(log.file_repairer.search_failures.get, positions)), None)
            cause = failure or log.delay_reason or "the gate is copying them"
            reason = f"{len(positions)} payload files are not on a replica majority yet: {cause}"
        return RecoveryProgress(missing_file_count=len(positions), delay_reason=reason)
