"""Reconciles the gate replicas' send journals with the site log.

A replica journals each request before it crosses the boundary. The log justifies a request if it goes to a
witness or shard that the owner approved, and its body is one that the log determines.

A restore can lose entries and rosters that were never witnessed. The journal's own copies of the owner's and
the replicas' signatures then justify the requests that used them. If the journal may lack those copies, such
a request is unverifiable: it is no violation, and no audit is proven until the owner acknowledges it.
"""

import hashlib
from collections.abc import Iterator, Sequence
from contextlib import suppress
from itertools import pairwise

import msgspec

from egressgate.api import shard, witness
from egressgate.api.erasure import (
    ADD_ERASURE,
    ADD_ERASURE_PROOF,
    ErasureNotice,
    ErasureProof,
    find_start_time,
)
from egressgate.api.gate import JournalReply, SendRecord
from egressgate.api.rosters import ADD_ROSTER, ChainRequest, select_first_epoch, shorten_chain
from egressgate.audit.checks.chunk_records import rebuild_chunk_request
from egressgate.audit.checks.log_copy import SiteHistory
from egressgate.audit.findings import Finding
from egressgate.audit.store import AuditStore
from egressgate.errors import UpgradeNeededError, VerificationError
from egressgate.ledger.abandoned_branches import find_witnessed_checkpoint
from egressgate.ledger.canonical import encode_canonical
from egressgate.ledger.chain import MAX_FORMAT_2_LINK_COUNT, RosterChain, RosterNotes, verify_chain
from egressgate.ledger.entries import CommandEntry
from egressgate.ledger.log_state import Leaf, RosterEntry, is_payload_omitted
from egressgate.ledger.roster import Roster
from egressgate.ledger.statement import parse_statement
from egressgate.tlog.checkpoint import Checkpoint
from egressgate.tlog.note import parse_note

MAX_DEFERRED_COUNT = 256
MAX_VIOLATION_COUNT = 20
MAX_UNVERIFIABLE_COUNT = 20
# An add-checkpoint body has at most 63 proof lines and the signature lines of two rosters.
MAX_CHECKPOINT_REQUEST_BYTES = 16 * 2**10
MAX_START_ENCODING_BYTES = 8  # The msgpack size of the largest index, beyond that of index 0.

# `gate recover` sends these under the owner's archived chain, before the log has that chain again.
_RECOVERY_PATHS = (
    witness.REPORT_LOG.path,
    witness.READ_KNOWN_CHECKPOINTS.path,
    shard.READ_MIRROR_HEAD.path,
    shard.READ_MIRROR.path,
)
_OFFER_PATHS = (witness.ADD_CHECKPOINT_PATH, ADD_ROSTER.path)
_WITNESS_PATHS = (witness.ADD_CHECKPOINT_PATH, ADD_ROSTER.path, witness.REPORT_LOG.path)
_SHARD_ENDPOINTS = (
    ADD_ROSTER,
    shard.DELIVER,
    shard.READ_MIRROR_HEAD,
    shard.READ_MIRROR,
    shard.READ_PROPOSAL,
    shard.DELIVER_CHUNKS,
    shard.READ_MIRROR_CHUNKS,
    ADD_ERASURE,
    ADD_ERASURE_PROOF,
    witness.READ_KNOWN_CHECKPOINTS,
)
_ENTRY_PATHS = (
    shard.DELIVER_CHUNKS.path,
    shard.READ_MIRROR_CHUNKS.path,
    ADD_ERASURE.path,
    ADD_ERASURE_PROOF.path,
)
_PROTOCOL_PATHS = (*_WITNESS_PATHS, *(endpoint.path for endpoint in _SHARD_ENDPOINTS))

Range = tuple[int, int, int]  # The generation, start and end of some entries.
Tree = tuple[int, int, bytes]  # A generation, size and root.


