"""The shard's signed statements of what it has stored."""

from typing import Any

from egressgate.errors import VerificationError
from egressgate.ledger.commands import Receipt
from egressgate.ledger.statement import parse_statement
from egressgate.signedlog.outbound import get_mirror
from egressgate.signedlog.records import StoreReceipt
from egressgate.signedlog.replica import Replica
from egressgate.tlog.merkle import compute_root


async def commit_receipt(log: Replica[Any], generation: int, receipt_note: str) -> None:
    """Verify a receipt against this log's tree and commit it, unless it is old or beyond the log."""
    head = log.store.heads[generation]
    signed = parse_statement(receipt_note, Receipt)
    if not head.delivered_size < signed.body.size <= head.witnessed_size:
        return
    receipt = signed.verify_signer(get_mirror(log.store.state.chain).key)
    origin = log.store.state.chain.enrolment.format_origin(generation)
    root = compute_root(receipt.size, log.store.get_subtree_reader(generation))
    if (receipt.origin, receipt.root) != (origin, root.hex()):
        raise VerificationError("receipt", f"the receipt for size {receipt.size} is not for this log")
    await log.commit_record(StoreReceipt(generation, receipt.size, receipt_note))
