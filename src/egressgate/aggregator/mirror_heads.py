"""Reads the witnessed heads of mirrors, and checks them against the cursors and the witnesses."""

import asyncio
import contextlib
import datetime
import functools
from collections import defaultdict
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field

from egressgate.aggregator.witness_reader import LogPosition, MirroredSite, WitnessReader, WitnessVerdict
from egressgate.api import vendor
from egressgate.api.merge_state import RegisteredWithdrawal
from egressgate.errors import EgressGateError, UnavailableError, VerificationError
from egressgate.ledger.chain import RosterChain, TrustAnchor, verify_chain
from egressgate.ledger.erasure import ErasedWindows
from egressgate.ledger.roster import Enrolment, Mirror, Roster
from egressgate.lineage.releases import DeferralAllowance, SiteReleases
from egressgate.lineage.version_payload import RosterHead
from egressgate.tlog.checkpoint import Checkpoint
from egressgate.tlog.merkle import EMPTY_ROOT, Frontier, hash_leaf
from egressgate.tlog.note import parse_note
from egressgate.transport.group_client import ShardClient
from egressgate.transport.timing import LIVE_SERVER_OVERDUE_SECONDS, POLL_INTERVAL_SECONDS

Head = tuple[int, bytes]  # A tree's size and root.


@dataclass(slots=True)
class SiteRead:
    """What to read of one site, by generation, and the outcome."""

    slot: int
    enrolment: Enrolment
    cursors: list[Frontier]
    heads: list[Head] | None = None  # None selects the mirror's newest witnessed checkpoints.
    roster_head: RosterHead | None = None
    withdrawal: RegisteredWithdrawal = field(default_factory=RegisteredWithdrawal)  # From the model log.
    is_withdrawal_forked: bool = False  # Whether the mirror's roster chain contradicts that of `withdrawal`.
    includes_earlier_entries: bool = False  # Whether `EarlierEntryReader` completes `releases`.
    # If it is false, `heads` may pass the receipts, and releases with files get no row.
    includes_files: bool = True
    downloads_files: bool = True  # Otherwise their rows have no payload, and `heads` may pass the receipts.
    streams_wide_updates: bool = False  # Then their files go to `SiteReleases.streamed_files`.
    # If `staleness` is set, no stale update is downloaded. These are the arguments of `find_stale_rows`.
    staleness: Mapping[int, int] | None = None
    max_staleness: int = 0
    allowance: DeferralAllowance = field(default_factory=DeferralAllowance)
    # By generation: the mirror's newest checkpoint, if missing payload files keep the selected head below it.
    unreceipted_heads: dict[int, Head] = field(default_factory=dict)
    is_copying_files: bool = False  # A shard replica has the first of those files, and its peers copy it.
    # By generation, from the shard: the windows whose payloads no operation may use, and the expired prefix.
    erased_windows: dict[int, ErasedWindows] = field(default_factory=dict)
    expired_sizes: dict[int, int] = field(default_factory=dict)
    declined_starts: dict[int, int] = field(default_factory=dict)  # Of a removed site.
    releases: SiteReleases | None = None
    error: EgressGateError | None = None  # Set exactly when `releases` is not.
    missing_position: LogPosition | None = None  # The end of a range that the mirror could not return.
    # The generation and index of each needed payload file that no replica has. `error` names one of them.
    missing_file_positions: set[tuple[int, int]] = field(default_factory=set)
    mirrored: LogPosition = field(default_factory=LogPosition)
    mirrored_root: bytes = EMPTY_ROOT
    mirrored_time: int = 0  # Both quorums had reached it when they cosigned that checkpoint.
    roster: Roster | None = None  # The mirror's newest.
    mirrored_roster_head: RosterHead | None = None
    unavailable_reason: str | None = None  # From the shard.
    witnessed: WitnessVerdict = field(default_factory=WitnessVerdict)

    @property
    def has_erasures(self) -> bool:
        return bool(self.erased_windows or self.expired_sizes or self.declined_starts)

    def is_erased(
        self, position: tuple[int, int], first_window: datetime.date | None, window: datetime.date
    ) -> bool:
        """`position` is a release's generation and index."""
        generation, index = position
        if (start := self.declined_starts.get(generation)) is not None and start <= index:
            return True
        windows = self.erased_windows.get(generation)
        return index < self.expired_sizes.get(generation, 0) or (
            windows is not None and windows.matches_release(first_window, window)
        )

    def record_missing_range(self, item: vendor.LeafRange) -> None:
        self.missing_position = LogPosition(item.generation, item.end)
        self.error = UnavailableError(
            f"its mirror has fewer than {item.end} entries until its gate refills it"
        )

    @property
    def is_behind(self) -> bool:
        return self.mirrored < self.proven_position

    @property
    def undelivered_count(self) -> int:
        """The number of entries up to `proven_position`, in its generation, that the mirror lacks."""
        generation, size = self.proven_position
        mirrored_size = self.mirrored.size if self.mirrored.generation == generation else 0
        return size - mirrored_size if self.is_behind else 0

    @property
    def cursor_position(self) -> LogPosition:
        return LogPosition(len(self.cursors) - 1, self.cursors[-1].size) if self.cursors else LogPosition()

    @property
    def withdrawal_position(self) -> LogPosition:
        return LogPosition() if self.is_withdrawal_forked else LogPosition(*self.withdrawal.position)

    @property
    def proven_position(self) -> LogPosition:
        """The greatest position that the witnesses or the model log show the log to have reached."""
        return max(self.cursor_position, self.withdrawal_position, self.witnessed.position)


