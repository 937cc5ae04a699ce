"""Records and checks the history of some sites, with one process for each core."""

import multiprocessing
import os
import tempfile
from collections.abc import Sequence
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

from benchmarks.adapter_night.inputs import AdapterSite, count_payload_bytes
from benchmarks.fleet_clients import Site, SiteResult
from benchmarks.fleet_night import FleetClients, record_history
from tests.history.checker import Report, check_history
from tests.history.log_reader import record_final_state
from tests.history.recorder import HEADER_LINE, Recorder, read_lines_by_site

_MAX_BATCH_BYTES = 2 * 10**9  # Of payloads.


def check_site_histories(
    sites: Sequence[AdapterSite], results: Sequence[SiteResult], clients: FleetClients
) -> Report:
    """The checker holds every payload in memory, so an LLM night's sites are checked in batches."""
    site_bytes = count_payload_bytes(sites[0].build_plan()) * len(results) // len(sites)
    batch_size, report = max(1, _MAX_BATCH_BYTES // max(1, site_bytes)), Report()
    with (
        tempfile.TemporaryDirectory(prefix="adapter-night-") as directory,
        ProcessPoolExecutor(len(os.sched_getaffinity(0)), multiprocessing.get_context("spawn")) as pool,
    ):
        record_history(calls_file := Path(directory, "calls.jsonl"), [], results, clients)
        call_lines = read_lines_by_site([calls_file])
        for batch in (sites[start : start + batch_size] for start in range(0, len(sites), batch_size)):
            lines = (line for site in batch for line in call_lines[site.directory.name])
            calls_file.write_bytes(b"".join([HEADER_LINE, *lines]))
            site_files = [Path(directory, f"{site.directory.name}.jsonl") for site in batch]
            list(pool.map(_record_final_state, batch, site_files))
            batch_report = check_history([calls_file, *site_files])
            report.violations += batch_report.violations
            report.counts += batch_report.counts
            report.skipped_checks += batch_report.skipped_checks
            for path in site_files:
                path.unlink()
    return report


def _record_final_state(site: Site, history_file: Path) -> None:
    with Recorder(history_file) as recorder:
        record_final_state(recorder, site.directory / "auditor.toml", 120)
