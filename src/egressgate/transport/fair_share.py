"""Limits the fraction of a server's time that one client can take."""

import asyncio
from collections.abc import Hashable

from egressgate.transport.error_body import OverloadedError

# A client earns one second of credit per second. Both prices are several times the server's real cost.
REQUEST_COST_SECONDS = 0.002
BYTES_PER_SECOND = 16 << 20
MAX_CREDIT_SECONDS = 0.5
MAX_DELAY_SECONDS = 1.0
# The refusal of a body up to this size is delayed too, so that a connection cannot repeat it at once.
SMALL_BODY_BYTES = 65536


class FairShare:
    """A token bucket for each client. A client without debt never waits, whatever its request's size.

    Callers bound the set of clients, by naming only those that they have authorised.
    """

    def __init__(self) -> None:
        self._repayment_times: dict[Hashable, float] = {}  # The loop time at which each debt reaches zero.

    def get_debt_seconds(self, client: Hashable) -> float:
        return max(0.0, self._repayment_times.get(client, 0.0) - asyncio.get_running_loop().time())

    def charge_client(self, client: Hashable, size_bytes: int, request_count: int = 0) -> None:
        earliest_time = asyncio.get_running_loop().time() - MAX_CREDIT_SECONDS
        start_time = max(self._repayment_times.get(client, earliest_time), earliest_time)
        cost_seconds = request_count * REQUEST_COST_SECONDS + size_bytes / BYTES_PER_SECOND
        self._repayment_times[client] = start_time + cost_seconds

    async def wait_for_turn(self, client: Hashable, size_bytes: int = 0) -> None:
        """Charge one request, and wait out the client's earlier debt. Refuse if that exceeds the maximum."""
        debt_seconds = self.get_debt_seconds(client)
        if debt_seconds > MAX_DELAY_SECONDS:
            if size_bytes <= SMALL_BODY_BYTES:
                await asyncio.sleep(MAX_DELAY_SECONDS)
            raise OverloadedError(
                "the client has exceeded its share of the server", self.get_debt_seconds(client)
            )
        self.charge_client(client, size_bytes, request_count=1)
        if debt_seconds > 0:
            await asyncio.sleep(debt_seconds)
