"""Turns the passing of time into stored facts: ended retention periods, and the vendor's own expiry.

A deletion cannot be undone, so a date counts only once the clocks of a majority have reached it.
"""

import asyncio
import contextlib
import datetime

from egressgate.errors import CorruptStateError, UnavailableError
from egressgate.ledger.entries import ReleaseEntry
from egressgate.ledger.formats import LogFeature
from egressgate.ledger.period import convert_to_date
from egressgate.ledger.site_ledger import SiteLedger
from egressgate.shard.erasure_rule import ErasureFacts, find_last_ended_window
from egressgate.shard.repair import REPAIR_INTERVAL_SECONDS
from egressgate.shard.replica import ShardReplica
from egressgate.shard.snapshot import ERASURE_KEY_PREFIX, MirrorState


class RetentionClock:
    def __init__(self, replica: ShardReplica) -> None:
        self._replica = replica
        self._store = replica.store

    async def advance_forever(self) -> None:
        """Examine each site after it changes, and all of them after the date does."""
        date, change_count = None, 0
        while True:
            await asyncio.sleep(REPAIR_INTERVAL_SECONDS)
            today = convert_to_date(self._replica.get_time_seconds())
            snapshots = self._store.list_changed_snapshots(change_count if today == date else 0)
            keys = dict.fromkeys(each.key.removeprefix(ERASURE_KEY_PREFIX) for each in snapshots)
            with contextlib.suppress(UnavailableError, CorruptStateError):
                if snapshots and await self.advance_sites(list(keys)):
                    date, change_count = today, snapshots[-1].change_count

    async def advance_sites(self, keys: list[str]) -> bool:
        """Store the new facts on this replica. Return False if some await the clocks of a majority."""
        self._replica.log.require_loaded()
        today, majority_date = convert_to_date(self._replica.get_time_seconds()), None
        for key in filter(self._store.erasures.is_known, keys):
            facts = await self._find_new_facts(key, majority_date or today)
            if facts is not None and majority_date is None:
                reports = await self._replica.collect_removal_reports(key)
                times = sorted(report.time for report in reports)
                majority_date = convert_to_date(times[-(self._replica.settings.member_count // 2 + 1)])
                facts = await self._find_new_facts(key, majority_date)
            if facts is not None:
                self._replica.store_erasure_facts(key, facts)
        return majority_date is None or majority_date >= today

    async def _find_new_facts(self, key: str, today: datetime.date) -> ErasureFacts | None:
        self._replica.log.require_loaded()
        snapshot, stored = self._store.get_snapshot(key), self._store.erasures.get_facts(key)
        ledgers, expired_sizes = snapshot.get_site_ledgers(), [0] * len(stored.merged_sizes)
        days = self._replica.settings.payload_retention_days
        if days is not None and ledgers and ledgers[max(ledgers)].supports_feature(LogFeature.ERASURE):
            for mirror in snapshot.list_site_mirrors():
                if (generation := mirror.generation) < len(expired_sizes):
                    start = self._store.erasures.get_selection(key, generation).expired_size
                    merged = range(start, min(stored.merged_sizes[generation], mirror.ledger.size))
                    first_ordinal = today.toordinal() - days
                    expired_sizes[generation] = await self._find_first_retained(mirror, merged, first_ordinal)
        facts = ErasureFacts(
            ended_through=find_last_ended_window(ledgers, stored, today),
            expired_sizes=tuple(expired_sizes) if any(expired_sizes) else (),
        )
        return facts if stored.merge_facts(facts) != stored else None

    async def _find_first_retained(
        self, mirror: MirrorState[SiteLedger], indexes: range, first_ordinal: int
    ) -> int:
        """Return the first release in `indexes` whose window is `first_ordinal` or later, or their end."""
        index, log = indexes.start, self._replica.log
        rebuild_count = log.derived.rebuild_count
        while index < indexes.stop:
            for leaf in self._store.segments.read_leaves(mirror, index, indexes.stop, 0)[0]:
                entry = SiteLedger.decode_entry(leaf.entry)
                if isinstance(entry, ReleaseEntry) and entry.window.toordinal() >= first_ordinal:
                    return index
                index += 1
            await asyncio.sleep(0)
            if not log.is_loaded or log.derived.rebuild_count != rebuild_count:
                raise UnavailableError("this replica has rebuilt its state during the search")
        return index
