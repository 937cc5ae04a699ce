"""The load balancer's routes to the pool of ingest nodes. While none of them answers, the replicas serve.

A balancer on an ingest node's machine prefers that *local* node, so that a payload crosses the network once.
"""

import ipaddress
import re
from dataclasses import dataclass
from urllib.parse import SplitResult

from egressgate.api.ingest import INGEST_PATHS
from egressgate.provision.layout import NodeLayout
from egressgate.provision.timing import INGEST_CHECK_SECONDS

_BALANCER_COMMON_NAME = "balancer"
IDLE_CONNECTION_COUNT = 256  # To each upstream, from each worker process.

# nginx verifies one certificate name for a whole upstream, so a replica cannot be its backup. The balancer
# itself is, and the header makes it route that second request to the replica.
_NGINX_LOCATION = """\
set $ingest_route $http_egressgate_pooled$uri;
if ($ingest_route ~ "^{path}/({pattern})$") {{ rewrite ^ /.ingest$uri last; }}
location /.ingest/ {{
    internal;
    proxy_pass https://ingest/;
    proxy_ssl_name {host};
    proxy_set_header Connection "";
    proxy_set_header Egressgate-Pooled 1;
    proxy_next_upstream error timeout;  # Only before the request has been sent.
    proxy_connect_timeout {timeout_seconds:.0f}s;
    client_body_buffer_size 256k;
    proxy_buffer_size 64k;
    proxy_buffers 8 64k;
}}
"""


def get_pool_name(public_url: SplitResult) -> str:
    """Return the name that the certificates of all ingest nodes and of the balancer have.

    Both balancers ignore a certificate's IP addresses, and match the common name if it has no DNS name.
    """
    try:
        ipaddress.ip_address(host := str(public_url.hostname))
    except ValueError:
        return host
    return _BALANCER_COMMON_NAME


@dataclass(frozen=True)
class IngestPool:
    url: SplitResult  # The public one.
    nodes: list[NodeLayout]
    local_node: NodeLayout | None = None

    def format_upstream(self, nginx_text: str) -> str:
        """`nginx_text` is nginx.conf, which has the balancer's own address."""
        if not self.nodes:
            return ""
        match = re.search(r"(?m)^\s*listen\s+(?:(?:\*|0\.0\.0\.0):|(\S+):)?(\d+)\s", nginx_text)
        host, port = match.groups() if match else (None, self.url.port or 443)
        option = f"fail_timeout={2 * INGEST_CHECK_SECONDS:.0f}s"
        servers = [f"{node.address.format_socket(0)} {option}{self._rank_node(node)}" for node in self.nodes]
        servers.append(f"{(host or '127.0.0.1').replace('[::]', '[::1]')}:{port} max_fails=0 backup")
        lines = "".join(f"    server {server};\n" for server in servers)
        settings = f"    zone ingest 1m;\n    least_conn;\n    keepalive {IDLE_CONNECTION_COUNT};\n"
        return f"upstream ingest {{\n{settings}{lines}}}\n"

    def format_location(self) -> str:
        pattern = "|".join(f"{role}[0-9-]+{path}" for role, paths in INGEST_PATHS.items() for path in paths)
        fields = {"path": self.url.path, "host": get_pool_name(self.url), "pattern": pattern}
        return (
            _NGINX_LOCATION.format(timeout_seconds=2 * INGEST_CHECK_SECONDS, **fields) if self.nodes else ""
        )

    def format_check_backend(self, server_options: dict[str, str]) -> str:
        """Return the HAProxy backend whose health checks the others track. The options are by node name."""
        check = f"check inter {INGEST_CHECK_SECONDS:.0f}s rise 1"
        lines = "".join(f"    {self._format_server(node, server_options)} {check}\n" for node in self.nodes)
        return f"backend ingest\n{lines}" if self.nodes else ""

    def format_backend_rules(self, replica: NodeLayout, server_options: dict[str, str]) -> str:
        """Return the lines that follow the server `node` in the HAProxy backend of `replica`."""
        if not (self.nodes and replica.role in INGEST_PATHS):
            return ""
        condition = f"{{ path {' '.join(INGEST_PATHS[replica.role])} }} {{ nbsrv(ingest) gt 0 }}"
        lines = [
            "balance leastconn",
            "option allbackups",
            f"http-request set-path /{replica.name}%[path] if {condition}",
            f"use-server node unless {{ path_beg /{replica.name}/ }}",
            *(
                f"{self._format_server(node, server_options)} track ingest/{node.name}{self._rank_node(node)}"
                for node in self.nodes
            ),
        ]
        return "".join(f"    {line}\n" for line in lines)

    def _format_server(self, node: NodeLayout, options: dict[str, str]) -> str:
        address = node.address.format_socket(0)
        return f"server {node.name} {address} verifyhost {get_pool_name(self.url)}{options[node.name]}"

    def _rank_node(self, node: NodeLayout) -> str:
        return "" if self.local_node in (None, node) else " backup"
