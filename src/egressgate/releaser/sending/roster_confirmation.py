"""Keeps totals from replaced replicas that pose as a majority. See journal/roster-proof.md."""

import asyncio
import math
import random

import msgspec

from egressgate.api.roster_proof import (
    PROVE_ROSTER,
    RosterChallenge,
    RosterProof,
    build_shard_query,
    confirms_roster,
    derive_nonce,
    has_confirming_quorum,
    needs_shard_report,
)
from egressgate.api.shard import READ_MIRROR_HEAD
from egressgate.api.witness import REPORT_LOG, LogQuery, LogReport
from egressgate.authorization.vouching import VOUCHER_LIFETIME_SECONDS, VouchedGroupClient
from egressgate.errors import UnavailableError, VerificationError
from egressgate.ledger.chain import RosterChain
from egressgate.tlog.keys import parse_verifier_key
from egressgate.transport.interfaces import Request
from egressgate.transport.rpc import MSGPACK_CONTENT_TYPE, decode_body
from egressgate.transport.signed import (
    NONCE_HEADER,
    NONCE_SIZE_BYTES,
    SIGNER_HEADER,
    decode_signer,
    verify_relayed_reply,
)


class RosterConfirmation:
    """A proof lasts as long as a voucher, so none outlasts `roster replace-replica`."""

    def __init__(self, gate: VouchedGroupClient, random_source: random.Random) -> None:
        self._gate = gate
        self._random = random_source
        self._expiry_time = -math.inf
        self._renewal_lock = asyncio.Lock()

    def is_valid(self) -> bool:
        return asyncio.get_running_loop().time() < self._expiry_time

    async def confirm_roster(self, timeout_seconds: float) -> None:
        """Raise `UnavailableError` unless the client now refuses every replica that was replaced."""
        start_time = asyncio.get_running_loop().time()
        request = RosterChallenge(challenge=self._random.randbytes(NONCE_SIZE_BYTES))
        proof = await self._gate.call(PROVE_ROSTER, request, timeout_seconds)
        verify_roster_proof(proof, self._gate.add_chain(proof.roster_notes), request.challenge)
        self._expiry_time = start_time + VOUCHER_LIFETIME_SECONDS

    async def renew_if_expired(self, timeout_seconds: float) -> None:
        """Concurrent calls share a proof, if it had not expired when they began."""
        if self.is_valid():
            return
        loop = asyncio.get_running_loop()
        start_time = loop.time()
        try:
            async with asyncio.timeout(timeout_seconds):
                await self._renewal_lock.acquire()
        except TimeoutError:
            raise UnavailableError(f"the roster was not confirmed within {timeout_seconds:.3g} s") from None
        try:
            if self._expiry_time <= start_time:
                await self.confirm_roster(start_time + timeout_seconds - loop.time())
        finally:
            self._renewal_lock.release()


def verify_roster_proof(proof: RosterProof, chain: RosterChain, challenge: bytes) -> None:
    body, keys = msgspec.msgpack.encode(LogQuery(origin=chain.roster.origin)), []
    headers = {NONCE_HEADER: derive_nonce(challenge, proof.salt).hex(), "content-type": MSGPACK_CONTENT_TYPE}
    for witness in chain.roster.witnesses:
        if (signed := proof.reports.get(witness.key)) is not None:
            # 1. The witness signed the report after the challenge was drawn.
            request = Request("POST", REPORT_LOG.path, body, headers | {SIGNER_HEADER: signed.signer})
            key = parse_verifier_key(witness.key)
            verify_relayed_reply(request, signed.response, key, key.name)
            # 2. It knows of no further replacement.
            if confirms_roster(decode_body(signed.response.body, LogReport, is_json=False), chain):
                keys.append(witness.key)
    # 3. They form a quorum, which shares a witness with the one that cosigned any replacement.
    if not has_confirming_quorum(chain.roster, keys):
        raise VerificationError("roster-rollback", "no witness quorum confirms the roster that the gate has")
    # 4. If that may be a standard witness, the shard still accepts the key of the gate's leader.
    if needs_shard_report(chain.roster, keys):
        _verify_shard_report(proof, chain, headers)


def _verify_shard_report(proof: RosterProof, chain: RosterChain, headers: dict[str, str]) -> None:
    mirror = chain.enrolment.mirror
    if mirror is None or (signed := proof.reports.get(mirror.key)) is None:
        raise UnavailableError(
            "no totals were sent, because standard witnesses cannot confirm the roster, and the gate's proof "
            "lacks its shard's reply; upgrade its replicas"
        )
    body = msgspec.msgpack.encode(build_shard_query(chain))
    request = Request("POST", READ_MIRROR_HEAD.path, body, headers | {SIGNER_HEADER: signed.signer})
    verify_relayed_reply(request, signed.response, parse_verifier_key(mirror.key), mirror.shard)
    if signed.response.status != 200 or decode_signer(signed.signer) not in chain.roster.list_replica_keys():
        raise VerificationError(
            "roster-rollback", f"{mirror.shard} does not confirm the roster that the gate has"
        )
