"""However its files are named, a release has one whole day, and only its producer's current files."""

import datetime
import json
import shutil
import uuid
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from egressgate.errors import InputError
from egressgate.releaser import seal_outcomes
from egressgate.releaser.sources.files import find_outcome_files
from tests.support.object_store import serve_object_store
from tests.unit.releaser.test_discovery import write_files

WINDOW = datetime.date(2027, 2, 10)

FindNames = Callable[..., list[str]]


@pytest.fixture
def root(tmp_path: Path) -> Path:
    (directory := tmp_path / "bucket/outcomes").mkdir(parents=True)
    return directory


@pytest.fixture(params=["local", "store"])
def find_names(request: pytest.FixtureRequest, tmp_path: Path, root: Path) -> Iterator[FindNames]:
    """Expands a pattern under `root` as a shell does, and returns the names of the files to be read."""

    def find_matches(pattern: str = "", **options: Any) -> list[str]:
        paths = sorted(root.glob(pattern)) if pattern else [root]
        urls = [template.format(path.relative_to(tmp_path)) for path in paths]
        files = find_outcome_files(paths if request.param == "local" else urls, window=WINDOW, **options)
        return [file.path.rpartition("/")[2] for file in files]

    with serve_object_store(tmp_path) as template:
        yield find_matches


def test_directory_of_days_stands_for_the_day_of_the_window(root: Path, find_names: FindNames) -> None:
    write_files(root, "2027-02-09/old.csv", "2027-02-10/a.csv", "2027-02-11/b.csv.tmp", "README.md")
    assert find_names() == ["a.csv"]
    write_files(root, "loose.csv")
    with pytest.raises(InputError, match="2027-02-09 is a directory of another day"):
        find_names()


@pytest.mark.parametrize(
    "template",
    [
        *("2027-02-{}", "202702{}", "dt=2027-02-{}", "2027/02/{}", "year=2027/month=2/day={}"),
        *("dt=2027-02-{} 00:00:00", "dt=2027-02-{}T00:00:00"),
    ],
)
def test_directory_of_another_day_is_refused(root: Path, find_names: FindNames, template: str) -> None:
    own_name, other_name = (f"eu/{template.format(day)}" for day in (10, 11))
    write_files(root, f"{own_name}/worker/a.csv", f"{other_name}/worker/b.csv", f"{other_name}/k=1/c.csv")
    for pattern in ("", "**/worker/*.csv", "**/worker"):
        with pytest.raises(InputError, match=f"{other_name} is a directory of another day"):
            find_names(pattern, allow_partial=True)
    assert find_names(own_name) == ["a.csv"]
    shutil.rmtree(root / own_name)
    with pytest.raises(InputError, match="another day"):
        find_names()


def test_sealed_partitions_of_several_days_are_not_one_day(root: Path, find_names: FindNames) -> None:
    for name in ("dt=2027-02-09", "dt=2027-02-10"):
        write_files(root, f"{name}/due=2027-05-01/a.csv", f"{name}/due=2027-05-02/b.csv")
        seal_outcomes(root / name)
    assert find_names("dt=2027-02-10") == ["a.csv", "b.csv"]
    for pattern in ("", "dt=*"):
        with pytest.raises(InputError, match="dt=2027-02-09 is a directory of another day"):
            find_names(pattern)
    with pytest.raises(InputError, match="different days"):
        seal_outcomes(root)


@pytest.mark.parametrize("time_zone", [None, datetime.UTC])
def test_partitions_of_a_timestamp_column_are_days(root: Path, time_zone: datetime.tzinfo | None) -> None:
    days = [datetime.datetime(2027, 2, day, tzinfo=time_zone) for day in (9, 10)]
    pq.write_to_dataset(pa.table({"unit": ["a", "b"], "dt": days}), root, partition_cols=["dt"])
    with pytest.raises(InputError, match=r"dt=2027-02-09%2000.* is a directory of another day"):
        find_outcome_files(root, window=WINDOW)


def test_directory_of_sealed_days_is_refused_whatever_their_names(root: Path, find_names: FindNames) -> None:
    for name in ("export_2027-02-09", "latest", "eu/2027-02-10/a", "eu/2027-02-10/b"):
        write_files(root, f"{name}/a.csv")
        seal_outcomes(root / name)
    with pytest.raises(InputError, match=r"export_2027-02-09 is one of several sealed days"):
        find_names()
    assert find_names("latest") == ["a.csv"]
    assert find_names("eu") == find_names("[el][xa]*") == ["a.csv"] * 2


