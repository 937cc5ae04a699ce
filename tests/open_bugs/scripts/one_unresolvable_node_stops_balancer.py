"""The generated balancer does not start while one node's host name does not resolve, so no site can
release.

Trigger: the machine of one witness of six is lost together with its DNS record, as with a cloud's instance
names. The balancer is then restarted with the documented command.
Cause: `_format_upstream` and `_format_backend` (provision/balancer.py) write each host name as a static
server. nginx and HAProxy resolve those while they parse the configuration, and exit if any one fails.
It needs `nginx` and `haproxy` on PATH. `control` loses the same witness, and keeps its DNS record.
"""

import datetime
import time

from deployment_support import COUNT_PLAN, create_deployment, require_condition, run_script


def check_promise(has_trigger):
    with create_deployment() as deployment:
        deployment.create_vendor(balancer="nginx", witness_count=6)
        deployment.create_site("acme", COUNT_PLAN)
        today = datetime.datetime.now(datetime.UTC).date()

        def release_day(age_days):
            day = deployment.write_day(window := today - datetime.timedelta(age_days), 10)
            return deployment.run_cli(
                "release", day, "--window", window, "--timeout", 25, "--config", "acme/releaser.toml"
            )["exit_code"]

        deployment.kill_process("witness-5")
        if has_trigger:
            del deployment.hosts["w5.vendor.example"]
            deployment.write_hosts()
        require_condition(release_day(1) == 0, "the release before the balancer's restart failed")
        results = {}
        for age_days, program in enumerate(("nginx", "haproxy"), 2):
            deployment.kill_process("balancer")
            time.sleep(0.5)
            log_size = len(deployment.read_log("balancer"))
            process = deployment.start_balancer(program)
            time.sleep(2)
            results[program] = release_day(age_days)
            if process.poll() is not None:
                errors = [
                    line
                    for line in deployment.read_log("balancer")[log_size:].splitlines()
                    if "w5.vendor" in line
                ]
                print(f"{program} exited with {process.returncode}: {errors[:1]}")
        return (
            not any(results.values()),
            "exit code 0 of `release` behind both balancers",
            f"exit codes {results}",
        )


run_script(check_promise)
