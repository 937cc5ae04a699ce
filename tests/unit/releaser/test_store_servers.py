"""The store layer against a real S3-compatible server, and against emulators of Azure and Google Cloud."""

import base64
import datetime
import hashlib
import hmac
import re
import uuid
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import obstore
import pyarrow as pa
import pytest

from benchmarks import workload
from egressgate.errors import FileChangedError, InputError, NotFoundError
from egressgate.releaser import OutcomeWriter, seal_outcomes
from egressgate.releaser.importing.day_import import import_outcomes
from egressgate.releaser.importing.extras import create_delta_source, create_iceberg_source
from egressgate.releaser.sources.files import find_outcome_files
from egressgate.releaser.stores.locations import resolve_location
from egressgate.releaser.totals import compute_totals
from tests.support.object_store import SECRET_KEY
from tests.support.store_servers import StoreServer, run_azurite, run_fake_gcs_server, run_minio
from tests.unit.releaser.outcomes import FORMATS, write_table

SERVERS = {"s3": run_minio, "abfs": run_azurite, "gs": run_fake_gcs_server}
PLAN = workload.build_plan()


@pytest.fixture(scope="module", params=SERVERS)
def server(request: pytest.FixtureRequest, tmp_path_factory: pytest.TempPathFactory) -> Iterator[StoreServer]:
    with SERVERS[request.param](tmp_path_factory.mktemp(request.param)) as running_server:
        running_server.filesystem.create_dir("bucket")
        yield running_server


@pytest.fixture
def directory() -> str:
    return f"bucket/{uuid.uuid4().hex}"


def upload_object(server: StoreServer, path: str, data: bytes) -> None:
    with server.filesystem.open_output_stream(path, compression=None) as stream:
        stream.write(data)


def test_every_format_gives_the_local_totals(server: StoreServer, directory: str, tmp_path: Path) -> None:
    subdirectory = f"{directory}/region=é 100%25+&#"
    for marked_directory in (subdirectory, f"{directory}/_temporary"):
        server.filesystem.create_dir(marked_directory)
    upload_object(server, f"{directory}/_SUCCESS", b"")
    for file_format in FORMATS:
        for row_count in (5, 6, 12_000):
            table = workload.generate_outcomes(row_count, seed=FORMATS.index(file_format))
            path = write_table(tmp_path / f"{file_format}-{row_count}.{file_format}", table)
            upload_object(server, f"{subdirectory}/{path.name}", path.read_bytes())
    totals = compute_totals(PLAN, server.url_template.format(directory))
    assert totals.payloads == compute_totals(PLAN, tmp_path).payloads
    assert list(totals.diagnostics.ignored_files) == [f"{directory}/_SUCCESS"]
    with pytest.raises(NotFoundError):
        compute_totals(PLAN, server.url_template.format(f"{directory}/region"))


@pytest.mark.parametrize("server", ["abfs"], indirect=True)
@pytest.mark.parametrize("key", ["hdi_isfolder", "Hdi_isfolder"])
def test_empty_directory_blob_is_no_outcome_file(server: StoreServer, directory: str, key: str) -> None:
    upload_object(server, f"{directory}/x=1/y=1/a.csv", b"unit\na\n")
    store, _ = resolve_location(url := server.url_template.format(directory))
    for name in ("x=1", "x=2", "_temporary"):
        path = f"{directory.removeprefix('bucket/')}/{name}"
        obstore.put(store._clients.uploads, path, b"", attributes={key: "true"})
    assert [file.path for file in find_outcome_files(url)] == [f"{directory}/x=1/y=1/a.csv"]


@pytest.mark.parametrize("new_data", [b"ABCDEF", b"A", None])
def test_only_the_listed_version_is_read(server: StoreServer, directory: str, new_data: bytes | None) -> None:
    store, path = resolve_location(server.url_template.format(f"{directory}/day/a.csv"))
    upload_object(server, path, b"abcdef")
    (entry,) = store.list_files(directory)
    assert find_outcome_files(server.url_template.format(path)).entries == [entry]
    assert (store.find_file(path), store.list_file_names(f"{directory}/day")) == (entry, ["a.csv"])
    assert (store.read_file(entry), store.read_file(entry, 2, 4)) == (b"abcdef", b"cd")
    if new_data is None:
        store.delete_file(path)
        store.delete_file(path)
    else:
        upload_object(server, path, new_data)
    for start in (0, 2):
        with pytest.raises(FileChangedError):
            store.read_file(entry, start)


