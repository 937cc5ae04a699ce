"""A node that is moved as destroyed, although its old machine returns."""

import shutil

import pytest

from egressgate.admin.moves import move_node
from egressgate.transport.config import load_signing_key
from tests.integration.test_deployment_changes import allocate_addresses


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a move keeps the witness's signing key")
def test_witness_that_is_moved_as_destroyed_shares_no_key_with_its_old_copy(cluster, tmp_path):
    cluster.kill_nodes("witness-0")
    key_file = cluster.directory / "vendor/witness-0/keys/witness.key"
    old_key_file = shutil.copyfile(key_file, tmp_path / "witness.key")
    move_node(cluster.operator_config, "witness-0", allocate_addresses(1)[0], None, allows_direct_sites=True)
    assert load_signing_key(key_file).verifier != load_signing_key(old_key_file).verifier
