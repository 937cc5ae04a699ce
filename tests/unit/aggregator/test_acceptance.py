"""The state of a service proposal that has no record in the registry, like any that 0.3.0 published."""

import pytest
from msgspec.structs import replace

from egressgate.aggregator.proposal_archive import ArchivedServiceProposal
from egressgate.aggregator.proposals import judge_services
from egressgate.ledger.chain import verify_chain
from egressgate.ledger.service_proposal import ServiceProposal
from tests.support.site_log import VENDOR_KEY, SiteLogBuilder

DIRECT_URL_FAILURE = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="0.3.0 did not record whether the model log has moved"
)


@pytest.mark.parametrize(
    ("shard_url", "model_log_url", "expected_state"),
    [
        ("https://public.example/shard-1-0", "https://public.example/model-log-0", "accepted"),
        ("https://public.example/shard-1-0", "https://other.example/model-log-0", "unknown"),
        pytest.param(
            "https://shard.example:1", "https://model.example:1", "accepted", marks=DIRECT_URL_FAILURE
        ),
    ],
)
def test_accepted_move_without_a_record(shard_url: str, model_log_url: str, expected_state: str) -> None:
    site = SiteLogBuilder()
    chain = site.ledger.chain
    mirror = replace(chain.enrolment.mirror, shard="shard-1", urls=(shard_url,))
    proposal = ServiceProposal(
        enrolment=replace(chain.enrolment, mirror=mirror).sign_note(VENDOR_KEY),
        witnesses=chain.roster.witnesses,
        model_log_urls=(model_log_url,),
    )
    record = ArchivedServiceProposal(note=proposal.sign_note(VENDOR_KEY))
    moved_chain = verify_chain((*chain.notes, site.sign_roster(enrolment=proposal.enrolment)))
    assert [judge_services(record, each) for each in (chain, moved_chain)] == ["pending", expected_state]
