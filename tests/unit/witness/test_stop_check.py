"""A witness's stop check counts only open logs, and gives no verdict on a witness that it cannot query."""

import asyncio
from unittest import mock

import pytest
from msgspec.structs import replace

from egressgate.errors import ActionNeededError
from egressgate.ledger.roster import Witness
from egressgate.tlog.keys import KeyType
from egressgate.witness.stop_check import WitnessStopCheck
from tests.support.site_log import WITNESS_KEYS, SiteLogBuilder, derive_key


def check_with_own_witness(threshold: int):
    roster = SiteLogBuilder().ledger.chain.roster
    key = derive_key("site-witness", KeyType.COSIGNATURE).verifier.encode()
    peers = roster.witnesses[1:]
    roster = replace(
        roster,
        witnesses=(*roster.witnesses, Witness(key, "https://own", "site")),
        witness_threshold=threshold,
    )
    environment = mock.Mock(
        http=mock.Mock(send_request=mock.AsyncMock(side_effect=ActionNeededError("down")))
    )
    check = WitnessStopCheck([each.url for each in peers], WITNESS_KEYS[0], environment)
    with mock.patch.object(check, "_identify_peer", side_effect=peers):
        return asyncio.run(check.check_stop([roster]))


def test_verdict_that_depends_on_a_sites_witness_is_unknown() -> None:
    assert check_with_own_witness(3).is_safe
    assert not check_with_own_witness(5).is_safe
    with pytest.raises(ActionNeededError, match="https://own"):
        check_with_own_witness(4)
