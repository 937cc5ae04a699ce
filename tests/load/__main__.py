"""Records a cluster under load, for `python -m tests.history` to check. The steps, in order:

  prepare  once, on a cluster provisioned with `LOAD_PLAN`, before it is copied to other machines and started.
           In a period's first 34 days it needs 34 spare runs, for the earlier days of scheduled sites.
           With --files, the plan is `FILE_PLAN`, whose releases and model versions have payload files
  proxy    for each part, from before the cluster starts until after `finish`
  faults   on each machine of the cluster, and again after its power loss: starts its nodes and injects faults
  run      for each part, while faults are injected; part 0 also merges, and recovers the model log
  merge    once, after the faults are healed: merges, and recomputes every version
  finish   for each part: waits for delivery, audits, reads the final logs, and packs the part's history

Site i belongs to part i mod N, whose proxy listens on the part's entry in --proxy-hosts.
`site_kinds.py` assigns each site its workload. More than six sites need two shards and two witness groups.
`faults` needs nftables. On a machine that forwards a moved node's address, terminate it after `finish`.
Its first start is not recorded as a fault, so every node must be ready before --start-time.
"""

import argparse
import asyncio
import contextlib
import resource
import signal
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from egressgate.cluster.topology import load_topology
from tests.history.events import VENDOR
from tests.history.log_reader import record_final_state
from tests.history.recorder import Recorder, pack_histories
from tests.load.administration import Administrator, prepare_key_rotations
from tests.load.clients import Merger, open_site_clients, record_failure
from tests.load.node_faults import inject_faults
from tests.load.proxy_setup import configure_proxies, start_proxy
from tests.load.site_kinds import get_site_kind
from tests.load.site_load import SiteLoad, run_until
from tests.load.workload import mark_payload_files

MERGE_INTERVAL_SECONDS = 30
MERGE_TIMEOUT_SECONDS = 20
READER_THREAD_COUNT = 8


def list_sites(directory: Path, part_index: int, part_count: int) -> list[str]:
    return sorted({node.site for node in load_topology(directory).nodes if node.site})[part_index::part_count]


def prepare_cluster(directory: Path, proxy_hosts: list[str], first_port: int) -> None:
    hosts = {
        site: host
        for index, host in enumerate(proxy_hosts)
        for site in list_sites(directory, index, len(proxy_hosts))
    }
    gates = [node for node in load_topology(directory).nodes if node.site and node.role == "gate"]
    configure_proxies(
        directory, {n.name: f"http://{hosts[n.site]}:{first_port + i}" for i, n in enumerate(gates)}
    )
    prepare_key_rotations(directory, sorted(hosts))


async def run_load(options: argparse.Namespace, sites: list[str], recorder: Recorder) -> None:
    await asyncio.sleep(options.start_time - time.time())
    start_time = options.start_time or time.time()
    site_results = asyncio.gather(
        *(
            SiteLoad(options.dir, site, recorder, start_time, options.duration, options.timeout).run_load()
            for site in sites
        )
    )
    if options.part == 0:
        operator, proposer = (Administrator(options.dir, VENDOR, recorder, options.timeout) for _ in range(2))
        moved_sites = [site for site in list_sites(options.dir, 0, 1) if get_site_kind(site) == "moved-site"]
        await run_until(
            start_time + options.duration,
            Merger(options.dir, recorder).merge_forever(MERGE_INTERVAL_SECONDS, MERGE_TIMEOUT_SECONDS),
            operator.maintain_model_log(),
            proposer.propose_moves(moved_sites),
        )
    await site_results


def finish_versions(options: argparse.Namespace, recorder: Recorder) -> None:
    result = asyncio.run(Merger(options.dir, recorder).merge("final", options.timeout, is_quorum_up=True))
    if result is None:
        sys.exit("the final merge did not finish")
    operator = Administrator(options.dir, VENDOR, recorder, options.timeout)
    asyncio.run(operator.verify_versions(result.version))


def finish_sites(options: argparse.Namespace, sites: list[str], recorder: Recorder) -> None:
    async def audit_site(site: str) -> None:
        async with open_site_clients(options.dir, site, recorder) as clients:
            await clients.run_audit(options.timeout, is_quorum_up=True)

    def finish_site(site: str) -> None:
        with record_failure(recorder, site):
            record_final_state(recorder, options.dir / "sites" / site / "auditor.toml", options.timeout)
            asyncio.run(audit_site(site))

    with ThreadPoolExecutor(READER_THREAD_COUNT) as pool:
        list(pool.map(finish_site, sites))


def run_step(options: argparse.Namespace) -> None:
    if options.step == "prepare":
        prepare_cluster(options.dir, options.proxy_hosts, options.proxy_port)
        if options.files:
            mark_payload_files(options.dir)
        return
    if options.step == "faults":
        with Recorder((options.output or options.dir) / f"faults-{time.time_ns()}.jsonl") as recorder:
            inject_faults(
                options.dir, options.host, recorder, options.start_time, options.duration, options.fault_count
            )
        return
    sites = list_sites(options.dir, options.part, options.parts)
    work_directory = options.dir / "history" / f"part-{options.part}"
    work_directory.mkdir(parents=True, exist_ok=True)
    with Recorder(work_directory / f"{options.step}-{time.time_ns()}.jsonl") as recorder:
        if options.step == "proxy":
            signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGINT, signal.SIGTERM])
            with contextlib.closing(start_proxy(options.dir, sites, recorder)):
                signal.sigwait([signal.SIGINT, signal.SIGTERM])
        elif options.step == "run":
            asyncio.run(run_load(options, sites, recorder))
        elif options.step == "merge":
            finish_versions(options, recorder)
        else:
            finish_sites(options, sites, recorder)
            output_path = (options.output or work_directory.parent) / f"part-{options.part}.jsonl.xz"
            pack_histories(sorted(work_directory.glob("*.jsonl")), output_path)
            print(output_path)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("step", choices=["prepare", "proxy", "faults", "run", "merge", "finish"])
    parser.add_argument("--dir", type=Path, required=True, help="the cluster directory")
    parser.add_argument("--files", action="store_true", help="of `prepare`")
    parser.add_argument("--part", type=int, default=0)
    parser.add_argument("--parts", type=int, default=1, metavar="N")
    parser.add_argument("--proxy-hosts", nargs="+", default=["127.0.0.1"], help="one for each part")
    parser.add_argument("--proxy-port", type=int, default=9000, help="the first of one port for each gate")
    parser.add_argument("--duration", type=float, default=300, help="of `run` or `faults`, in seconds")
    parser.add_argument("--start-time", type=float, default=0, help="of `run` or `faults`, in POSIX seconds")
    parser.add_argument("--host", help="the machine of `faults`")
    parser.add_argument("--fault-count", type=int, default=200, help="on all machines together")
    parser.add_argument("--timeout", type=float, default=120, help="of a merge or a final read, in seconds")
    parser.add_argument("--output", type=Path, help="the directory for the history of `finish` or `faults`")
    _, max_open_files = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (max_open_files, max_open_files))
    run_step(parser.parse_args())
