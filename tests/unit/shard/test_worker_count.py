"""The default number of ingest workers."""

import os
from pathlib import Path

import pytest

from egressgate.shard import worker_count
from egressgate.shard.config import ShardConfig
from egressgate.transport.config import TlsConfig, write_config

SEPARATE_HOSTS = ("a.example", "b.example", "c.example")


def write_replica(directory: Path, shard_index: int, hosts: tuple[str, ...]) -> tuple[ShardConfig, Path]:
    addresses = [f"{host}:{1000 + 10 * shard_index + index}" for index, host in enumerate(hosts)]
    config = ShardConfig(
        name="a",
        listen="0.0.0.0:1",
        data_directory=directory / "data",
        runtime_directory=directory / "run",
        tls=TlsConfig(ca_file=directory, certificate_file=directory, key_file=directory),
        member_id=0,
        peer_listen="0.0.0.0:2",
        peer_addresses=addresses,
        peer_names=["a", "b", "c"],
        shard=f"shard-{shard_index}",
        key_file=directory,
        vendor_key="",
    )
    (path := directory / f"shard-{shard_index}-0" / "node.toml").parent.mkdir()
    write_config(path, config)
    return config, path


@pytest.mark.parametrize(
    ("core_count", "quota", "hosts", "shard_count", "expected_count"),
    [
        (8, "max 100000", SEPARATE_HOSTS, 1, 4),
        (8, "max 100000", SEPARATE_HOSTS, 2, 2),
        (8, "max 100000", SEPARATE_HOSTS, 8, 1),
        (1, "max 100000", SEPARATE_HOSTS, 1, 1),
        (128, "max 100000", SEPARATE_HOSTS, 1, 8),
        (128, "400000 100000", SEPARATE_HOSTS, 1, 2),
        (128, "25000 100000", SEPARATE_HOSTS, 1, 1),
        (24, "max 100000", ("a.example",) * 3, 1, 4),
        (24, "max 100000", ("127.0.0.1", "127.0.0.2", "localhost"), 1, 2),
    ],
)
def test_replicas_on_one_host_share_its_cores(
    core_count, quota, hosts, shard_count, expected_count, tmp_path, monkeypatch
):
    (quota_file := tmp_path / "cpu.max").write_text(quota)
    monkeypatch.setattr(worker_count, "_CPU_QUOTA_FILE", quota_file)
    monkeypatch.setattr(os, "sched_getaffinity", lambda _: range(core_count))
    (tmp_path / "witness-0").mkdir()
    (tmp_path / "witness-0/node.toml").write_text('name = "witness-0"')
    replicas = [write_replica(tmp_path, index, hosts) for index in range(shard_count)]
    assert worker_count.choose_worker_count(*replicas[0]) == expected_count