class JournalState(msgspec.Struct, kw_only=True):
    """What has been read of one replica's journal."""

    journal_id: str = ""
    offset: int = 0
    next_sequence: int = 0
    request_count: int = 0
    size_bytes: int = 0
    gap_count: int = 0  # How often records were missing, or the journal was replaced or had shrunk.
    sent_ranges: list[Range] = []  # Disjoint and sorted.
    deferred: list[SendRecord] = []  # They refer to entries or rosters that the copy does not have yet.
    violations: list[Finding] = []
    unverifiable: list[Finding] = []  # The newest ones, so that each further one needs an acknowledgement.
    last_time: int = 2**63 - 1  # Of the last record that was read.
    # While the journal is read again: the `next_sequence` and `last_time` that the counts already cover.
    counted_sequence: int = 0
    counted_time: int = 0
    # Those of `deferred` whose witness a committed roster approved. A restore may lose that roster.
    approved_checkpoints: list[SendRecord] = []
    replica_notes: RosterNotes = ()  # The replica's chain at `offset`. Empty if the log has all of it.
    signed_trees: list[Tree] = []  # A replica majority signed them, and the copy does not have them.
    has_lost_tree: bool = False  # Some of `gap_count` are checkpoints that the log has lost.
    unlogged_urls: list[str] = []  # The witnesses and shards of requests that only `replica_notes` justified.
    min_branch_epoch: int = 0  # Follows the last logged change of the owner's key that this replica has had.
    read_epoch_count: int = 0  # Of the log's chain, before this journal was last read to its end.
    delivery_notes: dict[bytes, RosterNotes] = {}  # The `replica_notes` of deferred deliveries, by digest.
    # The journal may lack the replica's roster at `offset`, or the signatures of its newest tree.
    may_lack_roster: bool = False
    may_lack_tree: bool = False
    deferred_without_evidence: list[SendRecord] = []  # Those of `deferred` that were read in that state.
    # The URL and digest of the newest requests that `replica_notes` justified.
    branch_requests: list[tuple[str, bytes]] = []

    def record_gap(self) -> None:
        self.gap_count += 1

    def rewind_journal(self) -> None:
        if self.next_sequence >= self.counted_sequence:
            self.counted_sequence, self.counted_time = self.next_sequence, self.last_time
        self.offset = self.next_sequence = self.min_branch_epoch = 0
        self.replica_notes, self.read_epoch_count = (), 0
        self.may_lack_roster = self.may_lack_tree = False


class _LostTreeError(Exception):
    """A replica majority signed a record's checkpoint, and the gate has lost its entries."""


class _UnloggedRequestError(VerificationError):
    """Only a roster or entries that the log lacks could justify the request."""


class _AbsentPayloadError(VerificationError):
    """Only a payload that the vendor has removed, and that the gate has lost, could justify the request."""


def merge_ranges(ranges: list[Range]) -> list[Range]:
    merged: list[Range] = []
    for generation, start, end in sorted(ranges):
        if merged and merged[-1][0] == generation and start <= merged[-1][2]:
            merged[-1] = (generation, merged[-1][1], max(end, merged[-1][2]))
        else:
            merged.append((generation, start, end))
    return merged


