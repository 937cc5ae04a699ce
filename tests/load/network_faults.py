"""Packet filters on this machine, which need nftables, and bursts of connections to its nodes."""

import asyncio
import contextlib
import ssl
import subprocess
import sys
import uuid
from collections.abc import Collection, Iterator, Sequence
from pathlib import Path
from urllib.parse import urlsplit

TABLE_NAME = "inet egressgate_load"
TCP_ESTABLISHED = "01"
BURST_PROCESS_COUNT = 2
BURST_CONNECTION_COUNT = 400


def _run_nft(*commands: str) -> None:
    subprocess.run(["nft", "--file", "-"], input="\n".join([*commands, ""]), text=True, check=True)


def reset_filters() -> None:
    _run_nft(f"add table {TABLE_NAME}", f"flush table {TABLE_NAME}")


@contextlib.contextmanager
def filter_packets(rules: Sequence[str]) -> Iterator[None]:
    """Apply `rules` to incoming packets. A drop on output would return an error to the sender."""
    chain = f"{TABLE_NAME} fault_{uuid.uuid4().hex}"
    _run_nft(
        f"add chain {chain} {{ type filter hook input priority 0; }}",
        *(f"add rule {chain} {rule}" for rule in rules),
    )
    try:
        yield
    finally:
        _run_nft(f"flush chain {chain}", f"delete chain {chain}")


def build_forgetting_rules(local_ports: Collection[int], remote_ports: Collection[int]) -> list[str]:
    """Return rules that drop the packets of the established connections, and admit new connections."""
    port_pairs = set()
    for line in Path("/proc/net/tcp").read_text().splitlines()[1:]:
        _, local_address, remote_address, state, *_ = line.split()
        local_port, remote_port = (int(each[-4:], 16) for each in (local_address, remote_address))
        if state == TCP_ESTABLISHED and (local_port in local_ports or remote_port in remote_ports):
            port_pairs.add(f"{remote_port} . {local_port}")
    return [f"tcp sport . tcp dport {{ {', '.join(port_pairs)} }} drop"] if port_pairs else []


@contextlib.contextmanager
def overload_server(url: str, ca_file: Path) -> Iterator[None]:
    """Repeat the probe of `site doctor`, an empty `GET /` on a new connection, from many clients at once."""
    with contextlib.ExitStack() as stack:
        for _ in range(BURST_PROCESS_COUNT):
            process = stack.enter_context(subprocess.Popen([sys.executable, __file__, url, ca_file]))
            stack.callback(process.kill)
        yield


async def _send_probes(url: str, ca_file: str) -> None:
    address, context = urlsplit(url), ssl.create_default_context(cafile=ca_file)

    async def repeat_probe() -> None:
        while True:
            try:
                reader, writer = await asyncio.open_connection(address.hostname, address.port, ssl=context)
                with contextlib.closing(writer):
                    writer.write(f"GET / HTTP/1.1\r\nHost: {address.netloc}\r\n\r\n".encode())
                    await reader.readuntil(b"\r\n\r\n")
            except (OSError, EOFError):
                await asyncio.sleep(0.1)

    await asyncio.gather(*(repeat_probe() for _ in range(BURST_CONNECTION_COUNT)))


if __name__ == "__main__":
    asyncio.run(_send_probes(*sys.argv[1:]))
