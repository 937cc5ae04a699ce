"""A whole withdrawal, and what it matched. Only an audit can prove which releases a version has merged."""

import functools
import time
from pathlib import Path

import msgspec

from egressgate.admin.owner_audit import load_auditor_config, run_owner_audit
from egressgate.api.log import Acknowledgement
from egressgate.api.merge_state import REGISTER_WITHDRAWAL, WithdrawalProof
from egressgate.api.rosters import call_with_chain
from egressgate.audit.reports.report import ReleaseRow
from egressgate.errors import EgressGateError, UnavailableError
from egressgate.ledger.chain import verify_chain
from egressgate.ledger.commands import Withdraw
from egressgate.node.event_loop import run_event_loop
from egressgate.owner.client import Owner
from egressgate.owner.withdrawal import limit_selection
from egressgate.transport.group_client import GroupClient
from egressgate.transport.http_client import create_outbound_client


class WithdrawalEffect(msgspec.Struct, frozen=True, kw_only=True):
    matched_count: int | None = None  # Of the releases that precede the command. None if unknown.
    merged_releases: list[ReleaseRow] = []  # The matches that it came too late for.
    unknown_reason: str | None = None  # If set, `merged_releases` may be incomplete.


def complete_withdrawal(
    owner: Owner, owner_config_file: Path, selection: Withdraw, deadline: float
) -> Acknowledgement:
    """Return once the shard and the model log hold the withdrawal. `deadline` is in monotonic time.

    Either copy binds later merges, so the restore of one of the two services cannot undo it.
    """
    acknowledgement = owner.withdraw_releases(selection)  # First, so that no later failure prevents it.

    async def send_registration() -> None:
        config = load_auditor_config(owner_config_file)  # It has the model log's URLs and the outbound path.
        async with create_outbound_client(config.outbound) as http:
            model_log = GroupClient(http, config.model_log_urls)
            call = functools.partial(model_log.call, timeout_seconds=max(0.0, deadline - time.monotonic()))
            proof = WithdrawalProof(**msgspec.structs.asdict(acknowledgement))
            await call_with_chain(call, REGISTER_WITHDRAWAL, proof, 0, stores_links=False)

    try:
        run_event_loop(send_registration())
    except EgressGateError as error:
        last_window = limit_selection(selection, acknowledgement).last_window
        raise UnavailableError(
            f"the withdrawal is entry {acknowledgement.index} and the shard holds it, but the model log has "
            f"not confirmed it, so a merge may still use its releases: {error}. To finish it with the same "
            f"range, run this command again with --to {last_window} "
            "in place of any --all"
        ) from error
    return acknowledgement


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
        if (row.generation, row.index) < position
        and selection.matches_release(row.first_window, row.window, row.query)
    ]
    is_complete = (report.generation, report.tree_size) > position and not report.violations
    return WithdrawalEffect(
        matched_count=len(matches) if is_complete else None,
        merged_releases=[row for row in matches if row.model_version is not None],
        unknown_reason=None if report.state == "ok" else f"the audit's state is {report.state}",
    )
