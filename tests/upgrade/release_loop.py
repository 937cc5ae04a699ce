"""Releases one query after another through the Python API of 0.6.0, and prints each result as JSON.

Its arguments are `releaser.toml`, the outcome file, the newest window and the number of queries.
"""

import asyncio
import datetime
import itertools
import json
import sys
import time

from egressgate.releaser import ReleaseClient

WINDOW_COUNT = 20
INTERVAL_SECONDS = 0.4


async def release_queries(config_file: str, outcome_file: str, newest_window: str, query_count: str) -> None:
    async with ReleaseClient.from_config_file(config_file) as client:
        for age_days, index in itertools.product(range(WINDOW_COUNT), range(int(query_count))):
            window = datetime.date.fromisoformat(newest_window) - datetime.timedelta(days=age_days)
            start_seconds = time.monotonic()
            (release,) = (await client.release(outcome_file, window, query_names=[f"q{index}"])).releases
            result = {"window": str(window), "query": release.query, "status": release.status}
            details = {"index": release.index, "seconds": time.monotonic() - start_seconds}
            print(json.dumps(result | details), flush=True)
            await asyncio.sleep(INTERVAL_SECONDS)


if __name__ == "__main__":
    asyncio.run(release_queries(*sys.argv[1:]))
