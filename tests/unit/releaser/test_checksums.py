"""A file is verified against the checksum files beside it."""

import hashlib
import json
import struct
import zlib
from pathlib import Path

import pytest

from egressgate.errors import InputError
from egressgate.privacy.plan import Query
from tests.unit.releaser.outcomes import build_plan, compute_values

PLAN = build_plan(Query(name="rows", kind="count", clip_norm=1000))
DATA = b"unit\n" + b"ab\n" * 400  # A row ends at offset 512.
MD5, SHA256 = hashlib.md5(DATA).hexdigest(), hashlib.sha256(DATA).hexdigest()
CHECKSUM_FILES = {
    "day/a.csv.md5": MD5.upper().encode(),
    "day/a.csv.sha256": f"{SHA256}  /export/a.csv\n".encode(),
    "SHA256SUMS": f"\ufeff{SHA256} *./day/a.csv\r\n{'0' * 64}  README\r\n".encode(),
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
        ("_SUCCESS", json.dumps({"egressgate_sha256": {"b.csv": SHA256}})),
    ],
)
def test_missing_file_of_a_list_of_checksums_is_refused(tmp_path: Path, name: str, text: str) -> None:
    (tmp_path / "a.csv").write_bytes(DATA)
    (tmp_path / "MD5SUMS").write_text(f"{MD5}  a.csv.gz\n{MD5}  README.txt\n{MD5}  ../c.csv\n")
    assert compute_values(PLAN, tmp_path) == {"rows": [400]}
    (tmp_path / name).write_text(text)
    with pytest.raises(InputError, match=r"b\.csv: .* lists this file, but it is missing"):
        compute_values(PLAN, tmp_path)


@pytest.mark.parametrize("prefix", ["day/", "./staging/out/", "/export/", ".\\"])
def test_list_that_was_written_in_another_directory_is_verified(tmp_path: Path, prefix: str) -> None:
    (directory := tmp_path / "day").mkdir()
    for name in (names := ("x=1/a.csv", "x=2/a.csv")):
        (path := directory / name).parent.mkdir()
        path.write_bytes(DATA)
    (directory / "SHA256SUMS").write_text("".join(f"{SHA256}  {prefix}{name}\n" for name in names))
    assert compute_values(PLAN, directory) == {"rows": [800]}
    path.write_bytes(DATA[:512])
    with pytest.raises(InputError, match=r"x=2/a\.csv: the file does not match"):
        compute_values(PLAN, directory)
    path.unlink()
    with pytest.raises(InputError, match=r"x=2/a\.csv: .* it is missing"):
        compute_values(PLAN, directory)


@pytest.mark.xfail(strict=True, reason="without a checksum, it has the bytes of a shorter, complete file")
def test_text_file_that_is_cut_between_rows_is_refused(tmp_path: Path) -> None:
    (tmp_path / "a.csv").write_bytes(DATA[:512])
    with pytest.raises(InputError):
        compute_values(PLAN, tmp_path)
