"""Fork evidence: two signed checkpoints of one log, and a proof that neither extends the other."""

from typing import Literal

import msgspec

from egressgate.audit.findings import Assessment, Finding, LogName
from egressgate.errors import VerificationError
from egressgate.ledger.abandoned_branches import is_witnessed_fork
from egressgate.ledger.canonical import Digest
from egressgate.ledger.chain import RosterChain, RosterNotes, Trust, verify_chain
from egressgate.tlog.checkpoint import Checkpoint, parse_checkpoint
from egressgate.tlog.merkle import SubtreeReader, build_consistency_proof, compute_root, verify_consistency
from egressgate.tlog.note import parse_note

EVIDENCE_FORMAT = 1
EVIDENCE_TYPE = "egressgate/fork-evidence"


class ForkEvidence(
    msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True, tag_field="type", tag=EVIDENCE_TYPE
):
    """It holds hashes and signatures only: no entry and no payload."""

    format: Literal[1] = 1
    log: LogName
    roster_notes: RosterNotes
    shorter_checkpoint: str
    longer_checkpoint: str  # Of the same size or larger.
    prefix_root: Digest  # The root that the longer tree has at the shorter checkpoint's size.
    consistency_proof: tuple[Digest, ...]  # From `prefix_root` to the longer checkpoint.


class ForkError(VerificationError):
    """A fork was found, and `evidence` proves it."""

    def __init__(self, evidence: ForkEvidence) -> None:
        super().__init__("fork", describe_fork(evidence).detail)
        self.evidence = evidence


def read_checkpoint(note: bytes) -> Checkpoint:
    """Return the checkpoint in `note`, without verifying any signature."""
    return parse_checkpoint(parse_note(note).text)


def verify_log_signatures(chain: RosterChain, note_bytes: bytes, first_epoch: int = 0) -> Checkpoint:
    """Return the checkpoint if the log key and a replica majority signed it, in any epoch from the first."""
    note = parse_note(note_bytes)
    failure = VerificationError("checkpoint-origin", "the checkpoint is not that of any roster")
    for roster in chain.rosters[first_epoch:]:
        try:
            return roster.verify_replica_signatures(note)
        except VerificationError as error:
            failure = error
    raise failure


def build_evidence(
    log: LogName, chain: RosterChain, shorter_note: bytes, longer_note: bytes, read_longer: SubtreeReader
) -> ForkEvidence:
    shorter_size, longer_size = read_checkpoint(shorter_note).size, read_checkpoint(longer_note).size
    proof = build_consistency_proof(shorter_size, longer_size, read_longer)
    return ForkEvidence(
        log=log,
        roster_notes=chain.notes,
        shorter_checkpoint=shorter_note.decode(),
        longer_checkpoint=longer_note.decode(),
        prefix_root=compute_root(shorter_size, read_longer).hex(),
        consistency_proof=tuple(node_hash.hex() for node_hash in proof),
    )


def verify_evidence(evidence: ForkEvidence, trust: Trust) -> Finding:
    """Return the fork that an audit stored as `evidence`. Raise unless the log signed two histories."""
    # 1. The roster chain is that of the trusted log.
    anchor = trust.site if evidence.log == "site" else trust.model_log
    chain = verify_chain(evidence.roster_notes).verify_anchor(anchor)

    # 2. The log key and a replica majority signed both checkpoints, for the same generation.
    shorter = verify_log_signatures(chain, evidence.shorter_checkpoint.encode())
    longer = verify_log_signatures(chain, evidence.longer_checkpoint.encode())
    if shorter.origin != longer.origin:
        raise VerificationError("fork-evidence", "the two checkpoints have different origins")

    # 3. The longer tree has `prefix_root` at the shorter size.
    prefix_root = bytes.fromhex(evidence.prefix_root)
    proof = [bytes.fromhex(node_hash) for node_hash in evidence.consistency_proof]
    verify_consistency(shorter.size, longer.size, proof, prefix_root, longer.root)

    # 4. The shorter checkpoint has another root.
    if prefix_root == shorter.root:
        raise VerificationError("fork-evidence", "the two checkpoints are consistent")
    return describe_fork(evidence)


def assess_evidence(evidence: ForkEvidence, trust: Trust) -> Assessment:
    """Judge `evidence` by its own signatures. Replicas alone also sign two histories after a restore."""
    fork = verify_evidence(evidence, trust)
    notes = [parse_note(note.encode()) for note in (evidence.shorter_checkpoint, evidence.longer_checkpoint)]
    if is_witnessed_fork(verify_chain(evidence.roster_notes), notes):
        return Assessment(violations=[fork])
    detail = f"{fork.detail}, but one has too few cosignatures to exclude that a restore abandoned it"
    return Assessment(lags=[Finding("unwitnessed-branch", detail)])


def describe_fork(evidence: ForkEvidence, evidence_file: str | None = None) -> Finding:
    shorter = read_checkpoint(evidence.shorter_checkpoint.encode())
    longer = read_checkpoint(evidence.longer_checkpoint.encode())
    return Finding(
        "fork",
        f"the {evidence.log} log {shorter.origin} signed two histories: its checkpoints of sizes "
        f"{shorter.size} and {longer.size} disagree on the first {shorter.size} entries",
        evidence_file,
    )
