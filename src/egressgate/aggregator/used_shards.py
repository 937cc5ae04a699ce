"""Reads and extends the model log's list of the shards in use."""

from collections.abc import Iterable

from egressgate.aggregator.session import Session
from egressgate.api.used_shards import RECORD_USED_SHARDS, UsedShards
from egressgate.ledger.roster import Enrolment
from egressgate.ledger.statement import parse_statement


async def record_used_shards(session: Session, enrolment_notes: Iterable[str]) -> list[str]:
    """Record the last of `enrolment_notes` for each shard. Return an enrolment for each recorded shard."""
    notes = {
        mirror.key: note
        for note in enrolment_notes
        if (mirror := parse_statement(note, Enrolment).body.mirror)
    }
    request = UsedShards(enrolments=list(notes.values()))
    return (await session.model_log_client.call_leader(RECORD_USED_SHARDS, request)).enrolments
