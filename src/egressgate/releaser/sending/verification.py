"""Verifies the gate's reply, so that a status of logged or delivered rests on proofs and not on its word."""

import contextlib
from contextlib import suppress

from msgspec.structs import replace

from egressgate.api.gate import ReleaseOutcome, ReleaseReply, ReleaseRequest
from egressgate.errors import VerificationError
from egressgate.ledger.canonical import compute_digest
from egressgate.ledger.chain import RosterChain, TrustAnchor, verify_chain
from egressgate.ledger.commands import Receipt
from egressgate.ledger.entries import ReleaseEntry
from egressgate.ledger.site_ledger import SiteLedger
from egressgate.ledger.statement import parse_statement
from egressgate.privacy.accounting import get_grid_step
from egressgate.privacy.payload import decode_values
from egressgate.privacy.plan import decode_plan
from egressgate.releaser.reports import DECLINED_REASON, Release
from egressgate.tlog.checkpoint import Checkpoint, parse_checkpoint
from egressgate.tlog.merkle import hash_leaf, verify_inclusion
from egressgate.tlog.note import Note, parse_note


def verify_reply(
    reply: ReleaseReply, request: ReleaseRequest, encoded_plan: bytes, anchor: TrustAnchor
) -> list[Release]:
    # 1. The reply answers exactly the requested queries.
    if sorted(outcome.query for outcome in reply.outcomes) != sorted(request.totals):
        raise VerificationError("release-reply", "the gate's reply does not list the requested queries")
    acknowledged = [outcome for outcome in reply.outcomes if outcome.status not in ("pending", "refused")]
    releases = {}
    if acknowledged:
        # 2. The owner's roster, a replica majority and a witness quorum signed the checkpoint.
        chain = verify_chain(reply.roster_notes).verify_anchor(anchor)
        checkpoint = _verify_checkpoint(chain, parse_note(reply.checkpoint or b""))

        # 3. Each acknowledged entry is in that checkpoint, and names this key and this payload.
        plans = {compute_digest(plan): plan for plan in (encoded_plan, *reply.earlier_plans)}
        releases = {item.query: _verify_release(item, request, checkpoint, plans) for item in acknowledged}

        # 4. The shard's receipt covers each delivered entry.
        delivered_indexes = [item.index or 0 for item in acknowledged if item.status == "delivered"]
        if delivered_indexes:
            _verify_receipt(reply.receipt or "", chain, checkpoint, max(delivered_indexes))
        if (start := _find_declined_start(reply.receipt, chain, checkpoint)) is not None:
            for query, release in releases.items():
                if start <= (release.index or 0):
                    releases[query] = replace(release, reason=DECLINED_REASON)
    return [
        releases.get(item.query) or Release(query=item.query, status=item.status, reason=item.reason)
        for item in reply.outcomes
    ]


def _verify_checkpoint(chain: RosterChain, note: Note) -> Checkpoint:
    """The chain continues beyond a predecessor log's checkpoint if a later shard signed its receipt."""
    if (origin := parse_checkpoint(note.text).origin) != chain.roster.origin:
        for roster in reversed(chain.rosters):
            if roster.origin == origin:
                with suppress(VerificationError):
                    return roster.verify_checkpoint(note)
    return chain.roster.verify_checkpoint(note)


def _verify_release(
    outcome: ReleaseOutcome, request: ReleaseRequest, checkpoint: Checkpoint, plans: dict[str, bytes]
) -> Release:
    if outcome.index is None or outcome.entry is None or outcome.payload is None or outcome.proof is None:
        raise VerificationError("release-reply", f"query {outcome.query} is {outcome.status} without a proof")
    verify_inclusion(outcome.index, checkpoint.size, hash_leaf(outcome.entry), outcome.proof, checkpoint.root)
    entry = SiteLedger.decode_entry(outcome.entry)
    if not isinstance(entry, ReleaseEntry) or (entry.window, entry.query) != (request.window, outcome.query):
        raise VerificationError("release-key", f"entry {outcome.index} is not the release of {outcome.query}")
    is_inline = entry.payload_file is None and (outcome.status == "logged" or bool(outcome.payload))
    if is_inline and entry.payload_sha256 != compute_digest(outcome.payload):
        raise VerificationError("payload-digest", f"the payload does not match entry {outcome.index}")
    if entry.plan_sha256 not in plans:
        raise VerificationError("plan", f"the reply lacks the plan that entry {outcome.index} names")
    query = decode_plan(plans[entry.plan_sha256]).get_query(entry.query)
    return Release(
        query=entry.query,
        status=outcome.status,
        duplicate=outcome.is_duplicate,
        index=outcome.index,
        payload_sha256=entry.payload_sha256,
        rho=entry.rho,
        sigma=entry.grid_sigma * get_grid_step(query),
        values=decode_values(query, outcome.payload) if is_inline and not query.tensors else None,
        reason=outcome.reason,
    )


def _verify_receipt(note: str, chain: RosterChain, checkpoint: Checkpoint, last_index: int) -> None:
    receipt = chain.verify_receipt(note)
    if receipt.origin != checkpoint.origin or receipt.size <= last_index:
        raise VerificationError("receipt", f"the receipt does not cover entry {last_index} of this log")
    if receipt.size == checkpoint.size and receipt.root != checkpoint.root.hex():
        raise VerificationError("receipt", f"the receipt names another root for size {receipt.size}")


def _find_declined_start(note: str | None, chain: RosterChain, checkpoint: Checkpoint) -> int | None:
    """An earlier release's receipt counts too, because `releaser serve` waits for no delivery."""
    with contextlib.suppress(VerificationError):  # It may be that of a shard which `chain` lacks.
        if note and isinstance(start := parse_statement(note, Receipt).body.declined_start, int):
            return start if chain.verify_receipt(note).origin == checkpoint.origin else None
    return None
