"""Audits that an owner's command runs, with the auditor whose settings are beside the owner's."""

import tempfile
from contextlib import closing
from pathlib import Path

from msgspec.structs import replace

from egressgate.api.witness import build_listed_head
from egressgate.audit.auditor import open_auditor
from egressgate.audit.checks.log_copy import SiteHistory, create_site_history
from egressgate.audit.checks.periods import list_lost_generations
from egressgate.audit.config import AuditorConfig
from egressgate.audit.reports.report import AuditReport, ReleaseRow
from egressgate.audit.sources.follower import LogFollower
from egressgate.audit.store import AuditStore
from egressgate.errors import EgressGateError, RefusedError, UnavailableError, UpgradeNeededError
from egressgate.ledger.chain import Trust
from egressgate.ledger.commands import SetBudget
from egressgate.ledger.forfeit import list_lost_periods
from egressgate.ledger.period import convert_to_date
from egressgate.ledger.site_ledger import SiteLedger
from egressgate.node.event_loop import run_event_loop
from egressgate.owner.archive import Archive
from egressgate.owner.client import Owner
from egressgate.owner.policy import Policy
from egressgate.owner.recovery.evidence import AuditedCopy, AuditedLog
from egressgate.privacy.accounting import compute_rho_cap
from egressgate.provision.site import AUDITOR_CONFIG_FILE_NAME
from egressgate.transport.awaited_servers import limit_operation
from egressgate.transport.config import load_config


def load_auditor_config(owner_config_file: Path) -> AuditorConfig:
    return load_config(owner_config_file.parent / AUDITOR_CONFIG_FILE_NAME, AuditorConfig)


def run_owner_audit(owner_config_file: Path, timeout_seconds: float) -> AuditReport:
    return _audit_history(load_auditor_config(owner_config_file), timeout_seconds)[0]


async def read_audited_log(owner_config_file: Path) -> AuditedLog:
    """Return the site's log in the auditor's state directory. It is empty if this machine has none."""
    if not (owner_config_file.parent / AUDITOR_CONFIG_FILE_NAME).exists():
        return AuditedLog()
    if not (config := load_auditor_config(owner_config_file)).state_directory.exists():
        return AuditedLog()
    # Only public keys verify the state, so the auditor's own key and certificate may be missing.
    trust = load_config(config.trust_file, Trust)
    site = create_site_history(trust.site)  # It evicts nothing, so it outlasts the store.
    try:
        with closing(AuditStore(config.state_directory, trust)) as store:
            store.verify_integrity()
            LogFollower(site, store).load_stored()
    except UpgradeNeededError:
        raise
    except EgressGateError as error:
        raise UnavailableError(
            f"the auditor's state has not shown whether a restore lost entries; repair it, or move "
            f"{config.state_directory} away. The budget can then omit releases that only it holds: {error}"
        ) from error
    copies = (
        AuditedCopy(
            copy.state,
            copy.checkpoint,
            [entry for _, entry, _ in copy.entries.read_entries(0, copy.size)],
            copy.compute_root,
        )
        for copy in site.copies.values()
    )
    return AuditedLog(site.chain.notes if site.chain else (), tuple(copies))


