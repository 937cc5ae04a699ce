"""One real shard group and one real witness under scripted sites, whose requests are signed in advance.

Each case reports the CPU time for one request, on the event loop and in the whole node, the duration of
a burst in which every site sends one request, and the latency of one request on an idle server.
All requests go to one replica of the shard, whereas sites spread theirs over the three.

    python -m benchmarks.vendor_burst
"""

import argparse
import asyncio
import contextlib
import datetime
import random
import statistics
import tempfile
import time
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from pathlib import Path

import msgspec
import uvloop

from benchmarks.fleet_measurements import read_cpu_seconds
from benchmarks.workload import build_plan_toml
from egressgate.api import shard, witness
from egressgate.cluster.control import Cluster, NodeStatus
from egressgate.cluster.local import ClusterOptions, start_cluster
from egressgate.ledger.commands import Receipt
from egressgate.ledger.roster import Mirror
from egressgate.ledger.statement import parse_statement
from egressgate.shard.config import ShardConfig
from egressgate.tlog.keys import SigningKey, VerifierKey
from egressgate.tlog.merkle import build_consistency_proof
from egressgate.tlog.note import Note, parse_note, parse_signature_lines, verify_signatures
from egressgate.tlog.witness_protocol import AddCheckpoint
from egressgate.transport.config import load_config, load_signing_key
from egressgate.transport.http_client import create_outbound_client
from egressgate.transport.interfaces import HttpClient, Request, Response
from egressgate.transport.rpc import MSGPACK_CONTENT_TYPE, Endpoint, call_endpoint
from egressgate.transport.signed import Credentials, sign_request, verify_reply
from egressgate.witness.config import WitnessConfig
from tests.support.site_log import START_DATE, SiteLogBuilder
from tests.unit.aggregator.vendor import change_enrolment

TIMEOUT_SECONDS = 60
IDLE_REQUEST_COUNT = 40
IDLE_GAP_SECONDS = 0.01


@dataclass(frozen=True, slots=True)
class Exchange:
    request: Request
    verify_response: Callable[[Response], None]


class ScriptedSite:
    def __init__(self, slot: int, vendor_key: SigningKey, mirror: Mirror, shard_key: VerifierKey) -> None:
        self.log = change_enrolment(SiteLogBuilder(f"site-{slot:04}", slot), vendor_key, mirror=mirror)
        self.log.enable_releases(plan_toml=build_plan_toml())
        self._credentials = Credentials(
            self.log.replica_keys[0], mirror.shard, shard_key, random.Random(slot)
        )
        self._delivered_size = self._cosigned_size = 0
        self._window = START_DATE

    def append_releases(self, release_count: int) -> None:
        for query in list(self.log.ledger.get_schedule().charges)[:release_count]:
            self.log.append_leaf(self.log.build_release(query, self._window))
        self._window -= datetime.timedelta(days=1)

    def build_delivery(self, release_count: int) -> Exchange:
        self.append_releases(release_count)
        log, start = self.log, self._delivered_size
        self._delivered_size = log.ledger.size
        delivery = shard.Delivery(
            roster_notes=log.ledger.roster_notes,
            generation=0,
            start=start,
            leaves=log.leaves[start:],
            checkpoint=log.sign_checkpoint([log.time_seconds] * 2, [log.time_seconds] * 3),
        )
        return self._build_shard_call(shard.DELIVER, delivery)

    def build_head_read(self) -> Exchange:
        message = shard.MirrorRequest(roster_notes=self.log.ledger.roster_notes, generation=0)
        return self._build_shard_call(shard.READ_MIRROR_HEAD, message)

    def build_submission(self, witness_key: VerifierKey) -> Exchange:
        self.append_releases(1)
        log, old_size = self.log, self._cosigned_size
        self._cosigned_size = log.ledger.size
        note = log.sign_checkpoint([log.time_seconds] * 2, [])
        proof = build_consistency_proof(old_size, log.ledger.size, log.tree.read_subtree)

        def verify_response(response: Response) -> None:
            cosigned = Note(parse_note(note).text, parse_signature_lines(response.body))
            if not verify_signatures(cosigned, [witness_key]):
                raise RuntimeError(f"the witness did not cosign: {response}")

        body = AddCheckpoint(old_size, proof, note).encode()
        return Exchange(Request("POST", witness.ADD_CHECKPOINT_PATH, body), verify_response)

    def build_report_read(self, witness_key: VerifierKey) -> Exchange:
        credentials = Credentials(self.log.auditor_key, witness_key.name, witness_key, random.Random())
        query = witness.LogQuery(origin=self.log.ledger.chain.roster.origin)
        return _build_call(witness.REPORT_LOG, query, credentials, lambda report: bool(report.checkpoint))

    def _build_shard_call(self, endpoint: Endpoint, message: shard.MirrorRequest) -> Exchange:
        size, root = self._delivered_size, self.log.tree.compute_root(self._delivered_size).hex()

        def is_expected(head: shard.MirrorHead) -> bool:
            receipt = parse_statement(head.receipt, Receipt).verify_signer(
                self._credentials.reply_key.encode()
            )
            return (head.size, receipt.size, receipt.root) == (size, size, root)

        return _build_call(endpoint, message, self._credentials, is_expected)


