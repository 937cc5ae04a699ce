"""Flower's deprecated server and resident clients, without TLS. Usage: ADDRESS [SITE_INDEX]."""

import sys
import time
from typing import Any

from flwr.client import NumPyClient, start_client
from flwr.common import NDArrays, ndarrays_to_parameters, parameters_to_ndarrays
from flwr.server import ServerConfig, start_server
from flwr.server.strategy import FedAvg

from .job import ROUND_TIMEOUT_SECONDS, compute_site_update, load_job, record_round


class SiteClient(NumPyClient):
    def __init__(self, site_index: int) -> None:
        self.site_index = site_index

    def fit(self, parameters: NDArrays, config: dict[str, Any]) -> tuple[NDArrays, int, dict[str, Any]]:
        return [compute_site_update(self.site_index)], 1, {}


class TimedSum(FedAvg):
    """Sums the updates. It returns no parameters, so no round sends a model to the sites."""

    def configure_fit(self, *arguments: Any, **options: Any) -> Any:
        instructions = super().configure_fit(*arguments, **options)  # Blocks until every client connects.
        self.start_time = time.monotonic()
        return instructions

    def aggregate_fit(self, server_round: int, results: list, failures: list) -> tuple[None, dict[str, Any]]:
        if failures:
            raise RuntimeError(f"round {server_round} has failures: {failures}")
        aggregate = sum(parameters_to_ndarrays(result.parameters)[0] for _, result in results)
        record_round(time.monotonic() - self.start_time, aggregate)
        return None, {}


def run_server(address: str) -> None:
    job = load_job()
    site_count = len(job["outcome_files"])
    strategy = TimedSum(
        min_fit_clients=site_count,
        min_available_clients=site_count,
        fraction_evaluate=0,
        initial_parameters=ndarrays_to_parameters([]),
    )
    config = ServerConfig(num_rounds=job["round_count"], round_timeout=ROUND_TIMEOUT_SECONDS)
    start_server(server_address=address, config=config, strategy=strategy)


if __name__ == "__main__":
    if len(sys.argv) == 2:
        run_server(sys.argv[1])
    else:
        client = SiteClient(int(sys.argv[2])).to_client()
        start_client(server_address=sys.argv[1], client=client, insecure=True)
