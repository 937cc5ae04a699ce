"""Stores an enrolment for each shard in use, so that a revocation from a restored directory reaches it."""

from egressgate.api.used_shards import MAX_USED_SHARD_COUNT, UsedShards
from egressgate.errors import InputError
from egressgate.ledger.canonical import compute_digest
from egressgate.ledger.roster import Enrolment
from egressgate.ledger.statement import verify_any_signer
from egressgate.ledger.vendor_trust import list_vendor_keys
from egressgate.lineage.model_ledger import ModelLedger
from egressgate.signedlog.log import SignedLog

_SETTING_PREFIX = "used-shards/1/"  # The digest of the shard's key follows. The value is an enrolment.


async def record_used_shards(log: SignedLog[ModelLedger], request: UsedShards) -> UsedShards:
    await log.confirm_leadership()
    for note in request.enrolments:
        enrolment = verify_any_signer(note, Enrolment, list_vendor_keys(log.store.state.chain))
        if enrolment.mirror is None:
            raise InputError(f"the enrolment of {enrolment.site} names no shard")
        name = _SETTING_PREFIX + compute_digest(enrolment.mirror.key.encode())
        if name not in log.store.settings and len(_list_notes(log)) >= MAX_USED_SHARD_COUNT:
            raise InputError(f"the model log lists at most {MAX_USED_SHARD_COUNT} shards")
        if log.store.settings.get(name) != note.encode():
            await log.commit_setting(name, note.encode())
    return UsedShards(enrolments=_list_notes(log))


def _list_notes(log: SignedLog[ModelLedger]) -> list[str]:
    return [value.decode() for name, value in log.store.settings.items() if name.startswith(_SETTING_PREFIX)]
