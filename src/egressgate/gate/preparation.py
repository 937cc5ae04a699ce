"""Opens the upload of a release before its send time. It appends nothing, and nothing leaves the site.

Its prediction decides only which noise is drawn. The release request is admitted like any other.
"""

from egressgate.api.gate_files import PreparationReply, PreparationRequest
from egressgate.gate.pending_stop import get_pending_stop
from egressgate.gate.periods import GateLog, estimate_time
from egressgate.gate.restore_wait import require_settled_restore
from egressgate.gate.totals_uploads import TotalsUploads
from egressgate.gate.withdrawals import WithdrawalIndex
from egressgate.ledger.admission import admit_queries
from egressgate.ledger.period import convert_to_date
from egressgate.ledger.schedule import Charge


async def prepare_release(
    log: GateLog, uploads: TotalsUploads, request: PreparationRequest
) -> PreparationReply:
    await log.confirm_leadership()
    require_settled_restore(log)
    if charges := _predict_charges(log, request):
        uploads.open_upload(request.window, request.upload, charges, request.lead_seconds)
    return PreparationReply(needs_totals=bool(charges))


def _predict_charges(log: GateLog, request: PreparationRequest) -> dict[str, Charge]:
    """Return what the ledger would admit at the send time, which may be in the next period."""
    now_seconds = max(log.store.state.time, estimate_time(log))
    ledger = log.store.state.advance_time(send_seconds := now_seconds + round(request.lead_seconds))
    schedule = ledger.get_schedule()
    if schedule is None or schedule.plan_sha256 != request.plan_sha256 or get_pending_stop(log) is not None:
        return {}
    if request.window > convert_to_date(send_seconds):
        return {}
    queries = [query for query in schedule.charges if query in request.upload.sizes_bytes]
    withdrawn = WithdrawalIndex(log).find_refusals(ledger.plan, request.window, queries, now_seconds)
    queries = [query for query in queries if query not in withdrawn]
    return admit_queries(ledger, request.window, queries, send_seconds)[0]
