"""A file is verified against the checksum files beside it."""

import base64
import gzip
import hashlib
import json
import struct
import threading
import zlib
from contextlib import nullcontext
from pathlib import Path
from unittest import mock

import pytest

from egressgate.errors import InputError, UnavailableError
from egressgate.privacy.plan import Query, encode_plan
from egressgate.releaser.sealing import seal_outcomes
from egressgate.releaser.sources.checksums import verify_checksums
from egressgate.releaser.sources.files import find_outcome_files
from egressgate.releaser.stores.local_store import LOCAL_STORE
from egressgate.releaser.totals import compute_file_totals, compute_totals
from tests.support.object_store import StoreRequest, StoreResponse, serve_object_store
from tests.unit.releaser.outcomes import build_plan, compute_values

PLAN = build_plan(Query(name="rows", kind="count", clip_norm=1000))
DATA = b"unit\n" + b"ab\n" * 400  # A row ends at offset 512.
MD5, SHA256 = hashlib.md5(DATA).hexdigest(), hashlib.sha256(DATA).hexdigest()
CHECKSUM_FILES = {
    "day/a.csv.md5": MD5.upper().encode(),
    "day/a.csv.sha256": f"{SHA256}  /export/a.csv\n".encode(),
    "SHA256SUMS": f"\ufeff{SHA256} *./day/a.csv\r\n{'0' * 64}  README\r\n".encode(),
    "day/checksums/MD5SUMS": f"{MD5}  a.csv\n".encode(),
    "day/checksums/SHA256SUMS": f"{SHA256}  day/a.csv\n".encode(),
    "day/checksums/md5sums.txt": f"{MD5}  /export/a.csv\n".encode(),
    "day/md5sums.txt": f"# Comment\nMD5 (a.csv) = {MD5}\n".encode(),
    "day/.a.csv.crc": struct.pack(
        ">4s4I", b"crc", 512, *(zlib.crc32(DATA[start:][:512]) for start in (0, 512, 1024))
    ),
}


@pytest.mark.parametrize("name", CHECKSUM_FILES)
def test_file_that_differs_from_its_checksum_is_refused(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, name: str
) -> None:
    monkeypatch.setattr("egressgate.releaser.sources.checksums._BLOCK_SIZE_BYTES", 1000)
    (path := tmp_path / "day/a.csv").parent.mkdir()
    (tmp_path / name).parent.mkdir(exist_ok=True)
    (tmp_path / name).write_bytes(CHECKSUM_FILES[name])
    path.write_bytes(DATA)
    assert compute_values(PLAN, tmp_path) == {"rows": [400]}
    for damaged_data in (DATA[:512], DATA[:-3] + b"ac\n", b""):
        path.write_bytes(damaged_data)
        with pytest.raises(InputError, match=f"a.csv: the file does not match .*{name}"):
            compute_values(PLAN, tmp_path)


@pytest.mark.parametrize(
    ("name", "text"),
    [
        ("SHA256SUMS", f"{SHA256}  b.csv\n"),
        ("checksums.md5", f"{MD5}  a.csv\n{MD5}  b.csv\n"),
        ("b.csv.md5", MD5),
        ("_SUCCESS", json.dumps({"egressgate_sha256": {"b.csv": SHA256}})),
    ],
)
def test_missing_file_of_a_list_of_checksums_is_refused(tmp_path: Path, name: str, text: str) -> None:
    (tmp_path / "a.csv").write_bytes(DATA)
    (tmp_path / "MD5SUMS").write_text(f"{MD5}  a.csv\n{MD5}  README.txt\n{MD5}  ../c.csv\n")
    for other_name in ("inputs.md5", "a.csv.md5"):
        (tmp_path / other_name).write_text(f"{MD5}  source.csv\n")
    assert compute_values(PLAN, tmp_path) == {"rows": [400]}
    (tmp_path / name).write_text(text)
    with pytest.raises(InputError, match=r"b\.csv: .* lists this file, but it is missing"):
        compute_values(PLAN, tmp_path)


@pytest.mark.parametrize("prefix", ["day/", "./staging/out/", "/export/", ".\\"])
@pytest.mark.parametrize("list_name", ["SHA256SUMS", "checksums.sha256"])
def test_list_that_was_written_in_another_directory_is_verified(
    tmp_path: Path, prefix: str, list_name: str
) -> None:
    (directory := tmp_path / "day").mkdir()
    for name in (names := ("x=1/a.csv", "x=2/a.csv")):
        (path := directory / name).parent.mkdir()
        path.write_bytes(DATA)
    (directory / list_name).write_text("".join(f"{SHA256}  {prefix}{name}\n" for name in names))
    assert compute_values(PLAN, directory) == {"rows": [800]}
    path.write_bytes(DATA[:512])
    with pytest.raises(InputError, match=r"x=2/a\.csv: the file does not match"):
        compute_values(PLAN, directory)
    path.unlink()
    with pytest.raises(InputError, match=r"x=2/a\.csv: .* it is missing"):
        compute_values(PLAN, directory)


