"""When the shard may last have lost acknowledged records, which merges read after a model log's restore.

A majority holds each such record, so a loss needs a majority that is unverified at once. Backups, disk
snapshots, empty disks and reboots all count, because a replica cannot tell a snapshot from a reboot.

The first of those replicas to catch up has seen the others unverified, and stores the time before it is
verified for any key. Each replica that catches up later copies that time.
"""

import asyncio
import contextlib
import logging

from egressgate.node.environment import Environment
from egressgate.node.restore import read_time_file
from egressgate.shard.store import ShardStore

_FILE_NAME = "loss-time"  # POSIX seconds in a fixed width, so that an update needs no space.

logger = logging.getLogger(__name__)


class LossRecord:
    def __init__(self, environment: Environment, store: ShardStore) -> None:
        self.time_seconds: int | None = None  # None if no loss is known.
        self._environment = environment
        self._store = store
        self._lock = asyncio.Lock()

    def load_time(self) -> None:
        self.time_seconds = read_time_file(self._environment.disk, _FILE_NAME)

    async def record_loss(self) -> None:
        """No stored entry counts as later than the loss, even if this replica's clock is slow."""
        snapshots = self._store.list_changed_snapshots(0)
        entry_times = (mirror.ledger.time for each in snapshots for mirror in each.list_site_mirrors())
        last_second = int(self._environment.get_time_seconds()) - 1  # The restart took the present one.
        await self.raise_time(max(0, last_second, *entry_times))

    async def raise_time(self, time_seconds: int | None) -> None:
        async with self._lock:
            if time_seconds is None or (self.time_seconds is not None and time_seconds <= self.time_seconds):
                return
            try:
                with contextlib.closing(self._environment.disk.open_file(_FILE_NAME)) as file:
                    content = b"%016d" % time_seconds
                    if file.get_size_bytes() == len(content):
                        file.overwrite(0, content)
                    else:
                        file.truncate(0)
                        file.append(content)
                    await file.sync()
            except OSError as error:  # A full disk must not stop the reads. The peers store the time too.
                logger.warning("%s was not written: %s", _FILE_NAME, error)
            self.time_seconds = time_seconds
