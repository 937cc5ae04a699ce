"""Builds valid site logs in memory, with deterministic keys, for tests of anything that reads one."""

import calendar
import datetime
import hashlib
from collections.abc import Sequence

import pytest
from msgspec import UNSET
from msgspec.structs import replace

from egressgate.api.erasure import ErasureProof
from egressgate.errors import VerificationError
from egressgate.ledger.cadence import compute_first_window, list_due_names
from egressgate.ledger.canonical import compute_digest
from egressgate.ledger.chain import verify_chain
from egressgate.ledger.commands import Action, ActivateFormat, ApprovePlan, Receipt, SetBudget
from egressgate.ledger.entries import (
    CommandEntry,
    PayloadLostEntry,
    PeriodEntry,
    ReleaseEntry,
    verify_inline_payload,
)
from egressgate.ledger.formats import LOG_FORMAT, LogFeature
from egressgate.ledger.log_state import HandoverEntry, Leaf, RosterEntry, build_genesis_leaf
from egressgate.ledger.payload_file import describe_payload
from egressgate.ledger.roster import Enrolment, Mirror, Replica, Roster, TreeHead, Witness
from egressgate.ledger.site_ledger import SiteLedger
from egressgate.limits import MAX_INLINE_PAYLOAD_BYTES
from egressgate.privacy.payload import encode_grid_values
from egressgate.privacy.plan import encode_plan, parse_plan_toml
from egressgate.tlog.keys import KeyType, SigningKey, generate_signing_key
from egressgate.tlog.merkle import MemoryTree, hash_leaf
from egressgate.tlog.note import Note, cosign_text, sign_text

START_TIME_SECONDS = calendar.timegm((2027, 2, 10, 3, 0, 0))
START_DATE = datetime.date(2027, 2, 10)
PLAN_TOML = b"""
privacy_unit = "contract_id"

[[query]]
name = "tasks"
kind = "count"
clip_norm = 1.0

[[query]]
name = "update"
kind = "vector_sum"
column = "update"
dimension = 4
denominator = "tasks"
clip_norm = 1.0
"""
# The payload of `update` has three chunks.
WIDE_PLAN_TOML = PLAN_TOML.replace(b"dimension = 4", b"dimension = 40000")
WEEKLY_PLAN_TOML = PLAN_TOML.replace(b"clip_norm", b'cadence = "week"\nclip_norm')
MIXED_PLAN_TOML = WEEKLY_PLAN_TOML + b'[[query]]\nname = "daily"\nkind = "count"\nclip_norm = 1.0\n'


def derive_key(name: str, key_type: KeyType = KeyType.ED25519) -> SigningKey:
    return generate_signing_key(name, key_type, hashlib.sha256(name.encode()).digest())


VENDOR_KEY = derive_key("vendor")
SHARD_KEY = derive_key("shard-0")
WITNESS_KEYS = tuple(derive_key(f"witness-{index}", KeyType.COSIGNATURE) for index in range(4))


