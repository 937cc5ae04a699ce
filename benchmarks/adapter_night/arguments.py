"""The options that the runs on one machine and on separate machines share."""

import argparse
from pathlib import Path

from benchmarks.adapter_night.inputs import MODELS, AdapterSite, list_adapter_sites
from benchmarks.adapter_night.links import ETHERNET_MTU, VENDOR_RATE_MBIT


def add_fleet_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--sites", type=int, default=340)
    parser.add_argument("--contracts", type=int, default=2000, help="of the largest site")
    parser.add_argument("--model", choices=MODELS, default="qwen")
    parser.add_argument(
        "--rank", type=int, default=8, help="each has 135,168 values, or 2,621,440 with llama"
    )
    parser.add_argument("--dtype", choices=("float32", "float16", "bfloat16"), default="float32")
    parser.add_argument("--format", choices=("parts", "parquet", "arrow", "summed"), default="parts")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--vendor-mbit", type=int, default=VENDOR_RATE_MBIT, help="the vendor's link")
    parser.add_argument(
        "--mtu", type=int, default=ETHERNET_MTU, help="9000 needs less CPU time for each byte"
    )
    parser.add_argument(
        "--port-offset", type=int, default=0, help="such as 100, for a second fleet on the same machines"
    )
    parser.add_argument("--shards", type=int, default=1)
    parser.add_argument("--witnesses", type=int, default=6, help="in three zones")
    parser.add_argument("--witness-groups", type=int, default=1)
    parser.add_argument("--epsilon", help="default: the product's; 1e6 tightens the check of released values")
    parser.add_argument("--no-phases", action="store_true", help="for a commit without the probed functions")


def add_night_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument(
        "--read-lead-seconds", type=int, choices=(10, 30, 45, 60, 120), default=60, help="of `releaser serve`"
    )
    parser.add_argument("--close-connections", action="store_true", help="to the vendor, before each night")
    parser.add_argument("--no-auditors", action="store_true")
    parser.set_defaults(releaser_processes=None)


def list_fleet(directory: Path, input_directory: Path, arguments: argparse.Namespace) -> list[AdapterSite]:
    return list_adapter_sites(
        directory,
        input_directory,
        site_count=arguments.sites,
        max_contract_count=arguments.contracts,
        model=arguments.model,
        rank=arguments.rank,
        dtype=arguments.dtype,
        seed=arguments.seed,
        input_format=arguments.format,
    )
