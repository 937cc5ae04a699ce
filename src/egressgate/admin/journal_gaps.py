"""The owner's acknowledgement of gaps in the send journals."""

from egressgate.audit import AuditorConfig, open_auditor
from egressgate.errors import InputError, UnavailableError
from egressgate.ledger.commands import MAX_REASON_LENGTH
from egressgate.node.event_loop import run_event_loop
from egressgate.owner.signer import Signer
from egressgate.transport.awaited_servers import limit_operation

_ACKNOWLEDGED_CHECKS = ("journal-gap", "unverifiable-send")


def acknowledge_gaps(config: AuditorConfig, signer: Signer, reason: str, timeout_seconds: float) -> list[str]:
    """Sign and store an acknowledgement of the gaps that the auditor finds. Return their descriptions."""
    if not 1 <= len(reason.strip()) <= MAX_REASON_LENGTH or not reason.isprintable():
        raise InputError(f"--reason must be one line of 1 to {MAX_REASON_LENGTH} printable characters")

    async def audit_and_sign() -> list[str]:
        async with open_auditor(config) as auditor:
            async with limit_operation(timeout_seconds, "the audit did not finish within --timeout"):
                await auditor.cross_check()
            summary = auditor.build_summary()
            checks = {finding.check for finding in summary.warnings}
            awaits_journal = "journal-unavailable" in checks and "gates-retired" not in checks
            if not summary.is_site_log_current or awaits_journal:
                raise UnavailableError("the audit could not read the whole log and every replica's journal")
            details = [
                finding.detail for finding in summary.warnings if finding.check in _ACKNOWLEDGED_CHECKS
            ]
            if details:
                auditor.acknowledge_gaps(reason.strip(), signer.sign_statements)
            return details

    return run_event_loop(audit_and_sign())
