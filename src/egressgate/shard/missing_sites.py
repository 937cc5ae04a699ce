"""Counts the sites whose nightly or weekly delivery is overdue, for the alert `EgressgateSitesMissing`."""

import asyncio
import contextlib
import datetime
import logging

from egressgate.errors import EgressGateError, UnavailableError
from egressgate.ledger.cadence import find_last_sunday, list_weekly_names
from egressgate.ledger.period import SECONDS_PER_DAY, convert_to_date
from egressgate.privacy.plan import decode_plan
from egressgate.shard.removed_sites import find_site_removal
from egressgate.shard.replica import ShardReplica
from egressgate.shard.site_status import build_window_status
from egressgate.shard.timing import DELIVERY_GRACE_SECONDS

COUNT_INTERVAL_SECONDS = 300
# Each site chooses its own send time, so its delivery is due a day after its previous one.
OVERDUE_SECONDS = SECONDS_PER_DAY + DELIVERY_GRACE_SECONDS
_UNEXPLAINED_STATES = ("missing", "partial")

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
        if find_site_removal(replica, key):
            return False
        window, previous_window = (convert_to_date(now_seconds) - datetime.timedelta(days) for days in (1, 2))
        encoded_plan = mirrors[-1].ledger.advance_time(now_seconds).plan if mirrors else None
        plan = decode_plan(encoded_plan) if encoded_plan else None
        weekly_names = list_weekly_names(plan) if plan else []

        def has_release(window: datetime.date) -> bool:
            return any(window.toordinal() in mirror.ledger.released_queries for mirror in mirrors)

        def has_weekly_releases(sunday: datetime.date) -> bool:
            return all(
                any(each.ledger.is_released(sunday, name) for each in mirrors) for name in weekly_names
            )

        async def is_missing(window: datetime.date) -> bool:
            return (await build_window_status(replica, snapshot, window)).state == "missing"

        async def is_day_overdue() -> bool:
            if has_release(window) or (plan is not None and len(weekly_names) == len(plan.queries)):
                return False
            is_due = all(now_seconds - mirror.receipt_time > OVERDUE_SECONDS for mirror in mirrors)
            if not is_due and not has_release(previous_window):
                is_due = await is_missing(previous_window)
            return is_due and await is_missing(window)

        async def is_week_overdue() -> bool:
            """A week is overdue from the end of the following Monday, until the next week arrives."""
            sunday = find_last_sunday(previous_window)
            if has_weekly_releases(sunday) or has_weekly_releases(find_last_sunday(window)):
                return False
            status = await build_window_status(replica, snapshot, sunday)
            if status.state not in _UNEXPLAINED_STATES or set(weekly_names).isdisjoint(
                status.missing_queries
            ):
                return False
            return not mirrors[-1].ledger.is_paused and not mirrors[-1].ledger.is_closed

        return await is_day_overdue() or await is_week_overdue()
