"""The client processes of a fleet benchmark: releasers that start together, and auditors that poll."""

import asyncio
import contextlib
import datetime
import multiprocessing
import os
import random
import threading
import time
from collections.abc import Callable, Coroutine, Sequence
from dataclasses import dataclass
from functools import partial
from multiprocessing.connection import Connection
from pathlib import Path
from typing import Any, Literal

import msgspec
import uvloop

from benchmarks import workload
from benchmarks.fleet_commands import (
    RELEASE_TIMEOUT_SECONDS,
    Call,
    run_release_command,
    run_scheduled_release,
)
from egressgate.audit.auditor import Auditor, open_auditor
from egressgate.audit.config import AuditorConfig
from egressgate.errors import UnavailableError
from egressgate.privacy.plan import Plan
from egressgate.releaser.client import ReleaseClient
from egressgate.releaser.totals import compute_totals
from egressgate.transport.config import load_config

POLL_INTERVAL_SECONDS = 1.0

Form = Literal["api", "serve", "command"]


@dataclass(frozen=True)
class Site:
    directory: Path
    outcome_file: Path
    row_count: int
    seed: int
    dimension: int = workload.REFERENCE_DIMENSION
    update_query_count: int | None = None  # None selects the 40-query plan.
    store_url: str | None = None  # If set, the API reads this instead of `outcome_file`.

    def build_plan(self) -> Plan:
        if self.update_query_count is None:
            return workload.build_plan(self.dimension)
        return workload.build_update_plan(self.dimension, self.update_query_count)


@dataclass(frozen=True)
class Night:
    window: datetime.date
    start_time: float  # POSIX seconds.
    is_single_query: bool  # Send precomputed totals, one query per request.
    request_concurrency: int = 1  # Of those requests, for each site.
    is_serial: bool = False  # The sites of one process take turns, which bounds the memory for large files.
    wait_for: str = "delivered"
    form: Form = "api"


@dataclass(frozen=True)
class SiteResult:
    site: str
    row_count: int
    seconds: float  # From the scheduled start to the verified receipt.
    delivered_count: int
    calls: list[tuple[float, float, dict[str, Any]]]  # Start, end and JSON result, for the history checker.


@dataclass(frozen=True)
class Poll:
    start_time: float
    seconds: float
    state: str


class ClientProcess:
    """Runs `serve(connection, sites)` in a process of its own."""

    def __init__(
        self, serve: Callable[[Connection, Sequence[Site]], Coroutine], sites: Sequence[Site]
    ) -> None:
        context = multiprocessing.get_context("forkserver")
        context.set_forkserver_preload([serve.__module__])
        self.connection, child_connection = context.Pipe()
        self.process = context.Process(target=_run_client, args=(serve, child_connection, sites), daemon=True)
        self.process.start()
        child_connection.close()

    def stop_process(self) -> None:
        self.process.kill()
        self.process.join()


def _exit_with_parent() -> None:
    multiprocessing.parent_process().join()
    os._exit(1)


def _run_client(serve: Callable, connection: Connection, sites: Sequence[Site]) -> None:
    if serve is serve_auditors:
        # Linux weighs sessions first. Sharing one with 340 busy releasers would starve the auditors.
        os.setsid()
    threading.Thread(target=_exit_with_parent, daemon=True).start()
    uvloop.run(serve(connection, sites))


async def serve_releasers(connection: Connection, sites: Sequence[Site]) -> None:
    """Reply to each `Night` with None once its releases end, then to "check" with a `SiteResult` per site."""
    references = [prepare_outcomes(site) for site in sites]
    connection.send(None)
    while True:
        night: Night = connection.recv()
        async with contextlib.AsyncExitStack() as stack:
            run_sites = run_api_clients if night.form == "api" else _run_commands
            calls = await run_sites(sites, night, stack)
            # Checking waits until every process has finished, so that it takes no core from a release.
            connection.send(None)
            await asyncio.to_thread(connection.recv)
        connection.send([_check_site(*item, night) for item in zip(sites, references, calls, strict=True)])


async def run_api_clients(
    sites: Sequence[Site], night: Night, stack: contextlib.AsyncExitStack
) -> list[list[Call]]:
    payloads = [
        compute_totals(site.build_plan(), site.outcome_file).payloads if night.is_single_query else None
        for site in sites
    ]
    # Each night has new clients, so that every releaser pays for its TLS handshakes.
    clients = [
        await stack.enter_async_context(ReleaseClient.from_config_file(site.directory / "releaser.toml"))
        for site in sites
    ]
    await asyncio.sleep(night.start_time - time.time())
    runs = list(map(_release_site, clients, sites, payloads, [night] * len(sites)))
    return [await run for run in runs] if night.is_serial else await asyncio.gather(*runs)


