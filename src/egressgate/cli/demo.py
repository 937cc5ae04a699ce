"""`egressgate demo`."""

import contextlib
import shutil
import signal
import sys
import tempfile
from collections.abc import Iterator
from pathlib import Path
from typing import Annotated

import typer

from egressgate.audit.reports.report import ReleaseFilter
from egressgate.cli.audit_text import format_report
from egressgate.cli.common import (
    SIGNAL_EXIT_CODE_BASE,
    JsonOption,
    create_app,
    format_example,
    format_table,
    print_progress,
    print_result,
)
from egressgate.cluster.control import Cluster
from egressgate.cluster.local import ClusterOptions, start_cluster
from egressgate.cluster.topology import TOPOLOGY_FILE_NAME
from egressgate.errors import InputError
from egressgate.node.event_loop import run_event_loop

MAX_SITE_COUNT = 340

app = create_app()


@app.command(epilog=format_example("egressgate demo", "egressgate demo --dir run --sites 8"))
def run_demo(
    directory: Annotated[
        Path | None,
        typer.Option("--dir", metavar="DIR", help="Keep the cluster's files in this new or empty directory."),
    ] = None,
    site_count: Annotated[int, typer.Option("--sites", metavar="N", min=1, max=MAX_SITE_COUNT)] = 4,
    is_json: JsonOption = False,
) -> None:
    """Train on a local cluster from private releases, kill a leader, try candidates, and audit a site."""
    from egressgate.demo import scenario

    if directory is not None and directory.exists() and any(directory.iterdir()):
        raise InputError(
            f"--dir {directory} is not empty; the demo needs a new cluster with its whole budget"
        )
    print_progress(
        f"Starting {site_count} sites of 3 gate replicas, 4 witnesses, a shard and the model log..."
    )
    with _run_cluster(directory, scenario.build_cluster_options(site_count)) as cluster:
        print_progress(
            f"{len(cluster.nodes)} processes are ready. "
            f"Each site may spend epsilon {scenario.EPSILON} this quarter, in {scenario.RUN_COUNT} runs."
        )
        result = run_event_loop(scenario.run_tour(cluster, print_progress))
    rows = zip(result.accuracy, result.accuracy_without_noise, strict=True)
    sections = [
        f"\nThe audit of {result.audit.site}, from public keys alone:",
        format_report(result.audit, ReleaseFilter(), has_all_rows=False),
        "Held-out accuracy:",
        format_table(
            ("WEEK", f"EPSILON {scenario.EPSILON}", "WITHOUT NOISE"),
            [(week, f"{noised:.1%}", f"{exact:.1%}") for week, (noised, exact) in enumerate(rows, 1)],
        ),
    ]
    if directory is not None:
        sections.append(
            f"The cluster is stopped. To explore it, run: egressgate cluster up --dir {directory}"
        )
    summary = {
        "ok": result.audit.ok,
        "accuracy": result.accuracy,
        "accuracy_without_noise": result.accuracy_without_noise,
        "candidates": result.candidates,
    }
    print_result(summary, "\n\n".join(sections), is_json)
    raise typer.Exit(result.audit.exit_code)


@contextlib.contextmanager
def _run_cluster(kept_directory: Path | None, options: ClusterOptions) -> Iterator[Cluster]:
    """Yield a started cluster. Its processes end with the block, also after SIGINT, SIGTERM or SIGHUP."""
    for signal_number in (signal.SIGTERM, signal.SIGHUP):
        signal.signal(signal_number, lambda number, _: sys.exit(SIGNAL_EXIT_CODE_BASE + number))
    directory = kept_directory or Path(tempfile.mkdtemp(prefix="egressgate-demo-"))
    try:
        yield start_cluster(directory, options)
    finally:
        temporary_paths = {directory}
        if (directory / TOPOLOGY_FILE_NAME).exists():
            cluster = Cluster(directory)
            cluster.stop_nodes()
            temporary_paths |= {Path(node.runtime_directory).parent for node in cluster.nodes}
        for path in temporary_paths if kept_directory is None else ():
            shutil.rmtree(path, ignore_errors=True)
