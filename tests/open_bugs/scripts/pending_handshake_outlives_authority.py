"""A certificate of a removed authority keeps its access if its TCP connection was opened just before
SIGHUP.

Trigger: a client opens a TCP connection to a shard replica and to the model log, and sends its ClientHello
only after the nodes have reloaded their files (within the handshake timeout of 10 s). With `control`, it
completes the handshake before SIGHUP.
Cause: node/runner.py, `_NodeState._update_authorities`, closes only `HttpServer.connections`, which a
connection joins after its handshake. `ReloadableContext.wrap_bio` has bound it to the former context at
`accept`, so it is verified under the removed authority, and is then served for `max_authenticated_seconds`
(24 hours).
"""

import http.client
import socket
import time

from access_support import (
    IS_CONTROL,
    MODEL_LOGS,
    call_node,
    copy_path,
    create_client_context,
    get_vendor_directory,
    list_release_payloads,
    list_vendor_nodes,
    read_site_chain,
    reload_certificates,
    require_condition,
    require_exit_code,
    run_scenario,
    send_request,
    unpack_leaf,
)
from support import HOST, get_port, start_cluster


def start_tls(tcp_socket, tls_directory):
    """Return an HTTP connection over `tcp_socket`, or None if the handshake fails."""
    connection = http.client.HTTPConnection(HOST)
    connection.auto_open = False
    try:
        connection.sock = create_client_context(tls_directory).wrap_socket(tcp_socket)
    except OSError:
        return None
    return connection


def check_scenario():
    with start_cluster() as cluster:
        require_exit_code(cluster.release_window())
        origin, vendor_nodes = read_site_chain(cluster).enrolment.origin, list_vendor_nodes(cluster)
        former_tls = copy_path(cluster, get_vendor_directory(cluster) / "operator/tls", "former-operator-tls")
        require_exit_code(cluster.run_as("operator", "vendor", "renew-certificates", "--new-authority"))
        reload_certificates(cluster, *vendor_nodes)
        require_exit_code(cluster.run_as("operator", "vendor", "distrust-authority"))

        node_names = ["shard-0-0", MODEL_LOGS[0]]
        sockets = [
            socket.create_connection((HOST, get_port(cluster.nodes[name]["url"])), 10) for name in node_names
        ]
        if IS_CONTROL:
            connections = [start_tls(each, former_tls) for each in sockets]
        time.sleep(0.5)
        reload_certificates(cluster, *vendor_nodes)
        if not IS_CONTROL:
            connections = [start_tls(each, former_tls) for each in sockets]

        for name in node_names:
            reply = call_node(cluster, name, "/v1/site-logs", {"origins": [origin]}, tls_directory=former_tls)
            require_condition(
                reply.status == 0, f"{name} refuses the former authority on a new connection: {reply}"
            )
        time.sleep(15)  # Longer than the handshake timeout.
        release = require_exit_code(cluster.release_window())["releases"][0]
        require_exit_code(cluster.run_as("operator", "model", "merge", "--label", "after-distrust"))

        accesses, index = [], release["index"]
        if connections[0] is not None:
            message = {"ranges": [{"origin": origin, "generation": 0, "start": index, "end": index + 1}]}
            print(f"/v1/ranges: {(reply := send_request(connections[0], '/v1/ranges', message))}")
            if reply.status == 200 and list_release_payloads(map(unpack_leaf, reply.body["leaves"][0])):
                accesses.append("the shard returned a release that was made after the reload")
        if connections[1] is not None:
            print(f"/v1/version: {(reply := send_request(connections[1], '/v1/version', {'version': 1}))}")
            if reply.status == 200:
                accesses.append("the model log returned a version that was merged after the reload")
        return (
            not accesses,
            "no access with a certificate of the removed authority",
            "; ".join(accesses) or "none",
        )


run_scenario(check_scenario)