async def _run_commands(
    sites: Sequence[Site], night: Night, stack: contextlib.AsyncExitStack
) -> list[list[Call]]:
    run = partial(run_scheduled_release, resources=stack) if night.form == "serve" else run_release_command
    runs = (
        run(site.directory / "releaser.toml", site.outcome_file, night.window, night.start_time)
        for site in sites
    )
    return [[call] for call in await asyncio.gather(*runs)]


def prepare_outcomes(site: Site) -> dict[str, list[float]]:
    """Write the site's outcomes unless they exist, and return their reference totals."""
    reference_file = site.outcome_file.with_suffix(".json")
    if not reference_file.exists():
        table = workload.generate_outcomes(site.row_count, site.seed, dimension=site.dimension)
        workload.write_outcomes(table, site.outcome_file)
        reference = workload.compute_reference(site.build_plan(), table)
        reference_file.write_bytes(
            msgspec.json.encode({name: values.tolist() for name, values in reference.items()})
        )
    return msgspec.json.decode(reference_file.read_bytes())


async def _release_site(
    client: ReleaseClient, site: Site, payloads: dict[str, bytes] | None, night: Night
) -> list[Call]:
    if payloads is None:
        report = await client.release(
            site.store_url or site.outcome_file,
            night.window,
            wait_for=night.wait_for,
            timeout_seconds=RELEASE_TIMEOUT_SECONDS,
            **({"allow_unsealed": True} if site.store_url else {}),  # Earlier releases lack the parameter.
        )
        return [(night.start_time, time.time(), report)]
    calls = []
    encoded_plan = await client.fetch_plan()
    unsent_items = iter(payloads.items())

    async def submit_queries() -> None:
        for query, payload in unsent_items:
            start_time = time.time()
            report = await client.submit_totals(encoded_plan, {query: payload}, night.window)
            calls.append((start_time, time.time(), report))

    await asyncio.gather(*(submit_queries() for _ in range(night.request_concurrency)))
    return calls


def _check_site(
    site: Site,
    reference: dict[str, list[float]],
    calls: list[Call],
    night: Night,
) -> SiteResult:
    plan = site.build_plan()
    releases = [each for _, _, report in calls for each in report.releases]
    delivered = [each for each in releases if each.status == "delivered"]
    for release in (each for each in releases if each.status in ("delivered", night.wait_for)):
        if release.duplicate:
            raise ValueError(f"{site.directory.name} already had {release.query} for {night.window}")
        query = plan.get_query(release.query)
        workload.check_values(query, release.values, reference[release.query], site.row_count, release.sigma)
    return SiteResult(
        site=site.directory.name,
        row_count=site.row_count,
        seconds=calls[-1][1] - night.start_time,
        delivered_count=len(delivered),
        calls=[(start, end, msgspec.to_builtins(report)) for start, end, report in calls],
    )


async def serve_auditors(connection: Connection, sites: Sequence[Site]) -> None:
    """Poll until killed. Reply to "polls" with the newest polls, and to "audit" with full reports."""
    polls: list[Poll] = []
    async with contextlib.AsyncExitStack() as stack, asyncio.TaskGroup() as tasks:
        auditors = [
            await stack.enter_async_context(
                open_auditor(load_config(site.directory / "auditor.toml", AuditorConfig))
            )
            for site in sites
        ]
        for auditor, site in zip(auditors, sites, strict=True):
            await auditor.run_audit()
            tasks.create_task(_poll_forever(auditor, random.Random(site.directory.name).random(), polls))
        connection.send(None)
        while True:
            if await asyncio.to_thread(connection.recv) == "polls":
                connection.send(polls)
                polls.clear()
            else:
                reports = []
                for auditor, site in zip(auditors, sites, strict=True):
                    start_time = time.time()
                    report = msgspec.to_builtins(await auditor.run_audit())
                    reports.append((site.directory.name, start_time, report))
                connection.send(reports)


async def _poll_forever(auditor: Auditor, phase_seconds: float, polls: list[Poll]) -> None:
    while True:
        # Latency counts from the scheduled time, so a starved process cannot hide its delay.
        now = time.time()
        scheduled_time = now + (phase_seconds - now) % POLL_INTERVAL_SECONDS
        await asyncio.sleep(scheduled_time - now + 0.001)
        try:
            state = (await auditor.poll()).state
        except UnavailableError:
            state = "unavailable"
        polls.append(Poll(scheduled_time, time.time() - scheduled_time, state))
