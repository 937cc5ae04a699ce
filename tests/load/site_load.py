"""One site's releases, audits and owner's commands during a load run."""

import asyncio
import contextlib
import datetime
import time
from collections.abc import Awaitable
from dataclasses import dataclass
from pathlib import Path

from egressgate.cluster.topology import load_topology
from tests.history.recorder import Recorder
from tests.load.administration import Administrator
from tests.load.clients import (
    RETRY_FRACTION,
    WINDOW_COUNT,
    Batch,
    SiteClients,
    open_connections,
    open_site_clients,
)
from tests.load.fault_schedule import MAX_FAULT_SECONDS
from tests.load.scheduled_releaser import run_scheduled_releaser, run_store_releaser
from tests.load.site_kinds import (
    MOVE_TIME_FRACTION,
    RESTORE_TIME_FRACTION,
    apply_move,
    get_site_kind,
    plan_moves,
)
from tests.load.workload import LOAD_PLAN

QUERY_COUNTS = (1, 1, 3, 10, 40, 40)
# Less than the mean of QUERY_COUNTS, because a batch ends with its window.
MEAN_BATCH_SIZE = 10
CALL_TIMEOUT_SECONDS = 15
AUDIT_INTERVAL_SECONDS = 15
BURST_INTERVAL_SECONDS = 30
BURST_CALL_COUNT = 8
WITHDRAWAL_LEAD_SECONDS = 35
ERASURE_INTERVAL_SECONDS = 10
SCHEDULERS = {"scheduled": run_scheduled_releaser, "object-store": run_store_releaser}


async def run_until(end_time: float, *loops: Awaitable[None]) -> None:
    with contextlib.suppress(TimeoutError):
        await asyncio.wait_for(asyncio.gather(*loops), end_time - time.time())


@dataclass(frozen=True)
class SiteLoad:
    directory: Path
    site: str
    recorder: Recorder
    start_time: float
    duration_seconds: float
    timeout_seconds: float

    async def run_load(self) -> None:
        kind, owner = (
            get_site_kind(self.site),
            Administrator(self.directory, self.site, self.recorder, self.timeout_seconds),
        )
        if kind == "restored":
            await self._run_with_restore(owner)
            return
        jobs = [
            self._run_with_move() if kind == "moved-replica" else self._run_clients(owner),
            owner.change_site(self.duration_seconds, has_stops=kind not in SCHEDULERS),
        ]
        if kind == "small-budget":
            jobs.append(owner.reduce_run_count())
        if kind == "moved-site":
            jobs.append(owner.accept_move(self.duration_seconds))
        await asyncio.gather(*jobs)

    def _get_time(self, fraction: float) -> float:
        return self.start_time + fraction * self.duration_seconds

    async def _release_until(self, clients: SiteClients, fraction: float) -> None:
        """Spread the keys over the duration. A surplus of calls catches up after outages, or retries."""
        clients.get_reserved_fraction = lambda: (self._get_time(1) - time.time()) / self.duration_seconds
        call_count = WINDOW_COUNT * len(LOAD_PLAN.queries) / MEAN_BATCH_SIZE / (1 - RETRY_FRACTION)
        interval_seconds = 0.8 * self.duration_seconds / call_count
        await run_until(
            self._get_time(fraction),
            # Two loops, so that calls overlap and one timeout does not idle the site.
            *(
                clients.release_forever(2 * interval_seconds, QUERY_COUNTS, CALL_TIMEOUT_SECONDS)
                for _ in range(2)
            ),
            clients.send_bursts(BURST_INTERVAL_SECONDS, BURST_CALL_COUNT, CALL_TIMEOUT_SECONDS),
        )

    async def _audit_until(self, clients: SiteClients, fraction: float) -> None:
        await run_until(
            self._get_time(fraction), clients.audit_forever(AUDIT_INTERVAL_SECONDS, CALL_TIMEOUT_SECONDS)
        )

    async def _erase_during_uploads(self, clients: SiteClients, owner: Administrator) -> None:
        """Erase the window that is being released, so that the command meets its files on their way."""
        while time.time() + ERASURE_INTERVAL_SECONDS < self._get_time(1):
            await asyncio.sleep(ERASURE_INTERVAL_SECONDS)
            await owner.erase_window(clients.get_next_window())

    async def _run_clients(self, owner: Administrator) -> None:
        async with open_site_clients(self.directory, self.site, self.recorder) as clients:
            if run_scheduler := SCHEDULERS.get(str(get_site_kind(self.site))):
                releases = run_scheduler(
                    self.directory, clients, self.recorder, self.duration_seconds, self.timeout_seconds
                )
            else:
                releases = self._release_until(clients, 1)
            is_erasing = get_site_kind(self.site) == "erasing"
            erasures = [self._erase_during_uploads(clients, owner)] if is_erasing else []
            await asyncio.gather(releases, self._audit_until(clients, 1), *erasures)

    async def _run_with_move(self) -> None:
        """Restart the clients with the moved replica's address."""
        async with open_site_clients(self.directory, self.site, self.recorder) as clients:
            await asyncio.gather(
                self._release_until(clients, MOVE_TIME_FRACTION),
                self._audit_until(clients, MOVE_TIME_FRACTION),
            )
        (node,) = (n for n in plan_moves(load_topology(self.directory).nodes).values() if n.site == self.site)
        await asyncio.to_thread(apply_move, self.directory, node)
        async with open_connections(self.directory, self.site) as (clients.releaser, clients.auditor):
            await asyncio.gather(self._release_until(clients, 1), self._audit_until(clients, 1))

    async def _run_with_restore(self, owner: Administrator) -> None:
        """Withdraw released and unreleased windows, and stop the releaser until the gate is recovered."""

        restore_time, query_names = self._get_time(RESTORE_TIME_FRACTION), [LOAD_PLAN.queries[0].name]

        async def withdraw_windows() -> datetime.date:
            await asyncio.sleep(restore_time - WITHDRAWAL_LEAD_SECONDS - time.time())
            last_window = clients.get_next_window() + datetime.timedelta(days=5)
            await owner.withdraw_windows(last_window - datetime.timedelta(days=8), last_window)
            return last_window

        async def release_during_outage() -> None:
            """At a site whose shard is down, the restore loses this entry, which needs a successor log."""
            await asyncio.sleep(restore_time - MAX_FAULT_SECONDS + 1 - time.time())
            batch = Batch(clients.get_newest_window(), query_names)
            await clients.release_batch(batch, MAX_FAULT_SECONDS - 2)

        async def release_and_recover() -> None:
            withdrawn_window, *_ = await asyncio.gather(
                withdraw_windows(),
                release_during_outage(),
                self._release_until(clients, RESTORE_TIME_FRACTION),
            )
            await asyncio.sleep(MAX_FAULT_SECONDS)
            await owner.recover_gate()
            await clients.release_batch(Batch(withdrawn_window, query_names), CALL_TIMEOUT_SECONDS)
            await self._release_until(clients, 1)

        async with open_site_clients(self.directory, self.site, self.recorder) as clients:
            await asyncio.gather(release_and_recover(), self._audit_until(clients, 1))
