"""The weekly job after a night on separate machines: the vendor's merge, and the pull of every site."""

import hashlib
import json
import math
import resource
import subprocess
import sys
import time
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray
from safetensors import deserialize
from safetensors.numpy import save_file

from benchmarks.adapter_night.inputs import AdapterSite, build_shapes, draw_fleet_direction
from benchmarks.adapter_night.links import use_host
from benchmarks.adapter_night.machine import Machine
from benchmarks.scripted_adapters import build_adapter_plan_toml
from egressgate.aggregator import fetch_model, run_operation

FAILED_PULL_SECONDS = 9999  # So that a failure counts in the percentiles.
_MIN_STEP_Z_SCORE = 8


class Pull(NamedTuple):
    seconds: float
    size_bytes: int
    sha256: str


def _run_command(*arguments: object) -> dict[str, object]:
    command = [Path(sys.executable).with_name("egressgate"), *map(str, arguments), "--json"]
    return json.loads(subprocess.check_output(command))


def initialize_model(directory: Path, site: AdapterSite) -> None:
    """The weights are random, so that they cannot be compressed, and small, so that bfloat16 keeps a step."""
    plan_file, model_file = directory / "plan.toml", directory / "base.safetensors"
    plan_file.write_bytes(build_adapter_plan_toml(site.rank, site.model))
    generator, shapes = np.random.default_rng(site.seed), build_shapes(site.rank, site.model)
    scale = sum(map(math.prod, shapes.values())) ** -0.5
    save_file(
        {name: scale * generator.standard_normal(shape, np.float32) for name, shape in shapes.items()},
        model_file,
    )
    options = ("--plan", plan_file, "--model", model_file, "--dtype", "bfloat16", "--label", "base")
    _run_command("model", "init", *options, "--config", directory / "vendor" / "operator.toml")


def read_weights(directory: Path) -> NDArray[np.float32]:
    """Return the adapter of the newest version, which has bfloat16 values."""
    model = run_operation(directory / "vendor" / "operator.toml", fetch_model)
    data = max((tensor["data"] for _, tensor in deserialize(model)), key=len)
    return (np.frombuffer(data, "<u2").astype(np.uint32) << 16).view(np.float32)


def check_step(site: AdapterSite, step: NDArray[np.float32]) -> dict[str, float]:
    """Raise ValueError unless `step` follows the fleet's direction by more than noise can."""
    direction, norm = draw_fleet_direction(site, len(step)), float(np.linalg.norm(step))
    cosine = float(step @ direction / np.linalg.norm(direction)) / norm if norm else 0
    if (z_score := cosine * len(step) ** 0.5) < _MIN_STEP_Z_SCORE:
        raise ValueError(
            f"the step has the norm {norm:.3g}, and along the fleet's direction a z-score of {z_score:.1f}, "
            f"below {_MIN_STEP_Z_SCORE}; one night's signal needs --epsilon 1e6"
        )
    return {"step_norm": round(norm, 4), "step_cosine": round(cosine, 3)}


def measure_merge(machine: Machine, label: str) -> dict[str, object]:
    """Merge every night since the last merge. The shares of the machine's time are means of its cores."""
    config_file, usage = machine.cluster.directory / "vendor" / "operator.toml", machine.read_usage()
    cpu_seconds = sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2])
    result = _run_command("model", "merge", "--label", label, "--config", config_file)
    growth = {name: value - usage[name] for name, value in machine.read_usage().items()}
    return {
        "seconds": round(growth["time"], 1),
        "received_gb": round(growth["uploaded_bytes"] / 1e9, 2),
        "cpu_seconds": round(sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2]) - cpu_seconds, 1),
        "busy": round(growth["busy_seconds"] / growth["time"], 2),
        "steal": round(growth["steal_seconds"] / growth["time"], 2),
        "result": {name: value for name, value in result.items() if isinstance(value, int | str)},
    }


def _pull_model(start_time: float, site: AdapterSite) -> tuple[float, Path]:
    path = site.directory / "model.safetensors"
    with use_host(site.link.host):
        time.sleep(max(0, start_time - time.time()))
        try:
            _run_command("model", "pull", "--output", path, "--config", site.directory / "auditor.toml")
        except subprocess.CalledProcessError as error:
            print(f"{site.directory.name}: {error.output.decode()}", file=sys.stderr)
            return FAILED_PULL_SECONDS, path
    return time.time() - start_time, path


def pull_models(sites: Sequence[AdapterSite], start_time: float) -> dict[str, Pull]:
    """Run `model pull` at each of `sites`, and return the results by the site's host."""
    with ThreadPoolExecutor(len(sites)) as executor:
        results = list(executor.map(partial(_pull_model, start_time), sites))
    pulls = {}
    for site, (seconds, path) in zip(sites, results, strict=True):
        model = b"" if seconds == FAILED_PULL_SECONDS else path.read_bytes()
        pulls[site.link.host] = Pull(seconds, len(model), hashlib.sha256(model).hexdigest())
        path.unlink(missing_ok=True)
    return pulls
