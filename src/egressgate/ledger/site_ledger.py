"""The site ledger: the one state machine that the gate, the aggregator and the auditor all run."""

import contextlib
import datetime
import decimal
import re
from collections.abc import Sequence
from typing import cast

from msgspec import UNSET
from msgspec.structs import replace

from egressgate.errors import (
    ExhaustedError,
    FormatError,
    FutureWindowError,
    InputError,
    SequenceError,
    UpgradeNeededError,
    VerificationError,
)
from egressgate.ledger import commands
from egressgate.ledger.cadence import compute_first_window, count_period_runs, describe_cadence_error, is_due
from egressgate.ledger.canonical import MAX_COUNT
from egressgate.ledger.commands import MAX_LOOKBACK_DAYS, Command, SetBudget, SetLifetimeCap
from egressgate.ledger.entries import (
    BranchSpendEntry,
    CommandEntry,
    PayloadLostEntry,
    PeriodEntry,
    ReleaseEntry,
    StopEntry,
)
from egressgate.ledger.erasure import ErasurePolicy
from egressgate.ledger.forfeit import (
    build_charged_period,
    build_forfeited_period,
    compute_earlier_rho,
    continues_receipted_period,
    verify_amount,
)
from egressgate.ledger.formats import FIRST_FORMATS, LOG_FORMAT, PLAN_FEATURES, LogFeature
from egressgate.ledger.log_state import (
    Entry,
    Leaf,
    LogState,
    VerifyRelease,
)
from egressgate.ledger.payload_file import PayloadFile
from egressgate.ledger.period import Period, convert_to_date, convert_to_days, create_period
from egressgate.ledger.schedule import Charge, Schedule, compute_schedule
from egressgate.ledger.statement import parse_statement
from egressgate.limits import MAX_INLINE_PAYLOAD_BYTES
from egressgate.privacy.accounting import compute_rho_cap
from egressgate.privacy.plan import decode_plan
from egressgate.tlog.note import parse_note

MAX_LIFETIME_RHO = 2**64 - 1  # A snapshot's largest integer. 19 periods at the largest epsilon exceed it.
_PRUNED_WINDOW_COUNT = 32  # Pruning copies every window, so it waits until about this many have expired.
_DIGEST_PATTERN = re.compile("[0-9a-f]{64}")
_FILE_FIELD = b',"file":{'  # In canonical JSON, no string contains it.


