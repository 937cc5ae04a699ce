"""Bad input gets exit code 2 and a message that names the cause. Nothing is charged, logged or sent."""

import os

import pyarrow
import pyarrow.parquet
import pytest
from msgspec.structs import replace

from egressgate.audit.config import AuditorConfig
from egressgate.releaser.config import ReleaserConfig
from egressgate.transport.config import load_config, write_config
from tests.support.cluster import TODAY, run_cli, write_outcomes

QUERY = '[[query]]\nname = "q{}"\nkind = "count"\nclip_norm = 1\n'
UNIT = 'privacy_unit = "contract_id"\n'


@pytest.fixture(scope="module")
def idle_cluster(create_module_cluster):
    return create_module_cluster(site_count=2)


@pytest.fixture
def expect_error(idle_cluster):
    def read_log_size():
        return idle_cluster.read_metrics(idle_cluster.wait_for_leader("site-0000-gate").name)["log_size"]

    def check_error(config, arguments, expected_text):
        size = read_log_size()
        config_file = idle_cluster.get_config(config) if isinstance(config, str) else config
        result = run_cli(*arguments, "--config", config_file, "--json", expected_exit_code=2)
        assert expected_text in result.json["error"]["message"]
        assert "Traceback" not in result.stderr
        assert read_log_size() == size

    return check_error


@pytest.fixture
def outcomes(tmp_path):
    return write_outcomes(tmp_path / "outcomes.csv")


def test_truncated_file_among_good_ones(expect_error, outcomes, tmp_path):
    path = tmp_path / "truncated.parquet"
    table = pyarrow.table({"contract_id": ["a"], "clause_type": ["indemnity"], "verdict": ["accepted"]})
    pyarrow.parquet.write_table(table, path)
    os.truncate(path, path.stat().st_size - 20)
    expect_error("releaser", ("release", outcomes, path, "--window", TODAY), "truncated.parquet")


def test_absent_file(expect_error, tmp_path):
    expect_error("releaser", ("release", tmp_path / "absent.csv", "--window", TODAY), "absent.csv")


def test_missing_column(expect_error, outcomes):
    outcomes.write_text("contract_id,verdict\na,accepted\n")
    expect_error("releaser", ("release", outcomes, "--window", TODAY), "clause_type")


@pytest.mark.parametrize(
    ("arguments", "expected_text"),
    [
        (("--window", "2030-02-16"), "2030-02-16"),
        (("--window", "2030-02-30"), "2030-02-30"),
        (("--window", TODAY, "--query", "absent"), "absent"),
        (("--window", TODAY, "--timeout", "-1"), "--timeout"),
        ((), "--window"),
    ],
)
def test_invalid_release_option(expect_error, outcomes, arguments, expected_text):
    expect_error("releaser", ("release", outcomes, *arguments), expected_text)


@pytest.mark.parametrize(
    ("text", "expected_text"),
    [
        ("privacy_unit = ", "invalid plan"),
        (UNIT + QUERY.format(0).replace("clip_norm = 1", "clip_norm = -1"), "clip_norm"),
        (UNIT + QUERY.format(0) * 2, "q0"),
        (UNIT + "".join(map(QUERY.format, range(41))), "41 queries"),
        (UNIT + QUERY.format(0) + "#" * 2**20, "bytes"),
    ],
    ids=["syntax", "clip-norm", "duplicate-name", "query-count", "oversized"],
)
def test_invalid_plan(expect_error, tmp_path, text, expected_text):
    (tmp_path / "plan.toml").write_text(text)
    expect_error("owner", ("policy", "approve-plan", tmp_path / "plan.toml"), expected_text)


@pytest.mark.parametrize(
    ("arguments", "expected_text"),
    [
        (("policy", "set-budget"), "at least one"),
        (("policy", "set-budget", "--epsilon", "inf"), "epsilon"),
        (("policy", "set-budget", "--period", "decade"), "period_length"),
        (("policy", "set-budget", "--lookback-days", 400), "lookback_days"),
        (("policy", "withdraw"), "--all"),
        (("policy", "withdraw", "--query", "Not A Name"), "queries"),
        (("policy", "withdraw", "--query", "taks"), "taks"),
        (("policy", "withdraw", "--from", "2030-02-02", "--to", "2030-02-01"), "after the last"),
        (("roster", "replace-replica", 3), "member ID"),
        (("roster", "rotate-key", "replica"), "member ID"),
        (("roster", "rotate-key", "owner", "--new-key", "not-a-key"), "verifier key"),
    ],
)
def test_invalid_owner_option(expect_error, arguments, expected_text):
    expect_error("owner", arguments, expected_text)


def test_another_sites_certificate(expect_error, idle_cluster, outcomes, tmp_path):
    config, other = (
        load_config(idle_cluster.get_config("releaser", site), ReleaserConfig)
        for site in ("site-0000", "site-0001")
    )
    write_config(tmp_path / "releaser.toml", replace(config, tls=other.tls))
    expect_error(tmp_path / "releaser.toml", ("release", outcomes, "--window", TODAY), "certificate")


def test_key_that_does_not_match_the_certificate(expect_error, idle_cluster, outcomes, tmp_path):
    config = load_config(idle_cluster.get_config("releaser"), ReleaserConfig)
    key_file = idle_cluster.get_config("owner").parent / "auditor" / "tls" / "key.pem"
    write_config(tmp_path / "releaser.toml", replace(config, tls=replace(config.tls, key_file=key_file)))
    expect_error(tmp_path / "releaser.toml", ("release", outcomes, "--window", TODAY), "key_file")


def test_configuration_comes_from_the_environment(idle_cluster):
    env = os.environ | {"EGRESSGATE_CONFIG": str(idle_cluster.get_config("owner", "site-0001"))}
    assert run_cli("policy", "show", "--json", env=env).json["site"] == "site-0001"


@pytest.mark.parametrize("field_name", ["gate_urls", "model_log_urls"])
def test_doctor_names_a_malformed_url(idle_cluster, tmp_path, field_name):
    config = load_config(idle_cluster.get_config("auditor"), AuditorConfig)
    urls = ("https://[::1", *getattr(config, field_name)[1:])
    write_config(tmp_path / "auditor.toml", replace(config, **{field_name: urls}))
    result = run_cli("site", "doctor", "--config", tmp_path / "auditor.toml", expected_exit_code=1)
    assert "invalid URL 'https://[::1'" in result.stdout


@pytest.mark.parametrize("name", [".", "absent/bundle", "/proc/bundle"])
def test_site_stays_open_if_its_bundle_is_unwritable(expect_error, tmp_path, name):
    arguments = ("site", "close", "--confirm", "site-0000", "--export", tmp_path / name)
    expect_error("owner", arguments, "nothing was closed")
