"""The generated balancer never resolves a node's host name again, so a rolling replacement of pods stops
all releases.

Trigger: the three replicas of the shard restart one at a time, each at a new IP address of its unchanged
host name.
Cause: `_format_upstream` and `_format_backend` (provision/balancer.py) write static servers, and neither
template has a resolver, so nginx and HAProxy resolve each name only at their start.
It needs `nginx` on PATH, or `haproxy` with that argument. `control` restarts the replicas at their old
addresses. The names are served by /etc/hosts and by a DNS server at the address in /etc/resolv.conf, with
a TTL of 1 s.
"""

import datetime
import signal
import sys
import time

from deployment_support import COUNT_PLAN, create_deployment, require_condition, run_script


def check_promise(has_trigger):
    with create_deployment() as deployment:
        deployment.create_vendor(balancer="haproxy" if "haproxy" in sys.argv else "nginx")
        deployment.create_site("acme", COUNT_PLAN)
        today = datetime.datetime.now(datetime.UTC).date()

        def release_day(age_days):
            day = deployment.write_day(window := today - datetime.timedelta(age_days), 10)
            result = deployment.run_cli("release", day, "--window", window, "--config", "acme/releaser.toml")
            return [release["status"] for release in result.get("releases", [])]

        require_condition(release_day(1) == ["delivered"], "the release before the restarts failed")
        for index in range(3):
            deployment.send_signal(name := f"shard-0-{index}", signal.SIGTERM)
            deployment.processes[name].wait()
            if has_trigger:
                deployment.add_host(f"a{index}.vendor.example", f"127.0.2.{index + 1}")
            deployment.start_process(name)
            deployment.wait_until_ready([name])
        statuses = release_day(2)
        if statuses != ["delivered"]:
            deployment.processes["balancer"].send_signal(
                signal.SIGUSR2 if "haproxy" in sys.argv else signal.SIGHUP
            )
            time.sleep(2)
            require_condition(
                release_day(2) == ["delivered"], "the release failed after the balancer's reload too"
            )
        return statuses == ["delivered"], "['delivered'] within 60 s, with every node ready", statuses


run_script(check_promise)
