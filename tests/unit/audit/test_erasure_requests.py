"""Journalled requests that carry an erasure to a former shard."""

from pathlib import Path

import msgspec
import pytest
from msgspec.structs import replace

from egressgate.api.erasure import ADD_ERASURE, ADD_ERASURE_PROOF, ErasureNotice
from egressgate.ledger.commands import Erase
from tests.support.audit_site import SHARD_URL, list_checks
from tests.unit.audit.test_erasure import ErasingSite


@pytest.mark.parametrize("kind", ["proof", "notice of 0.5.0", "other hashes", "unwitnessed checkpoint"])
def test_only_the_proof_that_the_log_determines_is_justified(tmp_path: Path, kind: str) -> None:
    (site := ErasingSite(tmp_path)).deliver_command(Erase())
    request = proof = site.log.prove_erasure()
    (included,), path, checkpoint = proof.entries, ADD_ERASURE_PROOF.path, proof.checkpoint
    if kind == "notice of 0.5.0":
        start_time = site.log.ledger.decode_entry(site.log.leaves[1].entry).time
        request = ErasureNotice(
            roster_notes=proof.roster_notes, generation=0, entry=included.entry, start_time=start_time
        )
        path, checkpoint = ADD_ERASURE.path, None
    elif kind == "other hashes":
        request = replace(proof, entries=[replace(included, proof=[b"rows" * 8] * len(included.proof))])
    elif kind == "unwitnessed checkpoint":
        request = replace(proof, checkpoint=(checkpoint := site.log.sign_checkpoint(witness_times=())))
    site.journal_request(
        SHARD_URL + path,
        msgspec.msgpack.encode(request),
        epoch=0,
        leaf_index=included.index,
        checkpoint=checkpoint,
    )
    is_forged = kind in ("other hashes", "unwitnessed checkpoint")
    assert list_checks(site.run_audit().violations) == ["unjustified-send"] * is_forged
