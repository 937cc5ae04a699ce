"""The checker accepts logs that follow the rules of log format 4, and rejects a breach of each."""

import datetime
import math
from typing import Any

import msgspec
import pytest
from msgspec.structs import replace

from tests.history import schema
from tests.history.formats import COSIGNATURE_KEY_TYPE, compute_digest, parse_note
from tests.history.plans import decode_plan
from tests.history.signed_log import SignedLog
from tests.history.site_history import SiteHistory
from tests.history.site_log import (
    GRID_BOUND,
    RHO_UNITS,
    SiteLog,
    compute_period_bounds,
    compute_rho_cap,
    convert_to_date,
)
from tests.history.violations import ViolationList
from tests.unit.history.signing import START_TIME, LogBuilder, Signer
from tests.unit.history.synthetic_site import PLAN, SyntheticSite

BUDGET = schema.SetBudget("8", "1e-6", "quarter", None, 35, None)
PERIOD_START, PERIOD_END = compute_period_bounds(START_TIME, "quarter")
RHO_CAP = compute_rho_cap(8, 1e-6)
KNOWN_RHO, LOST_RHO = RHO_CAP // 2, RHO_CAP // 4
MODEL_LOG = LogBuilder("vendor.example/models", None).anchor


class Site(SyntheticSite):
    def __init__(self, log_format: int = 4) -> None:
        super().__init__("site-0000", 0, MODEL_LOG)
        self.roster_notes = [self.roster_note]
        self.activate_format(log_format)

    def activate_format(self, log_format: int) -> None:
        self.command_sha256 = self.append_command(schema.ActivateFormat(log_format))

    def append_action(self, action: schema.Action, payload: bytes = b"") -> None:
        fields = {"previous_sha256": self.command_sha256, "expires_at": self.time + 60}
        self.command_sha256 = self.append_command(action, payload, **fields)

    def append_charge(self, rho: int, query: str = "query-0", **changes: Any) -> None:
        grid_sigma = math.isqrt(GRID_BOUND**2 * RHO_UNITS // (2 * rho)) + 1
        fields = changes.get("window", self.window), query, compute_digest(PLAN), rho, grid_sigma, None
        digest = changes.get("replay_sha256", "a" * 64)
        self.append_entry(schema.ReleaseEntry, *fields, None, None, digest, payload=bytes(8))

    def sign_roster(self, serials: list[int], **changes: Any) -> str:
        self.replicas = [Signer(f"replica-{index}", COSIGNATURE_KEY_TYPE) for index in range(len(serials))]
        self.roster = replace(
            self.roster,
            epoch=self.roster.epoch + 1,
            previous_sha256=compute_digest(parse_note(self.roster_notes[-1]).text.encode()),
            replicas=list(map(schema.Replica, (each.verifier_key for each in self.replicas), serials)),
            last_witnessed=schema.TreeHead(len(self.leaves), "0" * 64),
            **changes,
        )
        self.roster_notes.append(self.owner.sign_statement("roster", self.roster))
        return self.roster_notes[-1]

    def start_successor(self, log_format: int = 4, replica_count: int = 3, **changes: Any) -> None:
        """Charge KNOWN_RHO to this log, and continue it with an amount. `changes` apply to any field."""

        def change_fields(record: Any) -> Any:
            return replace(record, **{key: changes[key] for key in changes.keys() & record.__struct_fields__})

        self.append_charge(KNOWN_RHO)
        self.events.append(self.read_final_log("gate"))
        self.log_key = Signer(origin := f"{self.origin}/1")
        note = self.sign_roster([0] * replica_count, generation=1, log_key=self.log_key.verifier_key)
        time, self.origin, self.time, self.leaves, self.command_count = self.time, origin, 0, [], 0
        self.append_entry(schema.GenesisEntry, note, payload=msgspec.json.encode(self.roster_notes[:-1]))
        self.activate_format(log_format)
        receipted = change_fields(schema.ReceiptedPeriod(PERIOD_START, PERIOD_END, KNOWN_RHO))
        amount = change_fields(schema.ForfeitAmount(KNOWN_RHO, 8, LOST_RHO, 8))
        lengths = ["quarter"], ["quarter"]
        forfeit = schema.Forfeit(0, self.window, 0, receipted, "8", "1e-6", *lengths, amount=amount)
        start = schema.StartSuccessor(BUDGET, None, None, compute_digest(PLAN), False, change_fields(forfeit))
        self.append_action(change_fields(start), PLAN)
        self.time = time

    def open_period(self, time: int = START_TIME) -> None:
        """Open the successor's first period at `time`, and resume on the next day."""
        self.time, self.window = time, convert_to_date(time)
        self.append_entry(schema.PeriodEntry, self.sign_checkpoint())
        self.advance_days(1)
        self.append_action(schema.Resume())

    def check_violation(self, detail: str | None) -> None:
        """Require that the first violation has `detail`, or that there is none."""
        violations = ViolationList(self.site)
        if self.roster.generation:
            SiteLog(self.anchor, self.leaves, violations)
        if not violations.items:
            SiteHistory([*self.events, self.read_final_log("gate", self.roster.generation)], 0, violations)
        details = [violation.detail for violation in violations.items]
        assert (details and detail in details[0]) if detail else details == []


@pytest.mark.parametrize(
    ("log_format", "digest", "detail"),
    [
        (3, None, None),
        (4, "a" * 64, None),
        (3, "a" * 64, "exactly in format 4"),
        (4, None, "exactly in format 4"),
        (4, "A" * 64, "replay_sha256"),
        (4, "a" * 66, "replay_sha256"),
        (4, "a" * 64 + "\n", "replay_sha256"),
    ],
)
def test_replay_digest(log_format: int, digest: str | None, detail: str | None) -> None:
    (site := Site(log_format)).append_charge(1, replay_sha256=digest)
    site.check_violation(detail)


@pytest.mark.parametrize(
    ("log_format", "actions", "detail"),
    [
        (4, [schema.SetReplayKey("a" * 64), schema.SetReplayKey(None)], None),
        (3, [schema.SetReplayKey("a" * 64)], "precedes the activation of format 4"),
        (4, [schema.SetReplayKey("a" * 62)], "public_key"),
        (4, [schema.Close(), schema.SetReplayKey(None)], "follows the closure"),
    ],
)
def test_replay_key(log_format: int, actions: list[schema.Action], detail: str | None) -> None:
    site = Site(log_format)
    for action in actions:
        site.append_action(action)
    site.check_violation(detail)


def encode_plan(version: int, shapes: list[list[int]], encoding: str = "int8") -> bytes:
    tensors = {str(index): shape for index, shape in enumerate(shapes)}
    query = {"name": "a", "clip_norm": 1.0, "encoding": encoding, "tensors": tensors}
    return msgspec.json.encode({"queries": [query], "version": version})


@pytest.mark.parametrize("shapes", [[[2**24 + 1]], [[1]] * 2049, [[2**15]] * 4096])
def test_large_plan_needs_version_3_and_format_4(shapes: list[list[int]]) -> None:
    decode_plan(encode_plan(3, shapes), 4)
    with pytest.raises(ValueError, match="precedes the activation of format 4"):
        decode_plan(encode_plan(3, shapes), 3)
    with pytest.raises(ValueError, match="has version 2"):
        decode_plan(encode_plan(2, shapes), 3)


@pytest.mark.parametrize(
    ("plan", "detail"),
    [
        (encode_plan(3, [[2**13]] * 2048), "has version 3"),
        (encode_plan(3, [[2**27 + 1]]), "exceeds a limit"),
        (encode_plan(3, [[1]] * 4097), "exceeds a limit"),
        (encode_plan(3, [[160 * 2**17 + 1]], "int64"), "exceeds a limit"),
    ],
    ids=["small", "values", "tensors", "bytes"],
)
def test_plan_outside_the_range_of_version_3_is_rejected(plan: bytes, detail: str) -> None:
    with pytest.raises(ValueError, match=detail):
        decode_plan(plan, 4)


@pytest.mark.parametrize(
    ("log_format", "rosters", "detail"),
    [
        (4, [[0, 0, 0, 0, 1], [0, 0, 0], [0, 0, 0, 0, 1]], None),
        (3, [[0] * 5], "precedes the activation of format 4"),
        (4, [[0] * 4], "has 4 replicas"),
        (4, [[0, 0, 0, 0, 1], [0, 0, 0], [0, 0, 0, 0, 0]], "lowers a serial"),
    ],
)
def test_replica_count(log_format: int, rosters: list[list[int]], detail: str | None) -> None:
    site = Site(log_format)
    for serials in rosters:
        site.append_entry(schema.RosterEntry, site.sign_roster(serials))
    site.check_violation(detail)


def test_model_log_keeps_its_replica_count() -> None:
    log = LogBuilder("vendor.example/models", None)
    previous_sha256 = compute_digest(parse_note(log.roster_note).text.encode())
    replicas = [
        schema.Replica(Signer(str(index), COSIGNATURE_KEY_TYPE).verifier_key, 0) for index in range(5)
    ]
    roster = replace(log.roster, epoch=1, previous_sha256=previous_sha256, replicas=replicas)
    log.append_entry(schema.RosterEntry, log.owner.sign_statement("roster", roster))
    signed_log = SignedLog(log.anchor, log.leaves)
    genesis, change = (msgspec.json.decode(entry, type=schema.SiteEntry) for entry, _ in log.leaves)
    signed_log.apply_roster_entry(0, genesis)
    with pytest.raises(ValueError, match="changes the number of replicas"):
        signed_log.apply_roster_entry(1, change)


@pytest.mark.parametrize(
    ("changes", "detail"),
    [
        ({"budget": replace(BUDGET, delta="0.000001")}, None),
        ({"log_format": 3}, "precedes format 4"),
        ({"replica_count": 5}, "changes the number of replicas"),
        ({"receipted_period": None}, "has no receipted_period"),
        ({"highest_delta": "1e-5"}, "cannot continue"),
        ({"highest_epsilon": "7.9"}, "cannot continue"),
        ({"budget": replace(BUDGET, epsilon="4")}, "cannot continue"),
        ({"total_rho": KNOWN_RHO - 1}, "cannot continue"),
    ],
)
def test_forfeit_with_an_amount(changes: dict[str, Any], detail: str | None) -> None:
    site = Site()
    site.start_successor(**changes)
    site.check_violation(detail)


@pytest.mark.parametrize("action", [BUDGET, schema.ApprovePlan(compute_digest(PLAN))])
def test_limits_cannot_change_before_the_period_of_an_amount(action: schema.Action) -> None:
    (site := Site()).start_successor()
    site.append_action(action, b"" if action is BUDGET else PLAN)
    site.check_violation("precedes the period")


REST_RHO = RHO_CAP - KNOWN_RHO - LOST_RHO
LIFETIME_CAP = schema.SetLifetimeCap("8", "1e-6", 0)


@pytest.mark.parametrize(
    ("changes", "time", "rho", "detail"),
    [
        ({}, START_TIME, REST_RHO, None),
        ({}, START_TIME, REST_RHO + 1, "brings spend"),
        ({"next_budget": replace(BUDGET, epsilon="16")}, START_TIME, REST_RHO + 1, "brings spend"),
        ({"known_rho": KNOWN_RHO - 1}, START_TIME, 1, "in a period of"),
        ({"amount": None}, START_TIME, 1, "brings spend"),
        ({}, PERIOD_END, RHO_CAP - LOST_RHO, None),
        ({}, PERIOD_END, RHO_CAP - LOST_RHO + 1, "brings spend"),
        ({"lifetime_cap": LIFETIME_CAP}, PERIOD_END, REST_RHO, None),
        ({"lifetime_cap": LIFETIME_CAP}, PERIOD_END, REST_RHO + 1, "lifetime epsilon"),
        ({"budget": replace(BUDGET, payload_cap_bytes=24)}, START_TIME, 1, None),
        ({"budget": replace(BUDGET, payload_cap_bytes=23)}, START_TIME, 1, "brings the payload bytes"),
        ({"next_budget": replace(BUDGET, payload_cap_bytes=16)}, PERIOD_END, 1, None),
        ({"next_budget": replace(BUDGET, payload_cap_bytes=15)}, PERIOD_END, 1, "brings the payload bytes"),
        ({"lost_size_bytes": 2 * 40 * 8 * 90 - 16}, START_TIME, 1, None),
        ({"lost_size_bytes": 2 * 40 * 8 * 90 - 15}, START_TIME, 1, "brings the payload bytes"),
        (
            {"closed_through": convert_to_date(START_TIME) + datetime.timedelta(1)},
            START_TIME,
            1,
            "closed day",
        ),
    ],
)
def test_release_after_an_amount(changes: dict[str, Any], time: int, rho: int, detail: str | None) -> None:
    (site := Site()).start_successor(**changes)
    site.open_period(time)
    site.append_charge(rho)
    site.check_violation(detail)


def test_day_of_the_first_period_entry_is_closed() -> None:
    (site := Site()).start_successor()
    site.open_period(PERIOD_END)
    site.append_charge(1, window=convert_to_date(PERIOD_END))
    site.check_violation("closed day")
