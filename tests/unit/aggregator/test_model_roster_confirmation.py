"""`model recover` confirms no key to the shard that the operator's archive has revoked."""

from unittest import mock

import pytest

from egressgate.admin.roster_confirmation import _select_model_chain
from tests.support.site_log import SiteLogBuilder
from tests.unit.aggregator.test_stolen_keys import replace_keys, replace_witnesses


@pytest.mark.parametrize(
    ("revokes_keys", "witnessed_count", "expected_count"), [(True, 2, 2), (True, 1, 1), (False, 2, 1)]
)
def test_link_that_a_restored_log_lacks_is_confirmed_only_as_a_witnessed_revocation(
    revokes_keys: bool, witnessed_count: int, expected_count: int
) -> None:
    log, archive = SiteLogBuilder(), mock.Mock()
    restored_notes = log.ledger.roster_notes
    link = log.sign_roster(**(replace_keys(log) if revokes_keys else replace_witnesses(log, "next")))
    archive.read_chain().notes = notes = (*restored_notes, link)
    archive.count_witnessed_links.return_value = witnessed_count
    assert _select_model_chain(archive, restored_notes).notes == notes[:expected_count]
