"""The operator's decisions about a candidate version. Only the model log's leader answers."""

from typing import Annotated

import msgspec

from egressgate.api.log import Empty, Message
from egressgate.ledger.canonical import Digest
from egressgate.lineage.candidates import VersionState
from egressgate.lineage.version_payload import MAX_SLOT_COUNT
from egressgate.transport.rpc import Endpoint

Slot = Annotated[int, msgspec.Meta(ge=0, lt=MAX_SLOT_COUNT)]


class Rollout(Message, frozen=True, kw_only=True):
    slots: tuple[Slot, ...] = ()  # Of the sites whose default is the undecided candidate.


class CandidateChange(Rollout, frozen=True, kw_only=True):
    manifest_sha256: Digest  # Of a witnessed candidate.
    state: VersionState


# Idempotent. ConflictError if the version is no candidate, or has the other decision.
CHANGE_CANDIDATE = Endpoint("/v1/change-candidate", CandidateChange, Empty, 2**20)
READ_ROLLOUT = Endpoint("/v1/rollout", Empty, Rollout)
