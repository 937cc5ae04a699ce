import pytest

from tests.support.audit_site import FakeSite


@pytest.fixture
def site(tmp_path):
    """A site with two delivered nights: entries 0 to 3 set it up, and 4 to 7 are releases."""
    return FakeSite(tmp_path).run_nights(2)
