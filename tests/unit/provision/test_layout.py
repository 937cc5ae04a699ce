"""Where `vendor init` puts the vendor's nodes."""

from pathlib import Path

from egressgate.cli.main import run_command
from egressgate.provision.vendor import load_vendor_record


def initialize_vendor(directory: Path, model_log_port: int) -> int:
    return run_command(
        [
            *("vendor", "init", "--dir", str(directory), "--name", "vendor.example", "--processes", "2"),
            *("--witnesses", "w0:7400,w1:7400,w2:7400,w3:7400", "--shard", "a0:7400,a1:7400,a2:7400"),
            *("--model-log", ",".join(f"a{index}:{model_log_port}" for index in range(3))),
        ]
    )


def test_each_process_of_a_machine_belongs_to_another_group(tmp_path: Path) -> None:
    assert initialize_vendor(tmp_path / "vendor", 7406) == 0
    layout = load_vendor_record(tmp_path / "vendor").layout
    assert [[address.url for address in group] for group in layout.shards] == [
        [f"https://a{index}:{port}" for index in range(3)] for port in (7400, 7403)
    ]
    assert [group[3].url for group in layout.witness_groups] == ["https://w3:7400", "https://w3:7403"]


def test_processes_that_overlap_another_node_are_refused(tmp_path: Path) -> None:
    assert initialize_vendor(tmp_path / "vendor", 7403) == 2
    assert not (tmp_path / "vendor").exists()
