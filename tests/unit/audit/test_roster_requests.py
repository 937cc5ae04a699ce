"""Journalled requests that carry a suffix of the roster chain."""

import msgspec
import pytest
from msgspec.structs import replace

from egressgate.api.rosters import ChainRequest, shorten_chain
from egressgate.api.shard import MirrorRequest
from tests.support.audit_site import SHARD_URL, list_checks


@pytest.mark.parametrize("path", ["/v1/add-roster", "/v1/mirror-head"])
@pytest.mark.parametrize("is_forged", [False, True])
def test_only_a_base_that_the_log_determines_is_justified(site, path: str, is_forged: bool) -> None:
    site.log.append_roster()
    site.log.append_handover()
    site.run_nights()
    notes = site.log.ledger.roster_notes
    request = (
        ChainRequest(roster_notes=notes)
        if "roster" in path
        else MirrorRequest(roster_notes=notes, generation=0)
    )
    request = shorten_chain(request, 1)
    if is_forged:
        request = replace(request, roster_base=replace(request.roster_base, sha256=b"rows".hex() * 8))
    site.journal_request(SHARD_URL + path, msgspec.msgpack.encode(request), epoch=1)
    assert list_checks(site.run_audit().violations) == ["unjustified-send"] * is_forged
