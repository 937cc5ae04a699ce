"""Budget periods across generations, and the owner's recoveries from lost quorums and lost entries."""

import datetime
import itertools

import msgspec

from egressgate.api.witness import build_listed_head, is_listed_head
from egressgate.audit.checks.log_copy import Copy, LogCopy, LogHistory, SiteCopy, SiteHistory, State
from egressgate.audit.checks.receipts import ReceiptIndex
from egressgate.audit.findings import Assessment, Finding
from egressgate.ledger.commands import BranchCharge, Forfeit, SetBudget
from egressgate.ledger.period import Period, compute_period_bounds, convert_to_date
from egressgate.ledger.roster import UNKNOWN_ROOT, Roster, TreeHead
from egressgate.ledger.site_ledger import SiteLedger
from egressgate.privacy.accounting import compute_epsilon, compute_rho_cap
from egressgate.privacy.plan import decode_plan


class PeriodRow(msgspec.Struct, kw_only=True):
    """One budget period. `epsilon` is its guarantee: that of the highest cap that it had."""

    start: datetime.date
    end: datetime.date  # Exclusive.
    epsilon: float
    delta: float
    rho_cap: int
    highest_rho_cap: int
    rho_spent: int
    cap_epsilon: float  # Of `rho_cap`. It is below `epsilon` if the owner lowered the cap.
    epsilon_spent: float = 0.0
    release_count: int = 0
    payload_size_bytes: int = 0
    # A recovery makes the real spend unknown, so the whole cap is counted.
    is_forfeited: bool = False
    is_lower_bound: bool = False  # Lost entries may have raised its cap, and spent that.
    # What its epsilons protect. Only a period that spans a recovery can have several.
    privacy_units: list[str] = []

    @property
    def last_date(self) -> datetime.date:
        return self.end - datetime.timedelta(days=1)

    @property
    def used_ratio(self) -> float:
        return self.rho_spent / self.rho_cap if self.rho_cap else 1.0

    def forfeit_budget(self, other: "PeriodRow") -> None:
        """Count this period as spent up to its own cap or that of `other`, whichever is higher."""
        if other.highest_rho_cap > self.highest_rho_cap:
            self.epsilon, self.delta, self.highest_rho_cap = other.epsilon, other.delta, other.highest_rho_cap
        self.rho_cap = self.rho_spent = self.highest_rho_cap
        self.cap_epsilon, self.is_forfeited = self.epsilon, True
        self.is_lower_bound |= other.is_lower_bound
        self.privacy_units = list(dict.fromkeys(self.privacy_units + other.privacy_units))


def list_periods(history: SiteHistory, receipts: ReceiptIndex) -> list[PeriodRow]:
    """Return every period in which the site did spend, or could have spent, budget."""
    rows: dict[tuple[datetime.date, datetime.date], PeriodRow] = {}
    for generation, log in history.copies.items():
        own_rows = _list_logged_periods(log) + _list_lost_periods(history, generation, receipts)
        if (recovery_date := log.state.closed_through) is not None:
            _align_first_period(rows, own_rows, recovery_date)
        if (forfeit := log.state.forfeit) and forfeit.amount and own_rows:
            _continue_period(rows, own_rows[0], forfeit)
        for row in own_rows:
            if (earlier := rows.setdefault((row.start, row.end), row)) is not row:
                earlier.forfeit_budget(row)
    for row in rows.values():
        row.epsilon_spent = min(row.epsilon, compute_epsilon(row.rho_spent, repr(row.delta)))
    return [rows[bounds] for bounds in sorted(rows)]


def _align_first_period(
    rows: dict[tuple[datetime.date, datetime.date], PeriodRow],
    successor_rows: list[PeriodRow],
    recovery_date: datetime.date,
) -> None:
    """Give a successor's first period and the one of `rows` that it continues the same bounds.

    The successor's ledger lacks the earlier periods, so its first one can have other bounds.
    It admits no release, and stands for the period that was open on `recovery_date`.
    """
    bounds = start, end = successor_rows[0].start, successor_rows[0].end
    if open_rows := [row for row in rows.values() if row.start <= recovery_date < row.end <= end]:
        continued = max(open_rows, key=lambda row: row.end)
        del rows[continued.start, continued.end]
        start, continued.end = continued.start, end
        rows[start, end] = continued
    else:
        start = max([start, *(row.end for row in rows.values() if row.end <= recovery_date)])
    for row in successor_rows:
        if (row.start, row.end) == bounds:
            row.start = start


