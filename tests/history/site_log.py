"""Replays one generation of a site's final log, and checks approval, charges, caps and periods."""

import bisect
import datetime
import functools
import hashlib
import math
from dataclasses import dataclass

from tests.history import schema
from tests.history.events import Anchor
from tests.history.formats import (
    compute_digest,
    decode_canonical,
    parse_checkpoint,
    parse_note,
    parse_statement,
)
from tests.history.plans import Plan, PlanQuery, decode_plan
from tests.history.signed_log import SignedLog
from tests.history.violations import Kind, ViolationList

RHO_UNITS = 10**12
GRID_BOUND = 2**30
MONTHS_BY_PERIOD_LENGTH = {"month": 1, "quarter": 3, "year": 12}

# The relative error allowed for evaluating the cap in float64.
CAP_TOLERANCE = 1e-13


@functools.cache
def compute_rho_cap(epsilon: float, delta: float) -> int:
    """Maximise the Canonne-Kamath-Steinke bound by ternary search over ln(alpha - 1)."""

    def compute_rho(exponent: float) -> float:
        alpha = 1 + math.exp(exponent)
        slack = (-math.log(delta) - math.log(alpha)) / (alpha - 1) + math.log1p(-1 / alpha)
        return (epsilon - slack) / alpha

    low, high = -20.0, 20.0
    for _ in range(100):
        third = (high - low) / 3
        if compute_rho(low + third) < compute_rho(high - third):
            low += third
        else:
            high -= third
    return math.floor(compute_rho(low) * RHO_UNITS * (1 + CAP_TOLERANCE))


def convert_to_date(time: int) -> datetime.date:
    return datetime.datetime.fromtimestamp(time, datetime.UTC).date()


