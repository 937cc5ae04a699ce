"""A reader that keeps the auditor's key and the roster chain that were current when it was created."""

import asyncio
import random

from egressgate.aggregator.config import OperatorConfig
from egressgate.api.model_log import READ_LINEAGE, LineageRequest
from egressgate.api.shard import READ_MIRROR, MirrorReadRequest
from egressgate.owner.client import Owner
from egressgate.transport.config import load_config, load_signing_key
from egressgate.transport.rpc import Call
from egressgate.transport.signed import Credentials
from tests.simulation.admin.cluster import Cluster
from tests.simulation.runtime.host import World

_TIMEOUT_SECONDS = 2.0


class StaleReader:
    def __init__(self, cluster: Cluster) -> None:
        self._vendor = load_config(cluster.vendor_directory / "operator.toml", OperatorConfig)
        self._key = load_signing_key(cluster.site_directory / "auditor/auditor.key")
        self._notes = Owner(cluster.site_directory / "owner.toml").archive.read_chain().notes

    async def send_requests(self, world: World) -> None:
        """Ask every replica of the model log and of the shards. The oracle judges their replies."""
        vendor, http, requests = self._vendor, world.create_client("stale-reader"), []
        lineage = READ_LINEAGE, LineageRequest(roster_notes=self._notes, start=0, end=1)
        mirror = READ_MIRROR, MirrorReadRequest(roster_notes=self._notes, generation=0, start=0)
        targets = [(vendor.model_log_urls, vendor.model_log.origin, lineage)]
        targets += [(shard.urls, shard.shard, mirror) for shard in vendor.shards]
        for urls, audience, (endpoint, message) in targets:
            # No reply is verified, so any key serves as the reply key.
            credentials = Credentials(self._key, audience, self._key.verifier, random.SystemRandom())
            request = Call(endpoint, message, credentials).request
            requests += [http.send_request(url, request, _TIMEOUT_SECONDS) for url in urls]
        await asyncio.gather(*requests, return_exceptions=True)
