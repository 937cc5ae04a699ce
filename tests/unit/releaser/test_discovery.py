"""Every file in a directory is read exactly once, listed as ignored, or refused."""

import gzip
import itertools
import json
import os
import random
import uuid
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from egressgate.errors import InputError
from egressgate.privacy.plan import Query
from egressgate.releaser.sealing import seal_outcomes
from egressgate.releaser.sources.files import find_outcome_files, list_outcome_files
from egressgate.releaser.stores.local_store import LOCAL_STORE
from egressgate.releaser.totals import compute_totals
from tests.support.object_store import serve_object_store
from tests.unit.releaser.outcomes import build_plan, compute_values, write_table

PLAN = build_plan(Query(name="rows", kind="count", clip_norm=100))
CSV = "unit\na\nb\n"
IGNORED_NAMES = [
    "_SUCCESS",
    "._SUCCESS.crc",
    ".a.csv.crc",
    "a.csv.sha256",
    "SHA256SUMS",
    "_common_metadata",
    "README.md",
    ".DS_Store",
    "day_$folder$",
    f".{'0' * 32}.tmp",
]
READ_NAMES = ["a.csv", "b.txt", "day/c.TSV", "_batch=1/d.csv"]
REFUSED_NAMES = [
    "0.part",
    "b.csv.tmp",
    "a.csv~",
    "a.csv.bak",
    "_old.csv",
    ".e.csv",
    "_temporary/0/b.csv",
    "upload.tmp/b.csv",
    "outcomes.log",
    "outcomes.zip",
    "outcomes",
]


def write_files(directory: Path, *names: str, text: str | None = None) -> None:
    """By default, each file has two rows, and differs from the others."""
    for name in names:
        (directory / name).parent.mkdir(parents=True, exist_ok=True)
        (directory / name).write_text(f"unit\na\n{name!a}\n" if text is None else text)


@pytest.mark.parametrize("seed", range(40))
def test_each_file_is_read_once_or_listed_or_refused(tmp_path: Path, seed: int) -> None:
    random_source = random.Random(seed)
    read_names = random_source.sample(READ_NAMES, random_source.randint(1, len(READ_NAMES)))
    ignored_names = random_source.sample(IGNORED_NAMES, 5)
    write_files(tmp_path, *read_names)
    write_files(tmp_path, *ignored_names, text='{"unit": "a"}\n')
    locations = [tmp_path, tmp_path.as_uri(), tmp_path / read_names[0]][: 1 + seed % 3]
    assert find_outcome_files(locations).ignored_paths == sorted(
        f"{tmp_path}/{name}" for name in ignored_names
    )
    assert compute_values(PLAN, *locations) == {"rows": [2 * len(read_names)]}

    refused_name = REFUSED_NAMES[seed % len(REFUSED_NAMES)]
    write_files(tmp_path, refused_name)
    with pytest.raises(InputError, match=f"^{tmp_path}/{refused_name}: "):
        find_outcome_files(locations)


def test_hidden_file_is_read_if_it_is_named(tmp_path: Path) -> None:
    write_files(tmp_path, ".cache/_a.csv")
    assert compute_values(PLAN, tmp_path / ".cache/_a.csv") == {"rows": [2]}


def test_links_to_one_file_are_read_once_and_listed(tmp_path: Path) -> None:
    write_files(tmp_path, "a/a.csv")
    (tmp_path / "b.csv").symlink_to("a/a.csv")
    (tmp_path / "c.csv").hardlink_to(tmp_path / "a/a.csv")
    (tmp_path / "d").symlink_to("a")
    (tmp_path / "a/cycle").symlink_to("..")
    assert compute_values(PLAN, tmp_path, tmp_path / "a/../a/a.csv") == {"rows": [2]}
    ignored_paths = find_outcome_files(tmp_path).ignored_paths
    assert ignored_paths == [f"{tmp_path}/{name}" for name in ("b.csv", "c.csv", "d/a.csv")]


def test_link_to_a_file_of_another_partition_is_refused(tmp_path: Path) -> None:
    write_files(tmp_path, "verdict=accepted/a.csv")
    (tmp_path / "latest").symlink_to("verdict=accepted")
    with pytest.raises(InputError, match="another Hive partition"):
        find_outcome_files(tmp_path)


