from egressgate.api.policy_version import POLICY_VERSION_HEADER, parse_policy_version
from egressgate.ledger.period import SECONDS_PER_DAY, convert_to_date


def test_only_a_day_that_is_a_valid_date_is_parsed():
    assert parse_policy_version({POLICY_VERSION_HEADER: "0,3,0,0,2932897"}) is None
    version = parse_policy_version({POLICY_VERSION_HEADER: "0,3,0,0,2932896"})
    assert convert_to_date(version.day * SECONDS_PER_DAY).year == 9999
