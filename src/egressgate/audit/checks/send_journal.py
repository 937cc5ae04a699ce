"""Reconciles the gate replicas' send journals with the site log.

A replica journals each request before it crosses the boundary. The log justifies a request if it goes to a
witness or shard that the owner approved, and its body is one that the log determines.
"""

import hashlib

import msgspec

from egressgate.api import shard, witness
from egressgate.api.gate import JournalReply, SendRecord
from egressgate.audit.checks.log_copy import Position, SiteHistory
from egressgate.audit.findings import Finding
from egressgate.audit.store import AuditStore
from egressgate.errors import VerificationError
from egressgate.ledger.chain import RosterChain
from egressgate.tlog.checkpoint import Checkpoint
from egressgate.tlog.note import parse_note

MAX_DEFERRED_COUNT = 256
MAX_VIOLATION_COUNT = 20
# An add-checkpoint body has at most 63 proof lines and the signature lines of two rosters.
MAX_CHECKPOINT_REQUEST_BYTES = 16 * 2**10
MAX_START_ENCODING_BYTES = 8  # The msgpack size of the largest index, beyond that of index 0.

Range = tuple[int, int, int]  # The generation, start and end of some entries.


class JournalState(msgspec.Struct, kw_only=True):
    """What has been read of one replica's journal."""

    journal_id: str = ""
    offset: int = 0
    next_sequence: int = 0
    request_count: int = 0
    size_bytes: int = 0
    gap_count: int = 0  # How often records were missing, or the journal was replaced or had shrunk.
    gap_position: Position = (0, 0)  # A lost record could have been a delivery of any entry before this.
    sent_ranges: list[Range] = []  # Disjoint and sorted.
    deferred: list[SendRecord] = []  # They refer to entries or rosters that the copy does not have yet.
    violations: list[Finding] = []


def merge_ranges(ranges: list[Range]) -> list[Range]:
    merged: list[Range] = []
    for generation, start, end in sorted(ranges):
        if merged and merged[-1][0] == generation and start <= merged[-1][2]:
            merged[-1] = (generation, merged[-1][1], max(end, merged[-1][2]))
        else:
            merged.append((generation, start, end))
    return merged


