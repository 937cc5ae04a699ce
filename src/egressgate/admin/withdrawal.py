"""What a logged withdrawal matched. Only an audit can prove which releases a model version has merged."""

from pathlib import Path

import msgspec

from egressgate.admin.owner_audit import run_owner_audit
from egressgate.api.log import Acknowledgement
from egressgate.audit.reports.report import ReleaseRow
from egressgate.errors import EgressGateError
from egressgate.ledger.chain import verify_chain
from egressgate.ledger.commands import Withdraw


class WithdrawalEffect(msgspec.Struct, frozen=True, kw_only=True):
    matched_count: int | None = None  # Of the releases that precede the command. None if unknown.
    merged_releases: list[ReleaseRow] = []  # The matches that it came too late for.
    unknown_reason: str | None = None  # If set, `merged_releases` may be incomplete.


def audit_withdrawal(
    owner_config_file: Path, selection: Withdraw, acknowledgement: Acknowledgement, timeout_seconds: float
) -> WithdrawalEffect:
    """A failure of the audit does not undo the withdrawal, so it is reported and not raised."""
    try:
        report = run_owner_audit(owner_config_file, timeout_seconds)
    except EgressGateError as error:
        return WithdrawalEffect(unknown_reason=str(error))
    position = (verify_chain(acknowledgement.roster_notes).roster.generation, acknowledgement.index)
    matches = [
        row
        for row in report.releases
        if (row.generation, row.index) < position and selection.matches_release(row.window, row.query)
    ]
    return WithdrawalEffect(
        matched_count=len(matches) if (report.generation, report.tree_size) > position else None,
        merged_releases=[row for row in matches if row.model_version is not None],
        unknown_reason=None if report.state == "ok" else f"the audit's state is {report.state}",
    )
