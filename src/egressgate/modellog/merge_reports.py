"""Stores each merge's report in a replicated setting, so that a repeated label returns the same result."""

import zlib

import msgspec

from egressgate.api.log import Empty
from egressgate.api.merge_state import MergeReport, MergeReportRequest
from egressgate.errors import NotFoundError
from egressgate.lineage.model_ledger import ModelLedger
from egressgate.signedlog.log import SignedLog

# The value is compressed, because the sites of an unreachable shard repeat the same reason.
_REPORT_SETTING = "merge-report/1/{}"


async def store_report(log: SignedLog[ModelLedger], report: MergeReport) -> Empty:
    await log.confirm_leadership()
    value = zlib.compress(msgspec.msgpack.encode(report))
    await log.commit_setting(_REPORT_SETTING.format(report.manifest_sha256), value)
    return Empty()


async def read_report(log: SignedLog[ModelLedger], request: MergeReportRequest) -> MergeReport:
    await log.confirm_leadership()
    if (report := find_report(log, request.manifest_sha256)) is None:
        raise NotFoundError(f"the model log has no merge report for the manifest {request.manifest_sha256}")
    return report


def find_report(log: SignedLog[ModelLedger], manifest_sha256: str) -> MergeReport | None:
    value = log.store.settings.get(_REPORT_SETTING.format(manifest_sha256))
    return msgspec.msgpack.decode(zlib.decompress(value), type=MergeReport) if value else None
