"""Each site sends its tensors through Flower's fastest form: resident clients on gRPC streams, with TLS.

The tensors are serialised before the send time. The server keeps them in memory, and checks them afterwards.
"""

import copy
import hashlib
import time
from pathlib import Path
from typing import Any

import numpy as np
from flwr.client import Client, start_client
from flwr.common import Code, FitIns, FitRes, Parameters, Status, ndarrays_to_parameters
from flwr.server import Server, ServerConfig, SimpleClientManager, start_server
from flwr.server.client_proxy import ClientProxy
from flwr.server.strategy import FedAvg

from benchmarks.adapter_night.upload_job import PORT, TIMEOUT_SECONDS, UploadJob, print_round, run_job


def hash_parameters(parameters: Parameters) -> bytes:
    return hashlib.sha256(b"".join(parameters.tensors)).digest()


class UploadClient(Client):
    def __init__(self, job: UploadJob, host: str) -> None:
        generator = np.random.default_rng()
        tensors = [generator.normal(0, 20, shape).astype(job.dtype) for shape in job.shapes]
        parameters = ndarrays_to_parameters(tensors)
        metrics = {"sha256": hash_parameters(parameters), "host": host}
        self.result = FitRes(Status(Code.OK, ""), parameters, 1, metrics)

    def fit(self, ins: FitIns) -> FitRes:
        result = copy.deepcopy(self.result)  # Flower empties the parameters that it has sent.
        time.sleep(max(0, ins.config["send_time"] - time.time()))
        return result


class TimedProxy:
    def __init__(self, proxy: ClientProxy) -> None:
        self.proxy = proxy

    def fit(self, *arguments: Any, **options: Any) -> FitRes:
        result = self.proxy.fit(*arguments, **options)
        self.arrival_time = time.time()
        return result


class TimedUpload(FedAvg):
    def __init__(self, job: UploadJob) -> None:
        super().__init__(
            min_fit_clients=job.site_count,
            min_available_clients=job.site_count,
            fraction_evaluate=0,
            initial_parameters=ndarrays_to_parameters([]),
        )
        self.send_times = map(job.choose_send_time, range(job.round_count))  # Evaluated at each round.

    def configure_fit(self, *arguments: Any, **options: Any) -> Any:
        instructions = super().configure_fit(*arguments, **options)  # Blocks until every client connects.
        self.send_time, self.initial_cpu_seconds = next(self.send_times), time.process_time()
        instruction = FitIns(ndarrays_to_parameters([]), {"send_time": self.send_time})
        return [(TimedProxy(proxy), instruction) for proxy, _ in instructions]

    def aggregate_fit(self, server_round: int, results: list, failures: list) -> tuple[None, dict[str, Any]]:
        cpu_seconds = time.process_time() - self.initial_cpu_seconds
        if failures or any(hash_parameters(each.parameters) != each.metrics["sha256"] for _, each in results):
            raise RuntimeError(f"round {server_round} has wrong tensors or failures: {failures}")
        seconds = {result.metrics["host"]: proxy.arrival_time - self.send_time for proxy, result in results}
        print_round(seconds, server_cpu=round(cpu_seconds, 1))
        return None, {}


def run_server(job: UploadJob) -> None:
    server = Server(client_manager=SimpleClientManager(), strategy=TimedUpload(job))
    server.set_max_workers(job.site_count)  # By default, at most 32 sites would send at once.
    certificate = Path(job.certificate_file).read_bytes()
    start_server(
        server_address=f"0.0.0.0:{PORT}",
        server=server,
        config=ServerConfig(num_rounds=job.round_count, round_timeout=TIMEOUT_SECONDS),
        certificates=(certificate, certificate, Path(job.key_file).read_bytes()),
    )


def run_client(job: UploadJob, host: str) -> None:
    start_client(
        server_address=f"{job.server_host}:{PORT}",
        client=UploadClient(job, host),
        root_certificates=Path(job.certificate_file).read_bytes(),
    )


if __name__ == "__main__":
    run_job(run_server, run_client)
