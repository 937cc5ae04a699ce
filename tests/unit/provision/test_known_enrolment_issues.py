"""An open bug of enrolment. The test asserts the promised behaviour, and is expected to fail."""

from pathlib import Path

from egressgate.aggregator.registry import get_enrolment_path
from egressgate.errors import ConflictError, InputError
from egressgate.owner.policy import DEFAULT_BUDGET
from egressgate.provision.enrolment import EnrolmentRequest
from egressgate.provision.site import initialize_site, join_site
from egressgate.provision.vendor import enrol_sites, initialize_vendor
from tests.support.known_issues import BrokenPromiseError, mark_known_issue
from tests.unit.provision.test_enrolment import SITE, VENDOR


@mark_known_issue("the old request is enrolled again, and its owner key then excludes every new request")
def test_site_that_lost_its_slot_joins_after_resending_its_old_request(tmp_path: Path) -> None:
    def enrol_and_join(directory: Path, request: EnrolmentRequest) -> None:
        (response,) = enrol_sites(tmp_path / "vendor/operator.toml", [request])
        join_site(directory, response, vendor.vendor_key, DEFAULT_BUDGET, None)

    vendor = initialize_vendor(tmp_path / "vendor", VENDOR)
    enrol_and_join(tmp_path / "site", old_request := initialize_site(tmp_path / "site", SITE))
    path = get_enrolment_path(vendor.registry_directory, SITE.name)
    path.rename(path.with_suffix(".slot-0.rejected"))  # As `rebuild_registry` does.
    try:
        enrol_and_join(tmp_path / "site", old_request)
    except (ConflictError, InputError) as first_error:
        try:
            enrol_and_join(tmp_path / "new-site", initialize_site(tmp_path / "new-site", SITE))
        except ConflictError as error:
            raise BrokenPromiseError(f"{first_error}; after a new `site init`: {error}") from error