@pytest.mark.parametrize("prefix", ["staging/", "/export/", "../out/"])
def test_list_from_another_directory_reveals_that_every_file_is_missing(tmp_path: Path, prefix: str) -> None:
    (tmp_path / "_SUCCESS").touch()
    (tmp_path / "SHA256SUMS").write_text(f"{SHA256}  {prefix}a.csv\n")
    with pytest.raises(InputError, match=r"a\.csv: .* it is missing"):
        compute_values(PLAN, tmp_path)


@pytest.mark.parametrize("other_name", ["a.1.csv", "a.tsv", "a.csv.gz"])
def test_unlisted_file_replaces_a_missing_one_only_in_a_manifest(tmp_path: Path, other_name: str) -> None:
    (tmp_path / other_name).write_bytes(gzip.compress(DATA) if other_name.endswith(".gz") else DATA)
    (tmp_path / "MD5SUMS").write_text(f"{MD5}  a.csv\n")
    with pytest.raises(InputError, match=r"a\.csv: .* it is missing.*--files-from"):
        compute_values(PLAN, tmp_path)
    seal_outcomes(tmp_path, [other_name])
    assert compute_values(PLAN, tmp_path) == {"rows": [400]}


@pytest.mark.parametrize("file_name", ["a.csv", "y=1/a.csv"])
def test_partition_that_has_only_its_list_is_refused(tmp_path: Path, file_name: str) -> None:
    for name in ("x=1", "x=2"):
        (tmp_path / name / "y=1").mkdir(parents=True)
        (tmp_path / name / "MD5SUMS").write_text(f"{MD5}  /export/{name}/{file_name}\n")
    (tmp_path / "x=1" / file_name).write_bytes(DATA)
    with pytest.raises(InputError, match=r"x=2/.*a\.csv: .* it is missing"):
        compute_values(PLAN, tmp_path)


@pytest.mark.parametrize("name", ["day/a.csv.md5", "day/.a.csv.crc"])
def test_blocks_of_one_object_are_requested_concurrently(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, name: str
) -> None:
    def delay_first_block(request: StoreRequest) -> None:
        if request.path == "bucket/day/a.csv" and request.byte_slice.stop == len(DATA):
            is_last_block_requested.set()
        elif request.path == "bucket/day/a.csv" and request.byte_slice.start == 0:
            wait_results.append(is_last_block_requested.wait(10))

    monkeypatch.setattr("egressgate.releaser.sources.checksums._BLOCK_SIZE_BYTES", 512)
    is_last_block_requested, wait_results = threading.Event(), list[bool]()
    (path := tmp_path / "bucket/day/a.csv").parent.mkdir(parents=True)
    path.write_bytes(DATA)
    (tmp_path / "bucket" / name).write_bytes(CHECKSUM_FILES[name])
    with serve_object_store(tmp_path, delay_first_block) as template:
        verify_checksums(find_outcome_files(template.format("bucket/day")).checksums)
        assert set(wait_results) == {True}
        path.write_bytes(DATA[:600] + b"c" + DATA[601:])
        with pytest.raises(InputError, match="does not match"):
            verify_checksums(find_outcome_files(template.format("bucket/day")).checksums)


def test_cancelled_reading_verifies_no_further_block(tmp_path: Path) -> None:
    (tmp_path / "a.csv").write_bytes(DATA)
    (tmp_path / "a.csv.md5").write_text(MD5)
    files, cancellation = find_outcome_files(tmp_path), threading.Event()
    cancellation.set()
    with (
        mock.patch.object(LOCAL_STORE, "read_file", wraps=LOCAL_STORE.read_file) as read_file,
        pytest.raises(UnavailableError, match="cancelled"),
    ):
        verify_checksums(files.checksums, cancellation)
    read_file.assert_not_called()


def test_text_file_that_is_cut_between_rows_is_refused(tmp_path: Path) -> None:
    (tmp_path / "a.csv").write_bytes(DATA)
    seal_outcomes(tmp_path)
    (tmp_path / "a.csv").write_bytes(DATA[:512])
    with pytest.raises(InputError, match="does not match its size"):
        compute_values(PLAN, tmp_path)


