"""A log's roster: the keys that sign it, and the quorums that make one of its checkpoints valid."""

import functools
from collections.abc import Collection, Mapping
from typing import Annotated

import msgspec

from egressgate.errors import VerificationError
from egressgate.ledger.canonical import Count, Digest, Name, compute_digest
from egressgate.ledger.statement import Statement, parse_statement
from egressgate.tlog.checkpoint import Checkpoint, parse_checkpoint
from egressgate.tlog.keys import KeyType, VerifierKey, parse_verifier_key
from egressgate.tlog.note import Note, verify_signatures

CLOCK_TOLERANCE_SECONDS = 300
# The gate's clock may be ahead of the witnesses' by the tolerance, and the vendor's as far behind.
MAX_CLOCK_SKEW_SECONDS = 2 * CLOCK_TOLERANCE_SECONDS
MAX_WITNESS_COUNT = 8
MAX_AUDITOR_KEY_COUNT = 8
MAX_SUPERSESSION_COUNT = 16

Url = Annotated[str, msgspec.Meta(pattern=r"\Ahttps?://[!-~]{1,200}\Z")]
Cosignatures = Mapping[VerifierKey, int]  # Each verified key, with its cosignature timestamp.


class Replica(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    key: str  # A cosignature verifier key.
    serial: Count = 0  # The lowest certificate serial that the other replicas accept from this member.


class Witness(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    key: str  # A cosignature verifier key.
    url: Url
    operator: Annotated[str, msgspec.Meta(max_length=200)]
    is_mandatory: bool = False  # Required in every quorum, and not counted toward the threshold.
    is_standard: bool = False  # Implements C2SP tlog-witness only, without the egressgate endpoints.


# The root of a successor's `last_witnessed` if only standard witnesses hold it. They report just a size.
UNKNOWN_ROOT = "0" * 64


class TreeHead(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    size: Count
    root: Digest


class Supersession(Statement, frozen=True, kw_only=True):
    """Ends one branch of a roster chain in favour of another. That branch's newest owner key signs it."""

    kind = "supersession"

    superseded_sha256: Digest  # Of the ended branch's last link.
    successor_sha256: Digest  # Of the roster that holds this statement, without its `supersessions`.


class Roster(Statement, frozen=True, kw_only=True, dict=True):
    """One link of a log's chain of owner-signed key and witness changes."""

    kind = "roster"

    epoch: Count  # The index of this link in the chain.
    previous_sha256: Digest | None  # Of the previous link's signed text.
    generation: Count  # 0 for the first log of a site, and 1 more for each successor log.
    enrolment: str  # A vendor-signed `Enrolment`.
    owner_key: str  # Signs commands and the next link.
    log_key: str  # Its name is the log's origin.
    replicas: tuple[Replica, ...]  # By member ID.
    witnesses: Annotated[tuple[Witness, ...], msgspec.Meta(max_length=MAX_WITNESS_COUNT)]
    witness_threshold: Count  # How many of the witnesses that are not mandatory must cosign.
    # Keys that may read this site's mirror and usage records.
    auditor_keys: Annotated[tuple[str, ...], msgspec.Meta(max_length=MAX_AUDITOR_KEY_COUNT)]
    # The last witnessed checkpoint. It is named when this link takes effect without the previous link's
    # quorum: in an override, and in the first link of a successor log.
    last_witnessed: TreeHead | None = None
    # Signed `Supersession` statements. Outside a successor's first link, they grant only read access.
    supersessions: (
        Annotated[tuple[str, ...], msgspec.Meta(min_length=1, max_length=MAX_SUPERSESSION_COUNT)]
        | msgspec.UnsetType
    ) = msgspec.UNSET

    @functools.cached_property
    def origin(self) -> str:
        return parse_verifier_key(self.log_key).name

    @functools.cached_property
    def mirror(self) -> "Mirror | None":
        return parse_statement(self.enrolment, Enrolment).body.mirror

    @property
    def replica_majority(self) -> int:
        return len(self.replicas) // 2 + 1

    @functools.cached_property
    def signer_keys(self) -> tuple[VerifierKey, ...]:
        """The log key, then the replicas' keys, then the witnesses' keys."""
        cosigners: tuple[Replica | Witness, ...] = (*self.replicas, *self.witnesses)
        return tuple(map(parse_verifier_key, (self.log_key, *(cosigner.key for cosigner in cosigners))))

    @functools.cached_property
    def internal_keys(self) -> tuple[VerifierKey, ...]:
        """The log key, then the replicas' keys."""
        return self.signer_keys[: 1 + len(self.replicas)]

    def list_replica_keys(self) -> list[VerifierKey]:
        return list(self.internal_keys[1:])

    def list_witness_keys(self) -> list[VerifierKey]:
        return list(self.signer_keys[len(self.internal_keys) :])

    def lists_reader(self, key: VerifierKey) -> bool:
        return key.encode() in self.auditor_keys or key in self.list_replica_keys()

    def compute_successor_digest(self) -> str:
        """Return the `successor_sha256` of this roster's supersessions."""
        return compute_digest(msgspec.structs.replace(self, supersessions=msgspec.UNSET).encode_text())

    def verify_structure(self) -> None:
        """Check the key types, and that any two witness quorums share at least two witnesses."""
        cosigners = self.list_replica_keys() + self.list_witness_keys()
        signers = [parse_verifier_key(key) for key in (self.owner_key, self.log_key, *self.auditor_keys)]
        if len(self.replicas) not in (3, 5):
            raise VerificationError("roster", f"a log has 3 or 5 replicas, not {len(self.replicas)}")
        if any(key.key_type != KeyType.COSIGNATURE for key in cosigners):
            raise VerificationError("roster", "replica and witness keys must be cosignature keys")
        if any(key.key_type != KeyType.ED25519 for key in signers):
            raise VerificationError("roster", "owner, log and auditor keys must be Ed25519 note keys")
        if len({key.public_key for key in cosigners + signers}) != len(cosigners + signers):
            raise VerificationError("roster", "a public key appears twice")
        optional_count = sum(not witness.is_mandatory for witness in self.witnesses)
        mandatory_count = len(self.witnesses) - optional_count
        overlap_count = mandatory_count + max(0, 2 * self.witness_threshold - optional_count)
        if not min(1, optional_count) <= self.witness_threshold <= optional_count or overlap_count < 2:
            raise VerificationError(
                "roster",
                f"{self.witness_threshold} of {optional_count} witnesses, with {mandatory_count} mandatory, "
                "cannot exclude a fork when one witness is faulty",
            )

    def has_replica_quorum(self, keys: Collection[VerifierKey]) -> bool:
        return sum([key in keys for key in self.list_replica_keys()]) >= self.replica_majority

    def has_witness_quorum(self, keys: Collection[VerifierKey]) -> bool:
        optional_count = 0
        for witness, key in zip(self.witnesses, self.list_witness_keys(), strict=True):
            is_present = key in keys
            if witness.is_mandatory and not is_present:
                return False
            optional_count += is_present and not witness.is_mandatory
        return optional_count >= self.witness_threshold

    def verify_replica_signatures(self, note: Note) -> Checkpoint:
        """Return the checkpoint if the log key and a replica majority signed it."""
        checkpoint = self.parse_own_checkpoint(note)
        self.require_replica_quorum(checkpoint, verify_signatures(note, self.internal_keys))
        return checkpoint

    def verify_checkpoint(self, note: Note) -> Checkpoint:
        """Return the checkpoint if the log key, a replica majority and a witness quorum signed it."""
        checkpoint = self.verify_replica_signatures(note)
        self.require_witness_quorum(checkpoint, verify_signatures(note, self.list_witness_keys()))
        return checkpoint

    def parse_own_checkpoint(self, note: Note) -> Checkpoint:
        checkpoint = parse_checkpoint(note.text)
        if checkpoint.origin != self.origin or checkpoint.encode() != note.text:
            raise VerificationError("checkpoint-origin", f"the note is not a checkpoint of {self.origin}")
        return checkpoint

    def require_replica_quorum(self, checkpoint: Checkpoint, signers: Collection[VerifierKey]) -> None:
        """Raise unless the verified `signers` include the log key and a replica majority."""
        if self.signer_keys[0] not in signers:
            raise VerificationError("log-signature", f"size {checkpoint.size} lacks the log key's signature")
        if not self.has_replica_quorum(signers):
            raise VerificationError("replica-quorum", f"size {checkpoint.size} lacks a replica majority")

    def require_witness_quorum(self, checkpoint: Checkpoint, signers: Collection[VerifierKey]) -> None:
        if not self.has_witness_quorum(signers):
            raise VerificationError("witness-quorum", f"size {checkpoint.size} lacks a witness quorum")

    def find_replica_time(self, cosignatures: Cosignatures) -> int | None:
        """Return the latest time that a replica majority has reached, if a majority is within tolerance."""
        timestamps = sorted(cosignatures[key] for key in self.list_replica_keys() if key in cosignatures)
        if len(timestamps) < self.replica_majority:
            return None
        time_seconds = timestamps[-self.replica_majority]
        return time_seconds if self.has_replica_quorum(_select_near(cosignatures, time_seconds)) else None

    def find_reached_time(self, cosignatures: Cosignatures) -> int:
        """Return the latest time that both quorums have reached, however far their clocks are apart."""
        for time_seconds in sorted(cosignatures.values(), reverse=True):
            keys = [key for key, timestamp in cosignatures.items() if timestamp >= time_seconds]
            if self.has_replica_quorum(keys) and self.has_witness_quorum(keys):
                return time_seconds
        return 0

    def find_agreed_time(self, cosignatures: Cosignatures, earliest_seconds: int = 0) -> int | None:
        """Return the replicas' time, if a witness quorum is within tolerance and past `earliest_seconds`."""
        time_seconds = self.find_replica_time(cosignatures)
        if time_seconds is None:
            return None
        keys = [
            key for key in _select_near(cosignatures, time_seconds) if cosignatures[key] >= earliest_seconds
        ]
        return time_seconds if self.has_witness_quorum(keys) else None

    def has_slow_replica_clock(self, cosignatures: Cosignatures) -> bool:
        """Return whether a replica is too slow for the witnesses. A bare majority with it has its time."""
        earliest_seconds = min(cosignatures[key] for key in self.list_replica_keys() if key in cosignatures)
        limit_seconds = earliest_seconds + CLOCK_TOLERANCE_SECONDS
        return not self.has_witness_quorum(
            [key for key, each in cosignatures.items() if each <= limit_seconds]
        )

    def read_cosignatures(self, note: Note) -> Cosignatures:
        return verify_signatures(note, self.signer_keys[1:])

    def format_policy(self) -> str:
        """Return the same quorum rule as a C2SP tlog-policy file, for third-party verifiers."""
        replicas = [f"replica-{index}" for index in range(len(self.replicas))]
        lines = [f"log {self.log_key}"]
        # A URL is optional in the format, but transparency-dev's parser requires one. A replica has none.
        for name, replica in zip(replicas, self.replicas, strict=True):
            lines.append(f"witness {name} {replica.key} https://{name}.invalid")
        optional: list[str] = []
        required = ["replicas"]
        for index, witness in enumerate(self.witnesses):
            lines.append(f"witness witness-{index} {witness.key} {witness.url}")
            (required if witness.is_mandatory else optional).append(f"witness-{index}")
        lines.append(f"group replicas {self.replica_majority} {' '.join(replicas)}")
        if optional:
            lines.append(f"group witnesses {self.witness_threshold} {' '.join(optional)}")
            required.append("witnesses")
        return "\n".join([*lines, f"group release all {' '.join(required)}", "quorum release", ""])


def _select_near(cosignatures: Cosignatures, time_seconds: int) -> list[VerifierKey]:
    return [
        key for key, value in cosignatures.items() if abs(value - time_seconds) <= CLOCK_TOLERANCE_SECONDS
    ]


class Mirror(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """The aggregator shard that mirrors a log."""

    shard: Name
    key: str  # Signs the shard's receipts and replies.
    urls: Annotated[tuple[Url, ...], msgspec.Meta(min_length=1, max_length=5)]


class Enrolment(Statement, frozen=True, kw_only=True):
    """The vendor's statement that a log exists. The model log's own enrolment has no slot."""

    kind = "enrolment"

    site: Name
    origin: str  # Of generation 0. It ends in a random suffix, because witnesses serve checkpoints by origin.
    owner_key: str  # The owner's first key, which signs epoch 0.
    vendor_key: str
    slot: Count | None  # The site's permanent leaf index in each version's usage tree.
    mirror: Mirror | None

    @property
    def is_model_log(self) -> bool:
        return self.slot is None

    def format_origin(self, generation: int) -> str:
        return self.origin if generation == 0 else f"{self.origin}/{generation}"
