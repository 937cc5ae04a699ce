"""The repair of a day in an object store after writes that overlapped `mark_complete`."""

import datetime
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

import pytest

from egressgate.errors import InputError
from egressgate.releaser import OutcomeWriter, seal_outcomes
from tests.support.known_issues import mark_known_issue, require_promise
from tests.support.object_store import StoreRequest, StoreResponse, serve_object_store

WINDOW = datetime.date(2027, 2, 10)
TIMEOUT_SECONDS = 120


@pytest.mark.parametrize(
    "names",
    [
        ["first"],
        pytest.param(
            ["first", "second"], marks=mark_known_issue("journal/bugs/refused_part_blocks_repair_seal.md")
        ),
    ],
)
def test_plain_seal_repairs_a_day_whose_late_writes_were_not_undone(tmp_path: Path, names: list[str]) -> None:
    def delay_uploads(request: StoreRequest) -> StoreResponse | None:
        if is_failing and request.method in ("PUT", "DELETE") and request.path.endswith(".egrows"):
            if request.path in uploaded_paths:
                return StoreResponse(503)
            uploaded_paths.add(request.path)
            started_uploads.release()
            is_sealed.wait(TIMEOUT_SECONDS)
        return None

    (tmp_path / "bucket").mkdir()
    uploaded_paths: set[str] = set()
    is_failing, is_sealed, started_uploads = False, threading.Event(), threading.Semaphore(0)
    with serve_object_store(tmp_path, delay_uploads) as template, ThreadPoolExecutor() as pool:
        writer = OutcomeWriter(template.format("bucket") + "&retry_limit_seconds=0", WINDOW)
        writer.write_rows([{"unit": "a"}], "first")
        is_failing = True
        writes = [pool.submit(writer.write_rows, [{"unit": name}], name) for name in names]
        assert all(started_uploads.acquire(timeout=TIMEOUT_SECONDS) for _ in names)
        writer.mark_complete()
        is_sealed.set()
        assert all(write.exception() for write in writes)
        is_failing, report = False, None
        with suppress(InputError):
            report = seal_outcomes(template.format(f"bucket/{WINDOW}"))
    require_promise(
        report is not None and report.file_count == 1, "the day is not sealed with its first part"
    )
