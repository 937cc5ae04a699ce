"""Several reader processes give the merge of one, on a running cluster."""

import asyncio
import io
import os
import pickle
import resource
import signal
import subprocess
import sys
import tempfile
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import pytest

from benchmarks.weekly_merge import build_tensor_plan, build_wide_plan, check_version, deliver_sites
from egressgate.aggregator import (
    list_versions,
    merge_preview,
    merge_releases,
    preview_merge,
    reader_processes,
    release_reader,
    run_operation,
    stripe_reader,
)
from egressgate.cluster.local import ClusterOptions, start_cluster
from egressgate.errors import InputError, UnavailableError, VerificationError
from egressgate.node.event_loop import run_event_loop


def test_reader_processes_give_the_same_version(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    config_file, plan_toml, slots = tmp_path / "vendor" / "operator.toml", build_wide_plan(600), range(1, 9)
    jobs, run_process = [], release_reader.run_process
    cluster = start_cluster(tmp_path, ClusterOptions(site_count=1, shard_count=2))
    try:
        sums = deliver_sites(config_file.parent, plan_toml, slots)
        expected, candidate = run_operation(config_file, lambda session: preview_merge(session, "week"))
        monkeypatch.setattr(release_reader, "_choose_process_count", lambda _: 2)
        monkeypatch.setattr(release_reader, "run_process", lambda *job: jobs.append(job) or run_process(*job))
        preview, _ = run_operation(config_file, lambda session: preview_merge(session, "week"))
        assert (preview, len(jobs)) == (expected, 2)
        run_operation(config_file, lambda session: merge_preview(session, "week", candidate))
        check_version(config_file, plan_toml, sums, slots)
    finally:
        cluster.stop_nodes()


@pytest.fixture(scope="module")
def config_file(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Path]:
    directory = tmp_path_factory.mktemp("cluster")
    cluster = start_cluster(directory, ClusterOptions(site_count=1, shard_count=2))
    try:
        deliver_sites(directory / "vendor", build_wide_plan(600), range(1, 9))
        yield directory / "vendor" / "operator.toml"
    finally:
        cluster.stop_nodes()


@pytest.mark.parametrize(
    ("is_killed", "error_type", "message"),
    [(True, UnavailableError, "ended with status -9"), (False, InputError, "set TMPDIR")],
    ids=["killed", "full-spool"],
)
def test_failed_reader_process_leaves_no_version_process_or_file(
    config_file: Path,
    tmp_path: Path,
    monkeypatch: pytest.MonkeyPatch,
    is_killed: bool,
    error_type: type[Exception],
    message: str,
) -> None:
    processes: list[asyncio.subprocess.Process] = []
    create_process = asyncio.create_subprocess_exec

    async def create_failing_process(*arguments: str, **options: Any) -> asyncio.subprocess.Process:
        processes.append(process := await create_process(*arguments, **options))
        if len(processes) == 2 and is_killed:
            process.kill()
        elif len(processes) == 2:
            resource.prlimit(process.pid, resource.RLIMIT_FSIZE, (10_000, 10_000))
        return process

    monkeypatch.setattr(release_reader, "_choose_process_count", lambda _: 2)
    monkeypatch.setattr(asyncio, "create_subprocess_exec", create_failing_process)
    monkeypatch.setattr(tempfile, "tempdir", str(tmp_path))
    monkeypatch.setenv("PYTHONDONTWRITEBYTECODE", "1")  # The size limit would truncate those files too.
    with pytest.raises(error_type, match=message):
        run_operation(config_file, lambda session: merge_releases(session, "week"))
    assert [process.returncode is not None for process in processes] == [True, True]
    open_paths = [path.resolve() for path in Path("/proc/self/fd").iterdir()]
    assert [path for path in [*open_paths, *tmp_path.iterdir()] if path.is_relative_to(tmp_path)] == []
    assert run_operation(config_file, list_versions) == []


async def report_pid_and_wait(_session: object, _job: object, file_descriptor: int) -> None:
    os.write(file_descriptor, b"%d" % os.getpid())
    await asyncio.Event().wait()


def test_reader_process_gets_no_terminal_signal_and_ends_with_its_parent(config_file: Path) -> None:
    read_descriptor, write_descriptor = os.pipe()
    program = (
        f"import {__name__} as tests; tests.run_operation(tests.Path({str(config_file)!r}), lambda session: "
        f"tests.reader_processes.run_process(session, tests.report_pid_and_wait, None, {write_descriptor}))"
    )
    with subprocess.Popen(
        [sys.executable, "-c", program],
        stderr=subprocess.PIPE,
        pass_fds=[write_descriptor],
        env=os.environ | {"PYTHONPATH": str(Path(__file__).parents[2])},
        process_group=0,
    ) as parent:
        os.close(write_descriptor)
        reader_pid = int(os.read(read_descriptor, 32))
        os.close(read_descriptor)
        reader_group = os.getpgid(reader_pid)
        parent.terminate()
        try:
            _, errors = parent.communicate(timeout=30)  # The reader shares that pipe.
        except subprocess.TimeoutExpired:
            os.kill(reader_pid, signal.SIGKILL)
            raise
    assert errors == b""
    assert reader_group != parent.pid


@pytest.mark.parametrize("timeout_seconds", [None, 90.0])
def test_only_an_explicit_timeout_sets_a_deadline(config_file: Path, timeout_seconds: float | None) -> None:
    session = run_operation(config_file, lambda session: asyncio.sleep(0, session), timeout_seconds)
    assert (session.has_deadline, session.timeout_seconds) == (bool(timeout_seconds), timeout_seconds or 60)


@pytest.mark.parametrize(
    ("core_count", "site_count", "expected_count"),
    [(32, 0, 1), (32, 249, 1), (32, 250, 5), (32, 34_000, 8), (2, 340, 1), (2, 400, 2), (1, 34_000, 1)],
)
def test_processes_start_only_if_they_save_time(
    monkeypatch: pytest.MonkeyPatch, core_count: int, site_count: int, expected_count: int
) -> None:
    monkeypatch.setattr(os, "sched_getaffinity", lambda _: set(range(core_count)))
    assert release_reader._choose_process_count(site_count) == expected_count


@pytest.mark.parametrize(("bytes_per_site", "expected_count"), [(2**19, 0), (2**8, 2)])
def test_few_sites_get_processes_only_if_their_plan_is_large(
    config_file: Path, monkeypatch: pytest.MonkeyPatch, bytes_per_site: int, expected_count: int
) -> None:
    jobs, run_process = [], release_reader.run_process
    monkeypatch.setattr(os, "sched_getaffinity", lambda _: {0, 1})
    monkeypatch.setattr(release_reader, "PAYLOAD_BYTES_PER_SITE", bytes_per_site)
    monkeypatch.setattr(release_reader, "STRAGGLER_SECONDS", 60)
    monkeypatch.setattr(release_reader, "run_process", lambda *job: jobs.append(job) or run_process(*job))
    preview, _ = run_operation(config_file, lambda session: preview_merge(session, "week"))
    assert (preview.release_count, len(jobs)) == (177, expected_count)


def test_event_loop_does_not_format_its_result() -> None:
    class Result:
        format_count = 0

        def __repr__(self) -> str:
            self.format_count += 1
            return "Result()"

    assert run_event_loop(asyncio.sleep(0, Result())).format_count == 0


def test_stripe_processes_give_the_same_version(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    config_file, slots = tmp_path / "vendor" / "operator.toml", range(12, 16)
    plan_toml, jobs, run_process = build_tensor_plan(300_001, 7, "int8"), [], stripe_reader.run_process
    cluster = start_cluster(tmp_path, ClusterOptions(site_count=1, shard_count=2))
    try:
        sums = deliver_sites(config_file.parent, plan_toml, slots)
        _, candidate = run_operation(config_file, lambda session: preview_merge(session, "week"))
        monkeypatch.setattr(stripe_reader, "_choose_process_count", lambda *_: 2)
        monkeypatch.setattr(stripe_reader, "run_process", lambda *job: jobs.append(job) or run_process(*job))
        run_operation(config_file, lambda session: merge_preview(session, "week", candidate))
        assert len(jobs) == 2
        monkeypatch.undo()
        check_version(config_file, plan_toml, sums, slots)
    finally:
        cluster.stop_nodes()


def test_error_from_a_reader_process_keeps_its_check() -> None:
    output = io.BytesIO()
    reader_processes._ResultPickler(output).dump([VerificationError("usage-root", "the leaves differ")])
    (error,) = pickle.loads(output.getvalue())
    assert (type(error), error.check, error.detail) == (VerificationError, "usage-root", "the leaves differ")


async def return_large_value(*_: object) -> bytes:
    return bytes(2**22)


def test_unbuffered_reader_process_keeps_the_rest_of_an_interrupted_write() -> None:
    program = (
        "import asyncio, contextlib; from egressgate.aggregator import reader_processes as module;"
        "module.open_session = lambda *_: contextlib.nullcontext(0); module.serve_job()"
    )
    with tempfile.TemporaryFile() as job_file:
        pickle.dump((None, None, return_large_value, None, None), job_file)
        job_file.seek(0)
        with subprocess.Popen(
            [sys.executable, "-u", "-c", program],
            stdin=job_file,
            stdout=subprocess.PIPE,
            pass_fds=[job_file.fileno()],
        ) as process:
            assert process.stdout is not None
            output = process.stdout.read(2**16)  # The write of the large value has begun, and cannot end.
            process.send_signal(signal.SIGSTOP)
            os.waitpid(process.pid, os.WUNTRACED)
            process.send_signal(signal.SIGCONT)
            output += process.stdout.read()
    assert len(pickle.loads(output)) == 2**22
