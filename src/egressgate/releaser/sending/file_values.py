"""Downloads the values of releases whose payloads are files, which the gate's reply omits."""

from msgspec.structs import replace

from egressgate.api.gate import ReleaseReply
from egressgate.api.gate_files import CallGate, download_release
from egressgate.errors import AuthorizationError, NotFoundError, UnavailableError
from egressgate.ledger.canonical import compute_digest
from egressgate.ledger.chain import verify_chain
from egressgate.ledger.entries import ReleaseEntry
from egressgate.ledger.site_ledger import SiteLedger
from egressgate.privacy.payload import decode_values
from egressgate.privacy.plan import decode_plan
from egressgate.releaser.reports import Release
from egressgate.tlog.checkpoint import parse_checkpoint
from egressgate.tlog.note import parse_note


async def add_file_values(
    call_gate: CallGate, release: Release, reply: ReleaseReply, encoded_plan: bytes, timeout_seconds: float
) -> Release:
    """Return `release`, of the verified `reply`, with its values, or with the reason why it has none."""
    entry_bytes = next(each.entry for each in reply.outcomes if each.query == release.query)
    entry = SiteLedger.decode_entry(entry_bytes or b"")
    if not isinstance(entry, ReleaseEntry) or (file := entry.payload_file) is None or release.index is None:
        return release
    plan = next(
        each for each in (encoded_plan, *reply.earlier_plans) if compute_digest(each) == entry.plan_sha256
    )
    if (query := decode_plan(plan).get_query(entry.query)).tensors:
        return release
    origin = parse_checkpoint(parse_note(reply.checkpoint or b"").text).origin
    generation = next(
        each.generation for each in verify_chain(reply.roster_notes).rosters if each.origin == origin
    )
    try:
        payload = await download_release(call_gate, generation, release.index, file, timeout_seconds)
    except (AuthorizationError, NotFoundError, UnavailableError) as error:
        return replace(release, reason=f"the values were not downloaded: {error}")
    return replace(release, values=decode_values(query, payload))