@pytest.mark.parametrize("name", ["", "a.csv"])
def test_links_to_several_days_are_not_one_day(root: Path, name: str) -> None:
    (links := root / "links").mkdir()
    for link_name, day in (("old", "2027-02-09"), ("new", "2027-02-10")):
        write_files(root, f"{day}/a.csv")
        (links / f"{link_name}{name}").symlink_to(root / day / name)
    with pytest.raises(InputError, match="2027-02-09 is a directory of another day"):
        find_outcome_files(links, window=WINDOW)
    stated_day = shutil.copytree(links, root / "stated/2027-02-10", symlinks=True)
    seal_outcomes(sealed_day := shutil.copytree(links, root / "sealed", symlinks=True))
    for directory in (stated_day, sealed_day):
        assert len(find_outcome_files(directory, window=WINDOW)) == 2
    (links / f"new{name}").unlink()
    assert "named for another day" in find_outcome_files(links, window=WINDOW).warnings[0]


def test_date_above_a_day_or_in_one_of_its_partitions_is_no_other_day(
    root: Path, find_names: FindNames
) -> None:
    write_files(root, "2027-03-01/2027-02-10/due=2027-05-01/a.csv", "2027-03-01/export/due=2027-05-01/b.csv")
    assert find_names("*/2027-02-10") == find_names("*/2027-02-10/*/a.csv") == ["a.csv"]
    seal_outcomes(root / "2027-03-01/export", ["due=2027-05-01/b.csv"])
    assert find_names("*/export") == ["b.csv"]


@pytest.mark.parametrize("pattern", ["*", "**/*.csv"])
def test_arguments_must_add_up_to_the_manifest(root: Path, find_names: FindNames, pattern: str) -> None:
    write_files(root, "a.csv", "eu/worker/b.csv")
    seal_outcomes(root)
    assert find_names(pattern) == ["a.csv", "b.csv"]
    for subset in ("eu", "eu/worker/b.csv"):
        with pytest.raises(InputError, match=r"a\.csv: the marker lists this file.*--allow-partial"):
            find_names(subset)
        assert find_names(subset, allow_partial=True) == ["b.csv"]


@pytest.mark.parametrize("pattern", ["key=*", "key=*/*.csv", "*"])
def test_arguments_beside_uncommitted_files_are_refused(
    root: Path, find_names: FindNames, pattern: str
) -> None:
    write_files(root, "key=1/a.csv", "_temporary/0/key=2/b.csv")
    with pytest.raises(InputError, match="_temporary holds uncommitted files"):
        find_names(pattern)


def write_overwritten_export(directory: Path) -> None:
    write_files(directory, "part-tid-1.csv", "part-tid-2.csv")
    write_files(directory, "_committed_1", text='{"added": ["part-tid-1.csv"]}')
    write_files(
        directory, "_committed_2", text='{"added": ["part-tid-2.csv"], "removed": ["part-tid-1.csv"]}'
    )


def test_named_file_that_a_commit_removed_is_refused(root: Path, find_names: FindNames) -> None:
    write_overwritten_export(root)
    with pytest.raises(InputError, match=r"part-tid-1\.csv: .* superseded"):
        find_names("*.csv", allow_partial=True)
    assert find_names("*-2.csv") == ["part-tid-2.csv"]


@pytest.mark.parametrize("argument", ["links", "links/a.csv"])
def test_linked_file_is_checked_in_the_directory_of_its_target(root: Path, argument: str) -> None:
    write_overwritten_export(root / "export")
    (link := root / "links/a.csv").parent.mkdir()
    link.symlink_to("../export/part-tid-1.csv")
    with pytest.raises(InputError, match="superseded"):
        find_outcome_files(root / argument)
    seal_outcomes(root / "export", ["part-tid-1.csv", "part-tid-2.csv"])
    with pytest.raises(InputError, match="--allow-partial"):
        find_outcome_files(root / argument)
    seal_outcomes(root / "links")
    assert len(find_outcome_files(root / argument)) == 1