class SendChecker:
    """Checks records against the log. `is_chain_final` means that no record can know a later roster."""

    def __init__(
        self, history: SiteHistory, store: AuditStore, chain: RosterChain, is_chain_final: bool
    ) -> None:
        self._history = history
        self._store = store
        self._chain = chain
        self._is_chain_final = is_chain_final
        self._justified_sha256 = b""  # Of the last delivery that was checked, which its retries repeat.
        self.needs_newer_chain = False
        witness_paths = (witness.ADD_CHECKPOINT_PATH, witness.ADD_ROSTER.path, witness.REPORT_LOG.path)
        shard_endpoints = (shard.DELIVER, shard.READ_MIRROR_HEAD, shard.READ_MIRROR, shard.READ_PROPOSAL)
        self._paths_by_url = {
            member.url.rstrip("/") + path: path
            for roster in chain.rosters
            for member in roster.witnesses
            for path in witness_paths
        } | {
            url.rstrip("/") + endpoint.path: endpoint.path
            for mirror in chain.list_mirrors()
            for url in mirror.urls
            for endpoint in shard_endpoints
        }
        self._fixed_digests = {
            (path, hashlib.sha256(msgspec.msgpack.encode(message)).digest())
            for path, message in _list_fixed_requests(chain)
        }

    def apply_page(self, state: JournalState, page: JournalReply) -> bool:
        """Advance `state` over one page. Return whether the journal may have more records."""
        is_replaced = state.journal_id not in ("", page.journal_id)
        if is_replaced or page.next_offset < state.offset:
            self._record_gap(state)
            state.journal_id, state.offset = page.journal_id, 0
            state.next_sequence = 0 if is_replaced else state.next_sequence
            return True
        for record in page.records:
            if record.sequence >= state.next_sequence:
                if record.sequence > state.next_sequence:
                    self._record_gap(state)
                state.next_sequence = record.sequence + 1
                state.request_count += record.max_send_count
                state.size_bytes += record.max_send_count * record.size_bytes
            self._apply_record(state, record)
        has_more = bool(page.records) and page.next_offset > state.offset
        state.journal_id, state.offset = page.journal_id, page.next_offset
        return has_more

    def retry_deferred(self, state: JournalState) -> None:
        deferred, state.deferred = state.deferred, []
        for record in deferred:
            self._apply_record(state, record)

    def _record_gap(self, state: JournalState) -> None:
        state.gap_count += 1
        state.gap_position = self._history.position

    def _apply_record(self, state: JournalState, record: SendRecord) -> None:
        try:
            is_decided = self._verify_record(record)
        except VerificationError as error:
            if len(state.violations) < MAX_VIOLATION_COUNT:
                detail = f"record {record.sequence}, {record.size_bytes} bytes to {record.url[:300]}"
                state.violations.append(Finding("unjustified-send", f"{detail}: {error.detail}"))
            return
        if record.start is not None and record.tree_size is not None:
            sent_range = (record.generation, record.start, record.tree_size)
            state.sent_ranges = merge_ranges([*state.sent_ranges, sent_range])
        if not is_decided and all(_get_claim(record) != _get_claim(other) for other in state.deferred):
            state.deferred.append(record)

    def _verify_record(self, record: SendRecord) -> bool:
        """Return True if the log justifies `record`, and False if that cannot be decided yet."""
        # 1. The destination is an endpoint of an approved witness or shard.
        if (path := self._paths_by_url.get(record.url)) is None:
            return self._defer_for_chain("no roster approves this destination")
        # 2. Compression added no bytes.
        if record.wire_size_bytes is not None and record.wire_size_bytes > record.size_bytes:
            raise VerificationError("journal", f"the deflated body has {record.wire_size_bytes} bytes")
        # 3. The body is one that the log determines.
        if path == shard.DELIVER.path:
            return self._verify_delivery(record)
        if path == witness.ADD_CHECKPOINT_PATH:
            if record.size_bytes > MAX_CHECKPOINT_REQUEST_BYTES:
                raise VerificationError("journal", "the body is too large for a checkpoint")
            return self._verify_tree(record)
        if path == shard.READ_MIRROR.path:
            request = shard.MirrorReadRequest(roster_notes=self._chain.notes, generation=0, start=0)
            is_expected = record.size_bytes <= len(msgspec.msgpack.encode(request)) + MAX_START_ENCODING_BYTES
        else:
            is_expected = (path, record.sha256) in self._fixed_digests
        return is_expected or self._defer_for_chain("the body is not one that this endpoint needs")

    def _verify_tree(self, record: SendRecord) -> bool:
        if record.tree_size is None or record.root is None or record.tree_size < 1:
            raise VerificationError("journal", "the record names no checkpoint")
        log = self._history.copies.get(record.generation)
        if log is None or record.tree_size > log.size:
            # The entries of an ended generation that are still missing are reported as lost.
            return any(generation > record.generation for generation in self._history.copies)
        if not log.has_prefix(record.tree_size, record.root):
            raise VerificationError("journal", f"its tree of size {record.tree_size} is not in the log")
        return True

    def _verify_delivery(self, record: SendRecord) -> bool:
        start, size, epoch, note = record.start, record.tree_size, record.epoch, record.checkpoint
        if start is None or size is None or epoch is None or note is None or record.root is None:
            raise VerificationError("journal", "the delivery names no range of the log")
        if self._justified_sha256 and record.sha256 == self._justified_sha256:
            return True
        if epoch >= len(self._chain.notes):
            return self._defer_for_chain(f"the log has no roster of epoch {epoch}")
        origin = self._chain.enrolment.format_origin(record.generation)
        if not self._is_witnessed(note, Checkpoint(origin, size, record.root)):
            raise VerificationError("journal", f"the delivery of size {size} has no witnessed checkpoint")
        is_decided = self._verify_tree(record)
        if size > self._history.get_size(record.generation):
            return is_decided
        delivery = shard.Delivery(
            roster_notes=self._chain.notes[: epoch + 1],
            generation=record.generation,
            start=start,
            leaves=list(self._store.read_leaves("site", record.generation, min(start, size), size)),
            checkpoint=note,
        )
        body = msgspec.msgpack.encode(delivery)
        if (record.size_bytes, record.sha256) != (len(body), hashlib.sha256(body).digest()):
            raise VerificationError("journal", f"the body is not entries {start} to {size - 1} of the log")
        self._justified_sha256 = record.sha256
        return True

    def _is_witnessed(self, note: bytes, checkpoint: Checkpoint) -> bool:
        for roster in reversed(self._chain.rosters):
            try:
                return roster.verify_checkpoint(parse_note(note)) == checkpoint
            except VerificationError:
                continue
        return False

    def _defer_for_chain(self, reason: str) -> bool:
        if self._is_chain_final:
            raise VerificationError("journal", reason)
        self.needs_newer_chain = True
        return False


def _get_claim(record: SendRecord) -> tuple[object, ...]:
    """Return what remains to be checked. Retries of one request make the same claim."""
    if record.tree_size is None:
        return (record.url, record.sha256)
    return (record.url, record.generation, record.tree_size, record.root, record.checkpoint and record.sha256)


def _list_fixed_requests(chain: RosterChain) -> list[tuple[str, msgspec.Struct]]:
    """Return each request whose body depends only on a prefix of `chain`."""
    requests: list[tuple[str, msgspec.Struct]] = []
    for roster in chain.rosters:
        notes = chain.notes[: roster.epoch + 1]
        requests.append((witness.ADD_ROSTER.path, witness.AddRoster(roster_notes=notes)))
        requests.append((witness.REPORT_LOG.path, witness.LogQuery(origin=roster.origin)))
        # Before an override, a gate also asks whether the mirror has a successor that it has lost.
        for generation in range(roster.generation + 2):
            request = shard.MirrorRequest(roster_notes=notes, generation=generation)
            requests += [(shard.READ_MIRROR_HEAD.path, request), (shard.READ_PROPOSAL.path, request)]
    return requests
