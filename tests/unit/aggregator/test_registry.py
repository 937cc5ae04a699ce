"""The registry's signatures, its repair, and the reservation of slots."""

from pathlib import Path

import pytest

from egressgate.aggregator.registry import get_enrolment_path, load_enrolments
from egressgate.errors import InputError
from tests.support.site_log import VENDOR_KEY, SiteLogBuilder, derive_key
from tests.unit.aggregator.vendor import SimulatedVendor, simulate_vendor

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


@simulate_vendor()
async def test_slot_beyond_the_last_is_refused_and_not_stored(vendor: SimulatedVendor) -> None:
    with pytest.raises(InputError, match="the last slot is 65535"):
        await vendor.session.model_log_client.reserve_slot("first", 65_536)
    assert await vendor.session.model_log_client.reserve_slot("second", 2) == 2


@simulate_vendor()
async def test_stored_slot_beyond_the_last_is_ignored(vendor: SimulatedVendor) -> None:
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr("egressgate.modellog.slots.MAX_SLOT_COUNT", 2**63)  # Release 0.3.0 had no limit.
        assert await vendor.session.model_log_client.reserve_slot("first", 65_536) == 65_536
    assert await vendor.session.model_log_client.reserve_slot("second", 2) == 2