def compute_period_bounds(time: int, period_length: str) -> tuple[int, int]:
    day = convert_to_date(time)
    if period_length == "week":
        monday = day - datetime.timedelta(days=day.weekday())
        bounds = [monday, monday + datetime.timedelta(days=7)]
    else:
        month_count = MONTHS_BY_PERIOD_LENGTH[period_length]
        first_month = (day.year * 12 + day.month - 1) // month_count * month_count
        bounds = [datetime.date(m // 12, m % 12 + 1, 1) for m in (first_month, first_month + month_count)]
    start, end = ((bound - datetime.date(1970, 1, 1)).days * 86400 for bound in bounds)
    return start, end


@dataclass
class Period:
    index: int
    start: int
    end: int
    budget: schema.SetBudget
    highest_cap: int
    rho_spent: int = 0
    size_bytes: int = 0

    def compute_payload_cap(self, plan: Plan) -> int:
        if self.budget.payload_cap_bytes is not None:
            return self.budget.payload_cap_bytes
        day_count = self.end // 86400 - self.start // 86400
        daily_count = self.budget.runs_per_period or day_count
        last_day = convert_to_date(self.end - 1)
        # The Sundays, and the Mondays, among the days that end with the period's last.
        weekly_count = max(
            len(range((last_day.isoweekday() - weekday) % 7, max(day_count, daily_count), 7))
            for weekday in (7, 1)
        )
        run_counts = {"day": daily_count, "week": min(max(weekly_count, 1), daily_count)}
        return 2 * sum(query.payload_size_bytes * run_counts[query.cadence] for query in plan.queries)


@dataclass(frozen=True)
class LoggedRelease:
    generation: int
    index: int
    entry: schema.ReleaseEntry
    payload: bytes
    query: PlanQuery

    @property
    def lacks_inline_payload(self) -> bool:
        """A gate that was refilled from a shard has no payload that the shard had erased."""
        return not self.payload and self.entry.file is None

    def matches_payload(self, payload: bytes) -> bool:
        is_planned_size = len(payload) == self.query.payload_size_bytes
        return is_planned_size and compute_digest(payload) == self.entry.payload_sha256


def compute_chunk_digests(data: bytes) -> bytes:
    offsets = range(0, len(data), schema.CHUNK_SIZE_BYTES)
    return b"".join(hashlib.sha256(data[each : each + schema.CHUNK_SIZE_BYTES]).digest() for each in offsets)


class SiteLog(SignedLog):
    def __init__(
        self,
        anchor: Anchor,
        leaves: list[tuple[bytes, bytes]],
        violations: ViolationList,
        files: dict[int, bytes] | None = None,
    ) -> None:
        super().__init__(anchor, leaves)
        # The index of each `payload-lost` entry, by the generation and index that it names.
        self.lost_positions: dict[tuple[int, int], int] = {}
        self.releases: list[LoggedRelease] = []
        self.periods: list[Period] = []
        self.withdrawals: dict[int, schema.Withdraw] = {}
        # Each `erase` and `set-retention` with the date of its entry, by index.
        self.erasures: dict[int, tuple[datetime.date, schema.Erase | schema.SetRetention]] = {}
        self._violations = violations
        self._budget: schema.SetBudget | None = None
        # An approved plan may wait for the next period, so the plan in force is one of those approved.
        self._queries: dict[tuple[str, str], PlanQuery] = {}
        self._plans: dict[str, Plan] = {}
        self._closed_through = datetime.date.min
        self._command_count = self._rho_spent = 0
        self._format = 1
        self._forfeit: schema.Forfeit | None = None
        self._first_budget: schema.SetBudget | None = None
        self._earlier_rho = 0
        self._command_sha256: str | None = None
        self._stop_id: str | None = None
        self._lifetime_cap: schema.SetLifetimeCap | None = None
        self._is_paused = self._is_closed = False
        self._time = 0
        for index, (data, payload) in enumerate(leaves):
            with violations.catch_invalid_data(Kind.OPEN_SCHEMA, f"entry {index}"):
                entry = decode_canonical(data, schema.SiteEntry)
                is_file = isinstance(entry, schema.ReleaseEntry) and entry.file is not None
                if is_file and (payload or self._format < 3):
                    raise ValueError("a release with a file has an inline payload, or precedes format 3")
                if isinstance(entry, schema.ReleaseEntry) and bool(entry.replay_sha256) != (
                    self._format >= 4
                ):
                    raise ValueError("a release has replay_sha256 exactly in format 4")
                payload = (files or {}).get(index, payload)
                if is_file and payload and compute_chunk_digests(payload) != entry.file.chunk_digests:
                    violations.add(Kind.RENOISED, f"the file of entry {index} has other chunks")
                # `check_final_logs` requires an erasure for a release without its inline payload.
                if (payload or not isinstance(entry, schema.ReleaseEntry)) and entry.payload_sha256 != (
                    compute_digest(payload) if payload else None
                ):
                    violations.add(Kind.RENOISED, f"the payload of entry {index} has another digest")
                if entry.time < self._time:
                    violations.add(Kind.ROLLBACK, f"entry {index} has time {entry.time} < {self._time}")
                self._time = entry.time
                with violations.catch_invalid_data(Kind.UNAUTHORISED, f"entry {index}"):
                    self._apply_entry(index, entry, payload)

    def select_releases(self, start: int, end: int) -> list[LoggedRelease]:
        first, last = (bisect.bisect_left(self.releases, i, key=lambda r: r.index) for i in (start, end))
        return self.releases[first:last]

    def reuses_budget(self, earlier: Period) -> bool:
        """Return whether a release lies in a predecessor's period, unless an amount covers its spend."""
        if not self.releases or self.releases[0].entry.time >= earlier.end:
            return False
        if self._forfeit is None or (amount := self._forfeit.amount) is None:
            return True
        return (
            self.periods[0].start > earlier.start
            or self.periods[0].end < earlier.end
            or amount.known_rho < earlier.rho_spent
            or amount.known_size_bytes < earlier.size_bytes
        )

    def is_erased(self, entry: schema.ReleaseEntry, today: datetime.date) -> bool:
        """Return whether this log's commands let the vendor remove the payload of `entry` by `today`."""
        replaced_on = datetime.date.max
        for date, action in reversed(self.erasures.values()):
            if isinstance(action, schema.Erase):
                if entry.overlaps_range(action.first_window, min(action.last_window or date, date)):
                    return True
                continue
            last_window = min(action.last_window, date) if action.last_window else replaced_on
            if entry.window <= last_window and (today - entry.window).days > action.days:
                return True
            if action.last_window is None:
                replaced_on = date
        return False

    def _apply_entry(self, index: int, entry: schema.SiteEntry, payload: bytes) -> None:
        if isinstance(entry, schema.GenesisEntry | schema.RosterEntry):
            self.apply_roster_entry(index, entry)
            if (
                index
                and self._format < 4
                and len(self.rosters[-1].replicas) != len(self.rosters[-2].replicas)
            ):
                raise ValueError("a change of the number of replicas precedes the activation of format 4")
        elif not self.rosters:
            raise ValueError("no valid roster precedes it")
        elif isinstance(entry, schema.CommandEntry):
            self._apply_command(index, entry, payload)
        elif isinstance(entry, schema.StopEntry):
            if payload or self._format < 3 or self._is_closed:
                raise ValueError("a stop entry has a payload, precedes format 3 or follows the closure")
            self._is_paused, self._stop_id = True, entry.stop_id
        elif isinstance(entry, schema.PayloadLostEntry):
            if (
                payload
                or self._format < 3
                or (entry.generation, entry.index) >= (self.rosters[-1].generation, index)
            ):
                raise ValueError("a loss has a payload, precedes format 3 or names no earlier entry")
            self.lost_positions.setdefault((entry.generation, entry.index), index)
        elif isinstance(entry, schema.BranchSpendEntry):
            if payload or self._format < 3 or entry.charge.generation >= self.rosters[-1].generation:
                raise ValueError("a branch's spend has a payload, precedes format 3 or names no ended log")
            stated_rho = self._lifetime_cap.earlier_rho if self._lifetime_cap else 0
            self._earlier_rho = max(self._earlier_rho, stated_rho) + entry.charge.rho
        elif isinstance(entry, schema.ReleaseEntry):
            self._apply_release(index, entry, payload)
        else:
            checkpoint = parse_checkpoint(entry.checkpoint)
            is_prefix = checkpoint.size == index and self.tree.has_prefix(index, checkpoint.root)
            if payload or not is_prefix or not self.is_witnessed(checkpoint):
                raise ValueError("it must embed the witnessed checkpoint of all earlier entries, and no more")
            if isinstance(entry, schema.PeriodEntry):
                self._open_period(index, entry)

    def _apply_command(self, index: int, entry: schema.CommandEntry, payload: bytes) -> None:
        command = parse_statement(entry.command, "command", schema.Command, self.rosters[-1].owner_key)
        if (command.origin, command.sequence) != (self.origin, self._command_count):
            raise ValueError(f"{command} is not command {self._command_count} of {self.origin}")
        if self._format < 3:
            if (command.previous_sha256, command.expires_at) != (None, None):
                raise ValueError(f"{command} precedes the activation of format 3")
        elif command.previous_sha256 != self._command_sha256:
            raise ValueError(f"{command} does not name the previous command, {self._command_sha256}")
        elif command.expires_at is None or command.expires_at <= entry.time:
            raise ValueError(f"{command} had expired at time {entry.time}")
        self._command_count += 1
        self._command_sha256 = compute_digest(parse_note(entry.command).text.encode())
        action = command.action
        if entry.payload_sha256 != getattr(action, "plan_sha256", None):
            raise ValueError(f"its payload is not the one that {action} names")
        if self._is_closed and not isinstance(action, schema.Withdraw | schema.SetRetention):
            raise ValueError(f"{action} follows the closure")
        if isinstance(action, schema.Erase | schema.SetRetention):
            if self._format < 3 or getattr(action, "queries", None):
                raise ValueError(f"{action} precedes the activation of format 3, or names queries")
            self.erasures[index] = (convert_to_date(entry.time) if entry.time else datetime.date.max, action)
        if isinstance(action, schema.SetReplayKey) and self._format < 4:
            raise ValueError(f"{action} precedes the activation of format 4")
        if isinstance(action, schema.SetRetention | schema.SetReplayKey):
            return
        has_amount = self._forfeit is not None and self._forfeit.amount is not None
        if has_amount and not self.periods and isinstance(action, schema.SetBudget | schema.ApprovePlan):
            raise ValueError(f"{action} precedes the period of a forfeit with an amount")
        if isinstance(action, schema.SetBudget):
            self._set_budget(action)
        elif isinstance(action, schema.ApprovePlan):
            self._approve_plan(payload)
        elif isinstance(action, schema.StartSuccessor):
            if self._format < 3 or not self.rosters[-1].generation or command.sequence != 1:
                raise ValueError("start-successor is not command 1 of a successor in format 3")
            self._check_amount(action.forfeit, action.budget)
            if payload:
                self._approve_plan(payload)
            self._first_budget = action.budget
            self._budget = action.next_budget or action.budget
            self._lifetime_cap, self._forfeit = action.lifetime_cap, action.forfeit
            self._is_paused, self._is_closed = True, action.is_closed
        elif isinstance(action, schema.Pause):
            self._is_paused = True
        elif isinstance(action, schema.Resume):
            if action.stop_id != self._stop_id:
                raise ValueError(f"{action} does not name the stop in force, {self._stop_id}")
            self._is_paused, self._stop_id = False, None
        elif isinstance(action, schema.Close):
            self._is_closed = True
        elif isinstance(action, schema.Withdraw):
            self.withdrawals[index] = action
        elif isinstance(action, schema.ActivateFormat):
            self._format = max(self._format, action.format)
        elif self._format < 2:
            raise ValueError("a lifetime cap precedes the activation of format 2")
        else:
            self._lifetime_cap = action

    def _approve_plan(self, payload: bytes) -> None:
        digest = compute_digest(payload)
        self._plans[digest] = decode_plan(payload, self._format)
        self._queries.update(((digest, query.name), query) for query in self._plans[digest].queries)

    def _check_amount(self, forfeit: schema.Forfeit, budget: schema.SetBudget) -> None:
        if forfeit.amount is None:
            return
        if self._format < 4 or forfeit.receipted_period is None:
            raise ValueError("a forfeit's amount precedes format 4, or has no receipted_period")
        if (
            float(budget.delta) != float(forfeit.highest_delta)
            or not forfeit.amount.known_rho <= _compute_budget_cap(budget) <= _compute_highest_cap(forfeit)
            or forfeit.amount.known_rho > forfeit.receipted_period.total_rho
        ):
            raise ValueError(f"the period of {forfeit} cannot continue under {budget}")

    def _apply_forfeit(self, forfeit: schema.Forfeit, time: int) -> tuple[int, int]:
        """Count the earlier spend, and return the bounds of the first period."""
        bounds = [compute_period_bounds(time, length) for length in forfeit.later_period_lengths]
        start, end = max(bounds, key=lambda pair: pair[::-1])
        # A lower bound, because `compute_rho_cap` may round up.
        rho = cap = _compute_highest_cap(forfeit) * (1 - 1e-9)
        if (receipted := forfeit.receipted_period) is not None:
            rho, boundary = receipted.total_rho, receipted.end
            while boundary <= time:
                rho += cap * forfeit.lost_branch_count
                boundary = min(
                    compute_period_bounds(boundary, length)[1] for length in forfeit.period_lengths
                )
            is_open = time < receipted.end
            start, end = (
                (min(receipted.start, time), receipted.end) if is_open else (max(start, receipted.end), end)
            )
        self._earlier_rho = max(forfeit.earlier_rho, math.floor(rho))
        return start, max(end, forfeit.forfeited_until)

    def _set_budget(self, budget: schema.SetBudget) -> None:
        self._budget = budget
        for period in self.periods[-1:]:
            is_same_delta = float(budget.delta) == float(period.budget.delta)
            if is_same_delta and budget.period_length == period.budget.period_length:
                period.budget = budget
                period.highest_cap = max(period.highest_cap, _compute_budget_cap(budget))

    def _open_period(self, index: int, entry: schema.PeriodEntry) -> None:
        if self._budget is None:
            raise ValueError("it opens a period without a budget")
        start, end = compute_period_bounds(entry.time, self._budget.period_length)
        start = max([start, *(period.end for period in self.periods[-1:])])
        budget, forfeited_rho, size_bytes, highest_cap = self._budget, None, 0, 0
        forfeit = None if self.periods else self._forfeit
        if forfeit and (amount := forfeit.amount) and (receipted := forfeit.receipted_period):
            self._earlier_rho = max(forfeit.earlier_rho, receipted.total_rho + amount.lost_rho)
            start = max(start, receipted.end)
            forfeited_rho, size_bytes = amount.lost_rho, amount.lost_size_bytes
            if entry.time < receipted.end:
                start, end, budget = min(receipted.start, entry.time), receipted.end, self._first_budget
                forfeited_rho += amount.known_rho
                size_bytes += amount.known_size_bytes
                highest_cap = _compute_highest_cap(forfeit)
            end = max(end, forfeit.forfeited_until)
        elif forfeit:
            start, end = self._apply_forfeit(forfeit, entry.time)
        if entry.time < start or not self.is_witnessed(parse_checkpoint(entry.checkpoint), min_time=start):
            self._violations.add(Kind.OVER_CAP, f"entry {index} opens a period before its start {start}")
        cap = _compute_budget_cap(budget)
        period = Period(index, start, end, budget, max(cap, highest_cap), size_bytes=size_bytes)
        if self.rosters[-1].generation and not self.periods:
            period.rho_spent = cap if forfeited_rho is None else min(forfeited_rho, cap)
            today = convert_to_date(entry.time)
            self._closed_through = max(forfeit.closed_through, today) if forfeit else today
        self.periods.append(period)

    def _apply_release(self, index: int, entry: schema.ReleaseEntry, payload: bytes) -> None:
        query = self._queries.get((entry.plan_sha256, entry.query))
        if query is None or not self.periods:
            raise ValueError(f"release {entry.key} has no approved query or no period")
        generation, period = self.rosters[-1].generation, self.periods[-1]
        self.releases.append(LoggedRelease(generation, index, entry, payload, query))
        period.rho_spent += entry.rho
        subject = f"release {entry.key} at index {index}"
        size_bytes = entry.file.size_bytes if entry.file else len(payload)
        if (entry.file or payload) and size_bytes != query.payload_size_bytes:
            self._violations.add(Kind.OPEN_SCHEMA, f"{subject} has {size_bytes} bytes, not the plan's size")
        if 2 * entry.grid_sigma**2 * entry.rho < GRID_BOUND**2 * RHO_UNITS:
            self._violations.add(
                Kind.OVER_CAP, f"{subject}: grid_sigma {entry.grid_sigma} costs more than rho"
            )
        cap = _compute_budget_cap(period.budget)
        if period.rho_spent > cap:
            self._violations.add(Kind.OVER_CAP, f"{subject} brings spend to {period.rho_spent}, cap {cap}")
        period.size_bytes += query.payload_size_bytes
        if period.size_bytes > (cap := period.compute_payload_cap(self._plans[entry.plan_sha256])):
            detail = f"{subject} brings the payload bytes to {period.size_bytes}, cap {cap}"
            self._violations.add(Kind.OVER_CAP, detail)
        self._rho_spent += entry.rho
        limit = self._lifetime_cap
        if limit and max(limit.earlier_rho, self._earlier_rho) + self._rho_spent > _compute_budget_cap(limit):
            self._violations.add(Kind.OVER_CAP, f"{subject} exceeds the lifetime epsilon {limit.epsilon}")
        if entry.time >= period.end:
            self._violations.add(Kind.OVER_CAP, f"{subject} is charged to a period that had ended")
        query.check_windows(entry.first_window, entry.window)
        if (entry.first_window or entry.window) <= self._closed_through:
            self._violations.add(Kind.RENOISED, f"{subject} covers a closed day, to {self._closed_through}")
        age_days = (convert_to_date(entry.time) - entry.window).days
        if self._is_paused or self._is_closed or not 0 <= age_days <= period.budget.lookback_days:
            raise ValueError(f"the site was paused or closed, or window age {age_days} days is not allowed")


def _compute_highest_cap(forfeit: schema.Forfeit) -> int:
    return compute_rho_cap(float(forfeit.highest_epsilon), float(forfeit.highest_delta))


def _compute_budget_cap(budget: schema.SetBudget | schema.SetLifetimeCap) -> int:
    return compute_rho_cap(float(budget.epsilon), float(budget.delta))
