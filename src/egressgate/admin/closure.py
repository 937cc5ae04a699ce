"""The end of a site: its last log entry and its final evidence."""

import asyncio
import tempfile
import time
from pathlib import Path

from egressgate.admin.owner_audit import load_auditor_config
from egressgate.api.gate import GET_DELIVERY, DeliveryState
from egressgate.api.log import Empty
from egressgate.audit.auditor import open_auditor
from egressgate.audit.config import AuditorConfig
from egressgate.audit.reports.report import AuditReport
from egressgate.errors import InputError, UnavailableError, VerificationError
from egressgate.node.event_loop import run_event_loop
from egressgate.owner.client import Owner
from egressgate.storage.files import resolve_output_path
from egressgate.transport.awaited_servers import OperationTimeoutError, limit_operation
from egressgate.transport.http_client import create_internal_client
from egressgate.transport.rpc import call_endpoint
from egressgate.transport.timing import DEFAULT_TIMEOUT_SECONDS, MAX_BACKOFF_SECONDS

_REASON_TIMEOUT_SECONDS = 1.0  # It follows the command's timeout.


def close_site(
    owner_config_file: Path, site: str, bundle_file: Path, timeout_seconds: float = DEFAULT_TIMEOUT_SECONDS
) -> AuditReport:
    """Close `site` and export its bundle. Repeating the call exports a newer bundle."""
    owner = Owner(owner_config_file, timeout_seconds)
    auditor_config = load_auditor_config(owner_config_file)
    if site != owner.config.site:
        raise InputError(
            f"{owner_config_file} belongs to {owner.config.site}, not {site}; nothing was closed"
        )
    try:
        tempfile.TemporaryFile(dir=resolve_output_path(bundle_file).parent).close()
    except (InputError, OSError) as error:
        raise InputError(f"cannot write {bundle_file}: {error}; nothing was closed") from error
    deadline = time.monotonic() + timeout_seconds
    owner.close_site()
    message = f"{site} is closed, but its audit or a receipt is outstanding; run this again for the bundle"

    async def export_before_deadline() -> AuditReport:
        try:
            async with limit_operation(deadline - time.monotonic(), message):
                return await _export_final_bundle(auditor_config, bundle_file)
        except OperationTimeoutError as error:
            if reason := await _fetch_delay_reason(owner):
                error.args = (f"{error}. The gate reports: {reason}",)
            raise

    try:
        return run_event_loop(export_before_deadline())
    except OSError as error:
        raise UnavailableError(
            f"{site} is closed, but {bundle_file} was not written: {error}; run this again for the bundle"
        ) from error


async def _fetch_delay_reason(owner: Owner) -> str | None:
    """Ask every replica, because only the leader knows why a delivery fails."""
    async with create_internal_client(owner.config.tls, ["gate"]) as http:
        calls = (
            call_endpoint(http, url, GET_DELIVERY, Empty(), _REASON_TIMEOUT_SECONDS)
            for url in owner.config.gate_urls
        )
        states = await asyncio.gather(*calls, return_exceptions=True)
    return next(filter(None, (each.delay_reason for each in states if isinstance(each, DeliveryState))), None)


async def _export_final_bundle(config: AuditorConfig, bundle_file: Path) -> AuditReport:
    """Audit until the result is final. The caller bounds the time."""
    async with open_auditor(config) as auditor:
        while True:
            report = await auditor.run_audit()
            log = auditor.records.site.newest_copy
            # Merges defer a site whose mirror lacks a witnessed entry. An ended generation delivers no more.
            is_final = (
                report.ok
                and log is not None
                and log.state.is_closed
                and auditor.records.receipts.get_delivered_size(log.state.chain.roster.generation) >= log.size
            )
            if is_final or report.violations:
                try:
                    auditor.export_bundle(bundle_file)
                except InputError as error:  # After a fork, the stored copy may lack the auditor's key.
                    if not report.violations:
                        raise
                    finding = report.violations[0]
                    detail = f"{finding.detail}; the site is closed, but {error}"
                    raise VerificationError(finding.check, detail) from error
                return report
            await asyncio.sleep(MAX_BACKOFF_SECONDS)
