"""The model log's list of shards is bounded, and a revoked certificate's records do not fill it."""

import asyncio
from unittest import mock

import pytest
from msgspec.structs import replace

from egressgate.api.used_shards import UsedShards
from egressgate.errors import InputError
from egressgate.ledger.chain import verify_chain
from egressgate.ledger.revocation import encode_revocation
from egressgate.modellog import used_shards
from egressgate.node.revocations import Revocations
from tests.support.site_log import VENDOR_KEY, SiteLogBuilder


def test_revocation_starts_a_new_list(monkeypatch) -> None:
    monkeypatch.setattr(used_shards, "MAX_USED_SHARD_COUNT", 2)
    site, log, settings = SiteLogBuilder(), mock.Mock(confirm_leadership=mock.AsyncMock()), {}
    log.store.settings, log.store.state.chain = settings, (chain := site.ledger.chain)
    log.commit_setting = mock.AsyncMock(side_effect=settings.__setitem__)
    log.environment.get_revocations = Revocations
    mirrors = (replace(chain.enrolment.mirror, key=key) for key in "abc")
    notes = [replace(chain.enrolment, mirror=each).sign_note(VENDOR_KEY) for each in mirrors]

    def record_shards(notes: list[str]) -> list[str]:
        return asyncio.run(used_shards.record_used_shards(log, UsedShards(enrolments=notes))).enrolments

    with pytest.raises(InputError, match="at most 2"):
        record_shards(notes)
    revocation = site.sign_roster(auditor_keys=(encode_revocation("operator", 5),))
    log.store.state.chain = verify_chain((*chain.notes, revocation))
    assert record_shards([]) == notes[:2]
    assert record_shards(notes[2:]) == [notes[2], notes[0]]
