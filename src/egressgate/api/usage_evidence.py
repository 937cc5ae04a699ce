"""The evidence for a version's usage claims, and the endpoints at which a shard confirms them."""

from typing import Annotated

import msgspec

from egressgate.api.log import MAX_ROSTER_CHAIN_BYTES, Message
from egressgate.api.shard import MirrorRequest
from egressgate.lineage.usage_claims import UsageClaim
from egressgate.transport.rpc import Endpoint

MAX_CLAIM_COUNT = 32  # In one request.

Claims = Annotated[list[UsageClaim], msgspec.Meta(max_length=MAX_CLAIM_COUNT)]


class UsageEvidence(Message, frozen=True, kw_only=True):
    enrolments: list[str]  # A vendor-signed `Enrolment` for each claim without heads.
    confirmations: list[str]  # Shard-signed `UsageConfirmation` statements for the other claims.


class ClaimsRequest(Message, frozen=True, kw_only=True):
    claims: Claims


class ModelClaimsRequest(MirrorRequest, frozen=True, kw_only=True):
    claims: Claims


class ClaimsReply(Message, frozen=True, kw_only=True):
    confirmation: str | None  # None if the shard can prove no claim.
    unproven_sites: list[str]


def batch_claims(claims: list[UsageClaim]) -> list[list[UsageClaim]]:
    return [claims[start : start + MAX_CLAIM_COUNT] for start in range(0, len(claims), MAX_CLAIM_COUNT)]


# The operator only.
CONFIRM_USAGE = Endpoint("/v1/confirm-usage", ClaimsRequest, ClaimsReply, MAX_ROSTER_CHAIN_BYTES)
# The model log's replica keys only.
CONFIRM_MODEL_USAGE = Endpoint(
    "/v1/confirm-model-usage", ModelClaimsRequest, ClaimsReply, MAX_ROSTER_CHAIN_BYTES
)