@pytest.mark.parametrize(
    ("name", "content"),
    [
        *((name.removeprefix("day/"), data) for name, data in CHECKSUM_FILES.items() if name.count("/") == 1),
        ("SHA256SUMS", f"{SHA256}  day/a.csv\n{SHA256}  day/b.csv\n{SHA256}  day/c.csv\n".encode()),
        ("_SUCCESS", json.dumps({"egressgate_sha256": {"a.csv": SHA256, "b.csv": SHA256}}).encode()),
        ("a.csv.md5", bytes.fromhex(MD5)),
        ("a.csv.md5", base64.b64encode(bytes.fromhex(MD5))),
        ("a.csv.md5", f"MD5 hash of file a.csv:\r\n{bytes.fromhex(MD5).hex(' ')}\r\n".encode()),
        ("a.csv.sha256", f"{SHA256}\r\n".encode("utf-16")),
        ("a.csv.sha256", f"sha256:{SHA256}".encode()),
        ("a.csv.sha256", json.dumps({"file": "a.csv", "sha256": SHA256}, indent=1).encode()),
        ("all.md5", f"size,md5,name\n1,{'0' * 32},b.csv\n1205,{MD5},a.csv\n".encode()),
        ("MD5SUMS", f"a.csv {MD5}\n".encode()),
        ("SHA256SUMS", f"Algorithm  Hash  Path\nSHA256     {SHA256}   C:\\out\\a.csv\n".encode("utf-16")),
    ],
    ids=lambda value: value if isinstance(value, str) else "",
)
def test_file_that_is_named_by_itself_is_verified(tmp_path: Path, name: str, content: bytes) -> None:
    (path := tmp_path / "a.csv").write_bytes(DATA)
    (tmp_path / "b.csv").touch()
    (tmp_path / name).write_bytes(content)
    assert compute_totals(PLAN, path, allow_partial=True).diagnostics.row_count == 400
    path.write_bytes(DATA[:512])
    with pytest.raises(InputError, match=f"a.csv: the file does not match .*{name}"):
        compute_totals(PLAN, path, allow_partial=True)


def test_named_file_is_not_compared_with_the_checksum_of_another(tmp_path: Path) -> None:
    (tmp_path / "old").mkdir()
    (tmp_path / "lost.md5").symlink_to("absent")
    for name, text in {
        "a.csv": "unit\na\n",
        "old/a.csv": DATA.decode(),
        "MD5SUMS": f"# {MD5}  a.csv\n{MD5}  old/a.csv\n",
        "b.csv.md5": MD5,
        "a.csv.md5": f'{{"etag": "{MD5}-2"}}',
    }.items():
        (tmp_path / name).write_text(text)
    assert compute_values(PLAN, tmp_path / "a.csv") == {"rows": [1]}


@pytest.mark.parametrize("name", [".a.csv.crc", "_SUCCESS", "a.csv.md5"])
def test_named_file_needs_no_permission_for_the_files_beside_it(tmp_path: Path, name: str) -> None:
    def deny_download(request: StoreRequest) -> StoreResponse | None:
        return StoreResponse(403) if (request.method, request.path) == ("GET", f"bucket/{name}") else None

    (tmp_path / "bucket").mkdir()
    for file_name in ("a.csv", name):
        (tmp_path / "bucket" / file_name).write_bytes(DATA)
    with serve_object_store(tmp_path, deny_download) as template:
        files = find_outcome_files(template.format("bucket/a.csv"))
        assert compute_file_totals(encode_plan(PLAN), files).diagnostics.row_count == 400


@pytest.mark.parametrize("list_name", ["MD5SUMS", "checksums.md5"])
@pytest.mark.parametrize(
    ("fields", "name"),
    [
        ("\t1205\ta.csv", "a.csv"),
        (" 1205 a.csv", "a.csv"),
        ("  a.csv  1205", "a.csv"),
        ("  1 a.csv", "1 a.csv"),
    ],
)
def test_size_in_a_list_is_not_part_of_the_name(
    tmp_path: Path, list_name: str, fields: str, name: str
) -> None:
    (tmp_path / name).write_bytes(DATA)
    (tmp_path / list_name).write_text(f"{MD5}{fields}\n")
    assert compute_values(PLAN, tmp_path) == {"rows": [400]}
    (tmp_path / name).write_bytes(DATA[:512])
    with pytest.raises(InputError, match="does not match"):
        compute_values(PLAN, tmp_path)


@pytest.mark.parametrize(
    ("list_name", "input_name"),
    [
        ("raw.md5", "a.jsonl"),
        ("inputs.md5", "a.csv"),
        ("Input-Files.md5", "a.csv"),
        ("raw.md5", "a.csv"),
    ],
)
def test_list_of_the_exporters_inputs_is_ignored(tmp_path: Path, list_name: str, input_name: str) -> None:
    (tmp_path / "a.csv").write_bytes(DATA)
    (tmp_path / list_name).write_text(f"{'0' * 32}  /raw/{input_name}\n{'1' * 32}  /raw/b.csv\n")
    assert compute_values(PLAN, tmp_path) == {"rows": [400]}


