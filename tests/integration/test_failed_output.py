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
