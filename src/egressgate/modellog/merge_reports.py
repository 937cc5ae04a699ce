"""Stores each merge's report in a replicated setting, so that a repeated label returns the same result."""

import zlib

import msgspec

from egressgate.api.log import MAX_BATCH_BYTES, Empty
from egressgate.api.merge_state import (
    READ_MERGE_REPORT_PAGE,
    STORE_MERGE_REPORT,
    STORE_MERGE_REPORT_FILE,
    MergeReport,
    MergeReportFile,
    MergeReportPage,
    MergeReportPageRequest,
)
from egressgate.api.vendor import OPERATOR_ROLES
from egressgate.errors import ConflictError, FormatError, InputError
from egressgate.limits import CHUNK_SIZE_BYTES, MAX_RANGE_CHUNK_COUNT
from egressgate.lineage.model_ledger import ModelLedger
from egressgate.signedlog.log import SignedLog
from egressgate.transport.router import Router

# The value is compressed, because the sites of an unreachable shard repeat the same reason.
_REPORT_SETTING = "merge-report/1/{}"


def add_report_routes(router: Router, log: SignedLog[ModelLedger]) -> None:
    router.add_endpoint(STORE_MERGE_REPORT, lambda message, _: _store_report(log, message), OPERATOR_ROLES)
    router.add_endpoint(STORE_MERGE_REPORT_FILE, lambda message, _: _store_file(log, message), OPERATOR_ROLES)
    router.add_endpoint(READ_MERGE_REPORT_PAGE, lambda message, _: _read_page(log, message), OPERATOR_ROLES)


async def _store_report(log: SignedLog[ModelLedger], report: MergeReport) -> Empty:
    """A logged version's report is final, because later merges read its deferrals."""
    await log.confirm_leadership()
    if any(each.entry.manifest_sha256 == report.manifest_sha256 for each in log.store.state.versions):
        if report == find_report(log, report.manifest_sha256):
            return Empty()
        raise ConflictError(f"the manifest {report.manifest_sha256} is logged, so its report cannot change")
    value = zlib.compress(msgspec.msgpack.encode(report))
    await log.commit_setting(_REPORT_SETTING.format(report.manifest_sha256), value)
    return Empty()


async def _store_file(log: SignedLog[ModelLedger], request: MergeReportFile) -> Empty:
    """No entry names the file, so it is later deleted as an orphan."""
    await log.confirm_leadership()
    if (size_bytes := request.file.size_bytes) > MAX_BATCH_BYTES:
        raise InputError(f"the merge report has {size_bytes:,} bytes, and the limit is {MAX_BATCH_BYTES:,}")
    data = await log.payloads.read_file(request.file)
    try:
        return await _store_report(log, msgspec.msgpack.decode(data, type=MergeReport))
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        raise FormatError(f"the file is not a merge report: {error}") from error


async def _read_page(log: SignedLog[ModelLedger], request: MergeReportPageRequest) -> MergeReportPage:
    await log.confirm_leadership()
    value = log.store.settings.get(_REPORT_SETTING.format(request.manifest_sha256)) or b""
    data = value[request.offset : request.offset + MAX_RANGE_CHUNK_COUNT * CHUNK_SIZE_BYTES]
    return MergeReportPage(data=data, size_bytes=len(value))


def find_report(log: SignedLog[ModelLedger], manifest_sha256: str) -> MergeReport | None:
    value = log.store.settings.get(_REPORT_SETTING.format(manifest_sha256))
    return msgspec.msgpack.decode(zlib.decompress(value), type=MergeReport) if value else None
