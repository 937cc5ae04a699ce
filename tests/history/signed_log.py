"""One generation of a log: its Merkle tree, and the rosters that say who must sign its checkpoints."""

from tests.history.events import Anchor
from tests.history.formats import (
    Checkpoint,
    MerkleTree,
    compute_digest,
    decode_canonical,
    parse_note,
    parse_statement,
)
from tests.history.schema import Enrolment, GenesisEntry, Roster, RosterEntry


class SignedLog:
    def __init__(self, anchor: Anchor, leaves: list[tuple[bytes, bytes]]) -> None:
        self.anchor = anchor
        self.leaves = leaves
        self.tree = MerkleTree(entry for entry, _ in leaves)
        # The whole chain, including the links of earlier generations.
        self.roster_notes: list[str] = []
        self.rosters: list[Roster] = []
        # The index of the entry that added each link of this generation.
        self._rosters_by_index: dict[int, Roster] = {}

    @property
    def origin(self) -> str:
        return self.rosters[-1].log_key.partition("+")[0]

    def parse_enrolment(self) -> Enrolment:
        return parse_statement(self.rosters[-1].enrolment, "enrolment", Enrolment, None)

    def apply_roster_entry(self, index: int, entry: GenesisEntry | RosterEntry) -> None:
        """Raise ValueError unless the owner signed the entry's roster as the chain's next link."""
        payload = self.leaves[index][1]
        earlier_notes = decode_canonical(payload, list[str]) if payload else []
        for note in [*earlier_notes, entry.roster]:
            owner_key = self.rosters[-1].owner_key if self.rosters else self.anchor.owner_key
            roster = parse_statement(note, "roster", Roster, owner_key)
            previous_digests = [compute_digest(parse_note(n).text.encode()) for n in self.roster_notes[-1:]]
            if roster.epoch != len(self.rosters) or previous_digests not in ([], [roster.previous_sha256]):
                raise ValueError(f"roster of epoch {roster.epoch} is not link {len(self.rosters)}")
            self._check_replicas(roster)
            self.roster_notes.append(note)
            self.rosters.append(roster)
        self._rosters_by_index[index] = self.rosters[-1]

    def _check_replicas(self, roster: Roster) -> None:
        subject = f"roster of epoch {roster.epoch}"
        if len(roster.replicas) not in (3, 5):
            raise ValueError(f"{subject} has {len(roster.replicas)} replicas")
        for previous in self.rosters[-1:]:
            is_fixed = self.parse_enrolment().slot is None or roster.generation != previous.generation
            if is_fixed and len(roster.replicas) != len(previous.replicas):
                raise ValueError(f"{subject} changes the number of replicas in the model log or a successor")
        for earlier in self.rosters:
            if any(
                new.serial < old.serial for new, old in zip(roster.replicas, earlier.replicas, strict=False)
            ):
                raise ValueError(f"{subject} lowers a serial of epoch {earlier.epoch}")

    def list_required_rosters(self, size: int) -> list[Roster]:
        """Return the roster in force after `size` entries, and its predecessor during a handover."""
        *earlier, (index, roster) = [
            item for item in self._rosters_by_index.items() if item[0] < max(size, 1)
        ]
        is_handover = earlier and index == size - 1 and roster.last_witnessed is None
        return [roster, earlier[-1][1]] if is_handover else [roster]

    def is_witnessed(self, checkpoint: Checkpoint, min_time: int = 0) -> bool:
        rosters = self.list_required_rosters(checkpoint.size)
        return all(roster.is_witnessed(checkpoint, min_time) for roster in rosters)

    def has_replica_majority(self, checkpoint: Checkpoint) -> bool:
        rosters = self.list_required_rosters(checkpoint.size)
        return all(roster.find_replica_majority_time(checkpoint) is not None for roster in rosters)

    def has_foreign_signature(self, checkpoint: Checkpoint) -> bool:
        """An invalid signature line, or one from an unknown key, could carry any data."""
        keys = [key for roster in self.rosters for key in roster.list_checkpoint_keys()]
        return len(checkpoint.note.list_signature_times(keys)) != len(checkpoint.note.signatures)
