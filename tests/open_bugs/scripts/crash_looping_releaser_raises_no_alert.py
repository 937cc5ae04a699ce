"""A releaser that is killed during each attempt releases no day, and no alert rule reports it.

Trigger: `releaser serve` gets SIGKILL whenever it starts to read, as from the kernel's OOM killer, and its
supervisor starts it again, as egressgate-releaser.service and the Kubernetes Deployment do.
Cause: `ScheduleMetrics.__init__` (releaser/sending/schedule_metrics.py) counts `attempt_age_seconds` and
`consecutive_failures` from the start of the process. The day gauges are set only after reading, and
expired days are reported only at the end of an attempt. deploy/prometheus/alerts.yml has no rule for
restarts, and `NodeDown` needs 5 minutes.
It needs `prometheus` on PATH. An alert counts if it is pending or firing at every poll of the last two
intervals. The argument `hang` sends SIGSTOP instead, which shows that the harness detects an alert.
"""

import datetime
import json
import signal
import sys
import time
from pathlib import Path

from deployment_support import (
    COUNT_PLAN,
    EXECUTABLE,
    RELEASER_METRICS,
    create_deployment,
    fetch_text,
    find_program,
    read_metrics,
    require_condition,
    run_script,
    wait_until,
)

INTERVAL_SECONDS, ATTEMPT_COUNT = 12, 8
RULES_FILE = Path(sys.prefix).parent / "deploy/prometheus/alerts.yml"


def list_active_alerts():
    reply = fetch_text("http://127.0.0.1:9090/api/v1/alerts", 10)
    return {alert["labels"]["alertname"] for alert in json.loads(reply)["data"]["alerts"]}


def check_promise(has_trigger):
    require_condition(RULES_FILE.exists(), f"{RULES_FILE} does not exist")
    with create_deployment() as deployment:
        deployment.create_vendor()
        gates = deployment.create_site("acme", COUNT_PLAN)
        today = datetime.datetime.now(datetime.UTC).date()
        for age_days in (2, 3):
            deployment.write_day(today - datetime.timedelta(age_days), 100)
        deployment.write_day(today - datetime.timedelta(1), 100)
        if has_trigger:  # A day that has already expired.
            deployment.write_day(today - datetime.timedelta(9), 100)
        auditor_file = deployment.copy_client("acme", "auditor")
        deployment.start_process(
            "auditor",
            [EXECUTABLE, "audit", "--watch", "--metrics-listen", "127.0.0.1:7609", "--config", auditor_file],
        )
        groups = {
            "acme-gate": [deployment.metrics_addresses[name] for name in gates],
            "acme-auditor": ["127.0.0.1:7609"],
            "acme-releaser": [RELEASER_METRICS],
        }
        targets = [{"targets": addresses, "labels": {"group": group}} for group, addresses in groups.items()]
        config = {
            "global": {"evaluation_interval": "1s", "scrape_interval": "1s"},
            "rule_files": [str(RULES_FILE)],
            "scrape_configs": [{"job_name": "egressgate", "static_configs": targets}],
        }
        (deployment.root / "prometheus.yml").write_text(json.dumps(config))
        deployment.start_process(
            "prometheus",
            [
                find_program("prometheus"),
                "--config.file=prometheus.yml",
                "--storage.tsdb.path=tsdb",
                "--web.listen-address=127.0.0.1:9090",
            ],
        )
        require_condition(
            wait_until(lambda: fetch_text("http://127.0.0.1:9090/-/ready")), "Prometheus did not start"
        )

        # Reading starts half an interval before each multiple of the interval.
        time.sleep(-(time.time() - INTERVAL_SECONDS / 2) % INTERVAL_SECONDS + 0.1)
        deployment.start_releaser(
            "acme",
            f'directory = "{deployment.root}/outcomes"\nsend_time = 00:00:00\nretry_interval_seconds = {INTERVAL_SECONDS}',
        )
        alert_sets, highest_age_seconds = [], 0.0
        for attempt_index in range(ATTEMPT_COUNT):
            read_time = time.time() + -(time.time() - INTERVAL_SECONDS / 2) % INTERVAL_SECONDS
            while time.time() < read_time - 1.5:
                if attempt_index >= ATTEMPT_COUNT - 2:
                    alert_sets.append(list_active_alerts())
                highest_age_seconds = (
                    max(
                        highest_age_seconds,
                        read_metrics(RELEASER_METRICS).get("releaser_attempt_age_seconds", 0),
                    )
                    if "hang" not in sys.argv
                    else 0
                )
                time.sleep(0.5)
            time.sleep(max(0, read_time + 0.05 - time.time()))
            if "hang" in sys.argv:
                deployment.send_signal("acme-releaser", signal.SIGSTOP)
            elif has_trigger:
                deployment.kill_process("acme-releaser")
                deployment.start_process("acme-releaser")
        lasting_alerts = sorted(set.intersection(*alert_sets))
        release_count = len(
            deployment.run_cli("audit", "--all", "--config", "acme/auditor.toml", is_required=True)[
                "releases"
            ]
        )
        return (
            release_count == 3 or bool(lasting_alerts),
            f"3 releases or a lasting alert after {ATTEMPT_COUNT} intervals",
            f"{release_count} releases, lasting alerts {lasting_alerts}, highest attempt_age_seconds {highest_age_seconds:.0f} (threshold {3 * INTERVAL_SECONDS})",
        )


run_script(check_promise)
