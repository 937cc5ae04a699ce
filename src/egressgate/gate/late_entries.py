"""Copies the entries that any shard regains after their generation has ended. Merges use them too.

A shard replica that was down during the recovery can hold them, and so can a skipped former shard. The
deliverer sends the gate's copy to the current shard.
"""

import asyncio
import contextlib
import logging

from msgspec.structs import replace

from egressgate.errors import EgressGateError, NotLeaderError, VerificationError
from egressgate.gate.branch_spend import has_prefix, log_branch_spend
from egressgate.gate.deliverable_entries import list_incomplete_generations
from egressgate.gate.periods import GateLog
from egressgate.ledger.abandoned_branches import map_final_heads
from egressgate.ledger.roster import Mirror
from egressgate.signedlog.config import DEFAULT_RECHECK_INTERVAL_SECONDS
from egressgate.signedlog.mirror_copy import Branch
from egressgate.signedlog.refill import list_shards
from egressgate.transport.timing import LIVE_SERVER_OVERDUE_SECONDS

UNREAD_SHARD_REASON = "the gate has not yet copied the shard's entries of the ended log"
_READ_SHARD_SETTING = "ended-logs-read/1/{}"  # By the successor's generation. Its value is empty.

logger = logging.getLogger(__name__)


def awaits_shard_entries(log: GateLog) -> bool:
    """Return whether the shard may hold releases of an ended generation that this successor has not read."""
    return (
        log.store.generation > 0
        and _READ_SHARD_SETTING.format(log.store.generation) not in log.store.settings
        and bool(_list_differing_generations(log))
    )


def _list_differing_generations(log: GateLog) -> list[int]:
    final_heads = map_final_heads(log.store.state.chain)
    return [each for each, head in final_heads.items() if not has_prefix(log, each, head)]


class LateEntryCopier:
    def __init__(self, log: GateLog) -> None:
        self._log = log
        self._is_requested = False
        self._read_urls: set[str] = set()  # The shard replicas that this leader has read in this generation.
        # The last conflicting branch, by shard replica's URL and generation. Reading it again is a download.
        self._branches: dict[tuple[str, int], Branch] = {}
        self._failed_urls: set[str] = set()  # Those whose last failure is in the process's log.

    def request_copy(self) -> None:
        self._is_requested = True
        self._log.notify_waiters()

    async def copy_forever(self) -> None:
        """A leader task, so a slow or failed download delays no delivery."""
        log, generation, loop = self._log, 0, asyncio.get_running_loop()

        def is_due() -> bool:
            return self._is_requested or log.store.generation != generation

        while True:
            await log.wait_as_leader(
                lambda: log.store.generation > 0 and log.may_deliver and not log.store.state.needs_period(0)
            )
            if log.store.generation != generation:
                self._read_urls.clear()
            self._is_requested, generation = False, log.store.generation
            mirrors, recheck_time = (
                list_shards(log.store.state.chain),
                loop.time() + DEFAULT_RECHECK_INTERVAL_SECONDS,
            )
            await self._copy_from_majority(mirrors[0])
            await asyncio.gather(*map(self._copy_shard, mirrors))
            while awaits_shard_entries(log) or (
                list_incomplete_generations(log, log.store.state.chain)
                and self._list_awaited_replicas(mirrors)
            ):
                if (
                    await log.wait_as_leader(is_due, LIVE_SERVER_OVERDUE_SECONDS)
                    or loop.time() > recheck_time
                ):
                    break
                await self._copy_from_majority(mirrors[0])
                await asyncio.gather(*map(self._copy_shard, self._list_awaited_replicas(mirrors)))
            else:
                await log.wait_until_recheck(is_due)

    async def _copy_from_majority(self, mirror: Mirror) -> None:
        """Read the present shard once as a group, so that no single replica delays a release's retry."""
        log = self._log
        if not awaits_shard_entries(log):
            return
        chain, name = log.store.state.chain, _READ_SHARD_SETTING.format(log.store.generation)
        try:
            for generation in _list_differing_generations(log):
                with contextlib.suppress(VerificationError):  # The shard has nothing that the log can adopt.
                    await log.refiller.copier.copy_generation(chain, generation, mirror)
            await log.commit_setting(name, b"")
        except NotLeaderError:
            raise
        except EgressGateError as error:
            logger.debug("the ended generations were not read from %s: %s", mirror.shard, error)

    def _list_awaited_replicas(self, mirrors: list[Mirror]) -> list[Mirror]:
        """Return the unread replicas, except those of a silent former shard, which may be removed."""
        return [
            replace(mirror, urls=(url,))
            for mirror in mirrors
            if mirror is mirrors[0] or not self._read_urls.isdisjoint(mirror.urls)
            for url in mirror.urls
            if url not in self._read_urls
        ]

    async def _copy_shard(self, mirror: Mirror) -> None:
        """Ask each replica, because one alone may hold a delivery that a majority's answer omits."""
        log = self._log
        for url in mirror.urls:
            try:
                for generation in range(log.store.generation):
                    await self._copy_generation(replace(mirror, urls=(url,)), generation)
                await log_branch_spend(log, list(self._branches.values()))
            except NotLeaderError:
                return  # The caller's next wait raises it, after every shard's task has ended.
            except EgressGateError as error:
                if url not in self._failed_urls:
                    logger.warning("the ended generations were not compared with %s: %s", url, error)
                self._failed_urls.add(url)
            else:
                self._read_urls.add(url)
                self._failed_urls.discard(url)

    async def _copy_generation(self, replica: Mirror, generation: int) -> None:
        copier, chain, key = (
            self._log.refiller.copier,
            self._log.store.state.chain,
            (replica.urls[0], generation),
        )
        if (branch := self._branches.get(key)) is None or not await copier.has_branch(chain, replica, branch):
            result = await copier.copy_generation(chain, generation, replica)
            if result.conflicting_branch is not None:
                self._branches[key] = result.conflicting_branch
