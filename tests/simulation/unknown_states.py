"""The states in which a host has an intact payload file, but cannot say so at once."""

import asyncio
import mmap
from collections.abc import Callable

from tests.simulation.runtime.host import Host
from tests.simulation.system.file_recorder import list_paths

EndState = Callable[[], None]


def restart_silent(host: Host, _name: str) -> EndState:
    host.start_process()
    host.process.pause()
    return host.process.resume


def restart_with_read_error(host: Host, name: str) -> EndState:
    """The last page of the file `name` is unreadable."""
    stored = host.drive.files[list_paths(host, name)[0]]
    stored.unreadable_offsets.add((len(stored.content) - 1) // mmap.PAGESIZE * mmap.PAGESIZE)
    host.start_process()
    return stored.unreadable_offsets.clear


def restart_with_slow_replay(host: Host, _name: str) -> EndState:
    """For a shard replica. It answers its peers before it has applied any record."""
    host.kill_process()
    host.drive.databases.clear()
    log, is_finished = host.start_process().replica.log, asyncio.Event()
    load_forever = log._load_forever

    async def load_after_delay() -> None:
        await is_finished.wait()
        await load_forever()

    log._load_forever = load_after_delay
    return is_finished.set


def delete_copies(hosts: list[Host], name: str) -> None:
    """Restart each of `hosts` without the file `name`."""
    for host in hosts:
        host.kill_process()
        for path in list_paths(host, name):
            host.drive.link_file(path, None)
        host.drive.unsynced_links = {
            number: link for number, link in host.drive.unsynced_links.items() if name not in link[0]
        }
        host.drive.is_full = False  # A node does not start on a full disk.
        host.start_process()
