"""The allow-list of `site doctor` omits the owner's machine, so behind that firewall no withdrawal or
revocation finishes.

Trigger: the site is laid out as in site-setup.md, with the auditor on the security team's machine. The
proxy admits exactly the printed sources and destinations. The owner then runs `policy withdraw` and
`roster rotate-key auditor`.
Cause: `_examine_site` (admin/doctor.py) adds destinations only for the replicas, the auditor and the
site's witness. The owner's commands connect to the shard, the witnesses and the model log themselves
(`_call_vendor` in admin/site_proposals.py, admin/withdrawal.py, admin/revocation.py).
The proxy identifies each machine by its user name. A rule whose source has "owner" or "administrator"
admits the owner. `control` gives the owner's machine the auditor's rules.
"""

import base64
import datetime
import re
import select
import socket
import socketserver
import threading
from contextlib import suppress

from deployment_support import COUNT_PLAN, create_deployment, run_script

PROXY_ADDRESS = "127.0.0.1:3128"


class ProxyHandler(socketserver.BaseRequestHandler):
    rules, refusals = None, set()  # None admits everything.

    def handle(self):
        with suppress(OSError, TypeError):
            head = self.request.recv(65536).decode()
            source, destination = (
                base64.b64decode(re.search(r"Basic (\S+)", head)[1]).decode().partition(":")[0],
                head.split()[1],
            )
            if self.rules is not None and (source, destination) not in self.rules:
                self.refusals.add((source, destination))
                self.request.sendall(b"HTTP/1.1 403 Forbidden\r\ncontent-length: 0\r\n\r\n")
                return
            host, _, port = destination.rpartition(":")
            with socket.create_connection((host, int(port))) as upstream:
                self.request.sendall(b"HTTP/1.1 200 OK\r\n\r\n")
                while data := (sender := select.select([self.request, upstream], [], [])[0][0]).recv(65536):
                    (upstream if sender is self.request else self.request).sendall(data)


def check_promise(has_trigger):
    with create_deployment() as deployment:
        socketserver.ThreadingTCPServer.daemon_threads, socketserver.ThreadingTCPServer.request_queue_size = (
            True,
            128,
        )
        threading.Thread(
            target=socketserver.ThreadingTCPServer(("127.0.0.1", 3128), ProxyHandler).serve_forever,
            daemon=True,
        ).start()
        deployment.create_vendor()
        deployment.create_site("acme", COUNT_PLAN, "--proxy", f"http://replicas:unused@{PROXY_ADDRESS}")
        auditor_file = deployment.copy_client("acme", "auditor")
        for path, source in ((auditor_file, "auditor"), (deployment.root / "acme/auditor.toml", "owner")):
            path.write_text(path.read_text().replace("//replicas:", f"//{source}:"))
        rules = set()
        for rule in deployment.run_cli("site", "doctor", "--config", "acme/owner.toml", is_required=True)[
            "allow_list"
        ]:
            sources = {
                "owner" if re.search("owner|administrator", each) else each
                for each in rule["source"].split(", ")
            }
            sources |= {"owner"} if "auditor" in sources and not has_trigger else set()
            rules |= {(source, rule["destination"]) for source in sources}
        ProxyHandler.rules = rules
        day = deployment.write_day(
            window := datetime.datetime.now(datetime.UTC).date() - datetime.timedelta(1), 10
        )
        deployment.run_cli(
            "release", day, "--window", window, "--config", "acme/releaser.toml", is_required=True
        )
        deployment.run_cli("audit", "--config", auditor_file, is_required=True)
        commands = {"policy withdraw": ("--from", window, "--to", window), "roster rotate-key auditor": ()}
        exit_codes = {
            command: deployment.run_cli(
                *command.split(), *options, "--timeout", 20, "--config", "acme/owner.toml"
            )["exit_code"]
            for command, options in commands.items()
        }
        refused_sources = sorted({source for source, _ in ProxyHandler.refusals})
        return (
            not any(exit_codes.values()),
            "exit code 0 of both commands",
            f"exit codes {exit_codes}, refused sources {refused_sources}",
        )


run_script(check_promise)