def _continue_period(
    rows: dict[tuple[datetime.date, datetime.date], PeriodRow], first_row: PeriodRow, forfeit: Forfeit
) -> None:
    """Replace a row of `rows` with `first_row`, the period that was charged the amount of `forfeit`."""
    if (continued := rows.pop((first_row.start, first_row.end), None)) is not None:
        first_row.rho_spent = max(first_row.rho_spent, continued.rho_spent)
        first_row.release_count += continued.release_count
        first_row.privacy_units = list(dict.fromkeys(continued.privacy_units + first_row.privacy_units))
    for row in rows.values():  # The lost entries may lie in a period that ended before the recovery.
        if forfeit.receipted_period and row.end > convert_to_date(forfeit.receipted_period.start):
            row.is_lower_bound = True


def _list_logged_periods(log: SiteCopy) -> list[PeriodRow]:
    rows: dict[int, PeriodRow] = {}
    indexes = list(log.snapshots)
    for index, end in zip(indexes, [*indexes[1:], log.size], strict=True):
        if (period := log.snapshots[index].period) is None:
            continue
        # All entries up to the next snapshot are releases, which change only the period's totals.
        row = _convert_period(log.final_periods.get(period.start) or log.state.period or period)
        if period.rho_cap < period.highest_rho_cap and (budget := log.snapshots[index].budget) is not None:
            row.cap_epsilon = float(budget.epsilon)
        row.release_count = (
            end - index - 1 + (rows[period.start].release_count if period.start in rows else 0)
        )
        row.privacy_units = _list_privacy_units(log.snapshots[index].plan)
        rows[period.start] = row
    return list(rows.values())


def _list_lost_periods(history: SiteHistory, generation: int, receipts: ReceiptIndex) -> list[PeriodRow]:
    """Return, fully spent, each period that the entries lost from `generation` could have used."""
    successor = next((log for later, log in history.copies.items() if later > generation), None)
    if successor is None or not any(
        generation <= lost < successor.state.chain.roster.generation
        for lost in list_lost_generations(history)
    ):
        return []
    if successor.state.forfeit and successor.state.forfeit.amount and successor.state.period:
        return []  # The successor's first period has their charge.
    # The lost entries may branch off anywhere after the last receipt.
    copy, delivered_size = history.copies[generation], receipts.get_delivered_size(generation)
    states = {index: state for index, state in copy.snapshots.items() if state.period}
    delivered = [state for index, state in states.items() if index < delivered_size]
    ledger = delivered[-1] if delivered else next(iter(states.values()), copy.state)
    # The lost entries may include the owner's budget changes. The highest cap that is on record is assumed.
    first_state = next((state for state in successor.snapshots.values() if state.period), successor.state)
    budgets = [each for state in (ledger, copy.state) for each in (state.budget, state.next_budget) if each]
    budgets += [first_state.budget] if first_state.budget else []
    if not budgets:
        return []
    limits: list[SetBudget | Period] = [*budgets, *([first_state.period] if first_state.period else [])]
    highest = max(limits, key=lambda limit: compute_rho_cap(limit.epsilon, limit.delta))
    rho_cap = compute_rho_cap(highest.epsilon, highest.delta)
    length = (ledger.next_budget or ledger.budget or budgets[-1]).period_length
    bounds = [(ledger.period.start, ledger.period.end)] if ledger.period else []
    time_seconds = bounds[-1][1] if bounds else ledger.time or first_state.time
    while 0 < time_seconds <= first_state.time:
        start, end = compute_period_bounds(time_seconds, length)
        bounds.append((max(start, time_seconds) if bounds else start, end))
        time_seconds = end
    rows = [
        _convert_period(
            Period(
                start=start,
                end=end,
                epsilon=highest.epsilon,
                delta=highest.delta,
                highest_rho_cap=rho_cap,
                rho_cap=rho_cap,
                rho_spent=rho_cap,
                is_forfeited=True,
            ),
            is_lower_bound=True,
        )
        for start, end in bounds
    ]
    for row in rows:  # A pending plan can have taken effect only in a later period.
        is_open = ledger.period is not None and row.start == convert_to_date(ledger.period.start)
        row.privacy_units = _list_privacy_units(
            ledger.plan, None if is_open else copy.state.next_plan or copy.state.plan
        )
    return rows


