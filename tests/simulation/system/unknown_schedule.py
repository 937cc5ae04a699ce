"""The `files` simulator, in which the last copy of a file is also silent, unreadable or in a replay."""

import asyncio
import contextlib
import functools

from tests.simulation import unknown_states
from tests.simulation.outcome import RunSummary
from tests.simulation.runtime.disk import Backup, StoredFile
from tests.simulation.runtime.host import Host
from tests.simulation.system.checks import require
from tests.simulation.system.clients import SiteClients
from tests.simulation.system.file_recorder import find_durable_file
from tests.simulation.system.file_schedule import FileSchedule, run_file_seed


class UnknownStateSchedule(FileSchedule):
    def __init__(self, seed: int, cleanup: contextlib.ExitStack) -> None:
        super().__init__(seed, cleanup)
        self._last_copies: dict[str, tuple[Host, StoredFile]] = {}  # By file name, until a fault removes one.
        self._hosts = [*self._files.gates.values(), *self.deployment.shard_hosts]
        for host in self._hosts:
            host.restore_backup = functools.partial(self._restore_host, host, host.restore_backup)

    def _restore_host(self, host: Host, restore_backup, backup: Backup) -> None:
        self._last_copies = {name: copy for name, copy in self._last_copies.items() if copy[0] is not host}
        restore_backup(backup)

    def _destroy_file(self, name: str) -> None:
        """Spare one copy, whose host cannot report it for up to 20 s."""
        holders = [host for host in self._hosts if self._files.holds_payload(host, name)]
        if not holders or name in self._destroyed_names:
            return
        holder = self._random.choice(holders)
        states = [unknown_states.restart_silent, unknown_states.restart_with_read_error]
        states += [unknown_states.restart_with_slow_replay] * (holder in self.deployment.shard_hosts)
        start_state = self._random.choice(states)
        self.world.trace_event(f"{start_state.__name__} on {holder.name}, with the last copy of {name}")
        self._destroyed_names.add(name)
        self._last_copies[name] = holder, find_durable_file(holder, name)
        unknown_states.delete_copies([host for host in self._hosts if host is not holder], name)
        holder.drive.is_full = False
        asyncio.get_running_loop().call_later(
            self._random.uniform(0, 20), start_state(holder, name), context=self.world.network.context
        )
        self._history.counts["unknown copies"] += 1

    def _check_loss(self, site: SiteClients, index: int, name: str) -> None:
        is_intact = (
            name in self._last_copies and self._last_copies[name][1].content == self._files.payloads[name]
        )
        require(not is_intact, "needless-loss", f"entry {index} of {site.site.name}")
        super()._check_loss(site, index, name)


def run_unknown_state_seed(seed: int) -> RunSummary:
    return run_file_seed(seed, UnknownStateSchedule)
