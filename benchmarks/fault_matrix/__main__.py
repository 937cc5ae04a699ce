"""The fault matrix: fleet nights on separate machines, with one partial failure at a time.

1. `python -m benchmarks.fleet_hosts provision`, then copy its --dir to every machine.
2. `run` as root on every machine, with equal options except --host. It starts the local nodes,
   injects its share of each fault, checks every value and the history, and writes --output. It needs nft, tc,
   ss and cc, synchronised clocks, and a private network. Add the delay between sites and vendor yourself.
3. `report` on all the output files.

Each row is aimed at --turns replicas in turn. Its fault arrives 1 s before one night, and at another's
peak, after which it stays for the next night. Only gate machines outside --client-hosts are cut off.

With --store-hosts, only the last sites are timed. Each reads 2 million rows from a store, on its own machine.
Provision them with --store-sites and --store-gate-hosts.
"""

import argparse
import contextlib
import itertools
import json
import sys
from pathlib import Path

import msgspec

from benchmarks.fault_matrix.report import (
    FAULT_FREE,
    HostRecord,
    format_table,
    summarize_records,
    summarize_store_sites,
)
from benchmarks.fault_matrix.rows import ROWS
from benchmarks.fault_matrix.trials import HostRun
from benchmarks.fleet_night import add_client_arguments

ARRIVALS = ("before", "peak")


def run_matrix(arguments: argparse.Namespace) -> None:
    with contextlib.ExitStack() as stack:
        run = HostRun(arguments, stack)
        run.run_night("first night")
        for _ in range(arguments.nights):
            run.run_night(FAULT_FREE)
        for row in arguments.faults:
            if row == "drain":
                run.run_drain()
                continue
            trials = itertools.product(arguments.arrivals, range(arguments.turns))
            if row == "two-hosts-cut" and not arguments.store_hosts:
                # Each trial moves one machine's leaders to --client-hosts, so a second cut would find none.
                trials = zip(itertools.cycle(arguments.arrivals), range(arguments.turns))
            for arrival, turn in trials:
                run.run_trial(row, arrival, turn)
        run.check_history()


def report_matrix(arguments: argparse.Namespace) -> None:
    records = [msgspec.json.decode(path.read_bytes(), type=HostRecord) for path in arguments.files]
    nights = summarize_records(records)
    print(*map(json.dumps, nights + summarize_store_sites(records)), format_table(nights), sep="\n")
    if any(record.violation_count is None for record in records):
        sys.exit("a host did not finish the history check")
    violation_count = sum(record.violation_count for record in records)
    failed_audit_count = sum(night.get("failed_audit_count", 0) for night in nights)
    print(f"{violation_count} violations, {failed_audit_count} failed audit commands")
    sys.exit(1 if violation_count or failed_audit_count else 0)


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    steps = parser.add_subparsers(required=True)
    run, report = steps.add_parser("run"), steps.add_parser("report")
    run.set_defaults(function=run_matrix)
    add_client_arguments(run)
    run.add_argument("--dir", type=Path, required=True, help="a provisioned directory that has not run yet")
    run.add_argument("--host", required=True, help="this machine, as it was provisioned")
    run.add_argument(
        "--client-hosts", nargs="+", required=True, help="gate machines that also run the clients"
    )
    run.add_argument(
        "--interface", required=True, help="the network interface that reaches the other machines"
    )
    run.add_argument("--output", type=Path, required=True)
    run.add_argument("--faults", nargs="*", choices=[*ROWS, "drain"], default=list(ROWS))
    run.add_argument("--arrivals", nargs="+", choices=ARRIVALS, default=ARRIVALS)
    run.add_argument("--turns", type=int, default=3)
    run.add_argument("--peak-seconds", type=float, default=0.3, help="from the start of a night to its peak")
    run.add_argument(
        "--timeout-seconds", type=float, default=15, help="remove a fault this long into a night"
    )
    run.add_argument("--copies", type=int, default=1, help="repeat the Zipf sizes of a smaller fleet")
    run.add_argument(
        "--close-connections", action="store_true", help="to vendor and store, before each night"
    )
    run.add_argument("--store-hosts", nargs="+", default=[], help="8-core machines without nodes")
    run.add_argument(
        "--store-cases", nargs="+", default=["parquet:1", "parquet:200"], metavar="FORMAT:FILE_COUNT"
    )
    run.add_argument(
        "--store-directory", type=Path, default=Path("build/store"), help="keeps the store's objects"
    )
    run.add_argument(
        "--fleet-delay-seconds", type=float, default=0, help="the reading time of sites without a store"
    )
    report.set_defaults(function=report_matrix)
    report.add_argument("files", type=Path, nargs="+")
    arguments = parser.parse_args()
    arguments.function(arguments)


if __name__ == "__main__":
    main()
