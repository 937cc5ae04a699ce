"""What a logged withdrawal matched. Only an audit can prove which releases a model version has merged."""

import asyncio
from pathlib import Path

import msgspec

from egressgate.audit.auditor import open_auditor
from egressgate.audit.config import AuditorConfig
from egressgate.audit.report import AuditReport, ReleaseRow
from egressgate.errors import EgressGateError
from egressgate.ledger.chain import verify_chain
from egressgate.ledger.commands import Withdraw
from egressgate.provision.site import AUDITOR_CONFIG_FILE_NAME
from egressgate.transport.config import load_config
from egressgate.transport.messages.log import Acknowledgement


class WithdrawalEffect(msgspec.Struct, frozen=True, kw_only=True):
    matched_count: int | None = None  # Of the releases that precede the command. None if unknown.
    merged_releases: list[ReleaseRow] = []  # The matches that it came too late for.
    unknown_reason: str | None = None  # If set, `merged_releases` may be incomplete.


def audit_withdrawal(
    owner_config_file: Path, selection: Withdraw, acknowledgement: Acknowledgement, timeout_seconds: float
) -> WithdrawalEffect:
    """Run the auditor whose settings are beside the owner's. Its failure does not undo the withdrawal."""
    try:
        config = load_config(owner_config_file.parent / AUDITOR_CONFIG_FILE_NAME, AuditorConfig)
        report = asyncio.run(asyncio.wait_for(_run_audit(config), timeout_seconds))
    except TimeoutError:
        return WithdrawalEffect(unknown_reason="the audit did not finish within --timeout")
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


async def _run_audit(config: AuditorConfig) -> AuditReport:
    async with open_auditor(config) as auditor:
        return await auditor.run_audit()
