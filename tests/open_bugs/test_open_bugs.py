"""Runs each script of an open bug on real processes, and expects it to show its bug.

A script exits with 1 if the bug shows, with 0 if it does not, and with 2 if its set-up fails. The argument
`control` omits the trigger. Delete a script with the fix of its bug.
"""

import os
import re
import shutil
import subprocess
import sys
from pathlib import Path

import pytest

SCRIPT_DIRECTORY = Path(__file__).with_name("scripts")
SCRIPT_NAMES = sorted(
    path.stem for path in SCRIPT_DIRECTORY.glob("*.py") if not path.stem.endswith("support")
)
# The programs that a script needs if its text has the name. Every script needs the first two.
PROGRAM_NAMES = ("unshare", "ip", "tc", "nft", "cc", "nginx", "haproxy", "prometheus", "pgbouncer")
# The PID namespace ends every process that a script leaves behind.
NAMESPACE_COMMAND = ("unshare", "--net", "--pid", "--mount-proc", "--fork", "--kill-child")
NAMESPACE_SCRIPT = 'ip link set lo up && "$@"'
TIMEOUT_SECONDS = 540


class OpenBugError(AssertionError):
    """A script has shown its bug."""


def skip_without_program(name: str) -> None:
    if shutil.which(name) is None:
        pytest.skip(f"{name} is not installed")


def skip_without_requirements(script_text: str) -> None:
    words = {*PROGRAM_NAMES[:2], *re.findall(r"\w+", script_text)}
    for name in words.intersection(PROGRAM_NAMES):
        skip_without_program(name)
    for name in words:
        if re.fullmatch(r"EGRESSGATE_\d+_\d+_\d+", name) and name not in os.environ:
            pytest.skip(f"{name} does not name that release's executable")
    if subprocess.run([*NAMESPACE_COMMAND, "true"], capture_output=True).returncode:
        pytest.skip("a network namespace needs root")


@pytest.mark.xfail(strict=True, raises=OpenBugError, reason="open bug")
@pytest.mark.parametrize("name", SCRIPT_NAMES)
def test_product_keeps_its_promise(name: str, tmp_path: Path) -> None:
    script = SCRIPT_DIRECTORY / f"{name}.py"
    skip_without_requirements(script.read_text())
    search_paths = [Path(sys.executable).parent, os.environ["PATH"]]
    process = subprocess.run(
        [*NAMESPACE_COMMAND, "sh", "-c", NAMESPACE_SCRIPT, "sh", sys.executable, script],
        cwd=tmp_path,
        env=os.environ | {"PATH": os.pathsep.join(map(str, search_paths))},
        stdin=subprocess.DEVNULL,
        capture_output=True,
        text=True,
        timeout=TIMEOUT_SECONDS,
    )
    # An uncaught exception also gives the exit code 1.
    if process.returncode == 1 and re.search("^expected.*; got", process.stdout, re.MULTILINE):
        raise OpenBugError(process.stdout.splitlines()[-1])
    assert process.returncode == 0, process.stdout + process.stderr
