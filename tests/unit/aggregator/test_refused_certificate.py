"""Operator commands with a certificate that every service refuses, in virtual time."""

import asyncio

import pytest

from egressgate.aggregator.inventory import fetch_inventory
from egressgate.errors import UnavailableError
from tests.unit.aggregator.vendor import TIMEOUT_SECONDS, SimulatedVendor, simulate_vendor


@simulate_vendor()
async def test_refused_inventory_does_not_wait_for_the_timeout(vendor: SimulatedVendor) -> None:
    async with asyncio.timeout(1):
        with pytest.raises(UnavailableError, match="no majority of shard-0"):
            await fetch_inventory(vendor.create_session("auditor"), vendor.mirrors[0], TIMEOUT_SECONDS)
