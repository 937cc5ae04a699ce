"""A site whose slot another site has kept joins again, whichever request it sends first."""

from pathlib import Path

import pytest

from egressgate.aggregator.registry import get_enrolment_path
from egressgate.errors import ConflictError
from egressgate.owner.policy import DEFAULT_BUDGET
from egressgate.provision.enrolment import EnrolmentRequest
from egressgate.provision.site import initialize_site, join_site
from egressgate.provision.vendor import enrol_sites, initialize_vendor
from tests.unit.provision.test_enrolment import SITE, VENDOR


def test_site_that_lost_its_slot_joins_after_resending_its_old_request(tmp_path: Path) -> None:
    def enrol_and_join(directory: Path, request: EnrolmentRequest) -> None:
        (response,) = enrol_sites(tmp_path / "vendor/operator.toml", [request])
        join_site(directory, response, vendor.vendor_key, DEFAULT_BUDGET, None)

    vendor = initialize_vendor(tmp_path / "vendor", VENDOR)
    enrol_and_join(tmp_path / "site", old_request := initialize_site(tmp_path / "site", SITE))
    path = get_enrolment_path(vendor.registry_directory, SITE.name)
    path.rename(path.with_suffix(".slot-0.rejected"))  # As `rebuild_registry` does.
    with pytest.raises(ConflictError, match="must run `egressgate site init`"):
        enrol_and_join(tmp_path / "site", old_request)
    enrol_and_join(tmp_path / "new-site", initialize_site(tmp_path / "new-site", SITE))
