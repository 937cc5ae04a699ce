"""A catch-up holds the totals of every due day at once, and so exceeds `memory_limit_mib` with an adapter.

Trigger: a daily adapter of 16 million values, which is within the plan's limit, and seven sealed days
after a week of downtime or a pause. All settings have their defaults. Under a memory limit of that size,
the kernel would kill every attempt before its first release.
Cause: `Scheduler._prepare_days` (releaser/sending/scheduler.py) keeps 8 bytes for each value of each day
until the send time, and gives each further `compute_totals` the whole limit.
`control` has one due day. The peak is the process's VmHWM when the first attempt has read its days or
released one.
"""

import datetime
import re
import time
from pathlib import Path

import numpy as np
from deployment_support import (
    RELEASER_METRICS,
    create_deployment,
    read_metrics,
    require_condition,
    run_script,
    wait_until,
)

from egressgate.releaser import OutcomeWriter

VALUE_COUNT, LIMIT_MIB, INTERVAL_SECONDS = 16_000_000, 1024, 60
PLAN = f"""privacy_unit = "contract_id"
[[query]]
name = "adapter"
kind = "vector_sum"
table = "gradients"
column = "gradient"
dimension = {VALUE_COUNT}
encoding = "int8"
clip_norm = 1.0
"""


def check_promise(has_trigger):
    day_count = 7 if has_trigger else 1
    with create_deployment() as deployment:
        deployment.create_vendor()
        deployment.create_site("acme", PLAN)
        gradient = np.full(VALUE_COUNT, 1e-4, np.float32)
        (directory := deployment.root / "outcomes").mkdir()
        for age_days in range(1, day_count + 1):
            writer = OutcomeWriter(
                directory, datetime.datetime.now(datetime.UTC).date() - datetime.timedelta(age_days)
            )
            writer.write_rows([{"contract_id": "c1", "gradient": gradient}], table_name="gradients")
            writer.mark_complete()
        send_time = datetime.datetime.fromtimestamp(time.time() + INTERVAL_SECONDS / 2 + 8, datetime.UTC)
        deployment.start_releaser(
            "acme",
            f'directory = "{directory}"\nsend_time = 00:00:{send_time:%S}\nretry_interval_seconds = {INTERVAL_SECONDS}',
        )

        def has_finished_reading():
            return deployment.read_log("acme-releaser").count("is read") >= day_count or read_metrics(
                RELEASER_METRICS
            ).get("releaser_days_logged_total")

        require_condition(
            wait_until(has_finished_reading, 150, 0.5),
            f"the days were not read: {deployment.read_log('acme-releaser')[-800:]}",
        )
        status = Path(f"/proc/{deployment.processes['acme-releaser'].pid}/status").read_text()
        peak_mib = int(re.search(r"VmHWM:\s*(\d+)", status)[1]) // 1024
        return (
            peak_mib <= LIMIT_MIB,
            f"a peak of at most {LIMIT_MIB} MiB",
            f"{peak_mib} MiB with {day_count} due days",
        )


run_script(check_promise)
