"""Routes the gates of a provisioned cluster through recording proxies."""

import os
import tomllib
from collections.abc import Collection, Mapping
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit

import tomli_w

from egressgate.cluster.topology import Node, load_topology
from egressgate.provision.vendor import load_vendor_record
from tests.history.proxy import RecordingProxy, Upstream
from tests.history.proxy_certificates import CA_FILE_NAME, SERVER_FILE_NAME, write_proxy_certificates
from tests.history.recorder import Recorder

PROXY_DIRECTORY_NAME = "proxy"
PEER_ROLES = {"witness": "witness", "aggregator": "shard"}


def read_node_config(directory: Path, node: Node) -> dict[str, Any]:
    return tomllib.loads((directory / node.config_file).read_text())


def update_node_config(directory: Path, node: Node, **settings: object) -> None:
    (directory / node.config_file).write_text(tomli_w.dumps(read_node_config(directory, node) | settings))


def configure_proxies(directory: Path, proxy_urls: Mapping[str, str]) -> None:
    """Make each gate named in `proxy_urls` use its proxy, and trust only the proxies' new CA."""
    topology, proxy_directory = load_topology(directory), directory / PROXY_DIRECTORY_NAME
    proxy_directory.mkdir()
    vendor_hosts = {node.host for node in topology.nodes if node.role in PEER_ROLES}
    if public_url := load_vendor_record(directory / "vendor").layout.public_url:
        vendor_hosts.add(urlsplit(public_url).hostname)
    write_proxy_certificates(vendor_hosts, proxy_directory)
    for node in topology.select_by_name(proxy_urls):
        ca_file = os.path.relpath(proxy_directory / CA_FILE_NAME, (directory / node.config_file).parent)
        outbound: dict[str, Any] = {"proxy_url": proxy_urls[node.name], "ca_file": ca_file}
        settings = read_node_config(directory, node)["outbound"]
        if hosts := [
            n.host for n in topology.nodes if n.role == "witness" and n.site and n.site == node.site
        ]:
            # The site's own witness is reached directly, so its authority stays trusted.
            with (directory / node.config_file).with_name(settings["ca_file"]).open("a") as file:
                file.write((proxy_directory / CA_FILE_NAME).read_text())
            outbound |= {"ca_file": settings["ca_file"], "direct_hosts": hosts}
        update_node_config(directory, node, outbound=settings | outbound)


def start_proxy(directory: Path, sites: Collection[str], recorder: Recorder) -> RecordingProxy:
    """Listen at the `proxy_url` of each gate of `sites`. Allow the cluster's witnesses and shards.

    The proxy of each gate's third replica buffers responses, and the others pass heartbeats on.
    """
    nodes = load_topology(directory).nodes
    upstreams = {
        urlsplit(n.url).netloc: Upstream(n.name, PEER_ROLES[n.role]) for n in nodes if n.role in PEER_ROLES
    }
    if public_url := load_vendor_record(directory / "vendor").layout.public_url:
        url = urlsplit(public_url)
        prefixes = {f"{url.path}/{node.name}": node for node in upstreams.values()}
        upstreams[url.netloc] = Upstream("balancer", "unknown", prefixes)
    vendor_ca_file = directory / "vendor" / "operator" / "outbound-ca.pem"
    proxy = RecordingProxy(
        recorder, upstreams, vendor_ca_file, directory / PROXY_DIRECTORY_NAME / SERVER_FILE_NAME
    )
    for node in nodes:
        if node.site in sites and node.role == "gate":
            url = urlsplit(read_node_config(directory, node)["outbound"]["proxy_url"])
            proxy.add_listener(node.site, node.name, url.hostname, url.port, node.name.endswith("-2"))
    return proxy
