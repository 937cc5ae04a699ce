"""Every enrolment's signature is verified, whichever thread gets it."""

from pathlib import Path

import pytest

from egressgate.aggregator.registry import get_enrolment_path, load_enrolments
from egressgate.errors import InputError
from tests.support.site_log import VENDOR_KEY, SiteLogBuilder, derive_key

SITE_COUNT = 9


@pytest.mark.parametrize("slot", range(SITE_COUNT))
def test_enrolment_of_another_key_is_named(tmp_path: Path, slot: int) -> None:
    enrolments = {
        index: SiteLogBuilder(f"site-{index}", index).ledger.chain.enrolment for index in range(SITE_COUNT)
    }
    for enrolment in enrolments.values():
        get_enrolment_path(tmp_path, enrolment.site).write_text(enrolment.sign_note(VENDOR_KEY))
    assert load_enrolments(tmp_path, VENDOR_KEY.verifier.encode()) == enrolments
    get_enrolment_path(tmp_path, f"site-{slot}").write_text(enrolments[slot].sign_note(derive_key("other")))
    with pytest.raises(InputError, match=rf"invalid enrolment .*site-{slot}\.enrolment"):
        load_enrolments(tmp_path, VENDOR_KEY.verifier.encode())
