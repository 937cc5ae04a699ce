"""A seal in an object store beside an agent of 0.5.0."""

import datetime
from pathlib import Path

import pytest

from egressgate.errors import InputError
from egressgate.releaser import OutcomeWriter, seal_outcomes
from egressgate.releaser.sources.marker import Marker, encode_marker
from tests.support.known_issues import mark_known_issue, require_promise
from tests.support.object_store import StoreRequest, StoreResponse, answer_request, serve_object_store
from tests.unit.releaser.outcomes import write_table
from tests.unit.releaser.test_sealing import count_rows


@pytest.fixture
def day(tmp_path: Path) -> Path:
    (directory := tmp_path / "bucket/2027-02-10").mkdir(parents=True)
    return directory


@pytest.mark.parametrize("is_marked_by_writer", [False, True])
def test_refused_part_of_an_old_agent_is_left_out(
    tmp_path: Path, day: Path, is_marked_by_writer: bool
) -> None:
    def fail_seal(request: StoreRequest) -> StoreResponse | None:
        # Without the writer, the failure is at the second upload of the pending manifest.
        is_refused = request.path.endswith("/_SUCCESS") or not is_marked_by_writer
        has_manifest = (day / "._SUCCESS.pending").exists()
        return (
            StoreResponse(403)
            if request.method == "PUT" and is_failing and is_refused and has_manifest
            else None
        )

    write_table(day / "a.egrows", {"unit": ["a"]})
    with serve_object_store(tmp_path, fail_seal) as template:
        url, is_failing = template.format(f"bucket/{day.name}"), True
        with pytest.raises(InputError):
            seal_outcomes(url)
        write_table(day / "refused.egrows", {"unit": ["b"]})  # As a writer of 0.5.0 does before its error.
        is_failing = False
        writer = OutcomeWriter(template.format("bucket"), datetime.date(2027, 2, 10))
        with pytest.raises(InputError, match=r"refused\.egrows.*--files-from"):
            writer.mark_complete() if is_marked_by_writer else seal_outcomes(url)
        seal_outcomes(url, ["a.egrows"])
        assert count_rows(url) == 1


@mark_known_issue("journal/bugs/concurrent_retry_loses_confirmed_part.md")
def test_refused_write_keeps_the_part_that_a_retry_of_an_old_agent_confirmed(
    tmp_path: Path, day: Path
) -> None:
    def delay_reply(request: StoreRequest) -> StoreResponse | None:
        if request.method != "PUT" or not request.path.endswith("/a.egrows"):
            return None
        response = answer_request(tmp_path / request.path, request)
        # A retry by a writer of 0.5.0 now finds equal content, and returns without writing any object.
        (day / "._SUCCESS.pending").write_bytes(encode_marker(Marker(parts=())))  # From an earlier listing.
        return response

    with serve_object_store(tmp_path, delay_reply) as template, pytest.raises(InputError):
        OutcomeWriter(template.format("bucket"), datetime.date(2027, 2, 10)).write_rows([{"unit": "a"}], "a")
    require_promise((day / "a.egrows").exists(), "the confirmed part was deleted")
