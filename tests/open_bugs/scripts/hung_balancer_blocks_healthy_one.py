"""One hung load balancer of two blocks every release, although the other one is healthy.

Trigger: the public URL's host name has two addresses, each with a copy of `balancer/`, as addresses.md
describes. The balancer at the first address hangs. With the argument `isolated`, it runs but cannot reach
the nodes, and answers 502.
Cause: `Handshake._connect_socket` (transport/http_connector.py) passes the addresses to `race_addresses`
in the resolver's order on every attempt, and the first TCP connection wins. The kernel of a hung balancer
still accepts connections. No failure of a TLS handshake or a request changes that order.
It needs `nginx` on PATH. `control` kills that balancer instead, so its port refuses connections.
"""

import datetime
import re
import shutil
import signal
import socket
import sys
import time

from deployment_support import (
    COUNT_PLAN,
    PUBLIC_ADDRESS,
    PUBLIC_HOST,
    create_deployment,
    require_condition,
    run_script,
)

SECOND_ADDRESS = "127.0.1.101"


def check_promise(has_trigger):
    with create_deployment() as deployment:
        deployment.create_vendor(balancer="nginx", witness_count=6)
        deployment.kill_process("balancer")
        command, _ = deployment.commands["balancer"]
        template = deployment.root / "machines/balancer"
        for address in (PUBLIC_ADDRESS, SECOND_ADDRESS):
            shutil.copytree(template, directory := template.with_name(address), symlinks=True)
            (directory / "nginx.conf").write_text(
                (template / "nginx.conf").read_text().replace("listen 443", f"listen {address}:443")
            )
            deployment.start_process(address, [directory if each == template else each for each in command])
        deployment.add_host(f"{PUBLIC_HOST} second-balancer", SECOND_ADDRESS)
        addresses = [each[4][0] for each in socket.getaddrinfo(PUBLIC_HOST, 443, type=socket.SOCK_STREAM)]
        require_condition(
            sorted(addresses) == [PUBLIC_ADDRESS, SECOND_ADDRESS],
            f"{PUBLIC_HOST} has the addresses {addresses}",
        )
        deployment.create_site("acme", COUNT_PLAN)
        today = datetime.datetime.now(datetime.UTC).date()

        def release_day(age_days):
            day = deployment.write_day(window := today - datetime.timedelta(age_days), 10)
            start_time = time.monotonic()
            result = deployment.run_cli("release", day, "--window", window, "--config", "acme/releaser.toml")
            return result | {"seconds": time.monotonic() - start_time}

        require_condition(release_day(1)["exit_code"] == 0, "the release before the fault failed")
        if not has_trigger:
            deployment.kill_process(addresses[0])
        elif "isolated" in sys.argv:
            upstreams = template.with_name(addresses[0]) / "upstreams.conf"
            upstreams.write_text(re.sub(r"server \S+;", "server 127.0.0.1:9;", upstreams.read_text()))
            deployment.processes[addresses[0]].send_signal(signal.SIGHUP)
            time.sleep(2)
        else:
            deployment.send_signal(addresses[0], signal.SIGSTOP)
        results = [release_day(2)]
        results += [release_day(2)] if results[0]["exit_code"] else []
        summary = "; ".join(
            f"exit code {each['exit_code']} after {each['seconds']:.0f} s, {[release['status'] for release in each.get('releases', [])]}"
            for each in results
        )
        if results[-1]["exit_code"]:
            deployment.kill_process(addresses[0])
            require_condition(release_day(2)["exit_code"] == 0, "the second balancer is not healthy")
        return (
            results[0]["exit_code"] == 0,
            "`delivered` through the healthy balancer within the default timeout of 60 s",
            summary,
        )


run_script(check_promise)
