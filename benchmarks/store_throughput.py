"""Distributed MinIO under `obstore`: its throughput, its CPU time, and the durability of confirmed objects.

serve    on each of --store-hosts: starts MinIO, with its drives beside --dir
put      on each client machine: writes objects for --seconds, and lists the confirmed ones in --dir
get      on each client machine: reads the listed objects, and counts those that are missing or wrong
observe  on a store machine, beside `put` or `get`: the cores that MinIO and the whole machine use

Give all machines the same --start-time, and each client machine its own --prefix. It edits /etc/hosts, so
use disposable machines.
"""

import argparse
import asyncio
import json
import random
import time
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from multiprocessing import get_context
from pathlib import Path

from obstore.exceptions import BaseError

from benchmarks.adapter_night import services
from benchmarks.adapter_night.machine import read_machine_usage
from benchmarks.adapter_night.store_upload import open_bucket
from benchmarks.fleet_measurements import compute_percentile, read_cpu_seconds


async def run_requests(arguments: argparse.Namespace, process_index: int) -> list[tuple[float, str]]:
    """Return each request's duration and outcome."""
    bucket, results = open_bucket(arguments.timeout_seconds), []
    data = random.Random(process_index).randbytes(round(arguments.size_mib * 2**20))
    key_file = arguments.dir / f"{arguments.prefix}-{process_index}.keys"
    keys = key_file.read_text().split() if arguments.step == "get" else []

    async def put_object() -> str:
        key = f"{arguments.prefix}/{process_index}/{random.getrandbits(64):x}"
        await bucket.put_async(key, data, use_multipart=False)
        keys.append(key)
        return "ok"

    async def get_object() -> str:
        return "ok" if await (await bucket.get_async(keys.pop())).bytes_async() == data else "wrong"

    async def repeat_request() -> None:
        is_put = arguments.step == "put"
        while time.time() < arguments.start_time + arguments.seconds if is_put else keys:
            start_time = time.time()
            try:
                outcome = await (put_object() if is_put else get_object())
            except (BaseError, FileNotFoundError) as error:
                outcome = type(error).__name__
                await asyncio.sleep(0.1 * is_put)
            results.append((time.time() - start_time, outcome))

    await asyncio.sleep(arguments.start_time - time.time())
    await asyncio.gather(*(repeat_request() for _ in range(arguments.concurrency)))
    if arguments.step == "put":
        key_file.write_text("\n".join(keys))
    return results


def run_process(arguments: argparse.Namespace, process_index: int) -> tuple[float, list[tuple[float, str]]]:
    results = asyncio.run(run_requests(arguments, process_index))
    return time.time(), results


def run_clients(arguments: argparse.Namespace) -> dict[str, object]:
    with ProcessPoolExecutor(arguments.processes, get_context("fork")) as pool:
        end_times, parts = zip(
            *pool.map(partial(run_process, arguments), range(arguments.processes)), strict=True
        )
    seconds, outcomes = zip(*(result for part in parts for result in part), strict=True)
    size_mb = outcomes.count("ok") * arguments.size_mib * 2**20 / 1e6
    return {
        "mb_per_second": round(size_mb / (max(end_times) - arguments.start_time)),
        **{f"p{rank}": round(compute_percentile(seconds, rank / 100), 2) for rank in (50, 99, 100)},
        **Counter(outcomes),
    }


def observe_store(arguments: argparse.Namespace) -> dict[str, object]:
    time.sleep(max(0, arguments.start_time - time.time()))
    pids = services.find_services(arguments.dir)
    cpu_seconds, usage = sum(read_cpu_seconds(pids).values()), read_machine_usage()
    time.sleep(arguments.seconds)
    shares = {
        name.removesuffix("_seconds"): round((value - usage[name]) / arguments.seconds, 2)
        for name, value in read_machine_usage().items()
        if name != "time"
    }
    core_count = (sum(read_cpu_seconds(pids).values()) - cpu_seconds) / arguments.seconds
    return {"minio_cores": round(core_count, 2), **shares}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("step", choices=("serve", "put", "get", "observe"))
    parser.add_argument("--dir", type=lambda text: Path(text).resolve(), required=True)
    parser.add_argument("--store-hosts", nargs="+", required=True)
    parser.add_argument("--drives", type=int, default=1, help="on each machine")
    parser.add_argument("--parity", type=int, default=1, help="of each set's drives")
    parser.add_argument("--set-size", type=int, default=4, help="the drives that hold one object")
    parser.add_argument("--prefix", default="objects")
    parser.add_argument("--size-mib", type=float, default=8)
    parser.add_argument("--processes", type=int, default=4)
    parser.add_argument("--concurrency", type=int, default=4, help="of each process")
    parser.add_argument("--seconds", type=float, default=5)
    parser.add_argument("--timeout-seconds", type=float, default=30, help="of one request")
    parser.add_argument("--start-time", type=float, default=time.time() + 1, help="in POSIX seconds")
    arguments = parser.parse_args()
    arguments.dir.mkdir(parents=True, exist_ok=True)
    services.add_host_name(services.STORE_HOST, arguments.store_hosts)
    if arguments.step == "serve":
        store = services.Store(
            arguments.store_hosts,
            arguments.dir.parent,
            arguments.set_size,
            arguments.parity,
            arguments.drives,
        )
        services.start_store(arguments.dir, store)
    else:
        print(json.dumps((observe_store if arguments.step == "observe" else run_clients)(arguments)))


if __name__ == "__main__":
    main()
