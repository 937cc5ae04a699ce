"""A service proposal changes only the vendor's witnesses, and a move keeps earlier receipts valid."""

import random

import pytest
from msgspec.structs import replace

from egressgate.errors import VerificationError
from egressgate.ledger.chain import verify_chain
from egressgate.ledger.roster import Mirror, Witness
from egressgate.ledger.service_proposal import ServiceProposal, substitute_witnesses, verify_service_proposal
from egressgate.tlog.keys import KeyType
from tests.support.site_log import VENDOR_KEY, SiteLogBuilder, derive_key


def build_witness(name: str, **fields: bool) -> Witness:
    key = derive_key(name, KeyType.COSIGNATURE).verifier.encode()
    return Witness(key, f"https://witness.example/{name}", "vendor", **fields)


def build_group(first_index: int, size: int = 4) -> list[Witness]:
    """They have the vendor's name, as its origins do. `VENDOR_KEY` has another, like a key in a token."""
    return [build_witness(f"egressgate/witness-{first_index + offset}") for offset in range(size)]


@pytest.mark.parametrize("seed", range(20))
def test_proposal_keeps_other_witnesses_and_every_flag(seed: int) -> None:
    source = random.Random(seed)
    own = [
        build_witness("egressgate/witness", is_mandatory=True),
        build_witness("other/witness-0", is_standard=True),
    ]
    vendors = [
        replace(each, is_mandatory=source.random() < 0.3) for each in build_group(0, source.randint(1, 4))
    ]
    witnesses = source.sample(own + vendors, len(own + vendors))
    threshold = sum(not witness.is_mandatory for witness in witnesses)
    log = SiteLogBuilder()
    chain = verify_chain(
        (*log.ledger.roster_notes, log.sign_roster(witnesses=tuple(witnesses), witness_threshold=threshold))
    )
    proposed = source.sample(build_group(source.randint(0, 4), 7), source.randint(4, 7))

    result = substitute_witnesses(chain, proposed)

    assert len({witness.key for witness in result}) == len(witnesses)
    for old, new in zip(witnesses, result, strict=True):
        assert new.is_mandatory == old.is_mandatory
        assert new == old if old in own else replace(new, is_mandatory=False) in proposed
    with pytest.raises(VerificationError, match="cannot replace"):
        substitute_witnesses(chain, proposed[: len(vendors) - 1])


def test_proposal_needs_the_vendor_key_this_site_and_only_the_vendors_witnesses() -> None:
    log = SiteLogBuilder()
    chain, other_roster = log.ledger.chain, SiteLogBuilder("other", 1).ledger.chain.roster
    proposal = ServiceProposal(
        enrolment=chain.roster.enrolment,
        witnesses=tuple(build_group(0)),
        model_log_urls=("https://m.example",),
    )
    assert verify_service_proposal(proposal.sign_note(VENDOR_KEY), chain) == proposal
    for note, expected_text in (
        (proposal.sign_note(log.owner_key), "not signed by vendor"),
        (replace(proposal, enrolment=other_roster.enrolment).sign_note(VENDOR_KEY), "is not for site-0000"),
        (
            replace(proposal, witnesses=(build_witness("site-0000/witness"),)).sign_note(VENDOR_KEY),
            "not a vendor's",
        ),
    ):
        with pytest.raises(VerificationError, match=expected_text):
            verify_service_proposal(note, chain)


def test_receipt_verifies_under_each_shard_of_the_chain_and_no_other() -> None:
    log, new_key = SiteLogBuilder(), derive_key("shard-1")
    chain, old_note = log.ledger.chain, log.sign_receipt()
    mirror = Mirror("shard-1", new_key.verifier.encode(), ("https://shard-1.example",))
    enrolment = replace(chain.enrolment, mirror=mirror).sign_note(VENDOR_KEY)
    moved_chain = verify_chain((*chain.notes, log.sign_roster(enrolment=enrolment)))
    receipt = chain.verify_receipt(old_note)

    assert moved_chain.verify_receipt(old_note) == moved_chain.verify_receipt(receipt.sign_note(new_key))
    with pytest.raises(VerificationError, match="not signed by a shard"):
        chain.verify_receipt(receipt.sign_note(new_key))
