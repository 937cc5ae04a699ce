"""Counts the sites whose nightly delivery is overdue, for the alert `EgressgateSitesMissing`."""

import asyncio
import contextlib
import datetime
import logging

from egressgate.errors import EgressGateError, UnavailableError
from egressgate.ledger.period import convert_to_date
from egressgate.shard.removed_sites import find_site_removal
from egressgate.shard.replica import ShardReplica
from egressgate.shard.site_status import build_window_status

COUNT_INTERVAL_SECONDS = 300
# Each site chooses its own send time, so its delivery is due a day after its previous one.
OVERDUE_SECONDS = 26 * 3600

logger = logging.getLogger(__name__)


class MissingSiteCounter:
    """Uses this replica's own state. No paused, closed, removed or out-of-budget site is missing."""

    def __init__(self, replica: ShardReplica) -> None:
        self.site_count = 0
        self._replica = replica

    async def count_forever(self) -> None:
        while True:
            await asyncio.sleep(COUNT_INTERVAL_SECONDS)
            with contextlib.suppress(UnavailableError):
                keys = [snapshot.key for snapshot in self._replica.store.list_changed_snapshots(0)]
                self.site_count = sum([await self._is_counted(key) for key in keys])

    async def _is_counted(self, key: str) -> bool:
        """An error in one site's log must not end the task, which would stop the node."""
        try:
            return await self._is_overdue(key)
        except UnavailableError:
            raise
        except EgressGateError as error:
            logger.warning("%s counts as missing, because its status is unknown: %s", key, error)
            return True

    async def _is_overdue(self, key: str) -> bool:
        replica, now_seconds = self._replica, self._replica.get_time_seconds()
        replica.log.require_loaded()
        snapshot = replica.store.get_snapshot(key)
        mirrors = snapshot.list_site_mirrors()
        enrolled_mirror = snapshot.chain.enrolment.mirror if snapshot.chain else None
        if enrolled_mirror is not None and enrolled_mirror.shard != replica.settings.shard:
            return False  # The site has moved.
        window, previous_window = (convert_to_date(now_seconds) - datetime.timedelta(days) for days in (1, 2))

        def has_release(window: datetime.date) -> bool:
            return any(window.toordinal() in mirror.ledger.released_queries for mirror in mirrors)

        async def is_missing(window: datetime.date) -> bool:
            return (await build_window_status(replica, snapshot, window)).state == "missing"

        if has_release(window) or find_site_removal(replica, key):
            return False
        is_due = all(now_seconds - mirror.receipt_time > OVERDUE_SECONDS for mirror in mirrors)
        if not is_due and not has_release(previous_window):
            is_due = await is_missing(previous_window)
        return is_due and await is_missing(window)
