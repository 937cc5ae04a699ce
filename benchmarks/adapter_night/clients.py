"""A site's releaser and auditor. Each is a process on the site's host, which `FleetClients` controls."""

import asyncio
import contextlib
import ctypes
import datetime
import gc
import os
import zlib
from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from multiprocessing.connection import Connection
from typing import Any

import msgspec

from benchmarks import workload
from benchmarks.adapter_night import phases
from benchmarks.adapter_night.checks import check_adapter, check_totals
from benchmarks.adapter_night.inputs import ADAPTER_QUERY_NAME, AdapterSite, load_reference, rename_day
from benchmarks.adapter_night.links import Link, enter_host, enter_namespace
from benchmarks.fleet_clients import Night, SiteResult, run_api_clients, serve_auditors
from benchmarks.fleet_commands import Call, run_release_command, run_scheduler
from egressgate.releaser.client import ReleaseClient
from egressgate.releaser.config import ScheduleConfig
from egressgate.releaser.summed_tables import unpack_totals
from tests.history.log_reader import read_gate_payload, read_payload_copies

_COMPARISON_INTERVAL = 16  # In nights. The merge verifies every chunk of every night.


@dataclass(frozen=True, kw_only=True)
class AdapterNight(Night):
    read_lead_seconds: int  # The scheduler starts to read this long before `start_time`.


@dataclass(frozen=True)
class AdapterResult(SiteResult):
    contract_count: int
    link: Link
    phase_seconds: dict[str, float]
    phase_spans: list[phases.Span]
    sigma_ratio: float | None  # None unless the adapter was delivered.


def _enter_site(site: AdapterSite) -> None:
    os.setsid()  # Linux weighs sessions first, and each node has its own.
    enter_host(site.link.host)


async def serve_site_auditor(connection: Connection, sites: Sequence[AdapterSite]) -> None:
    _enter_site(*sites)
    await serve_auditors(connection, sites)


async def serve_site_releaser(connection: Connection, sites: Sequence[AdapterSite]) -> None:
    """Follows the protocol of `serve_releasers`. Each night renames the one day that the site has."""
    [site] = sites
    router_namespace = os.open("/proc/thread-self/ns/net", os.O_RDONLY)
    _enter_site(site)
    phases.install_probes(phases.RELEASER_PROBES, site.directory)
    totals = _capture_totals()
    connection.send(None)
    while True:
        night: AdapterNight = connection.recv()
        rename_day(site, night.window)
        async with contextlib.AsyncExitStack() as stack:
            call = await _release_day(site, night, stack)
            connection.send(None)
            await asyncio.to_thread(connection.recv)
        enter_namespace(
            router_namespace
        )  # The check's download of the shard's copy bypasses the site's link.
        connection.send([_check_call(site, None if night.form == "command" else totals, call)])
        enter_host(site.link.host)
        gc.collect()
        ctypes.CDLL(None).malloc_trim(0)  # The check's arrays return to the kernel.


def _capture_totals() -> dict[str, Any]:
    """Return a dictionary that receives the totals that any client of this process submits."""
    totals: dict[str, Any] = {}
    create_sender = ReleaseClient._create_sender

    def record_totals(client: ReleaseClient, payloads: Mapping[str, Any]) -> Any:
        totals.update(payloads)
        return create_sender(client, payloads)

    ReleaseClient._create_sender = record_totals
    return totals


async def _release_day(site: AdapterSite, night: AdapterNight, stack: contextlib.AsyncExitStack) -> Call:
    config_file = site.directory / "releaser.toml"
    if night.form == "command":
        return await run_release_command(config_file, site.outcome_file, night.window, night.start_time)
    if night.form == "serve":
        schedule = ScheduleConfig(
            directory=site.outcome_file,
            retry_interval_seconds=2 * night.read_lead_seconds,
            catch_up_days=1,
            equal_rows="count",
        )
        return await run_scheduler(config_file, schedule, night.window, night.start_time, stack)
    [[call]] = await run_api_clients([site], night, stack)
    return call


def _read_adapter(site: AdapterSite, window: datetime.date, index: int) -> bytes:
    """Return the gate's copy, which the shard's must equal. An LLM night compares each site's in turn."""
    auditor_file = site.directory / "auditor.toml"
    turn = zlib.crc32(site.directory.name.encode()) + window.toordinal()
    if site.model == "llama" and turn % _COMPARISON_INTERVAL:
        return read_gate_payload(auditor_file, index)
    payload, shard_payload = read_payload_copies(auditor_file, index)
    if payload != shard_payload:
        raise ValueError(f"the shard's copy of {site.directory.name}'s adapter differs from the gate's")
    return payload


def _check_call(site: AdapterSite, totals: dict[str, Any] | None, call: Call) -> AdapterResult:
    (start_time, end_time, report), plan, sigma_ratio = call, site.build_plan(), None
    delivered = [release for release in report.releases if release.status == "delivered"]
    for release in delivered:
        if release.duplicate:
            raise ValueError(f"{report.site} already had {release.query} for {report.window}")
        if release.query == ADAPTER_QUERY_NAME:
            payload = _read_adapter(site, report.window, release.index)
    reference = load_reference(site)
    if totals is not None:
        payloads = {name: unpack_totals(totals.pop(name)) for name in list(totals)}
        check_totals(plan, payloads, reference, site.contract_count)
        del payloads
    for release in delivered:
        query, sigma = plan.get_query(release.query), release.sigma
        if query.tensors:
            sigma_ratio = check_adapter(payload, reference[query.name], query.clip_norm, sigma)
        else:
            workload.check_values(query, release.values, reference[query.name], site.contract_count, sigma)
    spans = phases.read_spans(site.directory)
    return AdapterResult(
        site=report.site,
        row_count=site.row_count,
        seconds=end_time - start_time,
        delivered_count=len(delivered),
        calls=[(start_time, end_time, msgspec.to_builtins(report))],
        contract_count=site.contract_count,
        link=site.link,
        phase_seconds=phases.compute_phase_seconds(spans, start_time, end_time),
        phase_spans=list(phases.partition_interval(spans, start_time, end_time)),
        sigma_ratio=sigma_ratio,
    )
