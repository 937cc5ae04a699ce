"""The directory of the load balancer that serves the vendor's public URL: its certificate and routes.

The balancer is not trusted. Requests and replies are signed end to end, over the path without the node's
prefix, and no endpoint admits the role of its certificate.
"""

import ipaddress
import re
from pathlib import Path
from urllib.parse import urlsplit

from egressgate.api.ingest import INGEST_NODE_ROLE
from egressgate.api.shard import DELIVER
from egressgate.provision.balancer_pool import IDLE_CONNECTION_COUNT, IngestPool
from egressgate.provision.layout import NodeLayout, format_address
from egressgate.provision.organisation import Organisation
from egressgate.storage.files import create_directory, read_optional_file, write_file
from egressgate.transport.interfaces import PeerIdentity
from egressgate.transport.timing import MAX_CALL_SECONDS

BALANCER_NAME = "balancer"  # Of its directory, and of its certificate's role.
RELOAD_STEP = "Copy balancer/ to each load balancer, and reload it."

_NGINX_TEMPLATE = """\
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

    # Set this machine's name servers here. nginx reads neither /etc/resolv.conf nor /etc/hosts for them.
    # Without this directive, `vendor write-balancer` writes routes that resolve names only at the start.
    resolver {name_servers};
    resolver_timeout 5s;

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
        # In a burst, handshakes wait at the node. A short timeout would discard each before its turn.
        proxy_connect_timeout {max_call_seconds:.0f}s;
        proxy_read_timeout {max_call_seconds:.0f}s;
        proxy_http_version 1.1;
        proxy_set_header Connection "";
        proxy_pass_header Date;  # `site doctor` checks each node's clock.

        proxy_ssl_protocols TLSv1.3;
        proxy_ssl_conf_command Groups P-256;  # A host's default can cost a node three times as much.
        proxy_ssl_verify on;
        proxy_ssl_trusted_certificate tls/ca.pem;

        include locations.conf;
        location / {{ return 404; }}
    }}
}}
"""
_HAPROXY_TEMPLATE = """\
# Run with: haproxy -W -f DIRECTORY/haproxy.cfg -f DIRECTORY/backends.conf
# egressgate writes this file only if it is absent, so edits are kept.
global
    default-path config
    hard-stop-after {max_call_seconds:.0f}s
    ssl-default-bind-options ssl-min-ver TLSv1.3
    ssl-default-server-options ssl-min-ver TLSv1.3

# These lookups use neither /etc/hosts nor search domains.
# Without this section, `vendor write-balancer` writes routes that resolve names only at the start.
resolvers dns
    parse-resolv-conf
    hold timeout 1h  # A node keeps its last address while the name servers fail.
    hold refused 1h
    hold other 1h

defaults
    mode http
    option clitcpka
    timeout client {max_call_seconds:.0f}s
    timeout http-request {max_call_seconds:.0f}s
    timeout http-keep-alive 1h

    # Clients retry, and choose among the nodes, themselves.
    retries 0
    timeout connect {max_call_seconds:.0f}s
    timeout server {max_call_seconds:.0f}s
    http-reuse always
    option abortonclose  # A node drops the work of a client that has gone.
    default-server ssl verify required ca-file tls/ca.pem

frontend sites
    bind :{port} ssl crt tls/certificate.pem backlog 65535
    # The backend's name follows the public URL's path, and the node receives the remainder.
    http-request set-var(txn.node) path,field({node_field_number},/) if {{ path_beg {path}/ }}
    http-request replace-path ^{path}/[^/]+(/.*) \\1
    use_backend %[var(txn.node)]
    default_backend not-found

backend not-found
    http-request return status 404
"""
_GENERATED_HEADER = "# egressgate rewrites this file. Put edits in nginx.conf or haproxy.cfg.\n"
_RESOLVER_FILE = Path("/etc/resolv.conf")


