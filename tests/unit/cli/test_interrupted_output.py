import contextlib
import os
import subprocess
import sys

INTERRUPTED_COMMAND = """
from unittest import mock
from egressgate.cli import main
with mock.patch.object(main, "_dispatch_command", side_effect=KeyboardInterrupt):
    raise SystemExit(main.run_command([]))
"""


def test_interrupted_command_ends_although_stderr_is_a_full_pipe():
    read_descriptor, write_descriptor = os.pipe()
    os.set_blocking(write_descriptor, False)
    with contextlib.suppress(BlockingIOError):
        while True:
            os.write(write_descriptor, bytes(4096))
    os.set_blocking(write_descriptor, True)
    with os.fdopen(read_descriptor, "rb"), os.fdopen(write_descriptor, "wb") as pipe:
        process = subprocess.run([sys.executable, "-c", INTERRUPTED_COMMAND], stderr=pipe, timeout=30)
    assert process.returncode == 130
