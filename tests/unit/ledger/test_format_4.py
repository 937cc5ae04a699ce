"""Format 4: larger plans, replay digests and keys, a changed number of replicas, and a forfeit's amount."""

import calendar
import datetime

import pytest
from msgspec import UNSET
from msgspec.structs import replace

from egressgate.errors import ExhaustedError, FormatError, InputError, VerificationError
from egressgate.ledger.canonical import compute_digest, encode_canonical
from egressgate.ledger.chain import verify_chain
from egressgate.ledger.commands import (
    Action,
    ActivateFormat,
    ApprovePlan,
    Close,
    ForfeitAmount,
    Resume,
    SetLifetimeCap,
    SetReplayKey,
    StartSuccessor,
)
from egressgate.ledger.entries import CommandEntry
from egressgate.ledger.log_state import Leaf, RosterEntry
from egressgate.ledger.payload_file import PayloadFile, count_chunks
from egressgate.ledger.period import SECONDS_PER_DAY
from egressgate.ledger.roster import Enrolment, Replica, TreeHead
from egressgate.ledger.statement import parse_statement
from egressgate.limits import MAX_PLAN_PAYLOAD_BYTES
from egressgate.privacy.plan import Plan, Query, decode_plan, encode_plan
from egressgate.tlog.keys import KeyType
from tests.support.site_log import (
    PLAN_TOML,
    START_DATE,
    VENDOR_KEY,
    SiteLogBuilder,
    assert_rejected,
    derive_key,
)
from tests.support.successor import begin_successor, build_start

PUBLIC_KEY = "ab" * 32
NEXT_DATE = START_DATE + datetime.timedelta(days=1)
NEXT_QUARTER_SECONDS = calendar.timegm((2027, 4, 1, 0, 0, 0))


def create_log(log_format: int = 4, runs_per_period: int | None = None) -> SiteLogBuilder:
    return SiteLogBuilder().activate_format(log_format).enable_releases(runs_per_period=runs_per_period)


def build_command_leaf(log: SiteLogBuilder, action: Action, payload: bytes = b"") -> Leaf:
    return CommandEntry(time=log.time_seconds, command=log.sign_command(action)).build_leaf(payload)


def build_plan(**fields: object) -> Plan:
    query = Query(name="q" * 64, kind="vector_sum", column="x", clip_norm=1, **fields)
    return Plan(privacy_unit="contract_id", queries=(query,))