class SendChecker:
    """Checks records against the log. A record that a fault may yet explain is deferred.

    `is_chain_final`: the log had no later roster when the records were written.
    `is_log_complete`: the witnesses confirm the log, and it awaits no recovery.
    """

    def __init__(
        self,
        history: SiteHistory,
        store: AuditStore,
        chain: RosterChain,
        is_chain_final: bool,
        is_log_complete: bool = False,
    ) -> None:
        self._history = history
        self._store = store
        self._chain = chain
        self._is_chain_final = is_chain_final
        self._is_log_complete = is_log_complete
        self._justified_sha256 = b""  # Of the last delivery that was checked, which its retries repeat.
        self._replica_checkers: dict[RosterNotes, SendChecker] = {}
        self.needs_newer_chain = False
        destinations = [
            (member.url, path)
            for roster in chain.rosters
            for member in roster.witnesses
            for path in _WITNESS_PATHS
        ] + [
            (url, endpoint.path)
            for mirror in chain.list_mirrors()
            for url in mirror.urls
            for endpoint in _SHARD_ENDPOINTS
        ]
        # Replicas up to 0.3.0 journal a URL's trailing slash, although they do not send it.
        self._paths_by_url = {
            base_url + path: path for url, path in destinations for base_url in (url, url.rstrip("/"))
        }
        self._fixed_digests: set[tuple[str, bytes]] = set()
        self._unhashed_requests = _iterate_fixed_requests(chain)

    def apply_page(self, state: JournalState, page: JournalReply) -> bool:
        """Advance `state` over one page. Return whether the journal may have more records."""
        is_replaced = state.journal_id not in ("", page.journal_id)
        if is_replaced or page.next_offset < state.offset:
            state.record_gap()
            state.rewind_journal()
            state.journal_id = page.journal_id
            state.counted_sequence = 0 if is_replaced else state.counted_sequence
            return True
        for record in page.records:
            # A replica that has lost records uses their sequence numbers again, at later times.
            if record.sequence >= state.counted_sequence or record.time > state.counted_time:
                if record.sequence != state.next_sequence:
                    state.record_gap()
                state.request_count += record.max_send_count
                state.size_bytes += record.max_send_count * record.size_bytes
            if record.sequence != state.next_sequence or record.signed_tree == b"":
                state.may_lack_roster = state.may_lack_tree = True
            state.next_sequence, state.last_time = record.sequence + 1, record.time
            self._apply_new_record(state, record)
        has_more = page.next_offset > state.offset
        state.journal_id, state.offset = page.journal_id, page.next_offset
        if not has_more:
            state.counted_sequence = 0
        return has_more

    def retry_deferred(self, state: JournalState, states: Sequence[JournalState]) -> None:
        """`states` are those of all replicas. A relay of 0.5.0 lacks links that its leader has journalled."""
        branch_requests = {request for each in states for request in each.branch_requests}
        self._set_replica_notes(state, state.replica_notes)
        state.signed_trees = [tree for tree in state.signed_trees if not self._has_tree(tree)]
        deferred, state.deferred = state.deferred, []
        approved, state.approved_checkpoints = state.approved_checkpoints, []
        without_evidence, state.deferred_without_evidence = state.deferred_without_evidence, []
        for record in deferred:
            notes = state.delivery_notes.get(record.sha256)
            checker = self._get_replica_checker(notes) if notes else self
            checker = checker if record.url in checker._paths_by_url else self
            has_evidence = record not in without_evidence and record.signed_tree != b""
            checker._apply_record(
                state,
                record,
                was_approved=record in approved,
                has_evidence=has_evidence,
                is_justified=not has_evidence and (record.url, record.sha256) in branch_requests,
            )
        if not state.deferred:
            state.delivery_notes = {}

    def _get_replica_checker(self, notes: RosterNotes) -> "SendChecker":
        if notes not in self._replica_checkers:
            checker = SendChecker(self._history, self._store, verify_chain(notes), is_chain_final=False)
            self._replica_checkers = {notes: checker}
        return self._replica_checkers[notes]

    def _apply_new_record(self, state: JournalState, record: SendRecord) -> None:
        """Also accept what the replica's own chain justifies, because the log may have lost that."""
        is_request = record.max_send_count != 0
        last_note = record.roster_note if is_request else None
        for note in filter(None, (*(record.earlier_roster_notes or ()), last_note)):
            notes = self._link_roster(state, note)
            self._set_replica_notes(state, notes or ())
            state.may_lack_roster = notes is None
        if not is_request:
            return
        if record.signed_tree:
            state.may_lack_tree = False
        is_checkpoint = record.url.endswith(witness.ADD_CHECKPOINT_PATH)
        has_evidence = not (state.may_lack_roster or (is_checkpoint and state.may_lack_tree))
        was_approved = is_justified = False
        if (notes := state.replica_notes) and (
            not self._follows_owner_rotation(state, record) or self._is_read_request(record, notes)
        ):
            checker = self._get_replica_checker(notes)
            path = checker._paths_by_url.get(record.url)
            if not (was_approved := path == witness.ADD_CHECKPOINT_PATH):
                with suppress(VerificationError):
                    is_justified = checker._verify_record(state, record, path, has_evidence)
                    if path == shard.DELIVER.path and not is_justified and (record.epoch or 0) < len(notes):
                        state.delivery_notes[record.sha256] = notes  # The copy lacks its entries so far.
            if is_justified and (request := (record.url, record.sha256)) not in state.branch_requests:
                state.branch_requests = [*state.branch_requests, request][-MAX_DEFERRED_COUNT:]
            if path is not None and record.url not in self._paths_by_url:
                state.unlogged_urls = sorted({*state.unlogged_urls, record.url.removesuffix(path)})
        self._apply_record(
            state, record, was_approved=was_approved, has_evidence=has_evidence, is_justified=is_justified
        )

    def _follows_owner_rotation(self, state: JournalState, record: SendRecord) -> bool:
        """Return whether `replica_notes` lacks a rotation that precedes `record`.

        The journal itself shows that order, or else both the order of the audits and the times do.
        Times are whole seconds, so equal ones show no order.
        """
        if state.replica_notes[: state.min_branch_epoch] != self._chain.notes[: state.min_branch_epoch]:
            return True
        notes = {
            self._chain.notes[roster.epoch]
            for previous, roster in pairwise(self._chain.rosters[: state.read_epoch_count])
            if roster.owner_key != previous.owner_key
        }.difference(state.replica_notes)
        return bool(notes) and any(
            isinstance(entry, RosterEntry) and entry.roster in notes and 0 < entry.time < record.time
            for log in self._history.copies.values()
            for entry in log.control_entries.values()
        )

    def _is_read_request(self, record: SendRecord, notes: RosterNotes) -> bool:
        """A replica that is restored to a lost roster reads under it. A standard witness has no query."""
        if record.tree_size is None or record.root is None or record.tree_size < 1:
            return record.url.endswith(_RECOVERY_PATHS)
        return self._has_tree((record.generation, record.tree_size, record.root)) and any(
            member.is_standard and record.url == member.url.rstrip("/") + witness.ADD_CHECKPOINT_PATH
            for member in verify_chain(notes).roster.witnesses
        )

    def _link_roster(self, state: JournalState, note: str) -> RosterNotes | None:
        """Return the `replica_notes` that end with `note`, or None if its previous link is unknown.

        They are empty if the owner did not sign it.
        """
        with suppress(VerificationError, UpgradeNeededError):
            roster = parse_statement(note, Roster).body
            for notes in (self._chain.notes, state.replica_notes):
                notes = notes[: roster.epoch]
                if roster.previous_sha256 == (verify_chain(notes).head_sha256 if notes else None):
                    return verify_chain((*notes, note)).verify_anchor(self._history.anchor).notes
            return None
        return ()

    def _set_replica_notes(self, state: JournalState, notes: RosterNotes) -> None:
        """Only the copy's chain counts as logged: a restore can still lose one that is merely committed."""
        state.replica_notes, log = notes, self._history.newest_copy
        if log is not None and log.state.chain.notes[: len(notes)] == notes:
            state.replica_notes = ()
            for previous, roster in pairwise(log.state.chain.rosters[: len(notes)]):
                if roster.owner_key != previous.owner_key:
                    state.min_branch_epoch = max(state.min_branch_epoch, roster.epoch + 1)

    def _has_tree(self, tree: Tree) -> bool:
        generation, size, root = tree
        return (log := self._history.copies.get(generation)) is not None and log.has_prefix(size, root)

    def _keep_signed_tree(self, state: JournalState, record: SendRecord) -> None:
        if not record.signed_tree or record.tree_size is None or record.root is None:
            return
        tree = (record.generation, record.tree_size, record.root)
        if record.tree_size < 1 or tree in state.signed_trees or self._has_tree(tree):
            return
        expected = Checkpoint(self._chain.enrolment.format_origin(record.generation), *tree[1:])
        has_valid_notes = state.replica_notes and not self._follows_owner_rotation(state, record)
        replica_rosters = verify_chain(state.replica_notes).rosters if has_valid_notes else ()
        for roster in reversed((*self._chain.rosters, *replica_rosters)):
            with suppress(VerificationError):
                if roster.verify_replica_signatures(parse_note(record.signed_tree)) == expected:
                    state.signed_trees = [*state.signed_trees[-MAX_DEFERRED_COUNT:], tree]
                    return

    def _apply_record(
        self,
        state: JournalState,
        record: SendRecord,
        *,
        was_approved: bool,
        has_evidence: bool,
        is_justified: bool = False,
    ) -> None:
        self._keep_signed_tree(state, record)
        path = witness.ADD_CHECKPOINT_PATH if was_approved else self._paths_by_url.get(record.url)
        subject = f"record {record.sequence}, {record.size_bytes} bytes to {record.url[:300]}: "
        try:
            is_decided = is_justified or self._verify_record(state, record, path, has_evidence)
        except _LostTreeError:
            state.has_lost_tree = True
            state.record_gap()
            return
        except VerificationError as error:
            lacks_evidence = not has_evidence and isinstance(error, _UnloggedRequestError)
            if not (lacks_evidence or isinstance(error, _AbsentPayloadError)):
                violation = Finding("unjustified-send", subject + error.detail)
                if len(state.violations) < MAX_VIOLATION_COUNT and violation not in state.violations:
                    state.violations.append(violation)
            elif (finding := Finding("unverifiable-send", subject + error.detail)) not in state.unverifiable:
                state.unverifiable = [*state.unverifiable, finding][-MAX_UNVERIFIABLE_COUNT:]
            return
        if record.start is not None and record.tree_size is not None:
            sent_range = (record.generation, record.start, record.tree_size)
            state.sent_ranges = merge_ranges([*state.sent_ranges, sent_range])
        if not is_decided and all(_get_claim(record) != _get_claim(other) for other in state.deferred):
            state.deferred.append(record)
            if not has_evidence:
                state.deferred_without_evidence.append(record)
            if path == witness.ADD_CHECKPOINT_PATH:
                state.approved_checkpoints.append(record)

    def _verify_record(
        self, state: JournalState, record: SendRecord, path: str | None, has_evidence: bool
    ) -> bool:
        """Return True if the log justifies `record`, and False if that cannot be decided yet."""
        # 1. The destination is an endpoint of an approved witness or shard.
        if path is None:
            if not record.url.endswith(_PROTOCOL_PATHS):
                raise VerificationError("journal", "no roster can approve this destination")
            return self._defer_for_chain(record, "no roster approves this destination", has_evidence)
        # 2. Compression added no bytes.
        if record.wire_size_bytes is not None and record.wire_size_bytes > record.size_bytes:
            raise VerificationError("journal", f"the deflated body has {record.wire_size_bytes} bytes")
        # 3. The body is one that the log determines.
        if path == shard.DELIVER.path:
            return self._verify_delivery(record)
        if path in _ENTRY_PATHS:
            return self._verify_entry_request(record, path)
        if path == witness.ADD_CHECKPOINT_PATH:
            if record.size_bytes > MAX_CHECKPOINT_REQUEST_BYTES:
                raise VerificationError("journal", "the body is too large for a checkpoint")
            tree = (record.generation, record.tree_size, record.root)
            # A replica signs only a tree that it has stored.
            return self._verify_tree(record, is_witnessed=False, is_signed=tree in state.signed_trees)
        if path == shard.READ_MIRROR.path:
            request = shard.MirrorReadRequest(roster_notes=self._chain.notes, generation=0, start=0)
            is_expected = record.size_bytes <= len(msgspec.msgpack.encode(request)) + MAX_START_ENCODING_BYTES
        else:
            is_expected = self._is_chain_request(path, record) or self._is_fixed_request(path, record.sha256)
        return is_expected or self._defer_for_chain(
            record, "the body is not one that this endpoint needs", has_evidence
        )

    def _is_chain_request(self, path: str, record: SendRecord) -> bool:
        """Return whether the body is the one that the record's epoch and generation determine."""
        if record.epoch is None or not 0 <= record.epoch < len(self._chain.notes):
            return False
        notes, roster = self._chain.notes[: record.epoch + 1], self._chain.rosters[record.epoch]
        if path == ADD_ROSTER.path:
            return _has_body(record, ChainRequest(roster_notes=notes))
        return (
            path in (shard.READ_MIRROR_HEAD.path, shard.READ_PROPOSAL.path)
            and 0 <= record.generation <= roster.generation + 1
            and _has_body(record, shard.MirrorRequest(roster_notes=notes, generation=record.generation))
        )

    def _is_fixed_request(self, path: str, sha256: bytes) -> bool:
        """Hash only as many requests as needed: their total size is quadratic in the chain's length."""
        while (path, sha256) not in self._fixed_digests:
            if (request := next(self._unhashed_requests, None)) is None:
                return False
            self._fixed_digests.add((request[0], hashlib.sha256(msgspec.msgpack.encode(request[1])).digest()))
        return True

    def _verify_tree(self, record: SendRecord, *, is_witnessed: bool, is_signed: bool = False) -> bool:
        if record.tree_size is None or record.root is None or record.tree_size < 1:
            raise VerificationError("journal", "the record names no checkpoint")
        log = self._history.copies.get(record.generation)
        if log is None or record.tree_size > log.size:
            # The entries of an ended generation that are still missing are reported as lost.
            return any(generation > record.generation for generation in self._history.copies)
        if log.has_prefix(record.tree_size, record.root):
            return True
        if not is_witnessed:
            # A restored gate loses entries that no witness quorum has seen, and logs others at their indexes.
            if record.generation < self._chain.roster.generation:
                return True
            if is_signed:
                raise _LostTreeError
            if not self._is_log_complete:
                self.needs_newer_chain = True
                return False
        error_type = VerificationError if is_witnessed else _UnloggedRequestError
        raise error_type("journal", f"its tree of size {record.tree_size} is not in the log")

    def _verify_delivery(self, record: SendRecord) -> bool:
        start, size, epoch, note = record.start, record.tree_size, record.epoch, record.checkpoint
        if start is None or size is None or epoch is None or note is None or record.root is None:
            raise VerificationError("journal", "the delivery names no range of the log")
        if self._justified_sha256 and record.sha256 == self._justified_sha256:
            return True
        if epoch >= len(self._chain.notes):
            return self._defer_for_chain(record, f"the log has no roster of epoch {epoch}")
        origin = self._chain.enrolment.format_origin(record.generation)
        if not self._is_witnessed(note, Checkpoint(origin, size, record.root)):
            raise VerificationError("journal", f"the delivery of size {size} has no witnessed checkpoint")
        is_decided = self._verify_tree(record, is_witnessed=True)
        if size > self._history.get_size(record.generation):
            return is_decided
        leaves = list(self._store.read_leaves("site", record.generation, min(start, size), size))
        omitted_bits = int.from_bytes(record.omitted_payloads or b"", "little")
        is_omitted = [bool(omitted_bits >> offset & 1) for offset in range(len(leaves))]
        delivery = shard.Delivery(
            roster_notes=self._chain.notes[: epoch + 1],
            generation=record.generation,
            start=start,
            leaves=[Leaf(leaf.entry) if is_omitted[offset] else leaf for offset, leaf in enumerate(leaves)],
            checkpoint=note,
        )
        if not _has_body(record, delivery):
            for offset, leaf in enumerate(leaves):
                if not is_omitted[offset] and is_payload_omitted(leaf):
                    raise _AbsentPayloadError(
                        "journal", f"the gate lacks the payload of entry {start + offset}"
                    )
            raise VerificationError("journal", f"the body is not entries {start} to {size - 1} of the log")
        self._justified_sha256 = record.sha256
        return True

    def _verify_entry_request(self, record: SendRecord, path: str) -> bool:
        index, epoch = record.leaf_index, record.epoch
        if index is None or epoch is None or min(index, epoch) < 0 or record.start is not None:
            raise VerificationError("journal", "the request names no entry of the log")
        if epoch >= len(self._chain.notes):
            return self._defer_for_chain(record, f"the log has no roster of epoch {epoch}")
        if index >= self._history.get_size(record.generation):
            return any(generation > record.generation for generation in self._history.copies)
        log = self._history.copies[record.generation]
        entry = log.entries.read_entry(index)
        if path == ADD_ERASURE_PROOF.path:
            return self._verify_erasure_proof(record, index, self._chain.notes[: epoch + 1])
        if path == ADD_ERASURE.path:
            notice = ErasureNotice(
                roster_notes=self._chain.notes[: epoch + 1],
                generation=record.generation,
                entry=encode_canonical(entry),
                start_time=find_start_time(log.control_entries.values()),
            )
            if notice.start_time and not (isinstance(entry, CommandEntry) and _has_body(record, notice)):
                raise VerificationError("journal", f"the body is not the command of entry {index}")
            return notice.start_time > 0
        request = rebuild_chunk_request(record, path, entry, self._chain.notes[: epoch + 1])
        has_chunks = isinstance(request, shard.ChunkDelivery) and bool(request.data)
        if not _has_body(record, request, compares_digest=not has_chunks):
            raise VerificationError("journal", f"the body has more than a range of the file of entry {index}")
        return True

    def _verify_erasure_proof(self, record: SendRecord, index: int, notes: RosterNotes) -> bool:
        log, note = self._history.copies[record.generation], record.checkpoint or b""
        checkpoint = find_witnessed_checkpoint(self._chain, record.generation, parse_note(note))
        if checkpoint is None:
            return self._defer_for_chain(record, f"the proof of entry {index} has no witnessed checkpoint")
        if checkpoint.size > log.size or not log.has_prefix(checkpoint.size, checkpoint.root):
            tree_record = msgspec.structs.replace(record, tree_size=checkpoint.size, root=checkpoint.root)
            return self._verify_tree(tree_record, is_witnessed=True)

        def read_entry(entry_index: int) -> bytes:
            return encode_canonical(log.entries.read_entry(entry_index))

        is_command = index < checkpoint.size and isinstance(log.entries.read_entry(index), CommandEntry)
        if not is_command or not _has_body(
            record, ErasureProof.from_log(notes, record.generation, index, note, read_entry, log.read_subtree)
        ):
            raise VerificationError("journal", f"the body is not the proof of the command of entry {index}")
        return True

    def _is_witnessed(self, note: bytes, checkpoint: Checkpoint) -> bool:
        for roster in reversed(self._chain.rosters):
            try:
                return roster.verify_checkpoint(parse_note(note)) == checkpoint
            except VerificationError:
                continue
        return False

    def _defer_for_chain(self, record: SendRecord, reason: str, has_evidence: bool = True) -> bool:
        # A log that has lost only an unwitnessed roster does not halt, so only the record's epoch shows that.
        # Without evidence, the record does not wait for that roster, which no recovery may ever restore.
        awaits_roster = has_evidence and (record.epoch or 0) >= len(self._chain.notes)
        has_roster = self._is_log_complete and not awaits_roster
        # A recovery also sends lost rosters to the shard, and a checkpoint to a standard witness of theirs.
        is_offer = record.epoch is not None and record.url.endswith(_OFFER_PATHS)
        if self._is_chain_final and (has_roster or not (is_offer or record.url.endswith(_RECOVERY_PATHS))):
            raise _UnloggedRequestError("journal", reason)
        self.needs_newer_chain = True
        return False