@pytest.mark.parametrize("server", ["s3", "abfs"], indirect=True)  # fake-gcs-server has no XML upload.
def test_object_is_created_only_if_it_is_absent(server: StoreServer, directory: str) -> None:
    store, path = resolve_location(server.url_template.format(f"{directory}/a.csv"))
    entry = store.write_file(path, b"first")
    with pytest.raises(FileExistsError):
        store.write_file(path, b"second")
    assert (store.list_files(directory), store.read_file(entry)) == ([entry], b"first")
    assert store.read_file(store.write_file(path, b"third", entry)) == b"third"
    with pytest.raises(FileExistsError):
        store.write_file(path, b"fourth", entry)


@pytest.mark.parametrize("server", ["s3", "abfs"], indirect=True)
def test_day_is_completed_from_recorded_digests_and_sealed_again(server: StoreServer, directory: str) -> None:
    writer = OutcomeWriter(server.url_template.format(directory), window := datetime.date(2027, 2, 10))
    path = writer.write_table(workload.generate_outcomes(2000, 1))
    writer.mark_complete()
    store, _ = resolve_location(url := server.url_template.format(f"{directory}/{window}"))
    entry = store.find_file(str(path))
    assert store.fetch_recorded_digest(entry) == hashlib.sha256(store.read_file(entry)).hexdigest()
    assert compute_totals(PLAN, url).diagnostics.row_count == 2000
    assert seal_outcomes(url, base_version=3).warnings == []
    assert find_outcome_files(url).choose_base_version(None) == 3


def test_listing_of_several_pages_is_complete(server: StoreServer, directory: str) -> None:
    store, _ = resolve_location(server.url_template.format(directory))
    paths = [f"{directory}/part-{index:05}.csv" for index in range(1100)]
    with ThreadPoolExecutor(4) as executor:
        list(executor.map(lambda path: upload_object(server, path, b"a"), paths))
    assert [entry.path for entry in store.list_files(directory)] == paths


@pytest.mark.parametrize("server", ["s3", "abfs"], indirect=True)
def test_wrong_key_is_reported_without_any_credential(server: StoreServer, directory: str) -> None:
    url = re.sub("dummy:[^@]*", "dummy:WRONGKEY", server.url_template.format(directory))
    with pytest.raises(InputError, match="403 Forbidden") as raised:
        compute_totals(PLAN, url)
    assert not re.search("dummy|WRONGKEY", str(raised.value))


@pytest.mark.parametrize("server", ["abfs"], indirect=True)
def test_shared_access_signature_in_the_query_authorizes(server: StoreServer, directory: str) -> None:
    upload_object(server, f"{directory}/a.csv", b"abc")
    fields = {
        "sp": "rl",
        "ss": "b",
        "srt": "co",
        "st": "2020-01-01",
        "se": "2099-01-01",
        "sip": "",
        "spr": "",
    }
    fields["sv"] = "2019-12-12"
    text = "".join(f"{value}\n" for value in ("dummy", *fields.values()))
    fields["sig"] = base64.b64encode(hmac.digest(SECRET_KEY.encode(), text.encode(), "sha256")).decode()
    token = "".join(f"&{name}={value}" for name, value in fields.items() if value)
    store, _ = resolve_location(re.sub("dummy:[^@]*", "dummy", server.url_template.format(directory)) + token)
    assert list(map(store.read_file, store.list_files(directory))) == [b"abc"]


def test_day_of_a_delta_table_is_imported(server: StoreServer, directory: str, tmp_path: Path) -> None:
    window = datetime.date(2020, 2, 10)
    pytest.importorskip("deltalake").write_deltalake(root := tmp_path / "table", pa.table({"day": [window]}))
    for path in filter(Path.is_file, root.rglob("*")):
        upload_object(server, f"{directory}/{path.relative_to(root)}", path.read_bytes())
    source = create_delta_source(server.url_template.format(directory))
    assert import_outcomes(source, window, "day", str(tmp_path / "outcomes")).row_count == 1


@pytest.mark.parametrize("server", ["s3"], indirect=True)
def test_day_of_an_iceberg_table_is_imported(server: StoreServer, directory: str) -> None:
    window, port = datetime.date(2020, 2, 10), re.findall(r":(\d+)&", server.url_template)[0]
    properties = {"s3.access-key-id": "dummy", "s3.secret-access-key": SECRET_KEY, "s3.region": "us-east-1"}
    properties |= {"s3.endpoint": f"http://127.0.0.1:{port}", "warehouse": f"s3://{directory}"}
    catalog = pytest.importorskip("pyiceberg.catalog").load_catalog("lake", type="in-memory", **properties)
    catalog.create_namespace("legal")
    table = catalog.create_table("legal.tasks", (rows := pa.table({"day": [window]})).schema)
    table.append(rows)
    source = create_iceberg_source(server.url_template.format(table.metadata_location.removeprefix("s3://")))
    report = import_outcomes(source, window, "day", server.url_template.format(f"{directory}/outcomes"))
    assert (report.row_count, report.is_sealed) == (1, True)
