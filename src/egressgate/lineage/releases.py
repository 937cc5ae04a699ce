"""Releases as a merge reads them: a page at a time, rehashed from a site's cursor."""

import datetime
import re
from collections import defaultdict
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field
from hashlib import sha256
from typing import Literal, NamedTuple

import msgspec

from egressgate.errors import VerificationError
from egressgate.ledger.canonical import Count
from egressgate.ledger.commands import ActivateFormat, Pause
from egressgate.ledger.entries import CommandEntry, ModelVersion, PayloadLostEntry
from egressgate.ledger.log_state import Leaf
from egressgate.ledger.payload_file import ChunkList, PayloadFile
from egressgate.ledger.site_ledger import SiteLedger
from egressgate.lineage.usage import LoggedWithdrawal, list_withdrawals
from egressgate.tlog.merkle import Frontier


class DecodedRelease(msgspec.Struct, kw_only=True, eq=False, gc=False, tag_field="type", tag="release"):
    """The fields of a `ReleaseEntry` that a merge needs, then the leaf's position and payload.

    An entry decodes straight into it, with none of the ledger's checks: the shard ran them before it stored
    the entry, and the root shows that these are the same bytes.
    """

    format: Literal[1] = 1
    time: int = 0
    window: datetime.date
    query: str
    plan_sha256: str
    grid_sigma: Count
    base_version: ModelVersion | None = None
    payload_sha256: str | None = None
    first_window: datetime.date | None = None
    file: ChunkList | None = None
    slot: int = 0
    generation: int = 0
    index: int = 0
    payload: bytes = b""


_DIGEST_PATTERN = re.compile("[0-9a-f]{64}")
_decode_release = msgspec.json.Decoder(DecodedRelease).decode


class DeferralAllowance(NamedTuple):
    """By how much one site's updates may exceed `max_staleness`, because the last merges deferred it."""

    merge_count: int = 0
    # The generations and indexes of the updates to which it does not apply. Only a recomputation has any.
    stale_positions: frozenset[tuple[int, int]] = frozenset()


class EarlierUpdate(NamedTuple):
    generation: int
    log_index: int
    definition_sha256: str
    first_window: datetime.date | None
    window: datetime.date


@dataclass(frozen=True, slots=True)
class SiteReleases:
    """The summary of one site's verified ranges. The releases themselves are in a `ReleaseStore`."""

    frontiers: list[Frontier]  # At the end of each generation's range.
    release_count: int = 0
    size_bytes: int = 0  # Of the entries and payloads.
    withdrawals: list[LoggedWithdrawal] = field(default_factory=list)
    lost_positions: set[tuple[int, int]] = field(default_factory=set)  # Generations and indexes of releases.
    erased_positions: frozenset[tuple[int, int]] = frozenset()  # Erased, past retention or expired.
    # Of the newest release or command, which shows that the log then had every acknowledged withdrawal.
    confirmed_time: int = 0
    # Before the ranges: a successor's withdrawals, if the ranges have releases of its predecessor.
    earlier_withdrawals: list[LoggedWithdrawal] = field(default_factory=list)
    # Before the ranges: the withdrawals since the first Monday of each generation's weekly releases.
    week_withdrawals: list[LoggedWithdrawal] = field(default_factory=list)
    # Before the ranges: the vector sums of whose definition and days the ranges repeat any.
    earlier_updates: list[EarlierUpdate] = field(default_factory=list)
    # By generation and index: the usable files that are not spooled, because each pass reads the shard.
    streamed_files: dict[tuple[int, int], PayloadFile] = field(default_factory=dict)


class RangeVerifier:
    """Hashes one site's leaves. A release that it returns is unproven until `verify_roots` has returned."""

    def __init__(
        self,
        slot: int,
        cursors: Sequence[Frontier],
        is_erased: Callable[[DecodedRelease], bool] | None = None,
    ) -> None:
        self.frontiers = [cursor.copy() for cursor in cursors]
        # The released query names, by generation, window, plan digest and base version.
        self.runs: defaultdict[tuple[int, datetime.date, str, int | None], list[str]] = defaultdict(list)
        self.size_bytes = 0
        self.file_releases: list[tuple[DecodedRelease, ChunkList]] = []
        self.erased_releases: list[DecodedRelease] = []
        self._is_erased = is_erased
        self._slot = slot
        self._release_count = 0
        self._release_time = 0  # The newest.
        self._other_entries: list[tuple[int, int, bytes]] = []  # With the generation and the index.

    def add_leaves(self, generation: int, leaves: Sequence[Leaf]) -> list[DecodedRelease]:
        """Append the next `leaves` of `generation`, and return the releases that have inline payloads."""
        frontier, slot, releases = self.frontiers[generation], self._slot, []
        for index, leaf in enumerate(leaves, frontier.size):
            try:
                release = _decode_release(leaf.entry)
            except (msgspec.DecodeError, UnicodeDecodeError, RecursionError):
                self._other_entries.append((generation, index, leaf.entry))
                continue
            release.slot, release.generation, release.index = slot, generation, index
            self._release_time = max(self._release_time, release.time)
            # A gate omits only an erased payload, though in a refill its command may not have arrived yet.
            if not (leaf.payload or release.file) or (self._is_erased and self._is_erased(release)):
                if not _DIGEST_PATTERN.fullmatch(release.payload_sha256 or ""):
                    raise VerificationError("payload-digest", f"entry {index} has an invalid payload_sha256")
                self.erased_releases.append(release)
                self._release_count += 1
            elif release.file is not None:
                self.file_releases.append((release, release.file))
                self.size_bytes += release.file.size_bytes
                self._release_count += 1
            elif sha256(leaf.payload).hexdigest() == release.payload_sha256:
                releases.append(release)
            else:
                raise VerificationError("payload-digest", f"the payload of entry {index} does not match it")
            release.payload = leaf.payload
            self.runs[generation, release.window, release.plan_sha256, release.base_version].append(
                release.query
            )
        entries = [leaf.entry for leaf in leaves]
        frontier.extend_entries(entries)
        self.size_bytes += sum(map(len, entries)) + sum([len(leaf.payload) for leaf in leaves])
        self._release_count += len(releases)
        return releases

    def verify_roots(self, roots: Sequence[bytes]) -> SiteReleases:
        """Check that each generation's leaves have led from its cursor to its root."""
        for frontier, root in zip(self.frontiers, roots, strict=True):
            if frontier.compute_root() != root:
                raise VerificationError(
                    "usage-root", f"the leaves up to {frontier.size} do not match the root"
                )
        entries = [
            (generation, index, SiteLedger.decode_entry(data))
            for generation, index, data in self._other_entries
        ]
        withdrawals = list_withdrawals(entries)
        losses = {
            (entry.generation, entry.index) for _, _, entry in entries if type(entry) is PayloadLostEntry
        }
        # A restored gate logs these two commands before its recovery.
        command_times = [
            entry.time
            for _, _, entry in entries
            if isinstance(entry, CommandEntry)
            and not isinstance(entry.parse_command().action, Pause | ActivateFormat)
        ]
        return SiteReleases(
            self.frontiers,
            self._release_count,
            self.size_bytes,
            withdrawals,
            lost_positions=losses,
            erased_positions=frozenset((each.generation, each.index) for each in self.erased_releases),
            confirmed_time=max([self._release_time, *command_times]),
        )
