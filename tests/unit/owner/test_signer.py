"""Selection of the owner's key in `key_directory`."""

import pytest

from egressgate.errors import InputError
from egressgate.owner.signer import Signer, create_key_file


def test_invalid_key_file_is_an_error_only_if_no_other_file_has_the_key(tmp_path):
    signer, owner_key = Signer(tmp_path, tmp_path), create_key_file(tmp_path / "owner-0.key", "acme/owner")
    (tmp_path / "client.key").write_text("another program's key")
    assert signer.find_key(owner_key).verifier.encode() == owner_key
    (tmp_path / "owner-0.key").write_text("damaged")
    with pytest.raises(InputError, match=r"owner-0\.key does not contain a signing key"):
        signer.find_key(owner_key)


def test_key_file_is_not_used_beside_an_invalid_token_reference(tmp_path):
    owner_key = create_key_file(tmp_path / "owner-0.key", "acme/owner")
    (tmp_path / "owner.pkcs11").write_text("damaged")
    with pytest.raises(InputError, match=r"owner\.pkcs11"):
        Signer(tmp_path, tmp_path).find_key(owner_key)


def test_key_is_offline_beside_the_key_file_of_another_program(tmp_path, caplog):
    owner_key = create_key_file(tmp_path / "offline" / "owner.key", "acme/owner")
    (tmp_path / "client.key").write_text("another program's key")
    assert Signer(tmp_path, tmp_path).find_key(owner_key) is None
    assert "client.key does not contain a signing key" in caplog.text
