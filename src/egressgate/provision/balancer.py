"""The directory of the load balancer that serves the vendor's public URL: its certificate and nginx files.

The balancer is not trusted. Requests and replies are signed end to end, over the path without the node's
prefix, and no endpoint admits the role of its certificate.
"""

import ipaddress
from pathlib import Path
from urllib.parse import urlsplit

from egressgate.api.shard import DELIVER
from egressgate.provision.layout import NodeLayout
from egressgate.provision.organisation import Organisation
from egressgate.storage.files import write_file
from egressgate.transport import certificates
from egressgate.transport.interfaces import PeerIdentity
from egressgate.transport.timing import CALL_TIMEOUT_SECONDS, MAX_CALL_SECONDS

BALANCER_NAME = "balancer"  # Of its directory, and of its certificate's role.

_MAIN_TEMPLATE = """\
# Run with: nginx -p DIRECTORY -c nginx.conf -e stderr
# egressgate writes this file only if it is absent, so edits are kept.
worker_processes auto;
worker_rlimit_nofile 131072;
worker_shutdown_timeout {max_call_seconds:.0f}s;
pid nginx.pid;
error_log stderr;
events {{ worker_connections 65536; }}

http {{
    access_log off;
    client_body_temp_path tmp;
    proxy_temp_path tmp;
    fastcgi_temp_path tmp;
    uwsgi_temp_path tmp;
    scgi_temp_path tmp;
    include upstreams.conf;

    server {{
        listen {port} ssl backlog=65535 so_keepalive=on;
        ssl_protocols TLSv1.3;
        ssl_certificate tls/certificate.pem;
        ssl_certificate_key tls/key.pem;
        keepalive_timeout 1h;
        keepalive_requests 1000000;

        # The largest delivery. Bodies are streamed, and each node applies its endpoint's own limit.
        client_max_body_size {max_body_bytes};
        proxy_request_buffering off;
        proxy_max_temp_file_size 0;

        # Clients retry, and choose among the nodes, themselves.
        proxy_next_upstream off;
        proxy_connect_timeout {connect_seconds:.0f}s;
        proxy_read_timeout {max_call_seconds:.0f}s;
        proxy_http_version 1.1;
        proxy_set_header Connection "";
        proxy_pass_header Date;  # `site doctor` checks each node's clock.

        proxy_ssl_protocols TLSv1.3;
        proxy_ssl_verify on;
        proxy_ssl_trusted_certificate tls/ca.pem;

        include locations.conf;
        location / {{ return 404; }}
    }}
}}
"""
_GENERATED_HEADER = "# egressgate rewrites this file from vendor.json. Put edits in nginx.conf.\n"
_IDLE_CONNECTION_COUNT = 256  # To each node, from each worker process.


def write_balancer(vendor: Organisation, public_url: str) -> Path:
    """Route each node's path to its address, and return the directory."""
    directory, url = vendor.directory / BALANCER_NAME, urlsplit(public_url)
    if not vendor.get_tls_config(BALANCER_NAME).ca_file.exists():  # It is the last of the three files.
        identity = PeerIdentity(BALANCER_NAME, BALANCER_NAME)
        certificates.issue_tls_files(vendor.authority, directory / "tls", identity, [str(url.hostname)])
    if not (directory / "nginx.conf").exists():
        text = _MAIN_TEMPLATE.format(
            port=url.port or 443,
            max_body_bytes=DELIVER.max_request_bytes,
            connect_seconds=CALL_TIMEOUT_SECONDS,
            max_call_seconds=MAX_CALL_SECONDS,
        )
        write_file(directory / "nginx.conf", text.encode())
    for name, format_node in (("upstreams.conf", _format_upstream), ("locations.conf", _format_location)):
        lines = map(format_node, vendor.layout.list_nodes())
        write_file(directory / name, "".join([_GENERATED_HEADER, *lines]).encode())
    return directory


def _format_upstream(node: NodeLayout) -> str:
    address = node.address.format_socket(0)
    return f"upstream {node.name} {{ server {address}; keepalive {_IDLE_CONNECTION_COUNT}; }}\n"


def _format_location(node: NodeLayout) -> str:
    """The final slash of `proxy_pass` removes the prefix from the path."""
    return (
        f"location {urlsplit(node.url).path}/ "
        f"{{ proxy_pass https://{node.name}/; proxy_ssl_name {_get_certificate_name(node)}; }}\n"
    )


def _get_certificate_name(node: NodeLayout) -> str:
    """nginx ignores a certificate's IP addresses, and matches the common name if there is no DNS name."""
    try:
        ipaddress.ip_address(node.address.host)
    except ValueError:
        return node.address.host
    return node.name
