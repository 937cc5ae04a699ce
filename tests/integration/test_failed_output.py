"""Exit codes stay true when a command cannot write its output."""

import errno
import subprocess
import sys
from pathlib import Path

import pytest

from egressgate.admin.closure import close_site
from egressgate.errors import UnavailableError
from tests.support.cluster import TODAY, write_outcomes


def test_unwritable_result_is_neither_bad_input_nor_a_violation(cluster, tmp_path):
    release = ("release", write_outcomes(tmp_path / "outcomes.csv"), "--window", str(TODAY))
    for role, arguments in (("releaser", release), ("auditor", ("audit", "--json"))):
        command = [sys.executable, "-m", "egressgate", *arguments, "--config", cluster.get_config(role)]
        with Path("/dev/full").open("wb") as full_file:
            assert subprocess.run(command, stdout=full_file, stderr=full_file).returncode == 75


def test_unwritable_result_keeps_the_exit_code_of_a_failure(cluster, tmp_path):
    cluster.run_as("owner", "policy", "pause")
    for path, exit_code in ((write_outcomes(tmp_path / "outcomes.csv"), 3), (tmp_path / "missing.csv", 2)):
        options = ("--window", str(TODAY), "--json", "--config", cluster.get_config("releaser"))
        with Path("/dev/full").open("wb") as full_file:
            command = [sys.executable, "-m", "egressgate", "release", path, *options]
            assert subprocess.run(command, stdout=full_file).returncode == exit_code


def test_full_disk_after_a_closure_reports_the_closure(cluster, tmp_path, monkeypatch):
    def raise_disk_error(*_):
        raise OSError(errno.ENOSPC, "No space left on device")

    monkeypatch.setattr("egressgate.audit.auditor.Auditor.export_bundle", raise_disk_error)
    with pytest.raises(UnavailableError, match=r"is closed, but .*No space left"):
        close_site(cluster.get_config("owner"), "site-0000", tmp_path / "bundle")
