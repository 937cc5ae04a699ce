"""Every confirmed unit counts exactly once, while trainers and accumulators die and a seal races them."""

import contextlib
import random
import subprocess
import sys
from pathlib import Path

import numpy as np
import pytest

from egressgate.errors import ConflictError, UnavailableError
from egressgate.releaser import seal_outcomes
from tests.support.accumulator import (
    PLAN,
    AccumulatorSite,
    add_accumulator,
    choose_window,
    compute_file_payloads,
    create_row,
)
from tests.support.cluster import wait_until
from tests.support.object_store import CONNECTION_RESET, StoreResponse, answer_request, serve_object_store
from tests.support.store_servers import run_minio

TRAINER_COUNT = 3


@pytest.fixture(scope="module")
def cluster(create_module_cluster, tmp_path_factory):
    cluster = create_module_cluster(plan=PLAN)
    add_accumulator(cluster, tmp_path_factory.mktemp("outcomes"))
    return cluster


@pytest.fixture(params=["directory", "minio"])
def site(request, cluster, tmp_path):
    if request.param == "directory":
        yield AccumulatorSite(cluster, tmp_path / "outcomes")
        return
    with run_minio(tmp_path) as server:
        server.filesystem.create_dir("bucket")
        yield AccumulatorSite(cluster, server.url_template.format("bucket/outcomes"))


class Trainers:
    """Processes that all try to add every unit. Each start has its own rows, unless `has_equal_rows`."""

    def __init__(self, accumulators, window, unit_count, output_file, has_equal_rows=False):
        self._accumulators, self._arguments = accumulators, [str(window), str(unit_count)]
        self._output_file, self._has_equal_rows = output_file, has_equal_rows
        self.start_count = 0
        self.processes = [self._start_process(index) for index in range(TRAINER_COUNT)]

    def _start_process(self, index):
        trainer_file = self._accumulators[index % len(self._accumulators)].trainer_file
        variant, self.start_count = 0 if self._has_equal_rows else self.start_count, self.start_count + 1
        with self._output_file.open("ab") as output:
            command = [
                sys.executable,
                "-m",
                "tests.support.trainer",
                trainer_file,
                *self._arguments,
                str(variant),
            ]
            return subprocess.Popen(command, stdout=output, cwd=Path(__file__).parents[2])

    def restart_process(self, index):
        self.processes[index].kill()
        self.processes[index].wait()
        self.processes[index] = self._start_process(index)

    def read_confirmations(self):
        *lines, _ = self._output_file.read_text().split("\n")
        return [tuple(map(int, line.split())) for line in lines]

    def wait_for_units(self, unit_count):
        wait_until(lambda: len({index for index, _ in self.read_confirmations()}) >= unit_count, 300)

    def wait_for_exit(self):
        assert [process.wait(300) for process in self.processes] == [0] * TRAINER_COUNT

    def close(self):
        for process in self.processes:
            process.kill()
            process.wait()


def find_counted_variants(payload, known_variants, unknown_indexes, variant_count):
    """Solve for the rows whose winner died before a flush, from the totals of the 100 values of "probe"."""

    def compute_probe(index, variant):
        probe = create_row(index, variant)["probe"].astype(float)
        return probe / max(5, np.linalg.norm(probe)) * 2**30

    rest = np.frombuffer(payload, np.int64) - sum(map(compute_probe, known_variants, known_variants.values()))
    variants = dict(known_variants)
    candidates = [(index, variant) for index in unknown_indexes for variant in range(variant_count)]
    assert len(candidates) < 100
    if candidates:
        matrix = np.array([compute_probe(*candidate) for candidate in candidates]).T
        weights = np.linalg.lstsq(matrix, rest)[0]
        variants.update(
            candidate for candidate, weight in zip(candidates, weights, strict=True) if weight > 0.5
        )
    return variants


