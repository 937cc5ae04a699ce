"""Object-store URLs: the query is not part of the file name, and no message holds a credential."""

from collections.abc import Iterator
from pathlib import Path

import pytest

from egressgate.errors import InputError
from egressgate.privacy.plan import Query
from egressgate.releaser.config import ReleaserConfig, ScheduleConfig
from egressgate.releaser.totals import compute_totals
from egressgate.transport.config import load_config
from tests.support.object_store import ENVIRONMENT, SECRET_KEY, serve_object_store
from tests.unit.releaser.outcomes import FORMATS, build_plan, write_table

PLAN = build_plan(Query(name="rows", kind="count", clip_norm=100))


@pytest.fixture
def url_template(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Iterator[str]:
    for name, value in ENVIRONMENT.items():
        monkeypatch.setenv(name, value)
    (tmp_path / "bucket/day").mkdir(parents=True)
    with serve_object_store(tmp_path) as template:
        yield template


@pytest.mark.parametrize("name", [*(f"a.{file_format}" for file_format in FORMATS), "no-suffix"])
def test_url_with_a_query_gives_the_local_result(tmp_path: Path, url_template: str, name: str) -> None:
    path = write_table(tmp_path / (name if "." in name else "a.parquet"), {"unit": range(5)})
    expected = compute_totals(PLAN, path).payloads
    path.rename(tmp_path / "bucket/day" / name)
    for keys in ([f"bucket/day/{name}"], ["bucket/day/"], ["bucket/day", f"bucket/day/{name}"]):
        assert compute_totals(PLAN, map(url_template.format, keys)).payloads == expected


@pytest.mark.parametrize(
    ("name", "key", "message"),
    [
        ("a.csv", "bucket/absent", r"s3://\*\*\*@bucket/absent: no such file"),
        ("README", "bucket/day", "holds no outcome files"),
        ("a.xlsx", "bucket/day/a.xlsx", "unknown format"),
        ("a.parquet", "bucket/day", "unreadable"),
        ("_delta_log/0.json", "bucket/day", "Delta Lake"),
    ],
)
def test_error_about_an_object_holds_no_credential(
    tmp_path: Path, url_template: str, name: str, key: str, message: str
) -> None:
    path = tmp_path / "bucket/day" / name
    path.parent.mkdir(exist_ok=True)
    path.write_text("text")
    with pytest.raises(InputError, match=message) as raised:
        compute_totals(PLAN, url_template.format(key))
    assert SECRET_KEY not in str(raised.value)


@pytest.mark.parametrize(
    "rest",
    [
        *(f"key:{SECRET_KEY}{character}{SECRET_KEY}@bucket/a.csv" for character in "/?#@ %[é"),
        f"key:{SECRET_KEY}@bucket/a b.csv",
        f"key:12/{SECRET_KEY}@bucket/a.csv",
        f"bucket/a.csv?sig={SECRET_KEY}",
        f"bucket/a.csv?sig={SECRET_KEY}@{SECRET_KEY}",
    ],
)
def test_error_about_an_invalid_url_holds_no_credential(rest: str) -> None:
    for location in (f"unsupported://{rest}", Path(f"unsupported://{rest}")):
        with pytest.raises(InputError, match="invalid outcome location unsupported:/") as raised:
            compute_totals(PLAN, location)
        assert SECRET_KEY not in str(raised.value)


def test_url_in_the_directory_setting_is_refused_without_its_credential(tmp_path: Path) -> None:
    (tmp_path / "a.toml").write_text(f'directory = "unsupported://key:{SECRET_KEY}@bucket"')
    with pytest.raises(InputError, match="only `uri`") as raised:
        load_config(tmp_path / "a.toml", ScheduleConfig)
    assert SECRET_KEY not in str(raised.value)


@pytest.mark.parametrize(("suffix", "message"), [("#b", "%23"), ("?b", "%3F")])
def test_url_is_not_cut_at_a_reserved_character(tmp_path: Path, suffix: str, message: str) -> None:
    write_table(tmp_path / "a.csv", {"unit": [1]})
    with pytest.raises(InputError, match=message):
        compute_totals(PLAN, tmp_path.as_uri() + suffix)


def test_empty_string_is_not_the_working_directory(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.chdir(write_table(tmp_path / "a.csv", {"unit": [1]}).parent)
    with pytest.raises(InputError, match="empty string"):
        compute_totals(PLAN, "")


def test_url_in_the_register_setting_is_refused_without_its_credential(tmp_path: Path) -> None:
    (tmp_path / "a.toml").write_text(
        f'unit_register = "s3://key:{SECRET_KEY}@bucket/a.csv"\nsite = "site-0000"\ntrust_file = "a"\n'
        'gate_urls = ["https://127.0.0.1:1"]\ntls = {ca_file = "a", certificate_file = "a", key_file = "a"}'
    )
    with pytest.raises(InputError, match=r"local path, not a URL.*unit_register") as raised:
        load_config(tmp_path / "a.toml", ReleaserConfig)
    assert SECRET_KEY not in str(raised.value)
