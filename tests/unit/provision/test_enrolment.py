"""The exchange between a site and the vendor, without any running node."""

import fcntl
from concurrent.futures import ThreadPoolExecutor
from unittest import mock

import pytest
from msgspec.structs import replace

from egressgate.aggregator.registry import load_enrolments
from egressgate.cli.main import run_command
from egressgate.errors import ConflictError, InputError, UpgradeNeededError
from egressgate.owner.files import read_json_file, read_text_file
from egressgate.owner.policy import DEFAULT_BUDGET
from egressgate.owner.signer import SignatureNeededError, create_key_file
from egressgate.provision.enrolment import EnrolmentRequest, verify_response
from egressgate.provision.layout import Address, SiteLayout, VendorLayout
from egressgate.provision.site import REQUEST_FILE_NAME, initialize_site, join_site
from egressgate.provision.vendor import add_shard, enrol_sites, initialize_vendor


def list_addresses(prefix, count):
    return tuple(Address(f"{prefix}{index}.example", 7400) for index in range(count))


VENDOR = VendorLayout(
    name="vendor.example",
    witness_groups=(list_addresses("w", 4), list_addresses("x", 4)),
    shards=(list_addresses("s", 3),),
    model_log=list_addresses("m", 3),
)
SITE = SiteLayout(name="acme", replicas=list_addresses("g", 3))


@pytest.fixture
def vendor(tmp_path):
    return initialize_vendor(tmp_path / "vendor", VENDOR)


@pytest.fixture
def config_file(tmp_path, vendor):
    return tmp_path / "vendor" / "operator.toml"


@pytest.fixture
def site_request(tmp_path):
    return initialize_site(tmp_path / "site", SITE)


def test_repeated_request_gets_the_same_enrolment_and_another_key_is_refused(
    tmp_path, config_file, site_request
):
    assert enrol_sites(config_file, [site_request]) == enrol_sites(config_file, [site_request])
    with pytest.raises(ConflictError, match="another owner key"):
        enrol_sites(config_file, [initialize_site(tmp_path / "other", SITE)])


def test_concurrent_enrolments_get_distinct_slots(vendor, config_file, site_request):
    requests = [[replace(site_request, site=f"site-{index}")] for index in range(8)]
    with ThreadPoolExecutor(8) as executor:
        list(executor.map(enrol_sites, [config_file] * 8, requests))
    assert list(load_enrolments(vendor.registry_directory, vendor.vendor_key)) == list(range(8))


def test_sites_are_divided_among_witness_groups_and_fill_a_new_shard(vendor, config_file, site_request):
    requests = [replace(site_request, site=f"site-{index}") for index in range(5)]
    notes = enrol_sites(config_file, requests[:2])
    add_shard(config_file, list_addresses("t", 3))
    notes += enrol_sites(config_file, requests[2:])
    responses = [verify_response(note, vendor.vendor_key) for note in notes]
    assert [enrolment.mirror.shard[-1] for _, enrolment in responses] == list("00110")
    assert [response.witnesses[0].url[8] for response, _ in responses] == list("wxwxw")


def test_join_accepts_only_its_own_response_from_the_expected_vendor(
    tmp_path, vendor, config_file, site_request
):
    response, other_response = enrol_sites(config_file, [site_request, replace(site_request, site="other")])
    other_key = create_key_file(tmp_path / "other.key", "vendor.example")
    for note, vendor_key, expected_text in (
        (response, other_key, "not an enrolment response signed by"),
        (
            response.replace("w0.example", "z0.example"),
            vendor.vendor_key,
            "not an enrolment response signed by",
        ),
        (other_response, vendor.vendor_key, "not this site"),
    ):
        with pytest.raises(InputError, match=expected_text):
            join_site(tmp_path / "site", note, vendor_key, DEFAULT_BUDGET, None)

    mailed_file = tmp_path / "response.txt"
    mailed_file.write_text(f"{response}\n", encoding="utf-8-sig", newline="\r\n")
    join_site(tmp_path / "site", read_text_file(mailed_file), vendor.vendor_key, DEFAULT_BUDGET, None)
    with pytest.raises(InputError, match="already joined"):
        join_site(tmp_path / "site", response, vendor.vendor_key, DEFAULT_BUDGET, None)


def test_site_joins_with_a_key_that_was_never_on_its_machine(tmp_path, vendor, config_file):
    owner_key = create_key_file(tmp_path / "offline.key", "acme/owner")
    (response,) = enrol_sites(config_file, [initialize_site(tmp_path / "site", SITE, owner_key)])
    with pytest.raises(SignatureNeededError) as caught:
        join_site(tmp_path / "site", response, vendor.vendor_key, DEFAULT_BUDGET, None)
    statement_files = map(str, caught.value.statement_files)
    assert run_command(["policy", "sign", *statement_files, "--key", str(tmp_path / "offline.key")]) == 0
    assert (
        join_site(tmp_path / "site", response, vendor.vendor_key, DEFAULT_BUDGET, None).anchor.owner_key
        == owner_key
    )


def test_secrets_are_private_and_never_overwritten(tmp_path, vendor, config_file, site_request):
    join_site(
        tmp_path / "site", *enrol_sites(config_file, [site_request]), vendor.vendor_key, DEFAULT_BUDGET, None
    )
    secret_files = [
        path for path in tmp_path.rglob("*") if path.is_file() and b"PRIVATE" in path.read_bytes()
    ]
    assert {path.stat().st_mode & 0o777 for path in secret_files} == {0o600}
    with pytest.raises(InputError, match="not empty"):
        initialize_site(tmp_path / "site", SITE)
    with pytest.raises(InputError, match="not empty"):
        initialize_vendor(tmp_path / "vendor", VENDOR)


def test_request_is_validated_when_read(tmp_path, site_request):
    path = tmp_path / "site" / REQUEST_FILE_NAME
    text = path.read_text()
    path.write_text(text, encoding="utf-8-sig", newline="\r\n")
    assert read_json_file(path, EnrolmentRequest) == site_request
    path.write_text(text.replace('"acme"', '"../acme"'))
    with pytest.raises(InputError, match="site name"):
        read_json_file(path, EnrolmentRequest)
    path.write_text(text.replace('"format": 1', '"format": 2'))
    with pytest.raises(UpgradeNeededError):
        read_json_file(path, EnrolmentRequest)


def test_layout_refuses_overlapping_ports_and_even_groups():
    with pytest.raises(InputError, match=r"both need g\.example:7402"):
        SiteLayout(name="acme", replicas=tuple(Address("g.example", port) for port in (7400, 7402, 7406)))
    with pytest.raises(InputError, match="3 or 5"):
        SiteLayout(name="acme", replicas=list_addresses("g", 4))


def test_join_is_refused_if_another_join_precedes_its_lock(tmp_path, vendor, config_file, site_request):
    def join_concurrently(*_):
        if flock.call_count == 1:
            join_site(*arguments)

    (response,) = enrol_sites(config_file, [site_request])
    arguments = tmp_path / "site", response, vendor.vendor_key, DEFAULT_BUDGET, None
    with (
        mock.patch.object(fcntl, "flock", side_effect=join_concurrently) as flock,
        pytest.raises(InputError, match="already joined"),
    ):
        join_site(*arguments)


def test_key_that_a_concurrent_command_created_is_not_overwritten(tmp_path):
    path = tmp_path / "owner.key"
    with (
        mock.patch.object(fcntl, "flock", side_effect=lambda *_: path.write_text("other key")),
        pytest.raises(InputError, match="never overwritten"),
    ):
        create_key_file(path, "acme/owner")
    assert path.read_text() == "other key"