class SiteLogBuilder:
    """A log that starts with its genesis entry. Every method appends through the real ledger."""

    def __init__(self, site: str = "site-0000", slot: int = 0, replica_count: int = 3) -> None:
        self.time_seconds = START_TIME_SECONDS
        self.files: dict[str, bytes] = {}  # By `PayloadFile.sha256`.
        self.owner_key = derive_key(f"{site}/owner")
        self.auditor_key = derive_key(f"{site}/auditor")
        self.log_key = derive_key(f"egressgate/{site}/0123456789abcdef")
        self.replica_keys = [
            derive_key(f"{site}/gate-{index}", KeyType.COSIGNATURE) for index in range(replica_count)
        ]
        self.witness_keys = list(WITNESS_KEYS)
        enrolment = Enrolment(
            site=site,
            origin=self.log_key.verifier.name,
            owner_key=self.owner_key.verifier.encode(),
            vendor_key=VENDOR_KEY.verifier.encode(),
            slot=slot,
            mirror=Mirror("shard-0", SHARD_KEY.verifier.encode(), ("https://shard-0.example",)),
        )
        roster = Roster(
            epoch=0,
            previous_sha256=None,
            generation=0,
            enrolment=enrolment.sign_note(VENDOR_KEY),
            owner_key=enrolment.owner_key,
            log_key=self.log_key.verifier.encode(),
            replicas=tuple(Replica(key.verifier.encode()) for key in self.replica_keys),
            witnesses=tuple(
                Witness(key.verifier.encode(), f"https://{key.verifier.name}.example", "vendor")
                for key in self.witness_keys
            ),
            witness_threshold=3,
            auditor_keys=(self.auditor_key.verifier.encode(),),
        )
        self.start_log((roster.sign_note(self.owner_key),))

    def start_log(self, roster_notes: tuple[str, ...]) -> None:
        """Discard the leaves, and start the log that the last of `roster_notes` describes."""
        self.ledger = SiteLedger()
        self.leaves: list[Leaf] = []
        self.tree = MemoryTree()
        self.append_leaf(build_genesis_leaf(roster_notes))

    def append_leaf(self, leaf: Leaf) -> None:
        self.ledger.apply_leaf(leaf, verify_inline_payload)
        self.leaves.append(leaf)
        self.tree.append(hash_leaf(leaf.entry))

    def sign_checkpoint(
        self, replica_times: Sequence[int] | None = None, witness_times: Sequence[int] | None = None
    ) -> bytes:
        """Return the current checkpoint, cosigned by as many keys as there are timestamps (default: all)."""
        text = self.ledger.build_checkpoint().encode()
        signatures = [sign_text(text, self.log_key)]
        for keys, times in ((self.replica_keys, replica_times), (self.witness_keys, witness_times)):
            times = [self.time_seconds] * len(keys) if times is None else times
            signatures += [cosign_text(text, key, time) for key, time in zip(keys, times, strict=False)]
        return Note(text, tuple(signatures)).encode()

    def prove_erasure(self, index: int = -1) -> ErasureProof:
        """Return the proof of entry `index` under the current checkpoint."""
        return ErasureProof.from_log(
            self.ledger.roster_notes,
            self.ledger.chain.roster.generation,
            index % self.tree.size,
            self.sign_checkpoint(),
            lambda each: self.leaves[each].entry,
            self.tree.read_subtree,
        )

    def sign_receipt(self) -> str:
        head = self.ledger.build_checkpoint()
        receipt = Receipt(origin=head.origin, size=head.size, root=head.root.hex(), time=self.time_seconds)
        return receipt.sign_note(SHARD_KEY)

    def sign_command(self, action: Action) -> str:
        return self.ledger.build_command(action).sign_note(self.owner_key)

    def append_command(self, action: Action, payload: bytes = b"") -> None:
        entry = CommandEntry(time=self.time_seconds, command=self.sign_command(action))
        self.append_leaf(entry.build_leaf(payload))

    def activate_format(self, log_format: int = LOG_FORMAT) -> "SiteLogBuilder":
        self.append_command(ActivateFormat(format=log_format))
        return self

    def approve_plan(self, plan_toml: bytes = PLAN_TOML) -> None:
        plan = encode_plan(parse_plan_toml(plan_toml))
        self.append_command(ApprovePlan(plan_sha256=compute_digest(plan)), plan)

    def open_period(self) -> None:
        entry = PeriodEntry(time=self.time_seconds, checkpoint=self.sign_checkpoint().decode())
        self.append_leaf(entry.build_leaf())

    def enable_releases(
        self,
        epsilon: str = "8",
        runs_per_period: int | None = None,
        plan_toml: bytes = PLAN_TOML,
        period_length: str = "quarter",
    ) -> "SiteLogBuilder":
        """Append a budget, a plan and the first period."""
        self.append_command(
            SetBudget(
                epsilon=epsilon, delta="1e-6", runs_per_period=runs_per_period, period_length=period_length
            )
        )
        self.approve_plan(plan_toml)
        self.open_period()
        return self

    def build_release_entry(
        self, query: str, window: datetime.date = START_DATE, base_version: int | None = None
    ) -> ReleaseEntry:
        """Return the entry of a release, without the digest of a payload."""
        schedule = self.ledger.get_schedule()
        charge = schedule.charges[query]
        has_replay_digest = self.ledger.supports_feature(LogFeature.REPLAY)
        return ReleaseEntry(
            time=self.time_seconds,
            window=window,
            query=query,
            plan_sha256=schedule.plan_sha256,
            rho=charge.rho,
            grid_sigma=charge.grid_sigma,
            base_version=base_version,
            replay_sha256=compute_digest(f"{window}/{query}".encode()) if has_replay_digest else UNSET,
            first_window=compute_first_window(charge.cadence, window) or UNSET,
        )

    def build_release(
        self,
        query: str,
        window: datetime.date = START_DATE,
        grid_values: Sequence[int] | None = None,
        base_version: int | None = None,
        *,
        as_file: bool = False,
    ) -> Leaf:
        entry = self.build_release_entry(query, window, base_version)
        charge = self.ledger.get_schedule().charges[query]
        default_values = [self.ledger.size] * (charge.payload_size_bytes // 8)
        payload = encode_grid_values(grid_values or default_values)
        if not as_file or len(payload) <= MAX_INLINE_PAYLOAD_BYTES:
            return entry.build_leaf(payload)
        file = describe_payload(payload)
        self.files[file.sha256] = payload
        return entry.build_file_leaf(file)

    def append_loss(self, index: int, generation: int = 0) -> None:
        entry = PayloadLostEntry(time=self.time_seconds, generation=generation, index=index)
        self.append_leaf(entry.build_leaf())

    def append_night(self, window: datetime.date = START_DATE, *, as_files: bool = False) -> None:
        """Append one release of every query, after opening a new period if one is due."""
        if self.ledger.needs_period(self.time_seconds):
            self.open_period()
        for query in list_due_names(self.ledger.get_schedule().plan, window):
            self.append_leaf(self.build_release(query, window, as_file=as_files))

    def sign_roster(self, **changes: object) -> str:
        """Return the next link of the chain, with `changes` applied to the current roster."""
        chain = verify_chain(self.ledger.roster_notes)
        fields = {"epoch": len(chain.notes), "previous_sha256": chain.head_sha256, "last_witnessed": None}
        return replace(chain.roster, **(fields | changes)).sign_note(self.owner_key)

    def append_roster(self, **changes: object) -> None:
        self.append_leaf(RosterEntry(time=self.time_seconds, roster=self.sign_roster(**changes)).build_leaf())

    def append_handover(self) -> None:
        entry = HandoverEntry(time=self.time_seconds, checkpoint=self.sign_checkpoint().decode())
        self.append_leaf(entry.build_leaf())

    def start_successor(self) -> None:
        """Replace the log with its successor, which names the current tree as the last witnessed one."""
        chain = self.ledger.chain
        generation = chain.roster.generation + 1
        self.log_key = self.log_key.rename_key(chain.enrolment.format_origin(generation))
        note = self.sign_roster(
            generation=generation,
            log_key=self.log_key.verifier.encode(),
            last_witnessed=TreeHead(self.ledger.size, self.tree.compute_root().hex()),
        )
        self.start_log((*chain.notes, note))


def assert_rejected(log: SiteLogBuilder, leaf: Leaf, check: str) -> None:
    """Assert that the ledger rejects `leaf` with `check`, and that its state does not change."""
    before = log.ledger.copy_state()
    with pytest.raises(VerificationError) as caught:
        log.ledger.apply_leaf(leaf, verify_inline_payload)
    assert caught.value.check == check
    assert log.ledger == before
