"""Measures the resident memory of a watching auditor while its site logs a million releases.

    python -m benchmarks.watch_memory

The auditor runs in a process of its own. This process plays every other party, with real signatures.
"""

import argparse
import asyncio
import multiprocessing
import tempfile
import time
from collections.abc import Iterator
from multiprocessing.connection import Connection
from pathlib import Path

from msgspec.structs import replace

from egressgate.audit.auditor import Auditor
from egressgate.audit.config import AuditorConfig
from egressgate.audit.watch import CACHED_ENTRY_COUNT, Watcher
from egressgate.ledger.period import SECONDS_PER_DAY
from egressgate.transport.interfaces import Request, Response
from tests.support import audit_site

QUERY_COUNT = 40
SAMPLE_COUNT = 10


class PipeClient:
    """An `HttpClient` whose requests the parent process answers."""

    def __init__(self, connection: Connection) -> None:
        self._connection = connection

    async def send_request(self, base_url: str, request: Request, timeout_seconds: float) -> Response:
        self._connection.send((base_url, replace(request, check_server=None, monitor=None)))
        response: Response = self._connection.recv()
        return response


def run_watcher(config: AuditorConfig, connection: Connection) -> None:
    client = PipeClient(connection)
    watcher = Watcher(Auditor(config, client, client, None, CACHED_ENTRY_COUNT), lambda _: None)
    asyncio.run(watcher.run(0, 600))


def read_resident_mib(process_id: int | None) -> float:
    return int(Path(f"/proc/{process_id}/statm").read_text().split()[1]) * 4096 / 2**20


def log_releases(site: audit_site.FakeSite, release_count: int, nights_per_step: int) -> Iterator[int]:
    """Yield the number of releases after each delivery. A version is merged after every seventh."""
    for step in range(1, release_count // (QUERY_COUNT * nights_per_step) + 1):
        for _ in range(nights_per_step):
            site.log.time_seconds += SECONDS_PER_DAY
            site.log.append_night(site.today)
        site.publish_checkpoint()
        site.deliver_log()
        if step % 7 == 0:
            site.merge_version()
        yield step * nights_per_step * QUERY_COUNT


async def measure_memory(directory: Path, release_count: int, nights_per_step: int) -> None:
    site = audit_site.create_wide_site(directory)
    config = replace(site.config, cross_check_interval_seconds=2)
    connection, child_connection = multiprocessing.Pipe()
    process = multiprocessing.get_context("spawn").Process(
        target=run_watcher, args=(config, child_connection), daemon=True
    )
    process.start()
    child_connection.close()  # Otherwise `recv` would block forever after the watcher has failed.
    start_time = time.monotonic()
    for count in log_releases(site, release_count, nights_per_step):
        head_count = 0
        while head_count < 3:  # The third request for a head shows that the step has been read.
            url, request = connection.recv()
            head_count += request.path == audit_site.gate.READ_HEAD.path
            connection.send(await site.routers[url].handle_request(request))
        if count % (release_count // SAMPLE_COUNT) == 0:
            seconds = time.monotonic() - start_time
            print(
                f"{count:>9,} releases {read_resident_mib(process.pid):7.1f} MiB {seconds:5.0f} s", flush=True
            )
    process.terminate()
    report = await asyncio.to_thread(site.run_audit)
    if (report.verdict, len(report.releases)) != ("proven", release_count):
        raise SystemExit(f"the audit is {report.verdict}, with {len(report.releases)} releases")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--releases", type=int, default=1_000_000)
    parser.add_argument("--nights-per-step", type=int, default=25)
    arguments = parser.parse_args()
    audit_site.PAGE_LEAF_COUNT, audit_site.TIMEOUT_SECONDS = 1024, 600
    with tempfile.TemporaryDirectory() as name:
        asyncio.run(measure_memory(Path(name), arguments.releases, arguments.nights_per_step))
