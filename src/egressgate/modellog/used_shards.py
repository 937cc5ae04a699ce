"""Stores an enrolment for each shard in use, so that a revocation from a restored directory reaches it."""

from egressgate.api.used_shards import MAX_USED_SHARD_COUNT, UsedShards
from egressgate.errors import InputError
from egressgate.ledger.canonical import compute_digest
from egressgate.ledger.roster import Enrolment
from egressgate.ledger.statement import parse_statement
from egressgate.lineage.model_ledger import ModelLedger
from egressgate.modellog.enrolments import is_admitted, select_enrolments
from egressgate.modellog.operator_settings import list_setting_names
from egressgate.signedlog.log import SignedLog

_LIST_NAME = "used-shards/1"  # A slash and the digest of the shard's key follow. The value is an enrolment.


async def record_used_shards(log: SignedLog[ModelLedger], request: UsedShards) -> UsedShards:
    """Neither a revoked certificate's records nor a former key's sites count towards the limit."""
    await log.confirm_leadership()
    list_names = list_setting_names(log, _LIST_NAME)
    notes = _read_notes(log, list_names[0])
    for note, enrolment in select_enrolments(log, request.enrolments).items():
        if enrolment.mirror is None:
            raise InputError(f"the enrolment of {enrolment.site} names no shard")
        digest = compute_digest(enrolment.mirror.key.encode())
        if digest not in notes and len(notes) >= MAX_USED_SHARD_COUNT:
            raise InputError(f"the model log lists at most {MAX_USED_SHARD_COUNT} shards")
        if notes.get(digest) != note:
            await log.commit_setting(f"{list_names[0]}/{digest}", note.encode())
            notes[digest] = note
    for list_name in list_names[1:]:
        for digest, note in _read_notes(log, list_name).items():
            notes.setdefault(digest, note)
    return UsedShards(enrolments=list(notes.values())[:MAX_USED_SHARD_COUNT])


def _read_notes(log: SignedLog[ModelLedger], list_name: str) -> dict[str, str]:
    """Return the admitted enrolments of one list, by the digest of the shard's key."""
    return {
        name.rpartition("/")[2]: value.decode()
        for name, value in log.store.settings.items()
        if name.rpartition("/")[0] == list_name
        and is_admitted(log, parse_statement(value.decode(), Enrolment).body)
    }
