"""Audits that an owner's command runs, with the auditor whose settings are beside the owner's."""

import asyncio
from pathlib import Path

from egressgate.audit.auditor import open_auditor
from egressgate.audit.config import AuditorConfig
from egressgate.audit.reports.report import AuditReport
from egressgate.errors import UnavailableError
from egressgate.provision.site import AUDITOR_CONFIG_FILE_NAME
from egressgate.transport.config import load_config


def load_auditor_config(owner_config_file: Path) -> AuditorConfig:
    return load_config(owner_config_file.parent / AUDITOR_CONFIG_FILE_NAME, AuditorConfig)


def run_owner_audit(owner_config_file: Path, timeout_seconds: float) -> AuditReport:
    async def run_audit() -> AuditReport:
        async with (
            asyncio.timeout(timeout_seconds),
            open_auditor(load_auditor_config(owner_config_file)) as auditor,
        ):
            return await auditor.run_audit()

    try:
        return asyncio.run(run_audit())
    except TimeoutError:
        raise UnavailableError("the audit did not finish within --timeout") from None


def audit_earlier_rho(owner_config_file: Path, timeout_seconds: float) -> int:
    """Return the spend of the logs before the newest, and of every forfeited period, from a proven audit."""
    report = run_owner_audit(owner_config_file, timeout_seconds)
    if not report.is_site_log_current or report.violations or report.lifetime is None:
        raise UnavailableError("the spend of the site's earlier logs is unknown; see `egressgate audit`")
    return report.lifetime.rho - sum(
        row.rho for row in report.releases if row.generation == report.generation
    )
