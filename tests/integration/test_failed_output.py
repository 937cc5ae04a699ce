"""Exit codes stay true when a command cannot write its output."""

import subprocess
import sys
from pathlib import Path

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
