"""A site's egress proxy for benchmarks. It can close or forget its tunnels, and simulate a distant vendor."""

import asyncio
import contextlib
from collections.abc import Collection
from dataclasses import dataclass

from egressgate.transport.config import parse_address

INITIAL_WINDOW_BYTES = 10 * 1448  # RFC 6928, with packets of 1,500 bytes.


@dataclass(eq=False)
class _Tunnel:
    task: asyncio.Task[None]
    is_forgotten: bool = False


class EgressProxy:
    """Serves CONNECT, only to `allowed_addresses`.

    With `round_trip_seconds`, a connection takes one round trip to open, and each direction has half of that
    delay. Its window starts at TCP's initial one after each pause, and doubles with each round trip.
    """

    def __init__(self, allowed_addresses: Collection[str], round_trip_seconds: float) -> None:
        self.uploaded_bytes = self.connection_count = 0
        self._allowed_addresses = allowed_addresses
        self._round_trip_seconds = round_trip_seconds
        self._tunnels: set[_Tunnel] = set()

    async def close_tunnels(self) -> None:
        for tunnel in self._tunnels:
            tunnel.task.cancel()

    async def forget_tunnels(self) -> None:
        """Discard all further bytes of the open tunnels, as a firewall does that has lost its state."""
        for tunnel in self._tunnels:
            tunnel.is_forgotten = True

    async def serve_tunnel(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        with contextlib.ExitStack() as stack, contextlib.suppress(OSError, EOFError, asyncio.CancelledError):
            stack.callback(writer.close)
            self._tunnels.add(tunnel := _Tunnel(asyncio.current_task()))
            stack.callback(self._tunnels.discard, tunnel)
            address = (await reader.readuntil(b"\r\n\r\n")).split()[1].decode()
            if address not in self._allowed_addresses:
                return
            self.connection_count += 1
            await asyncio.sleep(self._round_trip_seconds)
            upstream_reader, upstream_writer = await asyncio.open_connection(*parse_address(address))
            stack.callback(upstream_writer.close)
            writer.write(b"HTTP/1.1 200 OK\r\n\r\n")
            await asyncio.gather(
                self._forward_bytes(tunnel, reader, upstream_writer, is_upload=True),
                self._forward_bytes(tunnel, upstream_reader, writer, is_upload=False),
            )

    async def _forward_bytes(
        self, tunnel: _Tunnel, reader: asyncio.StreamReader, writer: asyncio.StreamWriter, *, is_upload: bool
    ) -> None:
        loop, round_trip_seconds = asyncio.get_running_loop(), self._round_trip_seconds
        arrival_time = burst_start_time = 0.0
        burst_bytes = 0
        while data := await reader.read(2**20):
            if tunnel.is_forgotten:
                continue
            self.uploaded_bytes += is_upload * len(data)
            if loop.time() > arrival_time:
                burst_start_time, burst_bytes = loop.time(), 0
            burst_bytes += len(data)
            window_index = ((burst_bytes - 1) // INITIAL_WINDOW_BYTES + 1).bit_length() - 1
            send_time = max(loop.time(), burst_start_time + window_index * round_trip_seconds)
            # Timers with equal times may fire in any order.
            arrival_time = max(arrival_time + 1e-6, send_time + round_trip_seconds / 2)
            loop.call_at(arrival_time, lambda data=data: writer.is_closing() or writer.write(data))
        loop.call_at(arrival_time + 1e-6, writer.close)