def _list_privacy_units(*plans: bytes | None) -> list[str]:
    return list(dict.fromkeys(decode_plan(plan).privacy_unit for plan in plans if plan))


def _convert_period(period: Period, *, is_lower_bound: bool = False) -> PeriodRow:
    return PeriodRow(
        start=convert_to_date(period.start),
        end=convert_to_date(period.end),
        epsilon=float(period.epsilon),
        delta=float(period.delta),
        rho_cap=period.rho_cap,
        highest_rho_cap=period.highest_rho_cap,
        rho_spent=period.rho_spent,
        cap_epsilon=float(period.epsilon),
        payload_size_bytes=period.payload_size_bytes,
        is_forfeited=period.is_forfeited,
        is_lower_bound=is_lower_bound,
    )


def find_final_heads(history: LogHistory[Copy]) -> dict[int, TreeHead]:
    """Return the checkpoint at which the owner ended each generation that has a successor."""
    rosters = history.newest_copy.state.chain.rosters if history.newest_copy else ()
    return {
        previous.generation: roster.last_witnessed
        for previous, roster in itertools.pairwise(rosters)
        if roster.generation > previous.generation and roster.last_witnessed is not None
    }


def list_lost_generations(history: SiteHistory) -> list[int]:
    """Return each ended generation whose copy is shorter than its final checkpoint, or has diverged."""
    forked_generations = {
        generation - 1
        for generation, log in history.copies.items()
        if log.state.forfeit and log.state.forfeit.lost_branch_count > 1
    }
    return [
        generation
        for generation, head in find_final_heads(history).items()
        if history.get_size(generation) < head.size
        or generation in forked_generations
        or not _has_final_head(history, generation, head)
    ]


def find_first_unstated_generation(history: SiteHistory) -> int:
    """Return the first generation whose kept entries no successor lists. One up to 0.4.0 listed none."""
    return max((generation for generation, log in history.copies.items() if log.state.forfeit), default=0)


def assess_recoveries(history: LogHistory[Copy], first_unstated_generation: int | None = None) -> Assessment:
    """Flag each successor log and each override, and check the checkpoint that it names.

    From `first_unstated_generation` on, a bundle's missing entries need not be lost.
    """
    assessment = Assessment()
    for generation, head in find_final_heads(history).items():
        size = history.get_size(generation)
        lost = f"; its last {head.size - size} entries are lost" if size < head.size else ""
        if lost and first_unstated_generation is not None and generation >= first_unstated_generation:
            lost += " or omitted from this bundle, which only an audit can tell apart"
        detail = f"the owner ended generation {generation} of the {history.name} log at size {head.size}"
        assessment.warnings.append(Finding("successor-log", detail + lost))
        has_ended = size == head.size or (size > head.size and _is_forfeited_copy(history, generation))
        if size >= head.size and not (has_ended and _has_final_head(history, generation, head)):
            detail = f"generation {generation} did not end at its witnessed checkpoint of size {size}"
            assessment.violations.append(Finding("last-witnessed", detail))
    for generation, log in history.copies.items():
        for index, roster, head in _list_overrides(log):
            detail = f"entry {index} of the {history.name} log replaced the quorums without their consent"
            assessment.warnings.append(Finding("roster-override", f"{detail} (epoch {roster.epoch})"))
            if head.size > index or not _has_head(history, generation, head):
                detail = f"the override at index {index} names a checkpoint that is not a prefix of the log"
                assessment.violations.append(Finding("last-witnessed", detail))
    return assessment


def assess_kept_entries(history: SiteHistory) -> Assessment:
    """Flag each ended generation whose copy is shorter than the one that its recovery kept.

    A successor lists the gate's own copy and its receipted prefix as charges without rho. A copy that only an
    auditor held is listed only with rho, and one that only witnesses showed has no whole root.
    """
    kept_sizes: dict[int, int] = {}
    for charge in history.newest_copy.state.branch_charges if history.newest_copy else ():
        if not charge.rho and not is_listed_head(charge.head):
            kept_sizes[charge.generation] = max(charge.head.size, kept_sizes.get(charge.generation, 0))
    lags = [
        Finding(
            "unread-entries",
            f"the recovery kept {size} entries of generation {generation}, and the bundle has only "
            f"{history.get_size(generation)}",
        )
        for generation, size in kept_sizes.items()
        if history.get_size(generation) < size
    ]
    return Assessment(lags=lags)