def test_part_that_cannot_be_read_is_refused(tmp_path: Path) -> None:
    write_files(tmp_path, "link/a.csv", "pipe/a.csv", "empty/a.csv")
    (tmp_path / "link/b.csv").symlink_to("absent.csv")
    os.mkfifo(tmp_path / "pipe/b.csv")
    (tmp_path / "empty/b.jsonl.gz").touch()
    for name, message in (("link", "target"), ("pipe", "not a regular file"), ("empty", "0 bytes")):
        with pytest.raises(InputError, match=rf"{name}/b\..*{message}"):
            find_outcome_files(tmp_path / name)


def test_file_name_that_is_not_utf8_is_an_input_error(tmp_path: Path) -> None:
    write_files(tmp_path, os.fsdecode(b"r\xe9sultat.csv"))
    with pytest.raises(InputError, match="rename"):
        find_outcome_files(tmp_path)


@pytest.mark.parametrize(
    "name", ["a.csv.gz", "a.parquet", "a.txt", "a (1).csv", "a copy.csv", "a - Copy.csv", "Copy of a.csv"]
)
def test_file_that_is_named_as_a_copy_is_refused(tmp_path: Path, name: str) -> None:
    write_files(tmp_path, "a.csv")
    (tmp_path / name).write_bytes(gzip.compress(CSV.encode()) if name.endswith(".gz") else CSV.encode())
    if name.endswith(".parquet"):
        write_table(tmp_path / name, {"unit": ["a", "b"]})
    for is_unattended in (False, True):
        with pytest.raises(InputError, match="named as copies"):
            compute_totals(PLAN, tmp_path, is_unattended=is_unattended)


@pytest.mark.parametrize("row_count", [2, 9999])
def test_equal_files_are_refused_or_if_unattended_are_read_and_reported(
    tmp_path: Path, row_count: int
) -> None:
    text = "unit\n" + "a\n" * row_count
    write_files(tmp_path, "part (1).csv", "part (2).csv")
    write_files(tmp_path, "a.csv", text=text)
    offset = len(text) // 8 * 2 + 3  # In the larger file, no sample includes this row.
    write_files(tmp_path, "b.csv", text=f"{text[:offset]}b{text[offset + 1 :]}")
    assert compute_totals(PLAN, tmp_path).diagnostics.row_count == 4 + 2 * row_count
    write_files(tmp_path, "backup/c.csv", text=text)
    with pytest.raises(InputError, match=f"a.csv and {tmp_path}/backup/c.csv: files have the same content"):
        compute_totals(PLAN, tmp_path)
    diagnostics = compute_totals(PLAN, tmp_path, is_unattended=True).diagnostics
    assert (diagnostics.row_count, diagnostics.causes) == (4 + 3 * row_count, {"equal_files": 1})


@pytest.mark.parametrize("suffix", [".parquet", ".arrow"])
def test_binary_file_needs_no_suffix(tmp_path: Path, suffix: str) -> None:
    path = write_table(tmp_path / f"a{suffix}", {"unit": range(3)}).rename(
        tmp_path / "20270210_00001_abcde_0"
    )
    assert compute_values(PLAN, tmp_path) == compute_values(PLAN, path) == {"rows": [3]}


def test_partition_values_are_those_that_pyarrow_wrote(tmp_path: Path) -> None:
    labels = ["a/b=c", "é 100%", "007", "a.tmp", "_delta_log", "", None]
    pq.write_to_dataset(pa.table({"unit": range(7), "a label": labels}), tmp_path, partition_cols=["a label"])
    for locations in (tmp_path, list(tmp_path.iterdir()), list(tmp_path.glob("*/*"))):
        assert {file.partition_values["a label"] for file in find_outcome_files(locations)} == set(labels)


def test_partition_value_that_is_not_text_is_null(tmp_path: Path) -> None:
    write_files(tmp_path, "label=%FF/a.csv")
    assert [file.partition_values for file in find_outcome_files(tmp_path)] == [{"label": None}]


@pytest.mark.parametrize(
    ("metadata_name", "message"),
    [
        ("_delta_log/00000000000000000000.json", "Delta Lake"),
        (".hoodie/hoodie.properties", "Hudi"),
        ("metadata/00001-1a2b.metadata.json", "Iceberg"),
        ("_spark_metadata/0", "Spark streaming"),
    ],
)
@pytest.mark.parametrize(
    "location", ["", "table", "table/data", "table/data/day=1", "table/data/day=1/a.csv"]
)
def test_table_format_is_refused_by_name_from_any_level(
    tmp_path: Path, metadata_name: str, message: str, location: str
) -> None:
    write_files(tmp_path / "table", metadata_name, "data/day=1/a.csv")
    with pytest.raises(InputError, match=f"table is .*{message}"):
        find_outcome_files(tmp_path / location)


