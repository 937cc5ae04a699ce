"""The `--timeout` of `audit`, `budget` and `model pull`, which make a sequence of bounded requests."""

import math
from collections.abc import AsyncIterator
from contextlib import AbstractAsyncContextManager, asynccontextmanager
from pathlib import Path
from typing import Annotated

from egressgate.audit.auditor import QUORUM_TIMEOUT_SECONDS, Auditor, open_auditor
from egressgate.audit.config import AuditorConfig
from egressgate.audit.reports.report import AuditReport
from egressgate.audit.store import BUSY_TIMEOUT_SECONDS
from egressgate.cli.audit_options import preserve_violation
from egressgate.cli.common import create_optional_timeout_option
from egressgate.transport.awaited_servers import OperationTimeoutError, limit_operation

# With every outside service unresponsive, four requests time out in sequence. A fifth share does the work.
_REQUEST_SHARE_COUNT = 5

# The default has no overall limit, because the time of a first audit grows with the site's history.
AuditTimeoutOption = Annotated[float | None, create_optional_timeout_option(QUORUM_TIMEOUT_SECONDS)]


def compute_request_timeout(timeout_seconds: float | None) -> float:
    if timeout_seconds is None:
        return QUORUM_TIMEOUT_SECONDS
    return min(QUORUM_TIMEOUT_SECONDS, timeout_seconds / _REQUEST_SHARE_COUNT)


def open_limited_auditor(
    config: AuditorConfig | Path, timeout_seconds: float | None
) -> AbstractAsyncContextManager[Auditor]:
    """SQLite blocks the event loop while it waits for a lock, so `limit_duration` cannot end that wait."""
    lock_timeout_seconds = min(BUSY_TIMEOUT_SECONDS, (timeout_seconds or math.inf) / 2)
    return open_auditor(config, lock_timeout_seconds=lock_timeout_seconds)


@asynccontextmanager
async def limit_duration(timeout_seconds: float | None) -> AsyncIterator[float]:
    """Yield the timeout of one request, and raise UnavailableError after `timeout_seconds`."""
    message = (
        f"verification did not finish within {timeout_seconds or math.inf:g} s; running it again is safe"
    )
    async with limit_operation(timeout_seconds, message):
        yield compute_request_timeout(timeout_seconds)


async def run_limited_audit(
    auditor: Auditor,
    timeout_seconds: float | None,
    *,
    checks_payloads: bool = False,
    payload_bundle_file: Path | None = None,
) -> AuditReport:
    """Return a new auditor's report. An audit that `timeout_seconds` interrupts can fail, but never pass.

    `payload_bundle_file` gets a bundle with the payload files, or one without them after an interruption.
    """
    try:
        async with limit_duration(timeout_seconds) as request_timeout_seconds:
            report = await auditor.run_audit(request_timeout_seconds)
            if payload_bundle_file is not None and report.tree_size:
                with preserve_violation(report):
                    return await auditor.export_bundle_with_payloads(
                        payload_bundle_file, request_timeout_seconds
                    )
            return await auditor.check_payloads(request_timeout_seconds) if checks_payloads else report
    except OperationTimeoutError:  # Unlike after a storage error, what was verified until then is usable.
        if (report := auditor.build_report()).tree_size and payload_bundle_file is not None:
            with preserve_violation(report):
                auditor.export_bundle(payload_bundle_file)
        return report
