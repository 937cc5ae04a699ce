"""Schedules that expose, in any seed, the file mutations that random faults rarely expose."""

import asyncio
import contextlib
import functools
from unittest.mock import patch

from egressgate.errors import UnavailableError
from egressgate.gate import file_delivery
from egressgate.node import payload_store
from egressgate.privacy.payload import encode_grid_values
from egressgate.raft.storage import ENTRY_FILE_NAME
from egressgate.shard.file_copies import FileCopier
from tests.simulation.system.clients import PLAN
from tests.simulation.system.file_recorder import list_file_names
from tests.simulation.system.file_schedule import FileSchedule


class _ScriptedSchedule(FileSchedule):
    """Runs `_run_script` instead of the random steps."""

    _has_run_script = False

    async def _run_step(self) -> list[asyncio.Task[None]]:
        if not self._has_run_script:
            self._has_run_script = True
            await self._run_script()
        return []

    async def _run_script(self) -> None:
        raise NotImplementedError

    async def _release_file(self, wait_for: str) -> None:
        site = self._sites[0]
        await site.release_window(site.get_today(), ["tasks", "update"], 30, wait_for)


class DestroyedFileSchedule(_ScriptedSchedule):
    """Every gate replica loses an undelivered file, so the gate must deliver entries without it."""

    async def _run_script(self) -> None:
        with patch.object(file_delivery, "upload_missing_files", side_effect=UnavailableError("no path")):
            await self._release_file("logged")
            for name in list(self._files.payloads):
                self._destroy_file(name)


class DelayedCopySchedule(_ScriptedSchedule):
    """No shard replica copies a file from a peer during a release."""

    async def _run_script(self) -> None:
        with patch.object(FileCopier, "start_copy"), contextlib.suppress(UnavailableError):
            await self._release_file("delivered")


class DelayedCommitSchedule(_ScriptedSchedule):
    """A partition keeps a file's entry uncommitted for several sweeps of the orphan collector."""

    async def _run_script(self) -> None:
        hosts, network = self._sites[0].site.hosts, self.world.network
        is_partitioned = asyncio.Event()

        def partition_at_entry(observe_next, path: str, data: bytes) -> None:
            observe_next(path, data)
            if path == ENTRY_FILE_NAME and list_file_names(data) and not is_partitioned.is_set():
                names = [host.name for host in hosts]
                network.block_links(names, names)
                is_partitioned.set()

        for host in hosts:
            host.drive.observe_append = functools.partial(partition_at_entry, host.drive.observe_append)
        with patch.object(payload_store, "TRANSFER_IDLE_SECONDS", 0.0):
            release = asyncio.create_task(self._release_file("logged"))
            await is_partitioned.wait()
            await asyncio.sleep(1)
        network.heal_links()
        await release


class ChangedTotalsSchedule(_ScriptedSchedule):
    """The totals change between their preparation and their release."""

    async def _run_script(self) -> None:
        site = self._sites[0]
        totals = {"tasks": encode_grid_values([2**41]), "update": encode_grid_values([2**41] * 4)}
        await site._releaser.prepare_totals(PLAN, totals, site.get_today(), 30)
        with patch.object(site, "_prepare_totals"):
            await self._release_file("delivered")