def assess_forfeits(history: SiteHistory, receipts: ReceiptIndex) -> Assessment:
    """Check what each successor forfeits against the earlier logs. Replay enforces it from there on.

    A shortfall is no violation, because this auditor may hold entries that the owner has lost.
    """
    assessment, earlier_end, last_period = Assessment(), 0, None
    for generation, log in history.copies.items():
        periods = [state.period for state in log.snapshots.values() if state.period]
        if periods and periods[0].end < earlier_end:
            detail = (
                f"generation {generation} has a new budget from {convert_to_date(periods[0].end)}, but "
                f"a period of an earlier generation lasts until {convert_to_date(earlier_end)}"
            )
            assessment.warnings.append(Finding("forfeit-understated", detail))
        elif periods and last_period and _omits_spend(periods[0], last_period):
            detail = (
                f"generation {generation} continues a period with rho {periods[0].rho_spent} spent, but "
                f"an earlier generation had spent {last_period.rho_spent}"
            )
            assessment.warnings.append(Finding("forfeit-understated", detail))
        earlier_end = max([earlier_end, *(period.end for period in periods)])
        last_period = log.state.period or last_period
    ledger = history.newest_copy.state if history.newest_copy else None
    if (
        ledger
        and (cap := ledger.lifetime_cap)
        and ledger.chain.roster.generation > 0
        and not ledger.is_closed
    ):
        rho, stated_rho = (
            sum(row.rho_spent for row in list_periods(history, receipts)),
            cap.earlier_rho + ledger.lifetime_rho,
        )
        if stated_rho < rho:
            detail = (
                f"the lifetime cap counts rho {stated_rho}, but the periods add up to {rho}; set it again"
            )
            assessment.warnings.append(Finding("lifetime-understated", detail))
        elif charges := [each for each in ledger.branch_charges if each.rho and is_listed_head(each.head)]:
            detail = (
                f"the lifetime cap counts rho {stated_rho}, which is a lower bound: only witnesses have "
                f"shown a branch of generation {charges[0].generation}, which may have had a higher budget"
            )
            assessment.warnings.append(Finding("lifetime-understated", detail))
    return assessment


def _omits_spend(first: Period, earlier: Period) -> bool:
    """Return whether a successor's `first` period continues `earlier` with more than the rest of its cap."""
    return not first.is_forfeited and first.start < earlier.end and first.rho_spent < earlier.rho_spent


def _list_overrides(log: LogCopy[State]) -> list[tuple[int, Roster, TreeHead]]:
    first_indexes = {len(state.roster_notes) - 1: index for index, state in reversed(log.snapshots.items())}
    rosters = log.state.chain.rosters
    return [
        (index, rosters[epoch], head)
        for epoch, index in sorted(first_indexes.items())
        if index > 0 and (head := rosters[epoch].last_witnessed) is not None
    ]


def _is_forfeited_copy(history: LogHistory[Copy], generation: int) -> bool:
    """Return whether a later successor has paid for all of the copy, which passes its declared end."""
    ledger, copy = history.newest_copy.state if history.newest_copy else None, history.copies[generation]
    head = build_listed_head(copy.size, copy.compute_root(copy.size))
    charge = BranchCharge(generation=generation, head=head, rho=0)
    return isinstance(ledger, SiteLedger) and charge in ledger.branch_charges


def _has_final_head(history: LogHistory[Copy], generation: int, head: TreeHead) -> bool:
    if head.size and head.root == UNKNOWN_ROOT:
        rosters = history.copies[generation].state.list_active_rosters()
        return any(witness.is_standard for roster in rosters for witness in roster.witnesses)
    return _has_head(history, generation, head)


def _has_head(history: LogHistory[Copy], generation: int, head: TreeHead) -> bool:
    return head.size == 0 or history.copies[generation].has_prefix(head.size, bytes.fromhex(head.root))