def batch_by_shard(enrolments: Mapping[int, Enrolment]) -> dict[Mirror, list[list[int]]]:
    """Return each shard's slots, in batches that fit one request."""
    batches: defaultdict[Mirror, list[list[int]]] = defaultdict(lambda: [[]])
    for slot, enrolment in enrolments.items():
        if enrolment.mirror is not None:
            if len(batches[enrolment.mirror][-1]) == vendor.MAX_BATCH_SITE_COUNT:
                batches[enrolment.mirror].append([])
            batches[enrolment.mirror][-1].append(slot)
    return batches


async def fetch_site_logs(group: ShardClient, origins: list[str], timeout_seconds: float) -> vendor.SiteLogs:
    return await group.call(vendor.READ_SITE_LOGS, vendor.SitesRequest(origins=origins), timeout_seconds)


class HeadReader:
    """Reads one shard for one operation."""

    def __init__(self, group: ShardClient, witnesses: WitnessReader | None, timeout_seconds: float) -> None:
        self._group = group
        self._witnesses = witnesses
        self._timeout_seconds = timeout_seconds
        # A gate delivers its entries just after the witnesses cosign them, so a mirror is briefly behind.
        # All batches share the wait, so that an emptied shard of many sites cannot use up the timeout.
        self._remaining_wait_seconds = min(LIVE_SERVER_OVERDUE_SECONDS, timeout_seconds / 2)
        self._copy_deadline_seconds: float | None = None  # All batches share this wait too.

    async def fetch_heads(self, reads: Sequence[SiteRead], *, waits_for_copies: bool = False) -> None:
        """Set `heads` or `error` of each read. A mirror that is behind may lack a withdrawal, so it fails."""
        await self._fetch_mirrored(reads)
        if waits_for_copies:
            await self._wait_for_copies(reads)
        if self._witnesses is not None:
            valid_reads = [read for read in reads if read.error is None]
            sites = [
                MirroredSite(read.enrolment, read.mirrored, read.roster, read.mirrored_root)
                for read in valid_reads
            ]
            verdicts = await self._witnesses.fetch_verdicts(sites)
            for read, site, verdict in zip(valid_reads, sites, verdicts, strict=True):
                read.witnessed = verdict
                is_mirrored = functools.partial(self._has_tree, read)
                if await self._witnesses.has_other_branch(site, verdict, is_mirrored):
                    read.error = UnavailableError(
                        f"the witnesses of {read.enrolment.site} hold a checkpoint that its mirror does not "
                        "confirm; unless they are catching up, its owner must run `egressgate gate recover`"
                    )
        await self._fetch_mirrored(_select_behind(reads))
        while (behind := _select_behind(reads)) and self._remaining_wait_seconds > 0:
            self._remaining_wait_seconds -= POLL_INTERVAL_SECONDS
            await asyncio.sleep(POLL_INTERVAL_SECONDS)
            await self._fetch_mirrored(behind)
        for read in behind:
            read.error = UnavailableError(_describe_lag(read))
        for read in reads:
            if read.error is None and read.unavailable_reason is not None:
                read.error = UnavailableError(
                    f"the mirror of {read.enrolment.site} is unavailable: {read.unavailable_reason}"
                )
            if read.error is None and read.witnessed.is_conclusive:
                # No later roster is witnessed, so another head in the previous version is false.
                read.roster_head = read.mirrored_roster_head or read.roster_head
            if read.error is None:
                await self._skip_forked_generations(read)

    async def fetch_erasures(self, reads: Sequence[SiteRead]) -> None:
        """Set what the shard has erased or expired of each read, whose `heads` are already known."""
        repeats = [SiteRead(read.slot, read.enrolment, []) for read in reads]
        await self._fetch_mirrored(repeats)
        for read, repeat in zip(reads, repeats, strict=True):
            read.erased_windows, read.expired_sizes = repeat.erased_windows, repeat.expired_sizes
            read.declined_starts = repeat.declined_starts

    async def detect_lost_entries(self, reads: Sequence[SiteRead]) -> None:
        """After `fetch_heads`, make `is_behind` true for each read whose mirror has since become shorter."""
        repeats = [SiteRead(read.slot, read.enrolment, []) for read in reads]
        await self._fetch_mirrored(repeats)
        for read, repeat in zip(reads, repeats, strict=True):
            if repeat.mirrored < read.mirrored:
                read.witnessed = read.witnessed._replace(position=max(read.witnessed.position, read.mirrored))
                read.mirrored, read.roster = repeat.mirrored, repeat.roster
                read.unavailable_reason = repeat.unavailable_reason

    def fail_unconfirmed_reads(self, reads: Sequence[SiteRead]) -> None:
        """After `fetch_heads`, fail each read of which a silent witness may know more."""
        for read in reads:
            if read.error is None and read.witnessed.is_pending:
                read.error = UnavailableError(
                    f"the mirror of {read.enrolment.site} may be behind: too few of its witnesses have "
                    "replied; check them, the operator's firewall and [outbound] in operator.toml"
                )

    async def _wait_for_copies(self, reads: Sequence[SiteRead]) -> None:
        """After the restore of a shard from one backup, its replicas answer before they have every file."""
        loop = asyncio.get_running_loop()
        while reads := [
            read for read in reads if read.is_copying_files and not (read.error or read.unavailable_reason)
        ]:
            self._copy_deadline_seconds = self._copy_deadline_seconds or loop.time() + self._timeout_seconds
            if loop.time() >= self._copy_deadline_seconds:
                return
            await asyncio.sleep(POLL_INTERVAL_SECONDS)
            await self._fetch_mirrored(reads)

    async def _has_tree(self, read: SiteRead, checkpoint: Checkpoint) -> bool:
        """Return whether the mirror extends `checkpoint`. The cursor's subtrees save most reads."""
        generation, size = read.mirrored
        if checkpoint.size == size:
            return checkpoint.root == read.mirrored_root
        cursor = read.cursors[generation] if generation < len(read.cursors) else Frontier()
        head = (checkpoint.size, checkpoint.root)
        return await self._leads_to_head(read, generation, cursor.copy_prefix(checkpoint.size), head)

    async def _skip_forked_generations(self, read: SiteRead) -> None:
        """Read nothing more of an ended generation that has other entries than a version used.

        A restored log can have forked there. Its successor has repeated each of its withdrawals.
        """
        heads = read.heads or []
        for generation, (cursor, head) in enumerate(zip(read.cursors, heads[:-1], strict=False)):
            if (
                any(size for size, _ in heads[generation + 1 :])
                and 0 < cursor.size <= head[0]
                and not await self._leads_to_head(read, generation, cursor.copy(), head)
                and await self._leads_to_head(read, generation, Frontier(), head)
            ):
                heads[generation] = (cursor.size, cursor.compute_root())
                read.unreceipted_heads.pop(generation, None)

    async def _leads_to_head(self, read: SiteRead, generation: int, frontier: Frontier, head: Head) -> bool:
        """Extend `frontier` by the mirror's leaves, and return whether the result is `head`."""
        size, root = head
        while frontier.size < size:
            item = vendor.LeafRange(
                origin=read.enrolment.origin, generation=generation, start=frontier.size, end=size
            )
            request = vendor.RangesRequest(ranges=[item])
            page = await self._group.call(vendor.READ_RANGES, request, self._timeout_seconds)
            if not any(page.leaves):
                return False
            for leaf in page.leaves[0]:
                frontier.append(hash_leaf(leaf.entry))
        return frontier.compute_root() == root

    async def _fetch_mirrored(self, reads: Sequence[SiteRead]) -> None:
        if not reads:
            return
        origins = [read.enrolment.origin for read in reads]
        reply = await fetch_site_logs(self._group, origins, self._timeout_seconds)
        for read in reads:
            read.unavailable_reason = reply.unavailable_sites.get(read.enrolment.origin)
            try:
                _select_heads(read, [log for log in reply.logs if log.origin == read.enrolment.origin])
            except VerificationError as error:
                read.error = error


