"""A process neither hangs nor grows when nothing reads its log, and loses no line when something does."""

import json
import os
import subprocess
import sys

from egressgate.node.logs import MAX_BUFFERED_BYTES, NonBlockingStream

PROGRAM = """
import logging, sys
from egressgate.node.logs import configure_logging
configure_logging("node")
for index in range(int(sys.argv[1])):
    logging.info("%d", index)
"""


def test_process_runs_and_exits_while_nothing_reads_its_stderr() -> None:
    with subprocess.Popen([sys.executable, "-c", PROGRAM, "20000"], stderr=subprocess.PIPE) as process:
        assert process.wait(timeout=120) == 0


def test_every_line_is_written_before_the_process_exits() -> None:
    result = subprocess.run([sys.executable, "-c", PROGRAM, "300"], capture_output=True, check=True)
    assert [json.loads(line)["message"] for line in result.stderr.splitlines()] == list(map(str, range(300)))


def test_late_reader_gets_whole_lines_in_order_and_the_others_are_counted() -> None:
    read_descriptor, write_descriptor = os.pipe()
    stream, line_count = NonBlockingStream(write_descriptor), 3 * MAX_BUFFERED_BYTES // 1000
    for index in range(line_count):
        stream.write(f"{index:999}\n")
    assert stream.dropped_line_count > line_count / 2
    with os.fdopen(read_descriptor) as reader:
        lines = [reader.readline() for _ in range(line_count - stream.dropped_line_count)]
        assert {len(line) for line in lines} == {1000} and lines == sorted(set(lines))
        stream.wait_until_written(120)
        stream.write("resumed\n")
        assert reader.readline() == "resumed\n"
    os.close(write_descriptor)
