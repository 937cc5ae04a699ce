"""Once another TLS server answers at a retired gate's addresses, every audit exits with 2 and gives no
report.

Trigger: a site is closed, and its gates are stopped for good. Their addresses then lead to an unrelated
HTTPS server, as when a cloud reassigns them or a wildcard DNS record takes over their names. With
`control`, nothing listens at those addresses.
Cause: audit/sources/site_reader.py, `SiteReader._read_head`, raises a refused server certificate as a
configuration error, before `Auditor._assess_journals` can find that the site is closed and needs no gate.
"""

import socket
import ssl
import threading
from contextlib import suppress

from audits_support import (
    IS_CONTROL,
    close_site,
    list_checks,
    release_window,
    require_exit_code,
    run_audit,
    run_scenario,
)
from support import GATES, HOST, get_port, start_cluster


def serve_handshakes(listener, context):
    while True:
        with suppress(OSError), listener.accept()[0] as connection:
            context.wrap_socket(connection, server_side=True).close()


def check_scenario():
    with start_cluster() as cluster:
        release_window(cluster)
        require_exit_code(close_site(cluster))
        cluster.kill_nodes(*GATES)
        # Any certificate that the site's authority did not issue will do.
        directory, context = (
            cluster.directory / "vendor/witness-0/tls",
            ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER),
        )
        context.load_cert_chain(directory / "certificate.pem", directory / "key.pem")
        for name in [] if IS_CONTROL else GATES:
            listener = socket.create_server((HOST, get_port(cluster.nodes[name]["url"])))
            threading.Thread(target=serve_handshakes, args=(listener, context), daemon=True).start()
        report = run_audit(cluster)
        actual = f"exit code {report['exit_code']}, {report.get('verdict') or report['error']}, with {list_checks(report)}"
        return report["exit_code"] == 0, "a proven audit with `gates-retired`", actual


run_scenario(check_scenario)
