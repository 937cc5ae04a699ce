"""Name lookups that a slow or dead name server delays only once."""

import _thread
import asyncio
import collections
import contextlib
import hashlib
import itertools
import os
import socket
from collections.abc import Sequence
from typing import Any

from egressgate.transport.timing import CONNECTION_ATTEMPT_DELAY_SECONDS, MAX_CALL_SECONDS

SocketAddress = tuple[socket.AddressFamily, tuple[Any, ...]]
_Lookup = asyncio.Future[list[SocketAddress] | OSError]


class Resolver:
    """Runs at most one lookup of each host at a time, which no caller's timeout cancels."""

    def __init__(self) -> None:
        self._salt = os.urandom(16)
        self._lookups: dict[tuple[str, int], _Lookup] = {}
        self._last_addresses: dict[tuple[str, int], list[SocketAddress]] = {}
        self._failed_addresses: dict[tuple[str, int], list[SocketAddress]] = {}  # The latest failure last.
        self._failure_times: dict[SocketAddress, float] = {}

    async def resolve_host(
        self,
        host: str,
        port: int,
        wait_seconds: float = CONNECTION_ATTEMPT_DELAY_SECONDS,
        *,
        rotation: int | None = None,
    ) -> list[SocketAddress]:
        """Return the addresses of `host`, or its last ones if the lookup fails or exceeds `wait_seconds`.

        With a `rotation`, the order is this resolver's own, because the system sorts them alike for a whole
        fleet (RFC 6724). Consecutive values start at different addresses.
        """
        with contextlib.suppress(OSError):
            return look_up_host(host, port, socket.AI_NUMERICHOST)
        key = host, port
        lookup = self._lookups.get(key) or self._start_lookup(key)
        is_known = key in self._last_addresses
        await asyncio.wait([lookup], timeout=wait_seconds if is_known else None)
        if key not in self._last_addresses:
            raise OSError(f"the name lookup (DNS) of {host} failed: {lookup.result()}")
        addresses, failed_addresses = self._last_addresses[key], self._failed_addresses.get(key, [])
        if rotation is not None:
            addresses = self._rotate_addresses(addresses, rotation)
        return [each for each in addresses if each not in failed_addresses] + [
            each for each in failed_addresses if each in addresses
        ]

    def demote_address(
        self, host: str, port: int, address: SocketAddress, *, has_failed: bool = False
    ) -> None:
        """Make `address` the last of `host` in later results. Without `has_failed`, it is only a suspect."""
        key = host, port
        addresses, failures = self._last_addresses.get(key, []), self._failed_addresses.get(key, [])
        earlier_failures = [each for each in failures if each != address and each in addresses]
        self._failed_addresses[key] = [*earlier_failures, address]
        if has_failed:
            self._failure_times[address] = asyncio.get_running_loop().time()

    def sort_by_use(
        self, addresses: list[SocketAddress], used_addresses: Sequence[SocketAddress | None]
    ) -> list[SocketAddress]:
        """Return the least used of `addresses` first. Those that have just failed stay last."""
        min_time = asyncio.get_running_loop().time() - MAX_CALL_SECONDS
        self._failure_times = {key: time for key, time in self._failure_times.items() if time > min_time}
        return sorted(
            addresses,
            key=lambda address: (self._failure_times.get(address, min_time), used_addresses.count(address)),
        )

    def _rotate_addresses(self, addresses: list[SocketAddress], rotation: int) -> list[SocketAddress]:
        """Each position keeps its family."""
        queues = collections.defaultdict[int, collections.deque[SocketAddress]](collections.deque)
        for address in sorted(
            addresses, key=lambda each: hashlib.sha256(self._salt + repr(each).encode()).digest()
        ):
            queues[address[0]].append(address)
        for queue in queues.values():
            queue.rotate(rotation)
        return [queues[family].popleft() for family, _ in addresses]

    def _start_lookup(self, key: tuple[str, int]) -> _Lookup:
        loop = asyncio.get_running_loop()
        lookup = self._lookups[key] = loop.create_future()

        def finish_lookup(result: list[SocketAddress] | OSError) -> None:
            if not isinstance(result, OSError):
                self._last_addresses[key] = result
            self._lookups.pop(key).set_result(result)

        def run_lookup() -> None:
            result: list[SocketAddress] | OSError
            try:
                result = look_up_host(*key)
            except OSError as error:
                result = error
            with contextlib.suppress(RuntimeError):  # The loop has been closed meanwhile.
                loop.call_soon_threadsafe(finish_lookup, result)

        # The event loop's own lookups run two at a time, and delay the exit of the process.
        # `Thread.start` would block the loop, and so a leader's heartbeats, until the thread gets a CPU.
        _thread.start_new_thread(run_lookup, ())
        return lookup


class PinnedResolver(Resolver):
    """Resolves every host to `address`."""

    def __init__(self, address: SocketAddress) -> None:
        super().__init__()
        self._address = address

    async def resolve_host(
        self, host: str, port: int, wait_seconds: float = 0, *, rotation: int | None = None
    ) -> list[SocketAddress]:
        return [self._address]


def look_up_host(host: str, port: int, flags: int = 0) -> list[SocketAddress]:
    """Return the addresses in the resolver's order, with their families interleaved (RFC 8305, section 4)."""
    try:
        results = socket.getaddrinfo(host, port, type=socket.SOCK_STREAM, flags=flags)
    except UnicodeError as error:
        raise OSError(f"invalid host name: {error}") from None
    by_family: dict[int, list[SocketAddress]] = {}
    for family, _, _, _, address in results:
        by_family.setdefault(family, []).append((family, address))
    return [each for row in itertools.zip_longest(*by_family.values()) for each in row if each is not None]