def write_balancer(vendor: Organisation, public_url: str) -> Path:
    """Route each node's path to its address, and return the directory.

    The subdirectory `ingest-N` is for a balancer on the machine of that ingest node.
    """
    directory, url = vendor.directory / BALANCER_NAME, urlsplit(public_url)
    if not vendor.get_tls_config(BALANCER_NAME).ca_file.exists():  # It is the last of the three files.
        identity = PeerIdentity(BALANCER_NAME, BALANCER_NAME)
        vendor.issue_certificate(BALANCER_NAME, identity, [str(url.hostname)])
    _ensure_link(directory / "tls/certificate.pem.key", "key.pem")  # HAProxy reads only this name.
    for name, template in (("nginx.conf", _NGINX_TEMPLATE), ("haproxy.cfg", _HAPROXY_TEMPLATE)):
        text = template.format(
            port=url.port or 443,
            path=url.path,
            node_field_number=url.path.count("/") + 2,
            max_body_bytes=DELIVER.max_request_bytes,
            max_call_seconds=MAX_CALL_SECONDS,
            name_servers=" ".join(_list_name_servers()),
        )
        if not (directory / name).exists():
            write_file(directory / name, text.encode())
    nodes = vendor.layout.list_nodes()
    routed_nodes = [node for node in nodes if node.public_url]
    ingest_nodes = [node for node in nodes if node.role == INGEST_NODE_ROLE]
    _write_routes(directory, routed_nodes, IngestPool(url, ingest_nodes))
    for node in ingest_nodes:
        create_directory(node_directory := directory / node.name)
        for name in ("nginx.conf", "haproxy.cfg", "tls"):
            _ensure_link(node_directory / name, f"../{name}")
        _write_routes(node_directory, routed_nodes, IngestPool(url, ingest_nodes, node))
    return directory


def _ensure_link(path: Path, target: str) -> None:
    if not path.is_symlink() and not path.exists():
        path.symlink_to(target)


def _write_routes(directory: Path, nodes: list[NodeLayout], pool: IngestPool) -> None:
    nginx_text, haproxy_text = (
        (directory / name).read_text(errors="replace") for name in ("nginx.conf", "haproxy.cfg")
    )
    has_nginx_resolver = bool(re.search(r"(?m)^\s*resolver\s", nginx_text))
    has_haproxy_resolver = bool(re.search(r"(?m)^\s*resolvers\s+dns\s", haproxy_text))
    options = {
        node.name: " init-addr libc,none" * _has_host_name(node)
        + " resolvers dns resolve-prefer ipv4" * (has_haproxy_resolver and _has_dns_name(node))
        for node in (*nodes, *pool.nodes)
    }
    files = {
        "upstreams.conf": [pool.format_upstream(nginx_text)],
        "locations.conf": [pool.format_location()],
        "backends.conf": [pool.format_check_backend(options)],
    }
    for node in nodes:
        uses_resolver = has_nginx_resolver and _has_dns_name(node)
        files["upstreams.conf"].append(_format_upstream(node, uses_resolver))
        files["locations.conf"].append(_format_location(node, uses_resolver))
        files["backends.conf"].append(
            _format_backend(node, options[node.name], pool.format_backend_rules(node, options))
        )
    for name, lines in files.items():
        write_file(directory / name, "".join([_GENERATED_HEADER, *lines]).encode())


def _list_name_servers() -> list[str]:
    """Return this machine's, or else the default of resolv.conf(5). nginx accepts no IPv6 zone."""
    text = read_optional_file(_RESOLVER_FILE).decode(errors="replace")
    hosts = re.findall(r"(?m)^nameserver\s+([0-9A-Fa-f.:]+)(?!\S)", text)
    return [format_address(host, 53) for host in hosts or ["127.0.0.1"]]


def _format_upstream(node: NodeLayout, uses_resolver: bool) -> str:
    """nginx resolves an upstream's name only at its start, and exits if that fails."""
    if uses_resolver:
        return ""
    address = node.address.format_socket(0)
    return f"upstream {node.name} {{ server {address}; keepalive {IDLE_CONNECTION_COUNT}; }}\n"


def _format_location(node: NodeLayout, uses_resolver: bool) -> str:
    """The final slash of `proxy_pass` removes the prefix from the path. A variable needs a rewrite."""
    prefix, route = urlsplit(node.url).path, f"proxy_pass https://{node.name}/"
    if uses_resolver:
        route = (
            f"set $node {node.address.format_socket(0)}; rewrite ^{prefix}(/.*) $1 break; "
            "proxy_pass https://$node"
        )
    return f"location {prefix}/ {{ {route}; proxy_ssl_name {_get_certificate_name(node)}; }}\n"


def _format_backend(node: NodeLayout, options: str, pool_rules: str) -> str:
    server = f"server node {node.address.format_socket(0)} verifyhost {_get_certificate_name(node)}"
    return f"backend {node.name}\n    {server}{options}{' weight 0' if pool_rules else ''}\n{pool_rules}"


def _has_dns_name(node: NodeLayout) -> bool:
    """A name without a dot, such as localhost, needs /etc/hosts or a search domain."""
    return _has_host_name(node) and "." in node.address.host


def _get_certificate_name(node: NodeLayout) -> str:
    """Both balancers ignore a certificate's IP addresses, and match the common name if it has no DNS name."""
    return node.address.host if _has_host_name(node) else node.name


def _has_host_name(node: NodeLayout) -> bool:
    try:
        ipaddress.ip_address(node.address.host)
    except ValueError:
        return True
    return False