def _build_call(
    endpoint: Endpoint, message: msgspec.Struct, credentials: Credentials, is_expected: Callable[..., bool]
) -> Exchange:
    body, headers = msgspec.msgpack.encode(message), {"content-type": MSGPACK_CONTENT_TYPE}
    request, digest = sign_request(Request("POST", endpoint.path, body, headers), credentials)

    def verify_response(response: Response) -> None:
        verify_reply(response, digest, credentials)
        if response.status != 200 or not is_expected(
            msgspec.msgpack.decode(response.body, type=endpoint.reply_type)
        ):
            raise RuntimeError(f"unexpected reply to {endpoint.path}: {response}")

    return Exchange(request, verify_response)


def read_times_seconds(nodes: Sequence[NodeStatus]) -> list[float]:
    """Return the CPU time of the first node's event loop, of that whole node, and of another."""
    pid = nodes[0].pid
    loop_seconds = int(Path(f"/proc/{pid}/schedstat").read_text().split()[0]) / 1e9
    groups = ([pid], [node.pid for node in nodes[1:2]])
    return [loop_seconds, *(sum(read_cpu_seconds(group).values()) for group in groups)]


async def measure_burst(
    http: HttpClient, nodes: Sequence[NodeStatus], exchanges: Sequence[Exchange]
) -> list[float]:
    """Return the three times of `read_times_seconds` and the elapsed time, in us for one request."""
    before = [*read_times_seconds(nodes), time.perf_counter()]
    responses = await asyncio.gather(
        *(http.send_request(nodes[0].url, each.request, TIMEOUT_SECONDS) for each in exchanges)
    )
    end_seconds = time.perf_counter()
    for exchange, response in zip(exchanges, responses, strict=True):
        exchange.verify_response(response)
    await asyncio.sleep(IDLE_GAP_SECONDS)
    after = [*read_times_seconds(nodes), end_seconds]
    return [1e6 * (end - start) / len(exchanges) for start, end in zip(before, after, strict=True)]


async def measure_case(
    name: str,
    http: HttpClient,
    nodes: Sequence[NodeStatus],
    sites: Sequence[ScriptedSite],
    build_exchange: Callable[[ScriptedSite], Exchange],
    burst_count: int,
) -> None:
    # The first burst opens the connections and delivers each log's first entries, and is not reported.
    bursts = [
        await measure_burst(http, nodes, [build_exchange(site) for site in sites])
        for _ in range(1 + burst_count)
    ]
    idle_exchanges = [build_exchange(site) for site in sites[:IDLE_REQUEST_COUNT]]
    idle_results = [await measure_burst(http, nodes, [exchange]) for exchange in idle_exchanges]
    columns = [*zip(*bursts[1:], strict=True), [result[-1] for result in idle_results]]
    cells = [f"{statistics.median(column):.0f} ({min(column):.0f})" for column in columns]
    print(f"{name:20}" + "".join(f"{cell:>14}" for cell in cells), flush=True)


async def measure_cases(cluster: Cluster, arguments: argparse.Namespace) -> None:
    nodes = await asyncio.to_thread(cluster.get_status)
    shard_nodes = [node for node in nodes if node.role == "aggregator"]
    witness_node = next(node for node in nodes if node.role == "witness")
    shard_config = load_config(shard_nodes[0].config_file, ShardConfig)
    shard_key = load_signing_key(shard_config.key_file).verifier
    witness_config = load_config(witness_node.config_file, WitnessConfig)
    witness_key = load_signing_key(witness_config.key_file).verifier
    vendor_key = load_signing_key(cluster.directory / "vendor/enrolment/vendor.key")
    mirror = Mirror(shard_config.shard, shard_key.encode(), tuple(node.url for node in shard_nodes))
    sites = [ScriptedSite(slot, vendor_key, mirror, shard_key) for slot in range(arguments.sites)]
    # The witness comes first: on its first request for a log, it would adopt the shard's checkpoint.
    cases = {
        "add-checkpoint": ([witness_node], lambda site: site.build_submission(witness_key)),
        "report": ([witness_node], lambda site: site.build_report_read(witness_key)),
        "deliver-40": (shard_nodes, lambda site: site.build_delivery(40)),
        "deliver-1": (shard_nodes, lambda site: site.build_delivery(1)),
        "mirror-head": (shard_nodes, lambda site: site.build_head_read()),
    }
    print("Microseconds for one request: median (minimum)")
    print(" " * 20 + "".join(f"{title:>14}" for title in ("loop", "node", "other replica", "burst", "idle")))
    async with create_outbound_client(witness_config.outbound) as http:
        for site in sites:
            message = witness.AddRoster(roster_notes=site.log.ledger.roster_notes)
            await call_endpoint(http, witness_node.url, witness.ADD_ROSTER, message, TIMEOUT_SECONDS)
        for name, (case_nodes, build_exchange) in cases.items():
            if arguments.server in (None, case_nodes[0].role):
                await measure_case(name, http, case_nodes, sites, build_exchange, arguments.bursts)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--sites", type=int, default=340)
    parser.add_argument("--bursts", type=int, default=5, choices=range(1, 10), help="for each case")
    parser.add_argument("--server", choices=("aggregator", "witness"), help="default: both")
    arguments = parser.parse_args()
    with contextlib.ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="vendor-burst-")))
        cluster = start_cluster(directory, ClusterOptions(site_count=1))
        stack.callback(cluster.stop_nodes)
        uvloop.run(measure_cases(cluster, arguments))


if __name__ == "__main__":
    main()