class SiteLedger(LogState, kw_only=True, dict=True):
    """The policy, spend and recent release keys after some prefix of a site log."""

    entry_types = (
        LogState.entry_types
        | ReleaseEntry
        | CommandEntry
        | PeriodEntry
        | StopEntry
        | PayloadLostEntry
        | BranchSpendEntry
    )
    needs_format_activation = True

    next_sequence: int = 0
    command_sha256: str | None = None  # The `previous_sha256` of the next command.
    log_format: int = 1
    budget: SetBudget | None = None
    plan: bytes | None = None
    next_budget: SetBudget | None = None  # Takes effect at the next rollover.
    next_plan: bytes | None = None  # Takes effect at the next rollover.
    is_paused: bool = False
    stop_id: str | None = None  # The one that the next resume must name.
    is_closed: bool = False
    period: Period | None = None
    lifetime_rho: int = 0  # Of this log alone, and saturating. A report computes the exact total.
    lifetime_cap: SetLifetimeCap | None = None
    closed_through: datetime.date | None = None  # A predecessor log may have released these windows.
    forfeit: commands.Forfeit | None = None  # As the owner stated it.
    earlier_rho: int = 0  # The spend of earlier generations. No lifetime cap counts less.
    branch_charges: tuple[commands.BranchCharge, ...] = ()  # Those that `earlier_rho` includes.
    erasure_policy: ErasurePolicy = ErasurePolicy()
    replay_key: str | None = None
    # The released keys of the last MAX_LOOKBACK_DAYS: for each window's ordinal, a little-endian bit set
    # over `query_bits`. Duplicates are thus rejected without any index on disk.
    query_bits: dict[str, int] = {}  # noqa: RUF012 (msgspec copies an empty default for each instance)
    released_queries: dict[int, bytes] = {}  # noqa: RUF012

    @property
    def command_position(self) -> tuple[int, int]:
        """The generation and the sequence number of the next command."""
        return self.chain.roster.generation, self.next_sequence

    @property
    def newest_budget(self) -> SetBudget | None:
        """The budget of the next period."""
        return self.next_budget or self.budget

    @property
    def newest_plan(self) -> bytes | None:
        """The plan of the next period, which is the last one that the owner approved."""
        return self.next_plan or self.plan

    @property
    def awaits_charged_period(self) -> bool:
        """Whether a forfeit has stated an amount, and no period has opened to take it."""
        return self.period is None and self.forfeit is not None and self.forfeit.amount is not None

    @classmethod
    def list_files(cls, leaf: Leaf) -> list[PayloadFile]:
        if _FILE_FIELD not in leaf.entry:
            return []
        entry = cls.decode_entry(leaf.entry)
        return [file] if isinstance(entry, ReleaseEntry) and (file := entry.payload_file) else []

    def copy_state(self) -> "SiteLedger":
        ledger = super().copy_state()
        ledger.query_bits = self.query_bits.copy()
        ledger.released_queries = self.released_queries.copy()
        vars(ledger).update(vars(self))
        return ledger

    def supports_feature(self, feature: LogFeature) -> bool:
        return self.log_format >= FIRST_FORMATS[feature]

    def require_feature(self, feature: LogFeature) -> None:
        if not self.supports_feature(feature):
            detail = f"{feature.value} needs the activation of format {FIRST_FORMATS[feature]}"
            raise VerificationError("entry-format", detail)

    def build_command(self, action: commands.Action, expires_at: int = commands.NO_EXPIRY) -> Command:
        """Return the unsigned command that follows this state, in the log's format."""
        origin = self.chain.roster.origin
        return commands.build_command(origin, self.next_sequence, self.command_sha256, action, expires_at)

    def get_schedule(self) -> Schedule | None:
        """Return the charges now in force, or None until there is a plan and an open period."""
        if self.plan is None or self.budget is None or self.period is None:
            return None
        budget, period = self.budget, self.period
        arguments = (self.plan, budget, period.rho_cap, period.start, period.end)
        # Each ledger keeps its last result outside its fields, because a shard has more than any cache holds.
        last_arguments, schedule = vars(self).get("schedule", (None, None))
        if arguments != last_arguments:
            run_counts = count_period_runs(convert_to_days(period.start, period.end), budget.runs_per_period)
            schedule = compute_schedule(self.plan, period.rho_cap, run_counts, budget.payload_cap_bytes)
            vars(self)["schedule"] = arguments, schedule
        return cast(Schedule, schedule)

    def get_earlier_rho(self) -> int:
        """Return the spend of earlier generations. A lifetime cap can state more than `earlier_rho`."""
        return self.lifetime_cap.earlier_rho if self.lifetime_cap else self.earlier_rho

    def compute_remaining_lifetime_rho(self) -> int | None:
        """Return what the lifetime cap still permits, or None without one."""
        if (cap := self.lifetime_cap) is None:
            return None
        return max(0, compute_rho_cap(cap.epsilon, cap.delta) - cap.earlier_rho - self.lifetime_rho)

    def is_released(self, window: datetime.date, query: str) -> bool:
        bit = self.query_bits.get(query)
        bit_set = int.from_bytes(self.released_queries.get(window.toordinal(), b""), "little")
        return bit is not None and bool(bit_set >> bit & 1)

    def remembers_window(self, window: datetime.date) -> bool:
        """Return whether `is_released` is exact for `window`, across this log and its predecessors."""
        is_own = self.closed_through is not None and window > self.closed_through
        is_recent = (convert_to_date(self.time) - window).days <= MAX_LOOKBACK_DAYS
        return is_recent and (is_own or self.chain.roster.generation == 0)

    def needs_period(self, time_seconds: int) -> bool:
        """Return whether a period must open before anything is charged at `time_seconds`."""
        if self.budget is None or self.is_closed:
            return False
        return self.period is None or time_seconds >= self.period.end

    def verify_admission(self, window: datetime.date, query: str, time_seconds: int) -> Charge:
        """Return the charge for a new release, or raise the first rule that forbids it."""
        return self.verify_admissions(window, [query], time_seconds)[0][0]

    def charge_admission(self, window: datetime.date, query: str, time_seconds: int) -> Charge:
        """Like `verify_admission`, but count the charge. It is for a copy that plans several releases."""
        charges, period = self.verify_admissions(window, [query], time_seconds)
        self._record_charges(charges, period)
        return charges[0]

    def verify_admissions(
        self, window: datetime.date, queries: Sequence[str], time_seconds: int
    ) -> tuple[list[Charge], Period]:
        """Return the charges for new releases and the period after them, or raise if any is forbidden."""
        # 1. The owner permits releases of these queries.
        if self.is_closed:
            raise VerificationError("closed", "the owner closed this site")
        if self.is_paused:
            raise VerificationError("paused", "the owner paused releases")
        schedule, period, budget = self.get_schedule(), self.period, self.budget
        if schedule is None or period is None or budget is None:
            raise VerificationError("no-plan", "the owner has not set both a budget and a plan")
        try:
            charges = [schedule.charges[query] for query in queries]
        except KeyError as error:
            detail = f"the approved plan has no query {error.args[0]}"
            raise VerificationError("unknown-query", detail) from None

        # 2. Each query is due, every day that it covers is open, and each key is new.
        today = convert_to_date(time_seconds)
        if window > today:
            raise FutureWindowError("future-window", f"window {window} is after today, {today} (UTC)")
        if (today - window).days > budget.lookback_days:
            raise VerificationError("old-window", f"window {window} is over {budget.lookback_days} days old")
        first_window = window
        for name, charge in zip(queries, charges, strict=True):
            if charge.cadence != "day":
                if not is_due(charge.cadence, window):
                    raise VerificationError("cadence", describe_cadence_error(name, window))
                first_window = compute_first_window(charge.cadence, window) or window
        # A predecessor log can also have a withdrawal of a closed day that this log lacks.
        if self.closed_through is not None and first_window <= self.closed_through:
            raise VerificationError("closed-window", f"a recovery closed windows up to {self.closed_through}")
        if (query := self._find_duplicate(window, queries)) is not None:
            raise VerificationError("duplicate-key", f"window {window} already has a release of {query}")

        # 3. The open period and the lifetime cap have room for the charges and the payloads.
        if time_seconds >= period.end:
            raise VerificationError("period", "the budget period has ended, and the next one is not open")
        rho = size_bytes = 0
        for charge in charges:
            if charge.rho == 0:
                detail = f"the share of {queries[charges.index(charge)]} is below the smallest charge, 1e-12"
                raise VerificationError("zero-share", detail)
            rho += charge.rho
            size_bytes += charge.payload_size_bytes
        if period.is_forfeited:
            raise ExhaustedError("budget", "a recovery counted this period's whole budget as spent")
        if rho > (remaining_rho := period.rho_cap - period.rho_spent):
            raise ExhaustedError("budget", f"the charge {rho} exceeds the remaining rho {remaining_rho}")
        if (lifetime_rho := self.compute_remaining_lifetime_rho()) is not None and rho > lifetime_rho:
            detail = f"the charge {rho} exceeds the remaining rho {lifetime_rho} of the lifetime cap"
            raise ExhaustedError("budget", detail)
        if (size_bytes := period.payload_size_bytes + size_bytes) > schedule.payload_cap_bytes:
            detail = f"the period's {schedule.payload_cap_bytes} bytes are used"
            raise ExhaustedError("payload-cap", detail)
        return charges, replace(period, rho_spent=period.rho_spent + rho, payload_size_bytes=size_bytes)

    def advance_time(self, time_seconds: int) -> "SiteLedger":
        """Return the state that a release at `time_seconds` meets, after any due period has opened."""
        if self.period is None or not self.needs_period(time_seconds):
            return self
        ledger = self.copy_state()
        ledger.period = self.build_next_period(time_seconds)
        ledger._activate_pending_limits()
        return ledger

    def predict_budget(self, budget: SetBudget) -> "SiteLedger":
        """Return the state after a command with `budget`, or raise if its cap is below the spend."""
        ledger = self.copy_state()
        ledger._set_budget(budget)
        return ledger

    def predict_plan(self, plan_bytes: bytes) -> "SiteLedger":
        """Return the state after an approval of the plan, whether or not the log's format permits it."""
        ledger = self.copy_state()
        ledger._set_plan(plan_bytes)
        return ledger

    def verify_lifetime_cap(self, cap: SetLifetimeCap) -> None:
        """Raise unless `cap` covers the spend so far. A successor may start with its cap used up."""
        cap = self._include_earlier_rho(cap)
        rho_cap, rho_spent = _compute_cap(cap), cap.earlier_rho + self.lifetime_rho
        if self.lifetime_cap is not None and cap.earlier_rho < self.lifetime_cap.earlier_rho:
            raise VerificationError("earlier-spend", "earlier_rho is below that of the previous lifetime cap")
        if self.period is not None and rho_cap < rho_spent:
            raise VerificationError(
                "cap-below-spend",
                f"lifetime epsilon {cap.epsilon} gives a cap of {rho_cap}, below the spend {rho_spent} "
                "of all periods (rho, in units of 1e-12)",
            )

    def _include_earlier_rho(self, cap: SetLifetimeCap) -> SetLifetimeCap:
        return replace(cap, earlier_rho=max(cap.earlier_rho, self.earlier_rho))

    def _raise_earlier_rho(self, rho: int) -> None:
        self.earlier_rho = rho
        self.lifetime_cap = self.lifetime_cap and self._include_earlier_rho(self.lifetime_cap)

    def _find_duplicate(self, window: datetime.date, queries: Sequence[str]) -> str | None:
        """Return the first of `queries` that is released for `window`, or that repeats an earlier one."""
        if window.toordinal() in self.released_queries or len(set(queries)) < len(queries):
            for index, query in enumerate(queries):
                if self.is_released(window, query) or queries.index(query) < index:
                    return query
        return None

    def _apply_entries(
        self, first: Entry, leaves: Sequence[Leaf], verify_release: VerifyRelease | None
    ) -> list[Entry]:
        if not isinstance(first, ReleaseEntry):
            return super()._apply_entries(first, leaves, verify_release)
        entries = self._decode_run(first, leaves) if len(leaves) > 1 else [first]
        try:
            self._apply_releases(entries, leaves, verify_release)
        except VerificationError:
            # Find the valid prefix. An invalid first release raises its own error.
            self._apply_releases([first], leaves, verify_release)
            for index in range(1, len(entries)):
                try:
                    self._apply_releases([entries[index]], [leaves[index]], verify_release)
                except VerificationError:
                    return list(entries[:index])
        return list(entries)

    def _decode_run(self, first: ReleaseEntry, leaves: Sequence[Leaf]) -> list[ReleaseEntry]:
        """Return `first`, and the entries of the next leaves while they share its time and window."""
        entries = [first]
        # An invalid leaf ends the run, and raises its own error as the first of the next one.
        with contextlib.suppress(VerificationError, UpgradeNeededError):
            for leaf in leaves[1:]:
                entry = self.decode_entry(leaf.entry)
                if type(entry) is not ReleaseEntry or (entry.time, entry.window) != (
                    first.time,
                    first.window,
                ):
                    break
                entries.append(entry)
        return entries

    def _verify_replica_count_change(self) -> None:
        self.require_feature(LogFeature.REPLICA_COUNT_CHANGE)

    def _apply_entry(self, entry: Entry, payload: bytes) -> None:
        if isinstance(entry, CommandEntry):
            self._apply_command(entry, payload)
        elif isinstance(entry, PeriodEntry) and not payload:
            self._open_period(entry)
        elif isinstance(entry, StopEntry) and not payload:
            self._apply_stop(entry)
        elif isinstance(entry, PayloadLostEntry) and not payload:
            self._verify_loss(entry)
        elif isinstance(entry, BranchSpendEntry) and not payload:
            self._charge_branch(entry.charge)
        else:
            raise FormatError(f"entry {self.size} must have no payload")

    def _apply_releases(
        self, entries: list[ReleaseEntry], leaves: Sequence[Leaf], verify_release: VerifyRelease | None
    ) -> None:
        """Charge all of `entries`, which share their time and window, or none of them."""
        window, time_seconds = entries[0].window, entries[0].time
        queries = [entry.query for entry in entries]
        charges, period = self.verify_admissions(window, queries, time_seconds)
        has_replay_digests = self.supports_feature(LogFeature.REPLAY)
        for entry, charge, leaf in zip(entries, charges, leaves, strict=False):
            if entry.plan_sha256 != charge.plan_sha256:
                raise VerificationError("plan", f"entry {self.size} does not name the approved plan")
            if entry.rho != charge.rho or entry.grid_sigma != charge.grid_sigma:
                raise VerificationError("charge", f"entry {self.size} has the wrong rho or sigma")
            if entry.get_first_window() != compute_first_window(charge.cadence, window):
                raise VerificationError("cadence", f"entry {self.size} has the wrong first_window")
            if entry.replay_sha256 is not UNSET and not has_replay_digests:
                self.require_feature(LogFeature.REPLAY)
            if has_replay_digests and not _DIGEST_PATTERN.fullmatch(entry.replay_sha256 or ""):
                raise VerificationError("entry-format", f"entry {self.size} has no valid replay_sha256")
            if entry.file is not UNSET and (file := entry.payload_file):
                self._verify_file(file, charge)
            if verify_release is not None:
                verify_release(entry, leaf.payload, charge.payload_size_bytes)
        self._record_charges(charges, period)
        self._record_keys(window, queries, time_seconds)

    def _verify_file(self, file: PayloadFile, charge: Charge) -> None:
        self.require_feature(LogFeature.PAYLOAD_FILES)
        if not file.size_bytes == charge.payload_size_bytes > MAX_INLINE_PAYLOAD_BYTES:
            raise VerificationError(
                "charge", f"entry {self.size} cannot have a file of {file.size_bytes} bytes"
            )
        if not _DIGEST_PATTERN.fullmatch(file.sha256):
            raise VerificationError("payload-digest", f"entry {self.size} has an invalid payload_sha256")

    def _verify_loss(self, entry: PayloadLostEntry) -> None:
        self.require_feature(LogFeature.PAYLOAD_FILES)
        if (entry.generation, entry.index) >= (self.chain.roster.generation, self.size):
            raise VerificationError("payload-lost", f"entry {self.size} does not name an earlier entry")

    def _charge_branch(self, charge: commands.BranchCharge) -> None:
        self.require_feature(LogFeature.BRANCH_SPEND)
        if self.period is None or charge.generation >= self.chain.roster.generation:
            detail = f"entry {self.size} precedes the first period, or names no ended generation"
            raise VerificationError("earlier-spend", detail)
        if any(
            (each.generation, each.head) == (charge.generation, charge.head) for each in self.branch_charges
        ):
            raise VerificationError("earlier-spend", f"entry {self.size} charges a branch again")
        self.branch_charges += (charge,)
        self._raise_earlier_rho(min(self.get_earlier_rho() + charge.rho, MAX_COUNT))

    def _record_charges(self, charges: list[Charge], period: Period) -> None:
        self.period = period
        self.lifetime_rho = min(self.lifetime_rho + sum([charge.rho for charge in charges]), MAX_LIFETIME_RHO)

    def _record_keys(self, window: datetime.date, queries: list[str], time_seconds: int) -> None:
        ordinal, query_bits = window.toordinal(), self.query_bits
        bit_set = int.from_bytes(self.released_queries.get(ordinal, b""), "little")
        for query in queries:
            bit_set |= 1 << query_bits.setdefault(query, len(query_bits))
        self.released_queries[ordinal] = bit_set.to_bytes((bit_set.bit_length() + 7) // 8, "little")
        if len(self.released_queries) > MAX_LOOKBACK_DAYS + _PRUNED_WINDOW_COUNT:
            oldest = convert_to_date(time_seconds).toordinal() - MAX_LOOKBACK_DAYS
            self.released_queries = {
                day: bits for day, bits in self.released_queries.items() if day >= oldest
            }

    def build_next_period(self, time_seconds: int) -> Period:
        """Return the period that an entry at `time_seconds` opens, or raise if none is due."""
        budget = self.newest_budget
        if budget is None or not self.needs_period(time_seconds):
            raise VerificationError("period", f"entry {self.size} opens a period that is not due")
        if self.period is not None or self.chain.roster.generation == 0:
            return create_period(budget, time_seconds, self.period.end if self.period else 0)
        # A successor that began in format 1 or 2 forfeits one period of its own budget.
        if self.forfeit is None:
            period = create_period(budget, time_seconds)
            return replace(period, rho_spent=period.rho_cap, is_forfeited=True)
        if self.forfeit.amount is None:
            return build_forfeited_period(self.forfeit, time_seconds)
        return build_charged_period(self.forfeit, self.budget or budget, budget, time_seconds)

    def _open_period(self, entry: PeriodEntry) -> None:
        period = self.build_next_period(entry.time)
        self.verify_checkpoint(entry.checkpoint.encode())
        roster = self.chain.roster
        cosignatures = roster.read_cosignatures(parse_note(entry.checkpoint.encode()))
        agreed_seconds = roster.find_agreed_time(cosignatures, earliest_seconds=period.start)
        if (
            agreed_seconds is None
            or agreed_seconds < period.start
            or entry.time != max(agreed_seconds, self.time)
        ):
            raise VerificationError(
                "period-time", "the replica and witness timestamps do not open this period"
            )
        keeps_limits = period.is_forfeited
        if self.period is None and roster.generation > 0:
            self.closed_through = convert_to_date(entry.time)
            if self.forfeit is not None:
                self.closed_through = max(self.closed_through, self.forfeit.closed_through)
                self._raise_earlier_rho(compute_earlier_rho(self.forfeit, entry.time))
                keeps_limits |= continues_receipted_period(self.forfeit, entry.time)
        if not keeps_limits:
            self._activate_pending_limits()
        self.period = period

    def _activate_pending_limits(self) -> None:
        self.budget, self.next_budget = self.newest_budget, None
        self.plan, self.next_plan = self.newest_plan, None

    def _apply_stop(self, entry: StopEntry) -> None:
        self.require_feature(LogFeature.STOP_ENTRY)
        if self.is_closed:
            raise VerificationError("closed", "the owner closed this site")
        self.is_paused, self.stop_id = True, entry.stop_id

    def _verify_command(self, entry: CommandEntry) -> Command:
        # 1. The owner signed it for this position of this log.
        roster = self.chain.roster
        command = parse_statement(entry.command, Command).verify_signer(roster.owner_key)
        if (command.origin, command.sequence) != (roster.origin, self.next_sequence):
            raise SequenceError(
                "command-sequence", f"the next command of {roster.origin} has sequence {self.next_sequence}"
            )
        # 2. Its signer saw the commands of this branch, and it has not expired.
        if command.previous_sha256 is not None or command.expires_at is not None:
            self.require_feature(LogFeature.COMMAND_CHAIN)
        if command.previous_sha256 != self.command_sha256:
            detail = f"the next command of {roster.origin} has previous_sha256 {self.command_sha256}"
            raise SequenceError("command-sequence", detail)
        if self.supports_feature(LogFeature.COMMAND_CHAIN) and entry.time >= (command.expires_at or 0):
            detail = f"the command has expires_at {command.expires_at}, and its entry has time {entry.time}"
            raise VerificationError("command-expiry", detail)
        return command

    def _apply_command(self, entry: CommandEntry, payload: bytes) -> None:
        command = self._verify_command(entry)
        action = command.action
        if entry.payload_sha256 != (
            action.plan_sha256 if isinstance(action, commands.ApprovePlan | commands.StartSuccessor) else None
        ):
            raise VerificationError("plan", "the payload is not the plan that the command approves")
        if self.is_closed and not isinstance(action, commands.Withdraw | commands.SetRetention):
            raise VerificationError("closed", "the owner closed this site")
        # Either would otherwise escape the rules of the open period, which the first period may continue.
        if isinstance(action, SetBudget | commands.ApprovePlan) and self.awaits_charged_period:
            raise VerificationError("period", "a forfeit with an amount needs its period before this command")
        match action:
            case SetBudget():
                self._set_budget(action)
            case commands.ApprovePlan():
                self._approve_plan(payload)
            case commands.Pause():
                self.is_paused = True
            case commands.Resume():
                if action.stop_id != self.stop_id:
                    detail = (
                        f"the resume has stop_id {action.stop_id}, and the stop in force has {self.stop_id}"
                    )
                    raise VerificationError("stop-id", detail)
                self.is_paused, self.stop_id = False, None
            case commands.Close():
                self.is_closed = True
            case commands.ActivateFormat():
                if action.format > LOG_FORMAT:
                    raise UpgradeNeededError(f"upgrade needed: the owner activated format {action.format}")
                self.log_format = max(self.log_format, action.format)
            case SetLifetimeCap():
                self.require_feature(LogFeature.LIFETIME_CAP)
                self.verify_lifetime_cap(action)
                self.lifetime_cap = self._include_earlier_rho(action)
            case commands.Erase() | commands.SetRetention():
                self.require_feature(LogFeature.ERASURE)
                self.erasure_policy = self.erasure_policy.apply_command(action, entry.time)
            case commands.StartSuccessor():
                self._start_successor(action, payload)
            case commands.SetReplayKey():
                self.require_feature(LogFeature.REPLAY)
                self.replay_key = action.public_key
        self.next_sequence += 1
        self.command_sha256 = command.compute_chain_digest()

    def _start_successor(self, start: commands.StartSuccessor, plan_bytes: bytes) -> None:
        self.require_feature(LogFeature.SUCCESSOR_START)
        if self.chain.roster.generation == 0 or self.next_sequence != commands.SUCCESSOR_START_SEQUENCE:
            raise VerificationError(
                "successor", "start-successor is valid only as a successor log's command 1"
            )
        forfeit = start.forfeit
        _compute_cap(SetBudget(epsilon=forfeit.highest_epsilon, delta=forfeit.highest_delta))
        _compute_cap(start.budget)
        _compute_cap(start.next_budget or start.budget)
        if start.lifetime_cap is not None:
            _compute_cap(start.lifetime_cap)
        if forfeit.amount is not None:
            self.require_feature(LogFeature.FORFEIT_AMOUNT)
            verify_amount(forfeit, start.budget)
        if plan_bytes:
            self._approve_plan(plan_bytes)
        self.budget, self.next_budget, self.lifetime_cap = start.budget, start.next_budget, start.lifetime_cap
        self.is_paused, self.is_closed = True, start.is_closed
        self.forfeit, self.branch_charges = forfeit, forfeit.branch_charges
        self._raise_earlier_rho(forfeit.earlier_rho)

    def _set_budget(self, budget: SetBudget) -> None:
        rho_cap, period = _compute_cap(budget), self.period
        if period is not None and self.budget is not None:
            has_same_delta = decimal.Decimal(budget.delta) == decimal.Decimal(period.delta)
            if not has_same_delta or budget.period_length != self.budget.period_length:
                self.next_budget = budget
                return
            if not period.is_forfeited:
                if rho_cap < period.rho_spent:
                    raise VerificationError(
                        "cap-below-spend",
                        f"epsilon {budget.epsilon} gives a cap of {rho_cap}, below spend {period.rho_spent} "
                        "in this period (rho, in units of 1e-12)",
                    )
                if rho_cap > period.highest_rho_cap:
                    period = replace(period, epsilon=budget.epsilon, highest_rho_cap=rho_cap)
                self.period = replace(period, rho_cap=rho_cap)
        self.budget, self.next_budget = budget, None

    def _approve_plan(self, plan_bytes: bytes) -> None:
        if (feature := PLAN_FEATURES.get(decode_plan(plan_bytes).format_version)) is not None:
            self.require_feature(feature)
        self._set_plan(plan_bytes)

    def _set_plan(self, plan_bytes: bytes) -> None:
        privacy_unit = decode_plan(plan_bytes).privacy_unit
        has_spend = self.period is not None and self.period.rho_spent > 0
        if has_spend and self.plan is not None and privacy_unit != decode_plan(self.plan).privacy_unit:
            self.next_plan = plan_bytes
        else:
            self.plan, self.next_plan = plan_bytes, None


def _compute_cap(limit: SetBudget | SetLifetimeCap) -> int:
    try:
        return compute_rho_cap(limit.epsilon, limit.delta)
    except InputError as error:
        raise FormatError(str(error)) from error