def test_each_unit_counts_once_under_random_kills_and_two_accumulators(site, tmp_path):
    window, unit_count, faults = choose_window(), 400, random.Random(1)
    with (
        site.run_accumulator() as first,
        site.run_accumulator() as second,
        contextlib.closing(
            Trainers([first, second], window, unit_count, tmp_path / "output", True)
        ) as trainers,
    ):
        for step in range(1, 7):
            trainers.wait_for_units(step * unit_count // 8)
            trainers.restart_process(faults.randrange(TRAINER_COUNT))
            faults.choice([first, second]).restart_process()
        trainers.wait_for_exit()
    site.seal_day(window)
    assert site.read_totals(window).payloads == compute_file_payloads(map(create_row, range(unit_count)))


def test_sealed_day_has_exactly_the_confirmed_rows_when_the_seal_races_two_accumulators(site, tmp_path):
    window, unit_count = choose_window(), 5000
    with (
        site.run_accumulator() as first,
        site.run_accumulator() as second,
        contextlib.closing(Trainers([first, second], window, unit_count, tmp_path / "output")) as trainers,
    ):
        trainers.wait_for_units(100)
        site.seal_day(window)
        trainers.wait_for_exit()
        missing_units = set(
            first.create_client(window).find_missing_units(f"c-{index}" for index in range(unit_count))
        )
    counted_indexes = {index for index in range(unit_count) if f"c-{index}" not in missing_units}
    confirmations = trainers.read_confirmations()
    assert {index for index, _ in confirmations} <= counted_indexes and len(counted_indexes) < unit_count
    winners = [(index, variant) for index, variant in confirmations if variant >= 0]
    known_variants = dict(winners)
    assert len(winners) == len(known_variants)
    payloads = site.read_totals(window).payloads
    unknown_indexes = counted_indexes - known_variants.keys()
    variants = find_counted_variants(payloads["probe"], known_variants, unknown_indexes, TRAINER_COUNT)
    assert variants.keys() == counted_indexes
    assert payloads == compute_file_payloads(map(create_row, variants, variants.values()))


def test_full_disk_fails_the_flush_and_loses_no_row(cluster, tmp_path):
    window, site = choose_window(), AccumulatorSite(cluster, tmp_path)
    prefix = [
        "unshare",
        "--mount",
        "sh",
        "-c",
        f'mount -t tmpfs -o size=1m tmpfs {tmp_path} && exec "$@"',
        "sh",
    ]
    if subprocess.run([*prefix, "true"], capture_output=True).returncode:
        pytest.skip("a small file system needs root and a mount namespace")
    with site.run_accumulator(*prefix) as accumulator:
        mounted_directory = Path(f"/proc/{accumulator.process.pid}/root{tmp_path}")
        client = accumulator.create_client(window)
        client.add_row(create_row(0))
        client.flush()
        with pytest.raises(OSError, match="No space"):
            (mounted_directory / "filler").write_bytes(bytes(2**20))
        for index in (1, 2):
            assert client.add_row(create_row(index))
            with pytest.raises(UnavailableError, match="No space"):
                client.flush()
        assert accumulator.monitor.read_metrics()["accumulator_flush_failed"] == 1
        (mounted_directory / "filler").unlink()
        client.flush()
        assert [path.name for path in (mounted_directory / str(window)).iterdir()] == ["_tables"]
        subprocess.run(["cp", "-r", mounted_directory / str(window), tmp_path], check=True)
    site.seal_day(window)
    assert site.read_totals(window).payloads == compute_file_payloads(map(create_row, range(3)))


@contextlib.contextmanager
def intercept_uploads(cluster, tmp_path):
    """Yield a site, and a list of functions. Each handles the next upload of a summed part."""

    def intercept_request(request):
        is_upload = request.method == "PUT" and request.path.endswith("/sums.egsum")
        return handlers.pop(0)(request) if is_upload and handlers else None

    handlers = []
    (tmp_path / "bucket").mkdir()
    with serve_object_store(tmp_path, intercept_request) as template:
        yield AccumulatorSite(cluster, template.format("bucket/outcomes")), handlers


@pytest.mark.parametrize("flushed_count", [0, 1])
@pytest.mark.parametrize("uses_command", [False, True])
def test_upload_that_arrives_after_the_seal_is_undone(cluster, tmp_path, flushed_count, uses_command):
    def seal_day(_):
        if uses_command:
            seal_outcomes(site.location.replace("/outcomes?", f"/outcomes/{window}?"))
        else:
            site.seal_day(window)

    window = choose_window()
    with intercept_uploads(cluster, tmp_path) as (site, handlers), site.run_accumulator() as accumulator:
        (tmp_path / f"bucket/outcomes/{window}").mkdir(parents=True)
        (tmp_path / f"bucket/outcomes/{window}/main.csv").write_text("contract_id\n")
        client = accumulator.create_client(window)
        for index in range(flushed_count):
            client.add_row(create_row(index))
            client.flush()
        client.add_row(create_row(9))
        handlers.append(seal_day)
        with pytest.raises(ConflictError, match="sealed without 1 units"):
            client.flush()
        assert client.find_missing_units(["c-0", "c-9"]) == ["c-0", "c-9"][flushed_count:]
        totals = site.read_totals(window)
        assert totals.payloads == compute_file_payloads(map(create_row, range(flushed_count)))
        assert not totals.diagnostics.unlisted_file_count


@pytest.mark.parametrize("response", [CONNECTION_RESET, StoreResponse(403)], ids=["reset", "error"])
def test_upload_whose_reply_is_lost_is_recognized(cluster, tmp_path, response):
    def store_and_fail(request):
        answer_request(tmp_path / request.path, request)
        return response

    window = choose_window()
    with intercept_uploads(cluster, tmp_path) as (site, handlers), site.run_accumulator() as accumulator:
        client = accumulator.create_client(window)
        for index in range(3):
            assert client.add_row(create_row(index))
            handlers.append(store_and_fail)
            with pytest.raises(UnavailableError) if response.status else contextlib.nullcontext():
                client.flush()
        client.flush()
        site.seal_day(window)
        assert site.read_totals(window).payloads == compute_file_payloads(map(create_row, range(3)))


def test_rows_that_arrive_during_an_upload_are_in_the_next_part(cluster, tmp_path):
    def add_late_row(_):
        late_client.add_row(create_row(1))

    window = choose_window()
    with intercept_uploads(cluster, tmp_path) as (site, handlers), site.run_accumulator() as accumulator:
        with accumulator.create_client(window) as late_client, accumulator.create_client(window) as client:
            late_client.find_missing_units(["c-1"])
            client.add_row(create_row(0))
            handlers.append(add_late_row)
        site.seal_day(window)
        assert site.read_totals(window).payloads == compute_file_payloads(map(create_row, range(2)))
