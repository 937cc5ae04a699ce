"""Several reader processes give the merge of one, on a running cluster."""

import io
import os
import pickle
from pathlib import Path

import pytest

from benchmarks.weekly_merge import build_wide_plan, check_version, deliver_sites
from egressgate.aggregator import merge_preview, preview_merge, release_reader, run_operation
from egressgate.cluster.local import ClusterOptions, start_cluster
from egressgate.errors import VerificationError


def test_reader_processes_give_the_same_version(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    config_file, plan_toml, slots = tmp_path / "vendor" / "operator.toml", build_wide_plan(600), range(1, 9)
    jobs, run_process = [], release_reader._run_process
    cluster = start_cluster(tmp_path, ClusterOptions(site_count=1, shard_count=2))
    try:
        sums = deliver_sites(config_file.parent, plan_toml, slots)
        expected, candidate = run_operation(config_file, lambda session: preview_merge(session, "week"))
        monkeypatch.setattr(release_reader, "MIN_SITES_PER_PROCESS", 4)
        monkeypatch.setattr(os, "sched_getaffinity", lambda _: {0, 1})
        monkeypatch.setattr(release_reader, "_run_process", lambda job: jobs.append(job) or run_process(job))
        preview, _ = run_operation(config_file, lambda session: preview_merge(session, "week"))
        assert (preview, len(jobs)) == (expected, 2)
        run_operation(config_file, lambda session: merge_preview(session, "week", candidate))
        check_version(config_file, plan_toml, sums, slots)
    finally:
        cluster.stop_nodes()


def test_error_from_a_reader_process_keeps_its_check() -> None:
    output = io.BytesIO()
    release_reader._ResultPickler(output).dump([VerificationError("usage-root", "the leaves differ")])
    (error,) = pickle.loads(output.getvalue())
    assert (type(error), error.check, error.detail) == (VerificationError, "usage-root", "the leaves differ")