def build_tensors(tensor_count: int, value_count: int = 1) -> dict[str, tuple[int, ...]]:
    return {f"{index:0160}": (value_count // 32 or 1, 32) for index in range(tensor_count)}


@pytest.mark.parametrize(
    ("fields", "version"),
    [
        ({"dimension": 2**24}, 2),
        ({"dimension": 2**24 + 1}, 3),
        ({"tensors": build_tensors(2048)}, 2),
        ({"tensors": build_tensors(2049)}, 3),
        ({"tensors": build_tensors(4096, 2**15)}, 3),
    ],
)
def test_plan_has_version_3_exactly_beyond_the_earlier_limits(fields: dict, version: int) -> None:
    data = encode_plan(build_plan(**fields))
    assert data.endswith(b'"version":%d}' % version) and decode_plan(data).format_version == version
    with pytest.raises(FormatError, match="canonical"):
        decode_plan(data[:-2] + b"%d}" % (5 - version))
    log, approval = create_log(3), ApprovePlan(plan_sha256=compute_digest(data))
    if version == 3:
        assert_rejected(log, build_command_leaf(log, approval, data), "entry-format")
        log.activate_format(4)
    log.append_command(approval, data)


@pytest.mark.parametrize(
    ("fields", "message"),
    [
        ({"dimension": 2**27 + 1, "encoding": "int8"}, "between 1 and 134217728"),
        ({"tensors": build_tensors(4097)}, "between 1 and 4096"),
        ({"dimension": MAX_PLAN_PAYLOAD_BYTES // 8 + 1}, "167772168 bytes a run; the limit is 167772160"),
        ({"dimension": 2**27, "encoding": "int16"}, 'encoding = "int8"'),
    ],
)
def test_plan_beyond_a_limit_is_refused(fields: dict, message: str) -> None:
    with pytest.raises(InputError, match=message):
        build_plan(**fields)


def test_entry_of_the_largest_payload_is_valid() -> None:
    log, plan = create_log(), build_plan(dimension=MAX_PLAN_PAYLOAD_BYTES // 8)
    log.append_command(ApprovePlan(plan_sha256=compute_digest(encode_plan(plan))), encode_plan(plan))
    digests = bytes(32 * count_chunks(MAX_PLAN_PAYLOAD_BYTES))
    file = PayloadFile(size_bytes=MAX_PLAN_PAYLOAD_BYTES, chunk_digests=digests, sha256="0" * 64)
    log.append_leaf(log.build_release_entry(plan.queries[0].name, base_version=65_535).build_file_leaf(file))
    assert log.ledger.period.payload_size_bytes == MAX_PLAN_PAYLOAD_BYTES


def test_release_has_a_replay_digest_exactly_after_the_activation() -> None:
    def build_leaf(query: str, replay_sha256: object) -> Leaf:
        return replace(log.build_release_entry(query), replay_sha256=replay_sha256).build_leaf(bytes(8))

    log = create_log(3)
    assert_rejected(log, build_leaf("tasks", "0" * 64), "entry-format")
    log.activate_format(4)
    for invalid_digest in (UNSET, "", "0" * 63, "A" * 64):
        assert_rejected(log, build_leaf("tasks", invalid_digest), "entry-format")
    log.append_leaf(leaf := build_leaf("tasks", "0" * 64))
    assert leaf.entry.endswith(b'"base_version":null,"replay_sha256":"%b"}' % (b"0" * 64))


def test_replay_key_is_set_and_cleared_until_the_site_closes() -> None:
    log, action = create_log(3), SetReplayKey(public_key=PUBLIC_KEY)
    assert encode_canonical(action) == b'{"type":"set-replay-key","public_key":"%b"}' % PUBLIC_KEY.encode()
    assert_rejected(log, build_command_leaf(log, action), "entry-format")
    log.activate_format(4)
    for public_key in (PUBLIC_KEY, None):
        log.append_command(SetReplayKey(public_key=public_key))
        assert log.ledger.replay_key == public_key
    with pytest.raises(FormatError, match="public_key"):
        log.append_command(SetReplayKey(public_key="ab"))
    log.append_command(Close())
    assert_rejected(log, build_command_leaf(log, action), "closed")


def list_replicas(*serials: int) -> tuple[Replica, ...]:
    keys = [derive_key(f"site-0000/gate-{index}", KeyType.COSIGNATURE) for index in range(len(serials))]
    return tuple(Replica(key.verifier.encode(), serial) for key, serial in zip(keys, serials, strict=True))


def build_roster_leaf(log: SiteLogBuilder, *serials: int) -> Leaf:
    return RosterEntry(
        time=log.time_seconds, roster=log.sign_roster(replicas=list_replicas(*serials))
    ).build_leaf()


def test_replica_count_changes_in_format_4_under_both_majorities() -> None:
    log = create_log(3)
    assert_rejected(log, build_roster_leaf(log, 0, 0, 0, 0, 0), "entry-format")
    log.activate_format(4)
    assert_rejected(log, build_roster_leaf(log, 0, 0, 0, 0), "roster")
    log.append_leaf(build_roster_leaf(log, 0, 0, 0, 0, 0))
    keys = SiteLogBuilder(replica_count=5).replica_keys
    for log.replica_keys in (keys[:2], keys[2:]):  # Each is a majority of only one roster.
        with pytest.raises(VerificationError, match="replica majority"):
            log.append_handover()
    log.replica_keys = keys[1:4]
    log.append_handover()
    log.append_leaf(build_roster_leaf(log, 0, 0, 0))
    log.append_handover()
    assert [len(roster.replicas) for roster in log.ledger.chain.rosters] == [3, 5, 3]


def test_removed_replica_returns_with_at_least_its_serial() -> None:
    log = SiteLogBuilder(replica_count=5).activate_format(4)
    for serials in ((0, 0, 0, 7, 0), (0, 0, 0)):
        log.append_leaf(build_roster_leaf(log, *serials))
        log.append_handover()
    assert_rejected(log, build_roster_leaf(log, 0, 0, 0, 6, 0), "roster")
    log.append_leaf(build_roster_leaf(log, 0, 0, 0, 7, 0))


def test_replica_count_is_fixed_in_the_model_log_and_at_the_start_of_a_successor() -> None:
    log, replicas = create_log(), list_replicas(0, 0, 0, 0, 0)
    roster, key = log.ledger.chain.roster, log.log_key.rename_key(log.ledger.chain.enrolment.format_origin(1))
    fields = {"generation": 1, "log_key": key.verifier.encode(), "last_witnessed": TreeHead(1, "0" * 64)}
    verify_chain((*log.ledger.roster_notes, log.sign_roster(**fields)))
    with pytest.raises(VerificationError, match="number of replicas"):
        verify_chain((*log.ledger.roster_notes, log.sign_roster(replicas=replicas, **fields)))

    enrolment = replace(parse_statement(roster.enrolment, Enrolment).body, slot=None)
    log.start_log((replace(roster, enrolment=enrolment.sign_note(VENDOR_KEY)).sign_note(log.owner_key),))
    with pytest.raises(VerificationError, match="number of replicas"):
        verify_chain((*log.ledger.roster_notes, log.sign_roster(replicas=replicas)))


def build_start_with_amount(log: SiteLogBuilder, lost_night_count: int) -> StartSuccessor:
    """`log` has released one night, and each lost night is charged as much."""
    start, period = build_start(log.ledger), log.ledger.period
    amount = ForfeitAmount(
        known_rho=period.rho_spent,
        known_size_bytes=period.payload_size_bytes,
        lost_rho=lost_night_count * period.rho_spent,
        lost_size_bytes=lost_night_count * period.payload_size_bytes,
    )
    receipted = replace(start.forfeit.receipted_period, total_rho=period.rho_spent)
    return replace(
        start, forfeit=replace(start.forfeit, earlier_rho=0, receipted_period=receipted, amount=amount)
    )


def resume_successor(log: SiteLogBuilder, start: StartSuccessor, time_seconds: int | None = None) -> None:
    begin_successor(log, start)
    log.time_seconds = time_seconds or log.time_seconds
    log.open_period()
    log.append_command(Resume())


def test_amount_leaves_the_rest_of_the_open_period() -> None:
    log = create_log(runs_per_period=4)
    log.append_night()
    period = log.ledger.period
    resume_successor(log, build_start_with_amount(log, lost_night_count=2))
    assert log.ledger.period == replace(
        period, rho_spent=3 * period.rho_spent, payload_size_bytes=3 * period.payload_size_bytes
    )
    assert log.ledger.earlier_rho == 3 * period.rho_spent
    assert_rejected(log, log.build_release("tasks"), "closed-window")
    log.time_seconds += 2 * SECONDS_PER_DAY
    log.append_night(NEXT_DATE)
    assert_rejected(log, log.build_release("tasks", NEXT_DATE + datetime.timedelta(days=1)), "budget")


def test_amount_counts_in_the_lifetime_cap_and_the_byte_cap() -> None:
    log = create_log(runs_per_period=4)
    log.append_command(SetLifetimeCap(epsilon="8", delta="1e-6"))
    log.append_night()
    start, night_rho = build_start_with_amount(log, lost_night_count=1), log.ledger.period.rho_spent
    amount = replace(start.forfeit.amount, lost_size_bytes=log.ledger.get_schedule().payload_cap_bytes)
    resume_successor(log, replace(start, forfeit=replace(start.forfeit, amount=amount)))
    assert log.ledger.compute_remaining_lifetime_rho() == log.ledger.period.rho_cap - 2 * night_rho
    with pytest.raises(ExhaustedError, match="bytes are used"):
        log.ledger.verify_admission(NEXT_DATE, "tasks", log.time_seconds + SECONDS_PER_DAY)


def test_amount_above_the_cap_fills_the_period_and_counts_whole_in_the_lifetime() -> None:
    log = create_log(runs_per_period=4)
    log.append_night()
    night_rho = log.ledger.period.rho_spent
    resume_successor(log, build_start_with_amount(log, lost_night_count=9))
    assert (log.ledger.period.rho_spent, log.ledger.earlier_rho) == (
        log.ledger.period.rho_cap,
        10 * night_rho,
    )


@pytest.mark.parametrize("is_next_quarter", [False, True])
def test_pending_budget_starts_only_after_the_receipted_period(is_next_quarter: bool) -> None:
    log = create_log()
    log.append_command(next_budget := replace(log.ledger.budget, epsilon="4", period_length="month"))
    log.append_night()
    budget, period = log.ledger.budget, log.ledger.period
    resume_successor(log, build_start_with_amount(log, 2), NEXT_QUARTER_SECONDS - 1 + is_next_quarter)
    ledger = log.ledger
    if is_next_quarter:
        assert (ledger.budget, ledger.next_budget, ledger.period.start) == (next_budget, None, period.end)
        assert (ledger.period.epsilon, ledger.period.rho_spent) == ("4", 2 * period.rho_spent)
    else:
        assert (ledger.budget, ledger.next_budget, ledger.period.end) == (budget, next_budget, period.end)
    assert ledger.earlier_rho == 3 * period.rho_spent


def test_continued_period_keeps_its_highest_cap_and_its_privacy_unit() -> None:
    log = create_log()
    log.append_night()
    start, highest_cap = build_start_with_amount(log, 1), log.ledger.period.rho_cap
    begin_successor(log, replace(start, budget=replace(start.budget, epsilon="4")))
    other_plan_toml = PLAN_TOML.replace(b"contract_id", b"task_id")
    for change_limit in (lambda: log.approve_plan(other_plan_toml), lambda: log.append_command(start.budget)):
        with pytest.raises(VerificationError, match="needs its period"):
            change_limit()
    log.open_period()
    assert (log.ledger.period.epsilon, log.ledger.period.highest_rho_cap) == ("8", highest_cap)
    assert log.ledger.period.rho_cap < highest_cap
    log.approve_plan(other_plan_toml)
    assert log.ledger.next_plan is not None


def test_invalid_amount_is_rejected() -> None:
    log = create_log()
    log.append_night()
    start, plan = build_start_with_amount(log, 1), log.ledger.plan
    log.start_successor()
    log.append_command(ActivateFormat(format=3))
    assert_rejected(log, build_command_leaf(log, start, plan), "entry-format")
    log.start_log(log.ledger.roster_notes)
    log.activate_format(4)
    forfeit = start.forfeit
    for invalid_start in (
        replace(start, forfeit=replace(forfeit, receipted_period=None)),
        replace(
            start, forfeit=replace(forfeit, receipted_period=replace(forfeit.receipted_period, total_rho=0))
        ),
        *(replace(start, budget=replace(start.budget, epsilon=epsilon)) for epsilon in ("0.001", "9")),
        replace(start, budget=replace(start.budget, delta="1e-7")),
    ):
        assert_rejected(log, build_command_leaf(log, invalid_start, plan), "successor")
    log.append_command(start, plan)
