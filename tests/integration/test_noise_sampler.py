"""`noise_sampler` in a gate's `node.toml` selects the sampler."""

import datetime
import json
import statistics
from pathlib import Path
from unittest import mock

import pytest

from benchmarks.fleet_night import start_cluster_with_sampler
from egressgate.cluster.control import Cluster
from egressgate.cluster.local import ClusterOptions, provision_local_cluster
from egressgate.errors import InputError
from egressgate.gate import service
from egressgate.gate.config import GateConfig
from egressgate.privacy.noise import SAMPLERS
from egressgate.privacy.plan import Plan, Query
from egressgate.releaser.client import release_outcomes
from egressgate.transport.config import load_config

DIMENSION = 4096


def test_setting_selects_the_sampler_and_defaults_to_opendp(tmp_path: Path) -> None:
    provision_local_cluster(tmp_path, ClusterOptions(site_count=1))
    path = (
        tmp_path / next(node for node in Cluster(tmp_path).topology.nodes if node.role == "gate").config_file
    )
    default_text = path.read_text()
    assert "noise_sampler" not in default_text  # Version 0.1.0 rejects the key.
    for line, name in (
        ("", "auto"),
        ('noise_sampler = "opendp"\n', "opendp"),
        ('noise_sampler = "native"\n', "native"),
    ):
        path.write_text(line + default_text)
        with mock.patch.object(service, "GateService") as create_gate:
            service.create_service(load_config(path, GateConfig), mock.Mock(), mock.Mock())
        assert SAMPLERS[name] in create_gate.call_args.args
    path.write_text('noise_sampler = "numpy"\n' + default_text)
    with pytest.raises(InputError, match="noise_sampler"):
        load_config(path, GateConfig)


def test_native_gate_adds_noise_of_the_logged_sigma_to_a_wide_release(tmp_path: Path) -> None:
    query = Query(name="update", kind="vector_sum", column="update", dimension=DIMENSION, clip_norm=1.0)
    options = ClusterOptions(site_count=1, plan=Plan(privacy_unit="contract_id", queries=(query,)))
    outcomes, directory = tmp_path / "a.jsonl", tmp_path / "cluster"
    outcomes.write_text(json.dumps({"contract_id": "a", "update": [0] * DIMENSION}) + "\n")
    directory.mkdir()
    try:
        start_cluster_with_sampler(directory, options, "native")
        window = datetime.datetime.now(datetime.UTC).date()
        (release,) = release_outcomes(directory / "sites/site-0000/releaser.toml", outcomes, window).releases
    finally:
        Cluster(directory).stop_nodes()
    assert release.status == "delivered"
    assert statistics.pstdev(release.values, 0) == pytest.approx(
        release.sigma, rel=0.08
    )  # 7 standard errors.
