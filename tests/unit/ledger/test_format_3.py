"""In format 3, a command names its predecessor and an expiry, and a resume names the stop that it ends."""

import pytest
from msgspec.structs import replace

from egressgate.ledger.canonical import compute_digest
from egressgate.ledger.commands import ActivateFormat, Close, Command, Pause, Resume, Withdraw
from egressgate.ledger.entries import CommandEntry, StopEntry
from egressgate.ledger.log_state import Leaf
from tests.support.site_log import SiteLogBuilder, assert_rejected

FIRST_STOP_ID, SECOND_STOP_ID = "1" * 32, "2" * 32


def create_log(log_format: int = 3) -> SiteLogBuilder:
    log = SiteLogBuilder()
    log.append_command(ActivateFormat(format=log_format))
    return log.enable_releases()


def build_command_leaf(log: SiteLogBuilder, command: Command) -> Leaf:
    return CommandEntry(time=log.time_seconds, command=command.sign_note(log.owner_key)).build_leaf()


def build_stop_leaf(log: SiteLogBuilder, stop_id: str) -> Leaf:
    return StopEntry(time=log.time_seconds, stop_id=stop_id, requester="owner").build_leaf()


def test_activation_has_the_earlier_encoding_and_starts_the_chain() -> None:
    log = SiteLogBuilder()
    prefix = f'egressgate/command/v1\n{{"origin":"{log.ledger.chain.roster.origin}","sequence":'
    text = prefix + '0,"action":{"type":"activate-format","format":3}}\n'
    assert log.ledger.build_command(ActivateFormat(format=3), 7).encode_text().decode() == text
    log.append_command(ActivateFormat(format=3))
    fields = (
        f'"action":{{"type":"resume"}},"previous_sha256":"{compute_digest(text.encode())}","expires_at":7'
    )
    assert log.ledger.build_command(Resume(), 7).encode_text().decode() == f"{prefix}1,{fields}}}\n"


def test_command_is_invalid_after_another_command_with_the_same_sequence() -> None:
    log, other_branch = create_log(), create_log()
    log.append_command(Withdraw())
    other_branch.append_command(Resume())
    for branch in (log, other_branch):  # Equal last actions do not make the branches equal.
        branch.append_command(Pause())
    leaf = build_command_leaf(log, other_branch.ledger.build_command(Resume()))
    assert_rejected(log, leaf, "command-sequence")
    other_branch.append_leaf(leaf)


def test_command_stays_valid_after_releases_and_a_stop() -> None:
    log = create_log()
    leaf = build_command_leaf(log, log.ledger.build_command(Close()))
    log.append_night()
    log.append_leaf(build_stop_leaf(log, FIRST_STOP_ID))
    log.append_leaf(leaf)
    assert_rejected(log, build_stop_leaf(log, SECOND_STOP_ID), "closed")


def test_command_is_valid_only_before_its_expiry() -> None:
    log = create_log()
    command = log.ledger.build_command(Pause(), log.time_seconds + 1)
    for expires_at in (log.time_seconds, None):
        leaf = build_command_leaf(log, replace(command, expires_at=expires_at))
        assert_rejected(log, leaf, "command-expiry")
    assert_rejected(log, build_command_leaf(log, replace(command, previous_sha256=None)), "command-sequence")
    log.append_leaf(build_command_leaf(log, command))


def test_resume_must_name_the_newest_stop() -> None:
    log = create_log()
    for stop_id in (FIRST_STOP_ID, SECOND_STOP_ID):
        log.append_leaf(build_stop_leaf(log, stop_id))
        assert_rejected(log, log.build_release("tasks"), "paused")
    log.append_command(Pause())
    for resume in (Resume(), Resume(stop_id=FIRST_STOP_ID)):
        assert_rejected(log, build_command_leaf(log, log.ledger.build_command(resume)), "stop-id")
    log.append_command(resume := Resume(stop_id=SECOND_STOP_ID))
    log.append_night()
    assert_rejected(log, build_command_leaf(log, log.ledger.build_command(resume)), "stop-id")


@pytest.mark.parametrize("log_format", [1, 2])
def test_earlier_formats_reject_the_new_fields_and_the_stop_entry(log_format: int) -> None:
    log = create_log(log_format)
    command = log.ledger.build_command(Resume())
    assert_rejected(log, build_stop_leaf(log, FIRST_STOP_ID), "entry-format")
    for changes, check in (
        ({"previous_sha256": "0" * 64}, "entry-format"),
        ({"expires_at": log.time_seconds + 1}, "entry-format"),
        ({"action": Resume(stop_id=FIRST_STOP_ID)}, "stop-id"),
    ):
        assert_rejected(log, build_command_leaf(log, replace(command, **changes)), check)
