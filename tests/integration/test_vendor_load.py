"""The capacity benchmark runs on the product's clients, and its counters match the load."""

import json
import subprocess
import sys
from pathlib import Path

import pytest


@pytest.mark.parametrize(
    "options", [["night", "--rank", "2"], ["night", "--baseline"], ["deliveries", "--deliveries", "2"]]
)
def test_every_scripted_site_gets_its_receipt(options: list[str]) -> None:
    command = [sys.executable, "-m", "benchmarks.vendor_load", *options]
    command += ["--sites", "12", "--clients", "2", "--rounds", "1"]
    result = subprocess.run(command, cwd=Path(__file__).parents[2], capture_output=True, text=True)
    assert (result.returncode, result.stderr) == (0, "")
    summary = json.loads(result.stdout)
    assert summary["finished"] == 12
    assert summary["shard"]["deliveries"] >= 1
