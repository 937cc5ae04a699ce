"""A URL in place of a local path is refused. It would become a directory whose name has its credentials."""

from pathlib import Path

import pytest

from egressgate.cli.main import run_command
from egressgate.errors import InputError
from egressgate.transport.config import NodeConfig, load_config

URLS = ["s3://key:SECRET@bucket/data", "s3:/key:SECRET@bucket", " abfs://a@b/c?sig=SECRET", "file:///SECRET"]
NODE_TOML = """name = "a"
listen = "127.0.0.1:1"
data_directory = "data"
runtime_directory = "run"
tls = {ca_file = "ca.pem", certificate_file = "certificate.pem", key_file = "key.pem"}
"""


@pytest.mark.parametrize("url", URLS)
@pytest.mark.parametrize(
    ("value", "key"), [("data", "data_directory"), ("run", "runtime_directory"), ("ca.pem", "tls.ca_file")]
)
def test_url_in_a_configuration_file_is_refused(tmp_path: Path, value: str, key: str, url: str) -> None:
    (path := tmp_path / "node.toml").write_text(NODE_TOML.replace(f'"{value}"', f'"{url}"'))
    with pytest.raises(InputError, match=f"local path, not a URL.*{key}") as raised:
        load_config(path, NodeConfig)
    assert "SECRET" not in str(raised.value)


def test_local_path_may_have_a_colon(tmp_path: Path) -> None:
    (path := tmp_path / "node.toml").write_text(NODE_TOML.replace('"data"', '"./s3:/02:00"'))
    assert load_config(path, NodeConfig).data_directory == tmp_path / "s3:/02:00"


@pytest.mark.parametrize("url", URLS)
@pytest.mark.parametrize(
    "arguments",
    [
        ["cluster", "status", "--dir"],
        ["model", "pull", "--config", "a.toml", "--output"],
        ["budget", "--config"],
        ["plan", "tensors"],
    ],
)
def test_url_in_a_path_argument_is_refused(
    tmp_path: Path,
    monkeypatch: pytest.MonkeyPatch,
    capsys: pytest.CaptureFixture[str],
    arguments: list[str],
    url: str,
) -> None:
    monkeypatch.chdir(tmp_path)
    assert run_command([*arguments, url]) == 2
    message = capsys.readouterr().err
    assert "local path, not a URL" in message and "SECRET" not in message
    assert not list(tmp_path.iterdir())
