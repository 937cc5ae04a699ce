"""A witness's stop check counts only open logs, and gives no verdict on a witness that it cannot query."""

import asyncio
from unittest import mock

import pytest
from msgspec.structs import replace

from egressgate.api.witness import LogReport
from egressgate.errors import ActionNeededError
from egressgate.ledger.roster import Witness
from egressgate.tlog.keys import KeyType
from egressgate.tlog.note import Note, cosign_text
from egressgate.witness import stop_check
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
    with mock.patch.object(check, "_identify_peer", side_effect=[(each, 0) for each in peers]):
        return asyncio.run(check.check_stop([roster]))


def test_verdict_that_depends_on_a_sites_witness_is_unknown() -> None:
    assert check_with_own_witness(3).is_safe
    assert not check_with_own_witness(5).is_safe
    with pytest.raises(ActionNeededError, match="https://own"):
        check_with_own_witness(4)


@pytest.mark.parametrize(
    ("offsets_seconds", "expected_reasons"),
    [
        ((0, 0, 300, -300), [None, None, None]),
        ((0, 0, 3600, 0), [None, "its clock differs from the other witnesses' by +3600 s", None]),
        ((0, -301, 0, 0), ["its clock differs from the other witnesses' by -301 s", None, None]),
        ((3600, 0, 0, 0), [None, None, None]),
    ],
)
def test_peer_with_a_wrong_clock_does_not_count(offsets_seconds, expected_reasons) -> None:
    """The first offset is that of the checked witness."""
    chain = SiteLogBuilder().ledger.chain
    own_time, *peer_times = (1_800_000_000 + offset for offset in offsets_seconds)
    reports = [
        LogReport(
            roster_notes=chain.notes,
            checkpoint=Note(b"checkpoint\n", (cosign_text(b"checkpoint\n", key, time_seconds),)).encode(),
        )
        for key, time_seconds in zip(WITNESS_KEYS[1:], peer_times, strict=True)
    ]
    environment = mock.Mock(get_time_seconds=lambda: own_time)
    check = WitnessStopCheck([each.url for each in chain.roster.witnesses[1:]], WITNESS_KEYS[0], environment)
    with (
        mock.patch.object(stop_check, "call_endpoint", side_effect=reports),
        mock.patch.object(check, "_find_open_origin", return_value=chain.roster.origin),
    ):
        verdict = asyncio.run(check.check_stop([chain.roster]))
    assert [peer.unavailable_reason for peer in verdict.peers] == expected_reasons
    assert verdict.is_safe == (not any(expected_reasons))
