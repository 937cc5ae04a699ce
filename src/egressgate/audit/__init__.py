"""The customer's auditor and the offline verifier. `__all__` is the public API; see `docs/python-api.md`."""

from egressgate.audit.auditor import Auditor, AuditStatus, open_auditor
from egressgate.audit.bundle_verifier import verify_file
from egressgate.audit.config import AuditorConfig
from egressgate.audit.findings import Finding
from egressgate.audit.reports.release_detail import ReleaseDetail
from egressgate.audit.reports.report import AuditReport, ReleaseFilter, ReleaseRow, VersionRow

__all__ = [
    "AuditReport",
    "AuditStatus",
    "Auditor",
    "AuditorConfig",
    "Finding",
    "ReleaseDetail",
    "ReleaseFilter",
    "ReleaseRow",
    "VersionRow",
    "open_auditor",
    "verify_file",
]
