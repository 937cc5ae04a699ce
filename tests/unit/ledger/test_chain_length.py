"""A site that has changed its roster many times."""

from egressgate.ledger.chain import verify_chain
from egressgate.ledger.revocation import compute_minimum_serials, encode_revocation
from egressgate.owner.recovery import build_next_roster
from tests.support.site_log import SiteLogBuilder


def test_certificate_can_be_revoked_after_255_roster_changes():
    log = SiteLogBuilder()
    chain = log.ledger.chain
    for serial in range(1, 257):
        roster = build_next_roster(chain, auditor_keys=(encode_revocation("releaser", serial),))
        chain = verify_chain((*chain.notes, roster.sign_note(log.owner_key)))
    assert compute_minimum_serials(chain.notes)["releaser"] == 256
