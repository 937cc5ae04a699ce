"""A real shard group and witness answer bursts correctly, which is when they use their child processes."""

import subprocess
import sys
from pathlib import Path


def test_every_reply_to_a_burst_verifies():
    command = [sys.executable, "-m", "benchmarks.vendor_burst", "--sites", "64", "--bursts", "5"]
    result = subprocess.run(command, cwd=Path(__file__).parents[2], capture_output=True, text=True)
    assert result.returncode == 0, result.stderr
    cases = [line.split()[0] for line in result.stdout.splitlines()[2:]]
    assert cases == ["add-checkpoint", "report", "deliver-40", "deliver-1", "mirror-head"]
