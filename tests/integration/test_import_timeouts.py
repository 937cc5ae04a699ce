"""An import ends when its connection is lost, even if the kernel does not notice that."""

import subprocess
import sys
from pathlib import Path

from tests.open_bugs.test_open_bugs import NAMESPACE_COMMAND, NAMESPACE_SCRIPT, skip_without_requirements

SCRIPT = Path(__file__).with_name("import_hangs_behind_dropping_queue.py")


def test_import_ends_if_the_local_queue_drops_every_packet() -> None:
    skip_without_requirements(SCRIPT.read_text())
    command = [*NAMESPACE_COMMAND, "sh", "-c", NAMESPACE_SCRIPT, "sh", sys.executable, str(SCRIPT)]
    process = subprocess.run(command, stdin=subprocess.DEVNULL, capture_output=True, text=True, timeout=300)
    assert process.returncode == 0, process.stdout + process.stderr
