"""The URL at which an auditor asks a witness of the model log."""

import pytest

from egressgate.audit.sources.model_reader import get_model_witness_url
from egressgate.ledger.chain import TrustAnchor
from egressgate.ledger.roster import Witness
from egressgate.tlog.keys import KeyType
from tests.support.site_log import VENDOR_KEY, derive_key

PUBLIC_URL = "https://gate.vendor.example"
ROSTER_URL = "https://witness.example:7400"


@pytest.mark.parametrize(
    ("key_name", "is_standard", "expected_url"),
    [
        ("vendor.example/witness-12", False, f"{PUBLIC_URL}/witness-12"),
        ("vendor.example/witness-12", True, ROSTER_URL),
        ("vendor.example/external", False, ROSTER_URL),
        ("other.example/witness-12", False, ROSTER_URL),
    ],
)
def test_only_vendor_nodes_use_the_public_url(key_name: str, is_standard: bool, expected_url: str) -> None:
    anchor = TrustAnchor("vendor.example/model-log/0", VENDOR_KEY.verifier.encode())
    key = derive_key(key_name, KeyType.COSIGNATURE).verifier.encode()
    witness = Witness(key, ROSTER_URL, "operator", is_standard=is_standard)
    assert get_model_witness_url(anchor, [f"{PUBLIC_URL}/model-log-0"], witness) == expected_url
