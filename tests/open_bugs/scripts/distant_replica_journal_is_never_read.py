"""Audits never read the send journal of a healthy replica that is 300 ms away, and state a false upper
bound on what left.

Trigger: the auditor's path to the gate's leader has a round-trip time of 300 ms, as between two
continents, and the other two replicas are near. Nothing fails. With `control`, that time is 20 ms.
Cause: audit/sources/journal_reader.py, `JournalReader._fetch_pages`, gives the last replica
`STRAGGLER_SECONDS` (0.5 s), which must cover the TCP and TLS handshakes and the request.
`reconcile_journals` then sums the other journals as the whole traffic.
"""

import asyncio
import time
from contextlib import suppress

from audits_support import IS_CONTROL, list_checks, release_window, require_exit_code, run_audit, run_scenario
from support import HOST, SHARDS, Proxy, start_cluster

ROUND_TRIP_SECONDS, AUDIT_COUNT, DIMENSION = 0.02 if IS_CONTROL else 0.3, 5, 2000


class DelayingProxy(Proxy):
    """Its relays add `ROUND_TRIP_SECONDS` to the path to `distant_name`, with no limit on the bandwidth."""

    distant_name = None

    async def serve_relay(self, source, port, reader, writer, greeting=b""):
        self.tasks.add(asyncio.current_task())
        delay_seconds = ROUND_TRIP_SECONDS / 2 if self.node_names[port] == self.distant_name else 0

        async def forward_bytes(input_stream, output_stream, queue):
            async def write_queued_bytes():
                while (item := await queue.get())[1]:
                    await asyncio.sleep(item[0] - time.monotonic())
                    output_stream.write(item[1])
                output_stream.close()

            task = asyncio.create_task(write_queued_bytes())
            with suppress(OSError):
                while data := await input_stream.read(1 << 20):
                    queue.put_nowait((time.monotonic() + delay_seconds, data))
            queue.put_nowait((0, b""))
            await task

        with suppress(OSError):
            await asyncio.sleep(2 * delay_seconds)  # The TCP handshake.
            upstream_reader, upstream_writer = await asyncio.open_connection(HOST, port)
            await asyncio.gather(
                forward_bytes(reader, upstream_writer, asyncio.Queue()),
                forward_bytes(upstream_reader, writer, asyncio.Queue()),
            )
        self.tasks.discard(asyncio.current_task())


def check_scenario():
    with start_cluster(dimension=DIMENSION) as cluster:
        cluster.route_gates_through_proxy()
        for _ in range(5):
            release_window(cluster)
        transfers, leader = cluster.proxy.transfers, cluster.find_leader()
        cluster.proxy = DelayingProxy(cluster.proxy.node_names)
        cluster.proxy.distant_name = leader
        cluster.route_client_through_relays("auditor")
        reports = [require_exit_code(run_audit(cluster)) for _ in range(AUDIT_COUNT)]
        unread_count = sum("journal-unavailable" in list_checks(report) for report in reports)
        report, sent_bytes = (
            reports[-1],
            sum(size_bytes for _, _, target, size_bytes in transfers if target in SHARDS),
        )
        print(
            f"the last audit took {report['seconds']} s, and is {report['verdict']} with {[each['detail'] for each in report['warnings']]}"
        )
        print(
            f"journalled_size_bytes {report['journalled_size_bytes']}, payload_size_bytes {report['payload_size_bytes']}, forwarded to the shard {sent_bytes}"
        )
        return (
            unread_count < AUDIT_COUNT,
            "an audit reads every healthy replica's journal",
            f"{unread_count} of {AUDIT_COUNT} audits skipped that of {leader}",
        )


run_scenario(check_scenario)
