from pathlib import Path

import pytest

from egressgate.errors import InputError
from egressgate.tlog.keys import KeyType, generate_signing_key
from egressgate.transport.config import ReplicaConfig, load_config, load_signing_keys, write_config


@pytest.fixture
def config(organisation, runtime_directory):
    return organisation.create_group(runtime_directory)[0]


def test_moved_directory_keeps_relative_paths_and_the_absolute_runtime_directory(config, tmp_path):
    write_config(tmp_path / "site/gates/gate.toml", config)
    assert load_config(tmp_path / "site/gates/gate.toml", ReplicaConfig) == config
    (tmp_path / "site").rename(tmp_path / "moved")
    moved = load_config(tmp_path / "moved/gates/gate.toml", ReplicaConfig)
    assert moved.tls.key_file.is_file()
    assert moved.data_directory == tmp_path / "moved/data/gate-0"
    assert moved.runtime_directory == config.runtime_directory


def test_byte_order_mark_and_crlf_are_accepted(config, tmp_path):
    path = tmp_path / "gate.toml"
    write_config(path, config)
    path.write_bytes(b"\xef\xbb\xbf" + path.read_bytes().replace(b"\n", b"\r\n"))
    assert load_config(path, ReplicaConfig) == config


@pytest.mark.parametrize(
    ("old", "new", "cause"),
    [
        ("key_file", "keyfile", "keyfile"),
        ("member_id = 0", "member_id = 3", "member_id must be between 0 and 2"),
        ("member_id = 0", "member_id = ", "line"),
        ("member_id = 0", "", "missing required field `member_id`"),
        ('"gate-2"', '"gate-1"', "distinct"),
        ("peer_addresses = [", 'peer_addresses = ["a:1",', "3 or 5"),
        ('\nlisten = "127.0.0.1:', '\nlisten = "', "HOST:PORT"),
        ('ca_file = "', "ca_file = 1 #", "path string"),
        ('ca_file = "', r'ca_file = "\u0000', "NUL character.*ca_file"),
        ("[outbound]", '[outbound]\nproxy_url = "proxy:3128"', "proxy_url"),
        ('runtime_directory = "', 'runtime_directory = "site/data/gate-0/run" #', "outside data_directory"),
    ],
)
def test_invalid_file_names_its_cause(config, tmp_path, old, new, cause):
    path = tmp_path / "gate.toml"
    write_config(path, config)
    path.write_text(path.read_text().replace(old, new))
    with pytest.raises(InputError, match=rf"gate\.toml.*{cause}"):
        load_config(path, ReplicaConfig)


def test_missing_file_is_an_input_error(tmp_path):
    with pytest.raises(InputError, match="No such file"):
        load_config(tmp_path / "absent.toml", ReplicaConfig)


def test_signing_keys_load_in_name_order_and_errors_omit_their_contents(tmp_path: Path):
    with pytest.raises(InputError, match=r"no \*\.key file"):
        load_signing_keys(tmp_path)
    for name in ("b", "c", "a"):
        (tmp_path / f"{name}.key").write_text(generate_signing_key(name, KeyType.ED25519).encode() + "\n")
    assert [key.verifier.name for key in load_signing_keys(tmp_path)] == ["a", "b", "c"]
    (tmp_path / "d.key").write_text("PRIVATE+KEY+secret")
    with pytest.raises(InputError, match=r"d\.key does not contain a signing key$"):
        load_signing_keys(tmp_path)
