"""The event stream has every event, in spite of crashes, downtime and rotation."""

import asyncio
import contextlib
import json
import os
import random
import sys
from pathlib import Path
from typing import Any

import pytest
from msgspec.structs import replace

from egressgate.audit import events
from egressgate.audit.findings import PendingProposal
from egressgate.errors import InputError, UpgradeNeededError
from egressgate.ledger.commands import Pause, Resume, SetBudget
from tests.support.audit_site import MODEL_URL, TIMEOUT_SECONDS, FakeSite


def write_events(site: FakeSite, path: Path) -> None:
    with site.open_auditor() as auditor:
        asyncio.run(auditor.cross_check(TIMEOUT_SECONDS))
        stream = events.EventStream(path, site.config.state_directory)
        stream.write_new_events(auditor.records, auditor.build_summary())


def read_events(path: Path) -> list[dict[str, Any]]:
    return [json.loads(line) for line in path.read_text().splitlines()]


def test_each_change_is_one_event_and_a_rotated_file_continues(site: FakeSite, tmp_path: Path) -> None:
    path = tmp_path / "events.jsonl"
    write_events(site, path)
    assert [event["type"] for event in read_events(path)] == [
        "roster-change", *["policy-change"] * 2, *["release"] * 4, *["delivery"] * 2, "verdict"
    ]  # fmt: skip
    path.rename(tmp_path / "rotated.jsonl")
    write_events(site, path)
    assert read_events(path) == []

    site.log.append_command(SetBudget(epsilon="1000000", delta="1e-6"))
    site.run_nights().merge_version()
    write_events(site, path)
    change, _, release, delivery, version = read_events(path)
    assert change["differences"] == ["Epsilon changes from 8 to 1000000."] and change["weakenings"]
    row = site.run_audit().releases[-1]
    assert (release["index"], release["payload_sha256"], release["rho"]) == (10, row.payload_sha256, row.rho)
    assert (delivery["start"], delivery["end"], delivery["release_count"]) == (8, 11, 2)
    assert version["ranges"] == [{"generation": 0, "start": 0, "end": 11, "exclusions": []}]


def test_cursor_of_a_later_format_asks_for_an_upgrade(site: FakeSite, tmp_path: Path) -> None:
    write_events(site, tmp_path / "events")
    (cursor_file,) = site.config.state_directory.glob("events/cursor-*")
    cursor_file.write_text('{"format": 2}')
    with pytest.raises(UpgradeNeededError, match="has format 2"):
        write_events(site, tmp_path / "events")


def test_each_change_of_verdict_is_an_event(site: FakeSite, tmp_path: Path) -> None:
    for urls in (set(), {MODEL_URL}, {MODEL_URL}, set()):
        site.stopped_urls = urls
        write_events(site, tmp_path / "events")
    verdicts = [event for event in read_events(tmp_path / "events") if event["type"] == "verdict"]
    assert [(event["previous_state"], event["verdict"]) for event in verdicts] == [
        (None, "proven"),
        ("ok", "incomplete"),
        ("lagging", "proven"),
    ]


@pytest.mark.parametrize("seed", range(5))
def test_crashes_repeat_events_and_never_skip_one(
    site: FakeSite, tmp_path: Path, monkeypatch: pytest.MonkeyPatch, seed: int
) -> None:
    source, path, write_file = random.Random(seed), tmp_path / "events", events.write_file
    synced_size = crash_count = 0

    def write_cursor_or_crash(cursor_file: Path, data: bytes) -> None:
        nonlocal synced_size, crash_count
        if source.random() < 0.4:  # Any suffix of the batch is lost too.
            path.write_bytes(path.read_bytes()[: source.randint(synced_size, path.stat().st_size)])
            crash_count += 1
            raise KeyboardInterrupt
        write_file(cursor_file, data)
        synced_size = path.stat().st_size

    with monkeypatch.context() as patch:
        patch.setattr(events, "BATCH_EVENT_COUNT", 2)
        patch.setattr(events, "write_file", write_cursor_or_crash)
        for step in range(6):
            for action in (Pause(), Resume()):
                site.log.append_command(action)
            site.run_nights().merge_version() if step < 5 else site.start_successor()
            with contextlib.suppress(KeyboardInterrupt):
                write_events(site, path)
    write_events(site, path)
    write_events(site, tmp_path / "expected")

    received: dict[str, Any] = {}
    for line in path.read_text().splitlines():
        with contextlib.suppress(json.JSONDecodeError):
            event = json.loads(line)
            assert received.setdefault(event["id"], event) == event
    expected = [event for event in read_events(tmp_path / "expected") if event["type"] != "verdict"]
    assert crash_count and {event["id"]: event for event in expected} == {
        key: event for key, event in received.items() if event["type"] != "verdict"
    }


