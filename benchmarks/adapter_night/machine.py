"""One machine's share of the fleet and of the vendor, which may be all of both."""

import json
import socket
import subprocess
from collections.abc import Sequence
from dataclasses import dataclass

from benchmarks.adapter_night import links
from benchmarks.adapter_night.inputs import AdapterSite
from egressgate.cluster.control import Cluster


@dataclass(frozen=True)
class Machine:
    """If it has `sites`, its user must be in the namespace of their router."""

    cluster: Cluster  # Its `nodes` are this machine's.
    fleet: Sequence[AdapterSite]
    sites: Sequence[AdapterSite]
    link_pids: Sequence[int]
    interface: str | None = None  # Of a vendor's machine that has no sites.

    def read_uploaded_bytes(self) -> list[int]:
        """Return what each of `sites` has sent, or as one item, what `interface` has received."""
        if self.interface:
            return [links.read_received_bytes()[self.interface]]
        return links.read_sent_bytes([site.link for site in self.sites])


def find_interface(other_host: str) -> str:
    command = ["ip", "-json", "route", "get", socket.gethostbyname(other_host)]
    return json.loads(subprocess.check_output(command))[0]["dev"]