def audit_earlier_rho(owner_config_file: Path, policy: Policy, timeout_seconds: float) -> int:
    """Return the most that the logs before the newest, and the forfeited periods, can have spent."""
    stated_rho = policy.lifetime_cap.earlier_rho if policy.lifetime_cap else 0
    if policy.generation == 0:
        return stated_rho
    config, branch_rho = load_auditor_config(owner_config_file), 0
    report, history = _audit_history(config, timeout_seconds)
    if report.violations and not _has_first_period(history, policy.generation):
        # The stored copy is evidence of another branch, and never leaves it. Its own releases count too.
        branch_rows, branch_copies = report.releases, history.copies
        with tempfile.TemporaryDirectory() as directory:
            report, history = _audit_history(
                replace(config, state_directory=Path(directory)), timeout_seconds
            )
        counted_keys = set(map(_get_release_key, report.releases))
        charges = history.newest_copy.state.branch_charges if history.newest_copy else ()
        forfeited_generations = {  # A successor that lists the copy's head has counted its branch.
            charge.generation
            for charge in charges
            if (copy := branch_copies.get(charge.generation))
            and charge.head == build_listed_head(copy.size, copy.compute_root(copy.size))
        }
        branch_rho = sum(
            row.rho
            for row in branch_rows
            if row.generation not in forfeited_generations and _get_release_key(row) not in counted_keys
        )
    # No audit confirms a forked log as current, but the earlier spend ends at the newest log's first period.
    has_first_period = _has_first_period(history, policy.generation)
    if (
        not (report.is_site_log_current or (report.violations and has_first_period))
        or report.lifetime is None
    ):
        raise UnavailableError("the spend of the site's earlier logs is unknown; see `egressgate audit`")
    rho = report.lifetime.rho - sum(row.rho for row in report.releases if row.generation == report.generation)
    for generation in list_lost_generations(history):
        uncounted_rho = _compute_uncounted_rho(report, history, Owner(owner_config_file).archive, generation)
        # An inherited cap was in force when the entries were lost, and so has bounded them already.
        if uncounted_rho is None and report.lifetime.cap_epsilon is None:
            raise RefusedError(
                f"generation {generation} of the log is lost from before its first period, so nothing bounds "
                f"its spend; point state_directory in {AUDITOR_CONFIG_FILE_NAME} at a copy of the state of "
                "an auditor that saw those entries"
            )
        rho += uncounted_rho or 0
    return max(rho + branch_rho, stated_rho)


def _has_first_period(history: SiteHistory, generation: int) -> bool:
    return (copy := history.copies.get(generation)) is not None and copy.state.period is not None


def _get_release_key(row: ReleaseRow) -> tuple[object, ...]:
    return row.generation, row.index, row.window, row.query, row.logged_at, row.payload_sha256


def _audit_history(config: AuditorConfig, timeout_seconds: float) -> tuple[AuditReport, SiteHistory]:
    async def run_audit() -> tuple[AuditReport, SiteHistory]:
        async with (
            limit_operation(timeout_seconds, "the audit did not finish within --timeout"),
            open_auditor(config) as auditor,
        ):
            return await auditor.run_audit(), auditor.records.site

    return run_event_loop(run_audit())


def _compute_uncounted_rho(
    report: AuditReport, history: SiteHistory, archive: Archive, generation: int
) -> int | None:
    """Return what the lost entries of `generation` can have spent beyond `report`, or None without a bound.

    An audit does not see the budgets that were lost with them. The owner's archive has those.
    """
    ledgers = {each: copy.state for each, copy in history.copies.items() if each <= generation}
    known = next((ledger for ledger in reversed(ledgers.values()) if ledger.period), None)
    if known is None or known.period is None:
        return None
    copies = archive.list_commands(generation, ledgers.get(generation, SiteLedger()).next_sequence)
    actions = (known.budget, known.next_budget, *(copy.command.action for copy in copies))
    successor = next(copy for each, copy in history.copies.items() if each > generation)
    end_seconds = next(
        (state for state in successor.snapshots.values() if state.period), successor.state
    ).time
    budgets = [action for action in actions if isinstance(action, SetBudget)]
    rho_cap = max(compute_rho_cap(budget.epsilon, budget.delta) for budget in budgets)
    lost_periods = list_lost_periods(
        known.period.end, {budget.period_length for budget in budgets}, end_seconds
    )
    max_rho = max(rho_cap, known.period.highest_rho_cap) + len(lost_periods) * rho_cap
    first_date, last_date = convert_to_date(known.period.start), convert_to_date(max(end_seconds, known.time))
    if known.period.is_forfeited:  # Its calendar bounds may include a predecessor's earlier periods.
        first_date = known.closed_through or first_date
    rows = [row for row in report.periods if first_date < row.end and row.start <= last_date]
    return max(0, max_rho - sum(row.rho_spent for row in rows))