def _has_body(record: SendRecord, request: ChainRequest, *, compares_digest: bool = True) -> bool:
    """Return whether `record` is of `request`, with its whole chain or with any permitted suffix of it."""
    link_count = len(request.roster_notes)
    for first_epoch in (link_count, 0, *range(select_first_epoch(request.roster_notes, 1), link_count)):
        body = msgspec.msgpack.encode(shorten_chain(request, first_epoch))
        if len(body) == record.size_bytes and (
            not compares_digest or hashlib.sha256(body).digest() == record.sha256
        ):
            return True
    return False


def _get_claim(record: SendRecord) -> tuple[object, ...]:
    """Return what remains to be checked. Retries of one request make the same claim."""
    if record.tree_size is None:
        return (record.url, record.sha256)
    return (record.url, record.generation, record.tree_size, record.root, record.checkpoint and record.sha256)


def _iterate_fixed_requests(chain: RosterChain) -> Iterator[tuple[str, msgspec.Struct]]:
    """Yield each request whose body depends only on a prefix of `chain`, from the longest prefix."""
    for roster in reversed(chain.rosters):
        yield witness.REPORT_LOG.path, witness.LogQuery(origin=roster.origin)
        yield witness.REPORT_LOG.path, witness.LogQuery(origin=roster.origin, lists_trees=True)
        yield witness.READ_KNOWN_CHECKPOINTS.path, witness.LogQuery(origin=roster.origin)
    # Records without an epoch are of version 0.4.0 or earlier.
    for roster in reversed(chain.rosters[:MAX_FORMAT_2_LINK_COUNT]):
        notes = chain.notes[: roster.epoch + 1]
        yield ADD_ROSTER.path, ChainRequest(roster_notes=notes)
        # Before an override, a gate also asks whether the mirror has a successor that it has lost.
        for generation in range(roster.generation + 2):
            request = shard.MirrorRequest(roster_notes=notes, generation=generation)
            yield shard.READ_MIRROR_HEAD.path, request
            yield shard.READ_PROPOSAL.path, request