def _select_behind(reads: Sequence[SiteRead]) -> list[SiteRead]:
    return [read for read in reads if read.error is None and read.is_behind and not read.unavailable_reason]


def _describe_lag(read: SiteRead) -> str:
    generation, size = read.proven_position
    mirrored_size = size - read.undelivered_count
    sources = {read.withdrawal_position: "a withdrawal shows", read.witnessed.position: "the witnesses show"}
    source = sources.get(read.proven_position, "an earlier version read")
    return (
        f"the mirror of {read.enrolment.site} is behind: it has {mirrored_size} entries of generation "
        f"{generation}, and {source} {size}; the site's gate must deliver or refill the rest"
    )


def _verify_earlier_checkpoint(chain: RosterChain, note_bytes: bytes) -> Head:
    if not note_bytes:
        return 0, EMPTY_ROOT
    for roster in reversed(chain.rosters):
        with contextlib.suppress(VerificationError):
            if roster.generation == chain.roster.generation:
                checkpoint = roster.verify_checkpoint(parse_note(note_bytes))
                return checkpoint.size, checkpoint.root
    raise VerificationError(
        "witness-quorum", f"the receipted checkpoint of {chain.roster.origin} is not witnessed"
    )


def _select_heads(read: SiteRead, logs: Sequence[vendor.MirroredLog]) -> None:
    """Set `read.heads` to the witnessed checkpoints in `logs`."""
    mirrored: dict[int, Head] = {}
    read.unreceipted_heads = {}
    copied_generations = set()
    for log in logs:
        anchor = TrustAnchor(read.enrolment.origin, read.enrolment.owner_key)
        chain = verify_chain(log.roster_notes).verify_anchor(anchor)
        roster = chain.roster
        checkpoint = roster.verify_checkpoint(note := parse_note(log.checkpoint))
        mirrored[roster.generation] = (checkpoint.size, checkpoint.root)
        if log.erased_windows:
            read.erased_windows[roster.generation] = log.erased_windows
        if log.expired_size:
            read.expired_sizes[roster.generation] = log.expired_size
        if log.declined_start is not None:
            read.declined_starts[roster.generation] = log.declined_start
        if log.receipted_checkpoint is not None and read.includes_files and read.downloads_files:
            read.unreceipted_heads[roster.generation] = mirrored[roster.generation]
            mirrored[roster.generation] = _verify_earlier_checkpoint(chain, log.receipted_checkpoint)
            if log.is_copying_files:
                copied_generations.add(roster.generation)
        if roster.generation == max(mirrored):
            read.mirrored = LogPosition(roster.generation, checkpoint.size)
            read.mirrored_root = checkpoint.root
            read.mirrored_time = roster.find_reached_time(roster.read_cosignatures(note))
            read.roster, read.mirrored_roster_head = roster, RosterHead(roster.epoch, chain.head_sha256)
            read.is_withdrawal_forked = read.withdrawal.is_forked_from(chain)
        if read.roster_head is None or read.roster_head.epoch < roster.epoch:
            read.roster_head = RosterHead(roster.epoch, chain.head_sha256)
    generation_count = max(len(read.cursors), max(mirrored, default=-1) + 1)
    read.heads = [mirrored.get(generation, (0, EMPTY_ROOT)) for generation in range(generation_count)]
    is_truncated = [size < cursor.size for (size, _), cursor in zip(read.heads, read.cursors, strict=False)]
    for generation, cursor in enumerate(read.cursors):
        # A log with a successor may never be refilled. Its range stays empty; it never goes back.
        # After a version has read the successor, it grows only if the successor's withdrawals are read again,
        # for which the mirror must still have every entry before the successor's cursor.
        has_successor = any(successor.size for successor in read.cursors[generation + 1 :])
        is_final = has_successor and not read.includes_earlier_entries
        if is_final or any(is_truncated[generation:]):
            read.heads[generation] = (cursor.size, cursor.compute_root())
        if read.unreceipted_heads.get(generation) == read.heads[generation]:
            del read.unreceipted_heads[generation]  # An earlier version has read them.
    read.is_copying_files = not copied_generations.isdisjoint(read.unreceipted_heads)