@pytest.mark.parametrize(
    ("name", "message"),
    [
        (f"day=1/bucket-0/data-{uuid.UUID(int=1)}-0.parquet", "Paimon"),
        ("day=1/delta_0000001_0000001_0000/a.parquet", "Hive transactional"),
        ("day=1/base_0000002/a.parquet", "Hive transactional"),
        ("table/data/a.lance", "unknown format"),
    ],
)
def test_data_file_of_a_table_is_refused_by_its_path(tmp_path: Path, name: str, message: str) -> None:
    write_files(tmp_path, name, f"plain/bucket-0/part-{uuid.UUID(int=1)}-0.csv", "plain/base_20270210/a.csv")
    for location in (path := tmp_path / name, *path.parents[:2]):
        with pytest.raises(InputError, match=message):
            find_outcome_files(location)
    assert len(find_outcome_files(tmp_path / "plain")) == 2


@pytest.mark.parametrize(
    "name",
    [
        "000000_0",
        "000012_0_copy_1",
        "a.parquet",
    ],
)
def test_named_file_from_before_a_hive_table_became_transactional_is_refused(
    tmp_path: Path, name: str
) -> None:
    write_files(tmp_path, f"bucket/table/{name}", "bucket/table/base_20270210/a", text="PAR1")
    with serve_object_store(tmp_path) as template:
        locations = [str(tmp_path / "bucket/table" / name), template.format(f"bucket/table/{name}")]
        assert len(find_outcome_files(locations)) == 2
        write_files(tmp_path, "bucket/table/base_0000002/000000_0")
        for location in locations:
            with pytest.raises(InputError, match="Hive transactional"):
                find_outcome_files(location)


def test_databricks_files_must_be_those_that_were_committed(tmp_path: Path) -> None:
    old_name, new_name = "part-0-tid-1-x.csv", "part-0-tid-2-x.csv"
    write_files(tmp_path, old_name, "_started_1")
    with pytest.raises(InputError, match=f"{old_name}: .* is uncommitted"):
        find_outcome_files(tmp_path)
    write_files(tmp_path, "_committed_1", text=json.dumps({"added": [old_name], "removed": []}))
    assert compute_values(PLAN, tmp_path) == {"rows": [2]}
    write_files(tmp_path, "_committed_2", text=json.dumps({"added": [new_name], "removed": [old_name]}))
    with pytest.raises(InputError, match=f"{old_name}: .* is uncommitted or superseded"):
        find_outcome_files(tmp_path)
    (tmp_path / old_name).unlink()
    with pytest.raises(InputError, match=f"{new_name}: .* is missing"):
        find_outcome_files(tmp_path)
    write_files(tmp_path, new_name)
    assert compute_values(PLAN, tmp_path) == {"rows": [2]}


@pytest.mark.parametrize("metadata_name", ["_delta_log/0.json", ".hoodie/a", "metadata/1.metadata.json"])
@pytest.mark.parametrize(("link_name", "target_name"), [("day", ""), ("day/b", ""), ("day/b.csv", "a.csv")])
def test_link_into_a_table_is_refused(
    tmp_path: Path, metadata_name: str, link_name: str, target_name: str
) -> None:
    write_files(tmp_path / "table", metadata_name, "data/day=1/a.csv")
    (tmp_path / link_name).parent.mkdir(exist_ok=True)
    (tmp_path / link_name).symlink_to(tmp_path / "table/data/day=1" / target_name)
    with pytest.raises(InputError, match="superseded and deleted rows"):
        list_outcome_files(LOCAL_STORE, str(tmp_path / "day"))
    for location in (tmp_path / "day", (tmp_path / link_name).as_uri()):
        with pytest.raises(InputError, match="superseded and deleted rows"):
            find_outcome_files(location)


def test_unrelated_metadata_directory_is_not_examined(tmp_path: Path) -> None:
    write_files(tmp_path, "data/a.csv", "metadata/a.txt")
    (tmp_path / "metadata/lock").symlink_to("absent")
    os.mkfifo(tmp_path / "metadata/pipe")
    assert compute_values(PLAN, tmp_path / "data") == {"rows": [2]}


def test_directories_that_link_to_each_other_are_refused(tmp_path: Path) -> None:
    for source, target in itertools.permutations("abcdef", 2):
        (tmp_path / source).mkdir(exist_ok=True)
        (tmp_path / source / target).symlink_to(f"../{target}")
    with pytest.raises(InputError, match="by more than 64 paths"):
        find_outcome_files(tmp_path)


