"""Each site sends the size of its tensors over one open TCP connection, without TLS. It tests the links."""

import asyncio
import socket
import time
from collections import Counter

import uvloop

from benchmarks.adapter_night.links import BYTES_PER_MBIT
from benchmarks.adapter_night.upload_job import PORT, TIMEOUT_SECONDS, UploadJob, print_round, run_job


def run_client(job: UploadJob, host: str) -> None:
    with socket.create_connection((job.server_host, PORT), TIMEOUT_SECONDS) as connection:
        if job.uses_bbr:
            connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, b"bbr")
        connection.sendall(f"{host}\n".encode())
        for line in connection.makefile():
            time.sleep(max(0, float(line) - time.time()))
            connection.sendall(bytes(job.count_bytes()))


async def run_server(job: UploadJob) -> None:
    clients = asyncio.Queue[tuple[str, asyncio.StreamReader, asyncio.StreamWriter]]()
    bytes_by_second = Counter[int]()

    async def accept_client(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        if host := (await reader.readline()).decode().strip():
            clients.put_nowait((host, reader, writer))
        else:
            writer.close()

    async def receive_upload(
        host: str, reader: asyncio.StreamReader, writer: asyncio.StreamWriter, send_time: float
    ) -> tuple[str, float]:
        writer.write(f"{send_time}\n".encode())
        remaining_bytes = job.count_bytes()
        while remaining_bytes:
            if not (size_bytes := len(await reader.read(remaining_bytes))):
                raise ConnectionError(f"a client closed its connection with {remaining_bytes} bytes unsent")
            bytes_by_second[int(time.time() - send_time)] += size_bytes
            remaining_bytes -= size_bytes
        return host, time.time() - send_time

    await asyncio.start_server(accept_client, "0.0.0.0", PORT, backlog=2 * job.site_count, limit=2**20)
    streams = [await asyncio.wait_for(clients.get(), TIMEOUT_SECONDS) for _ in range(job.site_count)]
    for round_index in range(job.round_count):
        bytes_by_second.clear()
        send_time = job.choose_send_time(round_index)
        async with asyncio.timeout(TIMEOUT_SECONDS):
            seconds = await asyncio.gather(*(receive_upload(*client, send_time) for client in streams))
        rates_mbit = [bytes_by_second[second] / BYTES_PER_MBIT for second in range(max(bytes_by_second) + 1)]
        print_round(dict(seconds), rates_mbit=rates_mbit)


if __name__ == "__main__":
    run_job(lambda job: uvloop.run(run_server(job)), run_client)
