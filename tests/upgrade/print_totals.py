"""Prints one line of exact totals for each input. The arguments are `releaser.toml` and the inputs."""

import asyncio
import sys

from egressgate.privacy.plan import decode_plan
from egressgate.releaser import ReleaseClient, compute_totals


async def print_totals(config_file: str, *paths: str) -> None:
    async with ReleaseClient.from_config_file(config_file) as client:
        plan = decode_plan(await client.fetch_plan())
    for path in paths:
        payloads = compute_totals(plan, path, ["tasks", "update"], 1).payloads
        print({name: bytes(payload).hex() for name, payload in payloads.items()})


if __name__ == "__main__":
    asyncio.run(print_totals(*sys.argv[1:]))