def test_torn_line_in_the_verdict_file_loses_no_verdict(
    site: FakeSite, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    stream = events.EventStream(path := tmp_path / "events", site.config.state_directory)
    with site.open_auditor() as auditor:
        with monkeypatch.context() as patch:
            patch.setattr(stream, "_flush_batch", lambda: False)
            stream.write_new_events(auditor.records, auditor.build_summary())
        (verdict_file,) = site.config.state_directory.glob("events/verdicts-*")
        verdict_file.write_bytes(verdict_file.read_bytes() + b'{"type":')
        asyncio.run(auditor.cross_check(TIMEOUT_SECONDS))
        stream.write_new_events(auditor.records, auditor.build_summary())
    assert [each["verdict"] for each in read_events(path) if "verdict" in each] == ["incomplete", "proven"]


def test_unusable_destination_is_refused_at_the_start(tmp_path: Path) -> None:
    with pytest.raises(InputError, match="cannot append events"):
        events.EventStream(tmp_path / "absent" / "events", tmp_path)


def test_second_stream_on_stdout_is_refused_while_the_first_exists(tmp_path: Path) -> None:
    first = events.EventStream(events.STANDARD_OUTPUT, tmp_path)
    with pytest.raises(InputError, match="another watch"):
        events.EventStream(events.STANDARD_OUTPUT, tmp_path)
    del first
    events.EventStream(events.STANDARD_OUTPUT, tmp_path)


def test_full_pipe_neither_blocks_the_watch_nor_loses_events(
    site: FakeSite, monkeypatch: pytest.MonkeyPatch
) -> None:
    read_descriptor, write_descriptor = os.pipe2(os.O_NONBLOCK)
    with (
        os.fdopen(read_descriptor, "rb", buffering=0) as reader,
        os.fdopen(write_descriptor, "w") as writer,
        site.open_auditor() as auditor,
        monkeypatch.context() as patch,
    ):
        patch.setattr(sys, "stdout", writer)
        asyncio.run(auditor.cross_check(TIMEOUT_SECONDS))
        stream = events.EventStream(events.STANDARD_OUTPUT, site.config.state_directory)
        os.write(write_descriptor, bytes(2**22))
        assert not stream.write_new_events(auditor.records, auditor.build_summary())
        (cursor_file,) = site.config.state_directory.glob("events/cursor-*")
        cursor = json.loads(cursor_file.read_text())
        assert {name for name in cursor if cursor[name]} == {"format", "state", "verdict_end_offset"}
        reader.read()
        asyncio.run(stream.drain_batch())
        assert stream.write_new_events(auditor.records, auditor.build_summary())
        assert len([json.loads(line) for line in reader.read().splitlines()]) == 10


@pytest.mark.parametrize("is_restarted", [False, True])
def test_verdict_that_ends_while_the_pipe_is_full_is_an_event(
    site: FakeSite, monkeypatch: pytest.MonkeyPatch, is_restarted: bool
) -> None:
    read_descriptor, write_descriptor = os.pipe2(os.O_NONBLOCK)
    with (
        os.fdopen(read_descriptor, "rb", buffering=0) as reader,
        os.fdopen(write_descriptor, "w") as writer,
        site.open_auditor() as auditor,
        monkeypatch.context() as patch,
    ):
        patch.setattr(sys, "stdout", writer)
        stream = events.EventStream(events.STANDARD_OUTPUT, site.config.state_directory)
        os.write(write_descriptor, bytes(2**22))
        for urls in (set(), {MODEL_URL}, set()):
            site.stopped_urls = urls
            asyncio.run(auditor.cross_check(TIMEOUT_SECONDS))
            stream.write_new_events(auditor.records, auditor.build_summary())
        reader.read()
        if is_restarted:
            del stream
            stream = events.EventStream(events.STANDARD_OUTPUT, site.config.state_directory)
        asyncio.run(stream.drain_batch())
        stream.write_new_events(auditor.records, auditor.build_summary())
        verdicts = [json.loads(line).get("verdict") for line in reader.read().splitlines()]
        assert list(filter(None, verdicts)) == ["proven", "incomplete", "proven"]


def test_full_pipe_loses_no_verdict_beyond_one_batch(site: FakeSite, monkeypatch: pytest.MonkeyPatch) -> None:
    read_descriptor, write_descriptor = os.pipe2(os.O_NONBLOCK)
    with (
        os.fdopen(read_descriptor, "rb", buffering=0) as reader,
        os.fdopen(write_descriptor, "w") as writer,
        site.open_auditor() as auditor,
        monkeypatch.context() as patch,
    ):
        patch.setattr(sys, "stdout", writer)
        patch.setattr(os, "fsync", lambda _: None)  # Each verdict takes several syncs.
        stream = events.EventStream(events.STANDARD_OUTPUT, site.config.state_directory)
        asyncio.run(auditor.cross_check(TIMEOUT_SECONDS))
        stream.write_new_events(auditor.records, auditor.build_summary())
        reader.read()
        os.write(write_descriptor, bytes(2**22))
        summaries = []
        for urls in ({MODEL_URL}, set()):
            site.stopped_urls = urls
            asyncio.run(auditor.cross_check(TIMEOUT_SECONDS))
            summaries.append(auditor.build_summary())
        for summary in summaries * 501:
            stream.write_new_events(auditor.records, summary)
        reader.read()
        output = b""
        while not stream.write_new_events(auditor.records, summaries[-1]):
            output += reader.read()
        verdicts = [json.loads(line)["verdict"] for line in (output + reader.read()).splitlines()]
        assert verdicts == ["incomplete", "proven"] * 501


@pytest.mark.parametrize("digests", [("a", "b", "a", "a"), ("a", None, "a", "b")])
def test_renewed_proposal_has_an_event_with_a_new_id(
    site: FakeSite, tmp_path: Path, digests: tuple[str | None, ...]
) -> None:
    stream = events.EventStream(path := tmp_path / "events", site.config.state_directory)
    with site.open_auditor() as auditor:
        asyncio.run(auditor.cross_check(TIMEOUT_SECONDS))
        for digest in digests:
            proposals = [PendingProposal("plan", digest, [], "")] if digest else []
            stream.write_new_events(auditor.records, replace(auditor.build_summary(), proposals=proposals))
    ids = [event["id"] for event in read_events(path) if event["type"] == "proposal"]
    assert len(ids) == len(set(ids)) == 3


def count_proposal_ids(site: FakeSite, path: Path, upgrade_index: int) -> int:
    """Report the proposals A, B, A. Up to `upgrade_index`, the IDs and the cursor are those of 0.3.0."""
    stream = events.EventStream(path, site.config.state_directory)
    with site.open_auditor() as auditor:
        asyncio.run(auditor.cross_check(TIMEOUT_SECONDS))
        for index, digest in enumerate("aba"):
            proposals = [PendingProposal("plan", digest, [], "")]
            stream.write_new_events(auditor.records, replace(auditor.build_summary(), proposals=proposals))
            if index == upgrade_index:
                (cursor_file,) = site.config.state_directory.glob("events/cursor-*")
                cursor = json.loads(cursor_file.read_text())
                del cursor["proposal_counts"]
                cursor_file.write_text(json.dumps(cursor))
                path.unlink()
        change_count = len(auditor.build_summary().policy_changes)
    legacy_ids = {f"{site.origin}/proposal/{digest}/{change_count}" for digest in "aba"[: upgrade_index + 1]}
    return len(legacy_ids | {event["id"] for event in read_events(path) if event["type"] == "proposal"})


def test_proposal_in_a_cursor_of_0_3_0_is_renewed_with_a_new_id(site: FakeSite, tmp_path: Path) -> None:
    assert count_proposal_ids(site, tmp_path / "events", upgrade_index=0) == 3


def test_proposal_that_a_cursor_of_0_3_0_lacks_is_renewed_with_a_new_id(
    site: FakeSite, tmp_path: Path
) -> None:
    assert count_proposal_ids(site, tmp_path / "events", upgrade_index=1) == 3
