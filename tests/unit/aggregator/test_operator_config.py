"""`operator.toml`, as the vendor may edit it."""

from pathlib import Path

import pytest

from egressgate.aggregator.config import OperatorConfig
from egressgate.errors import InputError
from egressgate.transport.config import load_config

CONFIG_TOML = """model_log_urls = ["https://127.0.0.1:1"]
registry_directory = "registry"
vendor_key = "vendor"
vendor_key_file = "vendor.key"
tls = { ca_file = "ca.pem", certificate_file = "certificate.pem", key_file = "key.pem" }
model_log = { origin = "vendor.example/model-log", owner_key = "owner" }
shards = [
    { shard = "shard-0", key = "first", urls = ["https://127.0.0.1:2", "https://127.0.0.1:3"] },
    { shard = "shard-1", key = "second", urls = ["https://127.0.0.1:4"] },
]
"""


def test_two_shards_cannot_share_a_url(tmp_path: Path) -> None:
    (config_file := tmp_path / "operator.toml").write_text(CONFIG_TOML)
    assert len(load_config(config_file, OperatorConfig).shards) == 2
    config_file.write_text(CONFIG_TOML.replace(":4", ":3/"))
    with pytest.raises(InputError, match="shard-0 and shard-1 both have the URL"):
        load_config(config_file, OperatorConfig)