def test_link_to_a_directory_overrides_the_partitions_that_it_names(tmp_path: Path) -> None:
    write_files(tmp_path, "region=north/verdict=pending/a.csv")
    (link := tmp_path / "verdict=accepted").symlink_to("region=north/verdict=pending")
    assert find_outcome_files(link)[0].partition_values == {"region": "north", "verdict": "accepted"}


@pytest.mark.parametrize(
    ("column", "unit_count", "is_refused"),
    [
        *((column, 100, True) for column in ("attempt", "dag_run_id", "RunId", "exported_at")),
        *((column, 100, False) for column in ("check", "hour", "job_type", "workload", "Retry")),
        ("attempt", 99, False),
    ],
)
def test_large_equal_files_are_copies_only_under_an_unread_partition_that_names_a_run(
    tmp_path: Path, column: str, unit_count: int, is_refused: bool
) -> None:
    plan = build_plan(*PLAN.queries, Query(name="first", kind="count", where={"retry": (1,)}, clip_norm=1))
    text = "unit\n" + "".join(f"{index}\n" for index in range(unit_count))
    write_files(tmp_path, f"{column}=1/a.csv", f"{column}=2/a.csv", text=text)
    if is_refused:
        with pytest.raises(InputError, match="same content"):
            compute_totals(plan, tmp_path, ["rows"])
        diagnostics = compute_totals(plan, tmp_path, ["rows"], is_unattended=True).diagnostics
        assert diagnostics.causes == {"equal_files": 1}
    else:
        assert compute_totals(plan, tmp_path, ["rows"]).diagnostics.row_count == 2 * unit_count


@pytest.mark.parametrize(("unit_count", "is_copy"), [(100, True), (99, True), (100, False)])
def test_large_export_with_the_same_lines_in_another_order_is_refused(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, unit_count: int, is_copy: bool
) -> None:
    monkeypatch.setattr("egressgate.releaser.sources.copies._BLOCK_SIZE_BYTES", 7)
    units, values = [index % unit_count for index in range(200)], range(200)
    for name, columns in (
        ("a.csv", (units, values)),
        ("b.csv", (units[::-1], values[:: -1 if is_copy else 1])),
    ):
        write_files(tmp_path, name, text="unit,x\n" + "".join(map("{},{}\n".format, *columns)))
    if is_copy:
        with pytest.raises(InputError, match="same content"):
            compute_totals(PLAN, tmp_path)
        assert compute_totals(PLAN, tmp_path, is_unattended=True).diagnostics.causes == {"equal_files": 1}
    else:
        assert compute_totals(PLAN, tmp_path).diagnostics.row_count == 400


@pytest.mark.parametrize(
    "templates",
    [
        ("run0-part{}.csv", "run1-part{}.csv"),
        ("{}.csv", "retry/{}.csv"),
        [f"part-{{:05}}-{uuid.UUID(int=run_index)}.csv" for run_index in range(2)],
        ("dates-{}.csv", "parties-{}.csv"),
        ("check1/{}.csv", "check2/{}.csv"),
        ("a{:031}.csv", "b{:031}.csv"),
        ("run1-{}.csv", "run2-{}.csv"),
    ],
)
def test_correct_day_whose_parts_all_have_an_equal_part_is_read(tmp_path: Path, templates: list[str]) -> None:
    for index in range(34):
        text = "unit,passed\n" + "".join(f"{prefix}{index},true\n" for prefix in "abc")
        write_files(tmp_path, *(template.format(index) for template in templates), text=text)
    diagnostics = compute_totals(PLAN, tmp_path, is_unattended=True).diagnostics
    assert (diagnostics.row_count, diagnostics.causes) == (204, {"equal_files": 34})
    with pytest.raises(InputError, match="same content"):
        compute_totals(PLAN, tmp_path)


def test_export_of_small_parts_that_is_repeated_in_a_run_partition_is_a_copy(tmp_path: Path) -> None:
    for index in range(34):
        names = (f"attempt={attempt}/{index}.csv" for attempt in "ab")
        write_files(tmp_path, *names, text=f"unit\na{index}\nb{index}\nc{index}\n")
    assert compute_totals(PLAN, tmp_path, is_unattended=True).diagnostics.causes == {"equal_files": 34}
    with pytest.raises(InputError, match="same content"):
        compute_totals(PLAN, tmp_path)
    assert "same content" in seal_outcomes(tmp_path).warnings[0]
    (tmp_path / "_SUCCESS").unlink()
    write_files(tmp_path, "c.csv")
    assert compute_totals(PLAN, tmp_path).diagnostics.file_count == seal_outcomes(tmp_path).file_count == 69
