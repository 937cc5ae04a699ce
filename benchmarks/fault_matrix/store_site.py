"""A site that reads the reference day from an object store, on a machine of its own."""

import argparse
import contextlib
import dataclasses
import os
import shutil

import msgspec

from benchmarks import s3_mock, store_read, workload
from benchmarks.fault_matrix.injection import reset_connections
from benchmarks.fleet_clients import Site

RELEASER_CORE_COUNT = 4
TEXT_SIZE_BYTES = 500  # The mean of a column that no query reads.


class StoreSite:
    """Serves benchmarks/s3_mock over HTTPS on loopback. Later child processes get the other cores."""

    def __init__(self, site: Site, arguments: argparse.Namespace, stack: contextlib.ExitStack) -> None:
        cases = arguments.store_cases
        case = cases[arguments.store_hosts.index(arguments.host) % len(cases)]
        file_format, file_count = case.split(":")
        root = arguments.store_directory.absolute() / f"{site.seed}-{file_count}-{file_format}"
        self.site = dataclasses.replace(
            site,
            outcome_file=root / "reference.json",
            row_count=workload.REFERENCE_ROW_COUNT,
            store_url=f"s3://bucket/{store_read.WINDOW}",
        )
        if not self.site.outcome_file.exists():
            shutil.rmtree(root, ignore_errors=True)
            table = workload.generate_outcomes(self.site.row_count, site.seed)
            store_read.write_day(table, file_format, int(file_count), TEXT_SIZE_BYTES, root / "bucket")
            reference = workload.compute_reference(site.build_plan(), table)
            self.site.outcome_file.write_bytes(
                msgspec.json.encode({name: values.tolist() for name, values in reference.items()})
            )
            os.sync()
        program = s3_mock.build_s3_mock(arguments.dir)
        cores = sorted(os.sched_getaffinity(0))
        os.sched_setaffinity(0, cores[:-RELEASER_CORE_COUNT])
        self._mock = stack.enter_context(s3_mock.run_s3_mock(program, root, uses_tls=True))
        os.sched_setaffinity(0, cores[-RELEASER_CORE_COUNT:])
        os.environ.update(self._mock.build_environment())

    def close_connections(self) -> None:
        reset_connections(f"src {self._mock.url.removeprefix('https://')}")
