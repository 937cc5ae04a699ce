"""OutcomeWriter with the URL of an object store, which is a mock on the loopback interface."""

import base64
import contextlib
import datetime
import json
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

import pyarrow as pa
import pytest
from cryptography.hazmat.primitives.asymmetric import rsa
from cryptography.hazmat.primitives.serialization import Encoding, NoEncryption, PrivateFormat

from egressgate.errors import ConflictError, InputError, UnavailableError
from egressgate.releaser import seal_outcomes
from egressgate.releaser.stores.marker import parse_marker
from egressgate.releaser.stores.object_store import ObjectStore
from egressgate.releaser.writer import OutcomeWriter
from tests.support.object_store import (
    CONNECTION_RESET,
    SECRET_KEY,
    StoreRequest,
    StoreResponse,
    answer_request,
    serve_object_store,
)
from tests.unit.releaser.outcomes import build_vector_plan, compute_values

WINDOW = datetime.date(2027, 2, 10)
PLAN = build_vector_plan(2, clip_norm=100)
MAX_OPERATION_COUNT = 16  # More than one call of the writer makes.


@pytest.fixture
def url(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Iterator[str]:
    (tmp_path / "bucket").mkdir()
    (working_directory := tmp_path / "working").mkdir()
    monkeypatch.chdir(working_directory)
    with serve_object_store(tmp_path) as url_template:
        yield url_template.format("bucket/days")
    assert not list(working_directory.iterdir())


def interleave_action(
    patch: pytest.MonkeyPatch, operation_index: int, action: Callable[[], object]
) -> list[str]:
    """Run `action` before the store operation with that index. Return the operations, up to that one."""
    operations: list[str] = []

    def wrap_method(method: Callable[..., Any]) -> Callable[..., Any]:
        def run_operation(*arguments: object, **options: object) -> Any:
            operations.append(method.__name__)
            if len(operations) > operation_index:
                patch.undo()
                action()
            return method(*arguments, **options)

        return run_operation

    for name in ("find_file", "read_file", "list_files", "write_file", "delete_file"):
        patch.setattr(ObjectStore, name, wrap_method(getattr(ObjectStore, name)))
    return operations


def test_parts_are_read_back_from_the_store(url: str, tmp_path: Path) -> None:
    writer = OutcomeWriter(url, WINDOW)
    for _ in range(2):
        path = writer.write_rows([{"unit": "a", "x": [1, 2]}], name="first")
    table = pa.table({"unit": ["b"], "x": [[10.0, 20.0]]})
    with pytest.raises(ConflictError, match="another format"):
        writer.write_table(table, name="first")
    writer.write_table(table, name="second")
    for _ in range(2):
        writer.mark_complete(3)
    for call in (lambda: writer.mark_complete(4), lambda: writer.write_rows([], name="first")):
        with pytest.raises(ConflictError, match="already complete"):
            call()
    assert str(path) == "bucket/days/2027-02-10/first.egrows"
    assert compute_values(PLAN, url) == {"q": [11, 22]}
    names = {each.name for each in (tmp_path / writer.directory).iterdir()}
    assert names == {"_SUCCESS", "first.egrows", "._first.egrows.replaced", "second.egtable"}


@pytest.mark.parametrize("interrupted_call", ["write_rows", "mark_complete", "crashed_mark_complete"])
def test_part_is_listed_if_and_only_if_its_write_succeeds(
    url: str, tmp_path: Path, interrupted_call: str
) -> None:
    def run_interleaving(operation_index: int) -> bool:
        writer = OutcomeWriter(url, WINDOW + datetime.timedelta(days=operation_index))
        names = {writer.write_rows([{"unit": "a"}]).name}

        def write_part() -> None:
            with contextlib.suppress(ConflictError):
                names.add(writer.write_rows([{"unit": "b"}]).name)
            if interrupted_call == "crashed_mark_complete":
                raise SystemExit

        calls = [write_part, lambda: writer.mark_complete(3)]
        first_call, second_call = calls if interrupted_call == "write_rows" else reversed(calls)
        with pytest.MonkeyPatch.context() as patch, contextlib.suppress(SystemExit):
            operations = interleave_action(patch, operation_index, second_call)
            first_call()
        assert len(operations) < MAX_OPERATION_COUNT
        writer.mark_complete(3)
        directory = tmp_path / writer.directory
        marker = parse_marker((directory / "_SUCCESS").read_bytes())
        assert (set(marker.parts or ()), marker.base_version) == (names, 3)
        assert {path.name for path in directory.iterdir()} == {*names, "_SUCCESS"}
        return len(names) == 2

    assert set(map(run_interleaving, range(MAX_OPERATION_COUNT))) == {False, True}


def test_refused_upload_is_an_error_without_a_credential(tmp_path: Path) -> None:
    with (
        serve_object_store(
            tmp_path, lambda request: StoreResponse(403) if request.method == "PUT" else None
        ) as template,
        pytest.raises(InputError, match="egrows") as error,
    ):
        OutcomeWriter(template.format("bucket/days"), WINDOW).write_rows([])
    assert SECRET_KEY not in str(error.value)


def test_expired_session_token_is_replaced_by_the_rotated_one(tmp_path: Path) -> None:
    def rotate_token(token: str) -> None:
        path.write_text(f"[default]\naws_access_key_id=a\naws_secret_access_key=b\naws_session_token={token}")

    def refuse_expired_token(request: StoreRequest) -> StoreResponse | None:
        is_current = path.read_text().endswith(request.headers["x-amz-security-token"])
        return None if is_current else StoreResponse(400)  # The reply to HEAD has no error code.

    with (
        serve_object_store(tmp_path, refuse_expired_token) as template,
        pytest.MonkeyPatch.context() as patch,
    ):
        patch.delenv("AWS_ACCESS_KEY_ID")
        patch.setenv("AWS_SHARED_CREDENTIALS_FILE", str(path := tmp_path / "credentials"))
        rotate_token("first")
        writer = OutcomeWriter("s3://" + template.format("bucket").partition("@")[2], WINDOW)
        writer.write_rows([], "a")
        rotate_token("second")
        writer.write_rows([], "b")
        rotate_token("third")
        writer.mark_complete()
    names = {path.name for path in (tmp_path / writer.directory).iterdir()}
    assert names == {"a.egrows", "b.egrows", "_SUCCESS"}


def test_revoked_google_key_is_replaced_by_the_rotated_one(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    def rotate_key(key_id: str) -> None:
        account = {
            "type": "service_account",
            "client_email": "a@example.invalid",
            "private_key": key.decode(),
        }
        key_path.write_text(json.dumps(account | {"private_key_id": key_id}))

    def refuse_revoked_key(request: StoreRequest) -> StoreResponse | None:
        header = request.headers["authorization"].removeprefix("Bearer ").partition(".")[0]
        key_id = json.loads(base64.urlsafe_b64decode(f"{header}=="))["kid"]
        return None if key_id == json.loads(key_path.read_text())["private_key_id"] else StoreResponse(401)

    key = rsa.generate_private_key(65537, 2048).private_bytes(
        Encoding.PEM, PrivateFormat.PKCS8, NoEncryption()
    )
    monkeypatch.setenv("GOOGLE_APPLICATION_CREDENTIALS", str(key_path := tmp_path / "key.json"))
    rotate_key("first")
    with serve_object_store(tmp_path, refuse_revoked_key) as template:
        url = "gs://" + template.format("bucket").partition("@")[2].partition("&region")[0]
        writer = OutcomeWriter(url, WINDOW)
        rotate_key("second")
        writer.write_rows([], "a")
        rotate_key("third")
        writer.mark_complete()
    assert {path.name for path in (tmp_path / writer.directory).iterdir()} == {"a.egrows", "_SUCCESS"}


@pytest.mark.parametrize(
    "directory", ["ftp://127.0.0.1/a", "s3:bucket/a", "./s3://bucket/a", Path("a/gs://b"), "s3://", ""]
)
@pytest.mark.usefixtures("url")
def test_no_local_directory_is_named_like_a_url(directory: str | Path) -> None:
    with pytest.raises(InputError):
        OutcomeWriter(directory, WINDOW)


def test_file_url_names_a_local_directory(tmp_path: Path) -> None:
    path = OutcomeWriter((tmp_path / "a b").as_uri(), WINDOW).write_rows([], name="first")
    assert path == tmp_path / "a b/2027-02-10/first.egrows" and path.exists()


def test_replacement_is_released_if_and_only_if_it_returns(url: str) -> None:
    def run_interleaving(operation_index: int) -> int:
        writer = OutcomeWriter(url, window := WINDOW + datetime.timedelta(days=operation_index))
        day_url, released_values, expected = url.replace("?", f"/{window}?"), [], 1

        def release_day() -> None:
            writer.mark_complete()
            released_values.append(compute_values(PLAN, day_url)["q"][0])

        writer.write_rows([{"unit": "a", "x": [1, 1]}], name="batch")
        with pytest.MonkeyPatch.context() as patch, contextlib.suppress(ConflictError):
            interleave_action(patch, operation_index, release_day)
            writer.write_rows([{"unit": "a", "x": [2, 2]}], name="batch")
            expected = 2
        release_day()
        assert set(released_values) == {expected}
        return expected

    assert set(map(run_interleaving, range(MAX_OPERATION_COUNT))) == {1, 2}


def test_delayed_copy_of_a_late_replacement_does_not_undo_the_restoration(tmp_path: Path) -> None:
    def complete_before_replacement(request: StoreRequest) -> None:
        if request.method == "PUT" and "if-match" in request.headers and not requests:
            requests.append(request)
            writer.mark_complete()

    requests: list[StoreRequest] = []
    with serve_object_store(tmp_path, complete_before_replacement) as template:
        writer = OutcomeWriter(url := template.format("bucket/days"), WINDOW)
        writer.write_rows([{"unit": "a", "x": [1, 1]}], name="batch")
        with pytest.raises(ConflictError):
            writer.write_rows([{"unit": "a", "x": [2, 2]}], name="batch")
        answer_request(tmp_path / requests[0].path, requests[0])
        assert compute_values(PLAN, url) == {"q": [1, 1]}


def test_part_that_differs_from_the_digest_in_the_marker_is_refused(url: str, tmp_path: Path) -> None:
    writer = OutcomeWriter(url, WINDOW)
    first_data = (path := tmp_path / writer.write_rows([{"unit": "a", "x": [1, 1]}], "batch")).read_bytes()
    writer.write_rows([{"unit": "a", "x": [2, 2]}], "batch")
    writer.mark_complete()
    path.write_bytes(first_data)
    with pytest.raises(InputError, match=r"batch\.egrows: .* sha256 checksum in .*_SUCCESS"):
        compute_values(PLAN, url)


def test_delayed_copy_of_an_upload_does_not_undo_a_replacement(tmp_path: Path) -> None:
    requests: list[StoreRequest] = []
    with serve_object_store(tmp_path, requests.append) as template:
        writer = OutcomeWriter(url := template.format("bucket/days"), WINDOW)
        for value in (1, 2, 1):
            writer.write_rows([{"unit": "a", "x": [value, value]}], name="batch")
        for request in [each for each in requests if each.method == "PUT"]:
            answer_request(tmp_path / request.path, request)
            assert compute_values(PLAN, url) == {"q": [1, 1]}


@pytest.mark.parametrize("row_count", [0, 1])
@pytest.mark.parametrize("suffix", [".jsonl", ".parquet"])
def test_delayed_upload_does_not_undo_a_replacement_in_a_standard_format(
    tmp_path: Path, suffix: str, row_count: int
) -> None:
    (day_directory := tmp_path / "bucket/days" / str(WINDOW)).mkdir(parents=True)
    (day_directory / f"batch{suffix}").write_bytes(b"replaced")
    requests: list[StoreRequest] = []
    with serve_object_store(tmp_path, requests.append) as template:
        writer = OutcomeWriter(url := template.format("bucket/days"), WINDOW)
        table = pa.table({"unit": ["a", "b"], "x": [[1, 1], [1, 1]]})
        for count in (row_count, 2, row_count):
            if suffix == ".jsonl":
                writer.write_rows(table[:count].to_pylist(), name="batch")
            else:
                writer.write_table(table[:count], name="batch")
        _, delayed, _ = [each for each in requests if each.method == "PUT" and each.path.endswith(suffix)]
        answer_request(tmp_path / delayed.path, delayed)
        assert compute_values(PLAN, url) == {"q": [row_count, row_count]}


def test_completing_a_day_downloads_no_large_part_of_any_writer(tmp_path: Path) -> None:
    def keep_metadata(request: StoreRequest) -> StoreResponse | None:
        if not request.path.endswith(".egtable"):
            return None
        methods.add(request.method)
        if request.method == "PUT":
            metadata.extend(each for each in request.headers.items() if each[0].startswith("x-amz-meta-"))
        response = answer_request(tmp_path / request.path, request)
        return response._replace(headers=(*response.headers, *metadata))

    methods, metadata = set[str](), list[tuple[str, str]]()
    with serve_object_store(tmp_path, keep_metadata) as template:
        table = pa.table({"unit": range(5000), "x": [[1.0, 2.0]] * 5000})
        OutcomeWriter(url := template.format("bucket/days"), WINDOW).write_table(table)
        OutcomeWriter(url, WINDOW).mark_complete()
        assert methods == {"PUT", "HEAD"}
        assert compute_values(PLAN, url) == {"q": pytest.approx([5000, 10_000])}


def test_token_is_replaced_after_concurrent_failed_writes(tmp_path: Path) -> None:
    def rotate_token(token: str) -> None:
        path.write_text(f"[default]\naws_access_key_id=a\naws_secret_access_key=b\naws_session_token={token}")

    def refuse_expired_token(request: StoreRequest) -> StoreResponse | None:
        return None if request.headers["x-amz-security-token"] == "valid" else StoreResponse(400)

    def generate_rows() -> Iterator[dict[str, int]]:
        yield from [{"unit": 1}] * 2
        with pytest.raises(InputError):
            writer.write_rows([])  # As in another thread.

    with (
        serve_object_store(tmp_path, refuse_expired_token) as template,
        pytest.MonkeyPatch.context() as patch,
    ):
        patch.delenv("AWS_ACCESS_KEY_ID")
        patch.setenv("AWS_SHARED_CREDENTIALS_FILE", str(path := tmp_path / "credentials"))
        rotate_token("expired")
        writer = OutcomeWriter("s3://" + template.format("bucket/rotated").partition("@")[2], WINDOW)
        with pytest.raises(InputError):
            writer.write_rows(generate_rows())
        rotate_token("valid")
        assert (tmp_path / writer.write_rows([])).exists()


@pytest.mark.parametrize(
    ("response", "is_outage"),
    [(StoreResponse(503), True), (CONNECTION_RESET, True), (StoreResponse(403), False)],
    ids=["overload", "reset", "denial"],
)
def test_only_an_outage_is_retryable(tmp_path: Path, response: StoreResponse, is_outage: bool) -> None:
    with serve_object_store(tmp_path, lambda _: response) as template:
        url = template.format("bucket") + "&retry_limit_seconds=0"
        for call in (lambda: OutcomeWriter(url, WINDOW).write_rows([], "a"), lambda: seal_outcomes(url)):
            with pytest.raises(InputError) as error:
                call()
            assert isinstance(error.value, UnavailableError) == is_outage
            assert error.value.exit_code == (75 if is_outage else 2)
