"""Times an agent's calls of OutcomeWriter, with their syncs: python -m benchmarks.agent_writes"""

import datetime
import tempfile
import time
from functools import partial

from benchmarks import workload
from egressgate.releaser.writer import OutcomeWriter

CALL_COUNT, ROW_COUNT = 500, 100


def main() -> None:
    table = workload.generate_outcomes(ROW_COUNT, seed=1)
    with tempfile.TemporaryDirectory() as directory:
        writer = OutcomeWriter(directory, datetime.date(2027, 2, 10))
        plan_writer = OutcomeWriter(directory, datetime.date(2027, 2, 11), plan=workload.build_plan())
        calls = {
            "write_table": partial(writer.write_table, table),
            "write_rows": partial(writer.write_rows, table.to_pylist()),
            "write_rows, 8 values": partial(
                writer.write_rows, workload.generate_outcomes(ROW_COUNT, seed=1, dimension=8).to_pylist()
            ),
            "write_rows, no vector": partial(writer.write_rows, table.drop_columns("update").to_pylist()),
            "write_table, with the plan": partial(plan_writer.write_table, table),
            "write_rows, with the plan": partial(plan_writer.write_rows, table.to_pylist()),
        }
        for name, call in calls.items():
            call()
            start_seconds, start_cpu_seconds = time.perf_counter(), time.process_time()
            for _ in range(CALL_COUNT):
                call()
            cpu_ms = (time.process_time() - start_cpu_seconds) / CALL_COUNT * 1000
            wall_ms = (time.perf_counter() - start_seconds) / CALL_COUNT * 1000
            print(f"{name}: {wall_ms:.2f} ms, CPU {cpu_ms:.2f} ms")


if __name__ == "__main__":
    main()