@pytest.mark.parametrize("list_name", ["raw.md5", "inputs.md5"])
@pytest.mark.parametrize("prefix", ["/raw/", "", "day/"])
def test_input_with_the_stem_of_an_output_requires_no_other_input(
    tmp_path: Path, list_name: str, prefix: str
) -> None:
    (directory := tmp_path / "day").mkdir()
    (directory / "a.jsonl").write_text('{"unit": "a"}\n')
    (directory / list_name).write_text(f"{MD5}  {prefix}a.json\n{MD5}  {prefix}b.json\n")
    assert compute_values(PLAN, directory) == {"rows": [1]}


@pytest.mark.parametrize("prefix", ["", "day/", "../day/", "{root}/link/"])
def test_list_named_inputs_covers_the_outcome_files_that_it_names(tmp_path: Path, prefix: str) -> None:
    (directory := tmp_path / "day").mkdir()
    (tmp_path / "link").symlink_to(directory)
    prefix = prefix.format(root=tmp_path)
    (directory / "a.csv").write_bytes(DATA[:512])
    for names, message in ((["a.csv"], "does not match"), (["a.csv", "b.csv"], "it is missing")):
        (directory / "inputs.md5").write_text("".join(f"{MD5}  {prefix}{name}\n" for name in names))
        with pytest.raises(InputError, match=message):
            compute_values(PLAN, directory)


@pytest.mark.parametrize(
    ("list_name", "prefix", "named_directory"),
    [
        ("inputs.md5", "volume/day", "{link}/day"),
        ("MD5SUMS", "../day", "latest"),
        ("inputs.md5", "volume/raw", "{link}/day"),
    ],
)
def test_file_that_is_named_through_a_link_is_verified(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, list_name: str, prefix: str, named_directory: str
) -> None:
    for name in ("mnt/volume/day", "mnt/volume/raw", "srv"):
        (tmp_path / name).mkdir(parents=True)
    (link := tmp_path / "srv/outcomes").symlink_to(tmp_path / "mnt/volume")
    (link / "latest").symlink_to("day")
    (link / "day/a.csv").write_bytes(DATA[:512])
    (link / "day" / list_name).write_text(f"{MD5}  {prefix}/a.csv\n")
    monkeypatch.chdir(link)
    with nullcontext() if prefix.endswith("raw") else pytest.raises(InputError, match="does not match"):
        compute_values(PLAN, Path(named_directory.format(link=link), "a.csv"))


@pytest.mark.parametrize("prefix", ["day/", "/mnt/bucket/day/", "s3://bucket/day/", "/raw/day/"])
def test_list_named_inputs_covers_the_objects_whose_bucket_and_key_it_names(
    tmp_path: Path, prefix: str
) -> None:
    (directory := tmp_path / "bucket/day").mkdir(parents=True)
    (directory / "a.csv").write_bytes(DATA[:512])
    for names, message in ((["a.csv"], "does not match"), (["a.csv", "b.csv"], "it is missing")):
        (directory / "inputs.md5").write_text("".join(f"{MD5}  {prefix}{name}\n" for name in names))
        with (
            serve_object_store(tmp_path) as template,
            nullcontext() if prefix == "/raw/day/" else pytest.raises(InputError, match=message),
        ):
            compute_values(PLAN, template.format("bucket/day"))


@pytest.mark.parametrize("list_name", ["1 a.csv.md5", "checksums/1 a.csv.md5", "checksums/MD5SUMS"])
def test_number_in_a_name_is_not_a_size(tmp_path: Path, list_name: str) -> None:
    (tmp_path / "checksums").mkdir()
    (tmp_path / list_name).write_text(f"{MD5}  1 a.csv\n")
    (path := tmp_path / "1 a.csv").write_bytes(DATA)
    assert compute_values(PLAN, tmp_path) == {"rows": [400]}
    path.write_bytes(DATA[:512])
    with pytest.raises(InputError, match="does not match"):
        compute_values(PLAN, tmp_path)


def test_missing_file_with_a_number_in_its_name_is_refused(tmp_path: Path) -> None:
    (tmp_path / "1 a.csv").write_bytes(DATA)
    (tmp_path / "1 b.csv.md5").write_text(f"{MD5}  1 b.csv\n")
    with pytest.raises(InputError, match=r"1 b\.csv: .* it is missing"):
        compute_values(PLAN, tmp_path)
