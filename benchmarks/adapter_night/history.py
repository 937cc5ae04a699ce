"""Records and checks the history of some sites, with one process for each core."""

import multiprocessing
import os
import tempfile
from collections.abc import Sequence
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

from benchmarks.fleet_clients import Site, SiteResult
from benchmarks.fleet_night import FleetClients, record_history
from tests.history.checker import Report, check_history
from tests.history.log_reader import record_final_state
from tests.history.recorder import Recorder


def check_site_histories(
    sites: Sequence[Site], results: Sequence[SiteResult], clients: FleetClients
) -> Report:
    with tempfile.TemporaryDirectory(prefix="adapter-night-") as directory:
        record_history(calls_file := Path(directory, "calls.jsonl"), [], results, clients)
        site_files = [Path(directory, f"{site.directory.name}.jsonl") for site in sites]
        with ProcessPoolExecutor(len(os.sched_getaffinity(0)), multiprocessing.get_context("spawn")) as pool:
            list(pool.map(_record_final_state, sites, site_files))
        return check_history([calls_file, *site_files])


def _record_final_state(site: Site, history_file: Path) -> None:
    with Recorder(history_file) as recorder:
        record_final_state(recorder, site.directory / "auditor.toml", 120)
