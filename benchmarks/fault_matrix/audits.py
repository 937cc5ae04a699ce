"""Times `egressgate audit`. Unlike a polling auditor, a new process does not know which paths have failed."""

import subprocess
import sys
import time
import tomllib
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import tomli_w

MAX_AUDIT_COUNT = 4  # On one host, so that each command has a core.


def time_audit_commands(site_directories: Sequence[Path]) -> list[tuple[float, int]]:
    """Audit the first sites in parallel, and return each command's seconds and exit code."""
    with ThreadPoolExecutor(MAX_AUDIT_COUNT) as executor:
        return list(executor.map(_time_audit_command, site_directories[:MAX_AUDIT_COUNT]))


def _time_audit_command(site_directory: Path) -> tuple[float, int]:
    config = tomllib.loads((site_directory / "auditor.toml").read_text())
    config["state_directory"] += "-command"  # The polling auditor uses the configured directory.
    config_file = site_directory / "audit-command.toml"
    config_file.write_text(tomli_w.dumps(config))
    start_time = time.monotonic()
    command = [Path(sys.executable).with_name("egressgate"), "audit", "--config", config_file]
    result = subprocess.run(command, capture_output=True, text=True, check=False)
    if result.returncode:
        print(result.stdout, result.stderr, file=sys.stderr)
    return time.monotonic() - start_time, result.returncode
