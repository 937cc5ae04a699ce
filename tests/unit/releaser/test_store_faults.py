"""A store that fails, stalls or answers in part gives the right totals or an error."""

from pathlib import Path

import pytest

from egressgate.errors import FileChangedError, InputError
from egressgate.privacy.plan import Query
from egressgate.releaser.sources.day_directories import DayDirectories
from egressgate.releaser.sources.files import find_outcome_files
from egressgate.releaser.totals import compute_totals
from tests.support.object_store import (
    Interceptor,
    StoreRequest,
    StoreResponse,
    describe_object,
    serve_object_store,
)
from tests.unit.releaser.outcomes import build_plan

PLAN = build_plan(Query(name="rows", kind="count", clip_norm=100))
DATA = b"unit\na\nb\n"


@pytest.fixture
def root(tmp_path: Path) -> Path:
    (tmp_path / "bucket/day").mkdir(parents=True)
    (tmp_path / "bucket/day/a.csv").write_bytes(DATA)
    return tmp_path


def count_rows(root: Path, intercept: Interceptor) -> int:
    with serve_object_store(root, intercept) as template:
        return compute_totals(PLAN, template.format("bucket/day")).diagnostics.row_count


def replace_listing(objects: dict[str, bytes]) -> Interceptor:
    body = f"<ListBucketResult>{''.join(map(describe_object, objects, objects.values()))}</ListBucketResult>"
    return lambda request: (
        StoreResponse(200, body.encode()) if request.query.get("prefix") == "day/" else None
    )


def test_table_check_passes_if_it_is_forbidden_but_not_if_it_fails(root: Path) -> None:
    def answer_check(request: StoreRequest) -> StoreResponse | None:
        return response if request.query.get("prefix") == "_delta_log/" else None

    response = StoreResponse(403, b"AccessDenied")
    assert count_rows(root, answer_check) == 2
    response = StoreResponse(200, b"<ListBucketResult><Contents><Key>_delta")
    with pytest.raises(InputError, match="cannot check whether bucket/_delta_log"):
        count_rows(root, answer_check)


def test_full_page_without_a_continuation_token_is_accepted_only_if_no_key_follows(root: Path) -> None:
    def list_first_page(request: StoreRequest) -> StoreResponse | None:
        return None if "start-after" in request.query else answer_listing(request)

    answer_listing = replace_listing({f"day/b{index:03}.csv": DATA for index in range(1000)})
    with serve_object_store(root, list_first_page) as template:
        assert len(find_outcome_files(template.format("bucket/day"))) == 1000
    (root / "bucket/day/c.csv").write_bytes(DATA)
    for intercept in (list_first_page, answer_listing):
        with pytest.raises(InputError, match="the listing ended after 1000 keys"):
            count_rows(root, intercept)


def test_listing_that_lacks_the_marker_is_refused(root: Path) -> None:
    (root / "bucket/day/_SUCCESS").touch()
    with pytest.raises(InputError, match="the listing lacks _SUCCESS"):
        count_rows(root, replace_listing({"day/a.csv": DATA}))


def test_object_that_was_empty_in_the_listing_is_not_taken_for_a_directory(root: Path) -> None:
    (root / "bucket/day/b.csv").write_text("unit\nc\n")
    with pytest.raises(FileChangedError, match=r"b\.csv"):
        count_rows(root, replace_listing({"day/a.csv": DATA, "day/b.csv": b""}))


def test_invalid_key_of_one_day_does_not_fail_the_root_directory(root: Path) -> None:
    with serve_object_store(root, replace_listing({"day/2020-01-01//a.csv": DATA})) as template:
        DayDirectories(template.format("bucket/day")).check_root()
        with pytest.raises(InputError, match=r"2020-01-01//a\.csv"):
            find_outcome_files(template.format("bucket/day"))