@pytest.mark.parametrize("pattern", ["", "*.parquet"])
@pytest.mark.parametrize("list_name", ["_metadata", "manifest", f"{uuid.UUID(int=1)}-manifest.csv"])
def test_files_must_be_those_of_their_producers_list(
    root: Path, find_names: FindNames, list_name: str, pattern: str
) -> None:
    footers, names, table = [], ["a.parquet", "b.parquet"], pa.table({"unit": [1]})
    for name in names:
        pq.write_table(table, root / name, metadata_collector=footers)
        footers[-1].set_file_path(name)
    urls = [f"s3://warehouse/unload/{name}" for name in names]
    if list_name == "_metadata":
        pq.write_metadata(table.schema, root / list_name, metadata_collector=footers)
    elif list_name.endswith(".csv"):
        (root / list_name).write_text("\n".join(urls))
    else:
        (root / list_name).write_text(json.dumps({"entries": [{"url": url} for url in urls]}))
    assert find_names(pattern) == names
    (root / "b.parquet").rename(root / "stale.parquet")
    with pytest.raises(InputError, match=rf"stale\.parquet: {list_name} does not list"):
        find_names(pattern)
    (root / "stale.parquet").unlink()
    with pytest.raises(InputError, match=rf"b\.parquet: {list_name} lists this file, but it is missing"):
        find_names(pattern)
    (root / list_name).write_bytes(b"\xff")
    with pytest.raises(InputError, match=f"{list_name} is not a valid"):
        find_names(pattern)


def test_parquet_summary_need_not_list_a_file_without_row_groups(root: Path, find_names: FindNames) -> None:
    footers: list[pq.FileMetaData] = []
    pq.write_to_dataset(table := pa.table({"unit": [1]}), root, metadata_collector=footers)
    pq.write_metadata(table.schema, root / "_metadata", metadata_collector=footers)
    pq.ParquetWriter(root / "empty.parquet", table.schema).close()
    assert len(find_names()) == 2


def test_size_in_a_redshift_manifest_is_verified(root: Path, find_names: FindNames) -> None:
    write_files(root, "a.csv", "a.csv.metadata", text="unit\na\nb\n")
    (root / "manifest").write_text('{"entries": [{"url": "s3://b/a.csv", "meta": {"content_length": 9}}]}')
    assert find_names() == ["a.csv"]
    write_files(root, "a.csv", text="unit\na\n")
    with pytest.raises(InputError, match="does not match its size"):
        find_names()


def test_named_file_is_not_compared_with_the_list_of_another_export(
    root: Path, find_names: FindNames
) -> None:
    write_files(root, "outcomes.csv", "app.manifest")
    write_files(root, "sales_manifest", text='{"entries": [{"url": "s3://b/sales_000.csv"}]}')
    write_files(root, f"{uuid.UUID(int=1)}-manifest.csv", text="s3://b/sales/0.parquet\n")
    assert find_names("outcomes.csv") == ["outcomes.csv"]


@pytest.mark.parametrize(
    "template",
    [
        *("2027-02-{}T03/a.csv", "dt=2027-02-{}-03/a.csv", "export_2027-02-{}/a.csv", "2027-02-{}.csv"),
        *("202702{}03/a.csv", "a_2027_02_{}.csv", "2027/02/{}.csv", "run_20270301/day_202702{}.csv"),
    ],
)
def test_dates_in_other_names_must_agree_unless_the_day_is_stated(
    root: Path, find_names: FindNames, template: str
) -> None:
    write_files(root, template.format("09"))
    if not template.startswith("run"):
        assert "named for another day" in find_outcome_files(root, window=WINDOW).warnings[0]
    write_files(root, template.format(10))
    for pattern in ("", "**/*.csv"):
        with pytest.raises(InputError, match="have different dates in their names"):
            find_names(pattern)
    assert find_outcome_files(root / template.format(10), window=WINDOW).warnings == []
    stated_day = shutil.copytree(root, root.with_name(str(WINDOW)))
    seal_outcomes(root)
    for directory in (stated_day, root):
        assert len(find_outcome_files(directory, window=WINDOW)) == 2


def test_digits_of_an_id_are_no_date(root: Path, find_names: FindNames) -> None:
    names = [
        "20270208-0000-4000-8000-000000000000",
        f"20270209{'a' * 24}",
        "202702071",
        "20991231",
        "2027-02-10",
    ]
    write_files(root, *(f"part-{name}.csv" for name in names))
    assert len(find_names()) == 5
