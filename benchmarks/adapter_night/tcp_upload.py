"""Each site sends the size of its tensors over one open TCP connection, without TLS. It tests the links."""

import asyncio
import math
import socket
import time
from collections import Counter

import numpy as np
import uvloop

from benchmarks.adapter_night.links import BYTES_PER_MBIT
from benchmarks.adapter_night.upload_job import PORT, TIMEOUT_SECONDS, UploadJob, print_round, run_job


def count_upload_bytes(job: UploadJob) -> int:
    return sum(map(math.prod, job.shapes)) * np.dtype(job.dtype).itemsize


def run_client(job: UploadJob) -> None:
    with socket.create_connection((job.server_host, PORT), TIMEOUT_SECONDS) as connection:
        if job.uses_bbr:
            connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, b"bbr")
        connection.sendall(b"\n")
        for line in connection.makefile():
            time.sleep(max(0, float(line) - time.time()))
            connection.sendall(bytes(count_upload_bytes(job)))


async def run_server(job: UploadJob) -> None:
    clients = asyncio.Queue[tuple[asyncio.StreamReader, asyncio.StreamWriter]]()
    bytes_by_decisecond = Counter[int]()

    async def accept_client(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        if await reader.readline():
            clients.put_nowait((reader, writer))
        else:
            writer.close()

    async def receive_upload(
        reader: asyncio.StreamReader, writer: asyncio.StreamWriter, send_time: float
    ) -> float:
        writer.write(f"{send_time}\n".encode())
        remaining_bytes = count_upload_bytes(job)
        while remaining_bytes:
            if not (size_bytes := len(await reader.read(remaining_bytes))):
                raise ConnectionError(f"a client closed its connection with {remaining_bytes} bytes unsent")
            bytes_by_decisecond[int(10 * time.time())] += size_bytes
            remaining_bytes -= size_bytes
        return time.time() - send_time

    await asyncio.start_server(accept_client, "0.0.0.0", PORT, backlog=2 * job.site_count, limit=2**20)
    streams = [await asyncio.wait_for(clients.get(), TIMEOUT_SECONDS) for _ in range(job.site_count)]
    for round_index in range(job.round_count):
        bytes_by_decisecond.clear()
        send_time = job.choose_send_time(round_index)
        async with asyncio.timeout(TIMEOUT_SECONDS):
            seconds = await asyncio.gather(*(receive_upload(*pair, send_time) for pair in streams))
        peak_bytes = max(
            sum(bytes_by_decisecond[start + offset] for offset in range(10)) for start in bytes_by_decisecond
        )
        print_round(seconds, peak_mbit=round(peak_bytes / BYTES_PER_MBIT))


if __name__ == "__main__":
    run_job(lambda job: uvloop.run(run_server(job)), run_client)
