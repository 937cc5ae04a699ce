"""What a logged withdrawal matched. Only an audit can prove which releases a model version has merged."""

import asyncio
import time
from pathlib import Path

import msgspec

from egressgate.admin.owner_audit import load_auditor_config, run_owner_audit
from egressgate.api.log import Acknowledgement
from egressgate.api.merge_state import REGISTER_WITHDRAWAL
from egressgate.audit.config import AuditorConfig
from egressgate.audit.reports.report import ReleaseRow
from egressgate.errors import EgressGateError
from egressgate.ledger.chain import verify_chain
from egressgate.ledger.commands import Withdraw
from egressgate.transport.group_client import GroupClient
from egressgate.transport.http_client import create_outbound_client


class WithdrawalEffect(msgspec.Struct, frozen=True, kw_only=True):
    matched_count: int | None = None  # Of the releases that precede the command. None if unknown.
    merged_releases: list[ReleaseRow] = []  # The matches that it came too late for.
    unknown_reason: str | None = None  # If set, `merged_releases` may be incomplete.


def audit_withdrawal(
    owner_config_file: Path, selection: Withdraw, acknowledgement: Acknowledgement, timeout_seconds: float
) -> WithdrawalEffect:
    """A failure of the audit does not undo the withdrawal, so it is reported and not raised."""
    deadline, unknown_reason = time.monotonic() + timeout_seconds, None
    try:
        config = load_auditor_config(owner_config_file)
        asyncio.run(_register_withdrawal(config, acknowledgement, timeout_seconds / 3))
    except EgressGateError as error:
        unknown_reason = f"the model log has not confirmed that no pending version uses them: {error}"
    try:
        report = run_owner_audit(owner_config_file, deadline - time.monotonic())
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
        unknown_reason=unknown_reason if report.state == "ok" else f"the audit's state is {report.state}",
    )


async def _register_withdrawal(
    config: AuditorConfig, acknowledgement: Acknowledgement, timeout_seconds: float
) -> None:
    """Return once each version that ignores the withdrawal is either visible to an audit or refused."""
    async with create_outbound_client(config.outbound) as http:
        client = GroupClient(http, config.model_log_urls)
        await client.call(REGISTER_WITHDRAWAL, acknowledgement, timeout_seconds)
