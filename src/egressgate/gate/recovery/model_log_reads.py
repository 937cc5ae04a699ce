"""Signs the owner's reads of the model log, which accepts a replica key. The gate has no route to it."""

from egressgate.api.merge_state import READ_SITE_WITHDRAWALS
from egressgate.api.model_log import READ_LINEAGE
from egressgate.api.recovery_facts import ModelLogRead, SignedHeaders
from egressgate.errors import InputError, UnavailableError
from egressgate.gate.periods import GateLog
from egressgate.ledger.chain import verify_chain
from egressgate.signedlog.log import refuse_invalid_entry
from egressgate.transport.interfaces import Request
from egressgate.transport.signed import NONCE_SIZE_BYTES, Credentials, sign_request

_PATHS = (READ_LINEAGE.path, READ_SITE_WITHDRAWALS.path)


async def sign_model_log_read(log: GateLog, read: ModelLogRead) -> SignedHeaders:
    await log.confirm_leadership()
    if read.path not in _PATHS or len(read.nonce) != NONCE_SIZE_BYTES or "content-type" not in read.headers:
        raise InputError(
            f"a read needs a path in {', '.join(_PATHS)}, a nonce of {NONCE_SIZE_BYTES} bytes "
            "and a content-type header"
        )
    with refuse_invalid_entry():
        roster = verify_chain(read.roster_notes).verify_anchor(log.store.state.chain.anchor).roster
    if (
        key := next(filter(None, (log.find_signing_key(replica.key) for replica in roster.replicas)), None)
    ) is None:
        raise UnavailableError(f"the leader's key_directory has no replica key of roster {roster.epoch}")
    # The owner verifies the reply, so the reply key is unused here.
    credentials = Credentials(key, read.audience, key.verifier, log.environment.random, read.nonce)
    request, _ = sign_request(Request("POST", read.path, read.body, read.headers), credentials)
    return SignedHeaders(headers=dict(request.headers))
