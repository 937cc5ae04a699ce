"""Copies back from the shards what a log has lost. `gate recover` and `model recover` both start here."""

import asyncio
import collections
import contextlib
import dataclasses
import functools
import itertools
import statistics
from collections.abc import AsyncIterator, Callable, Iterator, Mapping, Sequence
from contextvars import ContextVar
from typing import Any, NamedTuple

from egressgate.api.shard import MirrorPage
from egressgate.api.witness import CosignedTree, LogReport
from egressgate.errors import (
    AuthorizationError,
    CorruptStateError,
    EgressGateError,
    NotLeaderError,
    RefusedError,
    UnavailableError,
    VerificationError,
)
from egressgate.ledger.abandoned_branches import find_fork_epoch, intersects_every_quorum
from egressgate.ledger.canonical import MAX_COUNT
from egressgate.ledger.chain import RosterChain, RosterNotes, verify_chain
from egressgate.ledger.log_state import LogState
from egressgate.ledger.roster import Mirror, Witness
from egressgate.signedlog.chain_selection import list_blocking_chains, read_final_chain, select_chain
from egressgate.signedlog.mirror_copy import Branch, MirrorCopier
from egressgate.signedlog.mirror_link import MirrorLink
from egressgate.signedlog.model_copy import copy_model_log
from egressgate.signedlog.outbound import WitnessAttempt, get_mirror
from egressgate.signedlog.publisher import Publisher
from egressgate.signedlog.replaced_branch import REPLACED_BRANCH_SOURCE, find_replaced_branch
from egressgate.signedlog.replica import LogReplica
from egressgate.signedlog.rollback_check import (
    ARCHIVE_SOURCE,
    MIRROR_SOURCE,
    SHARD_SOURCE,
    Report,
    Rollback,
    collect_chain_reports,
    describe_difference,
    describe_recovery,
    drop_stale_reports,
    has_current_signatures,
    list_unlisted_reports,
)
from egressgate.signedlog.shard_branches import (
    UnprovenBranchError,
    fetch_shard_chain,
    verify_branch_provenance,
)
from egressgate.signedlog.shard_heads import ShardHeads, fetch_shard_heads
from egressgate.tlog.checkpoint import Checkpoint
from egressgate.tlog.keys import VerifierKey, parse_verifier_key
from egressgate.tlog.note import Note, parse_note, sign_text
from egressgate.transport.timing import LIVE_SERVER_OVERDUE_SECONDS, STRAGGLER_SECONDS

# By a successor's generation: the largest size of its predecessor that witnesses reported at its start.
SURVEYED_SIZE_SETTING = "surveyed-size/1/{}"
_MAX_DOUBLING_COUNT = 4  # The timeout of a former shard's probe then exceeds `MAX_CALL_SECONDS`.


class RecoveryOptions(NamedTuple):
    """The fields of a `ChainRecoveryRequest` that relax a check. They apply to one request only."""

    skips_lost_witnesses: bool = False
    owner_keys: tuple[str, ...] = ()
    accepted_branches: tuple[str, ...] = ()


_DEFAULT_OPTIONS = RecoveryOptions()
_current_options = ContextVar("recovery_options", default=_DEFAULT_OPTIONS)


class ShardFailure(NamedTuple):
    mirror: Mirror
    error: EgressGateError


@dataclasses.dataclass(slots=True)
class Refill:
    """What one recovery has read from the shards."""

    refilled_count: int = 0
    shared_sizes: dict[int, int] = dataclasses.field(
        default_factory=dict
    )  # By generation, as in `CopyResult`.
    branches_by_shard: dict[str, list[Branch]] = dataclasses.field(default_factory=dict)  # By its key.
    # By the key of each former shard that was not read to its end.
    shard_failures: dict[str, ShardFailure] = dataclasses.field(default_factory=dict)


def list_shards(chain: RosterChain) -> list[Mirror]:
    """Return each shard that any roster names, with its newest URLs. The current shard is first."""
    mirrors: dict[str, Mirror] = {}
    for mirror in reversed(chain.list_mirrors()):
        mirrors.setdefault(mirror.key, mirror)
    return list(mirrors.values())


class Refiller:
    """`get_publisher` and `get_mirror` return the current term's objects, or raise `NotLeaderError`."""

    def __init__(
        self,
        replica: LogReplica[Any],
        get_publisher: Callable[[], Publisher[Any]],
        get_mirror: Callable[[], MirrorLink],
    ) -> None:
        self._replica = replica
        self._get_publisher = get_publisher
        self._get_mirror = get_mirror
        self._lock = asyncio.Lock()
        self.copier = MirrorCopier(replica)
        self.iterate_later_pages = self.copier.iterate_later_pages
        self.lacks_keys = replica.key_check.lacks_keys
        self._branches_by_shard: dict[str, list[Branch]] = {}  # By key, from each shard's last refill.
        self._refill_publisher: Publisher[Any] | None = None  # Identifies the term of the last refill.
        self.archived_notes: RosterNotes = ()  # Of the last recovery. The owner logs the lost ones again.
        # A recovery has declared them lost, and no later one without that option has reached a quorum.
        self.has_lost_witnesses = False
        self.limit_witness_calls = replica.outbound.limit_witness_calls
        # By a former shard's key: how often a recovery has failed without it. Each doubles its timeout.
        self.shard_failure_counts: collections.Counter[str] = collections.Counter()

    @contextlib.contextmanager
    def apply_options(self, options: RecoveryOptions) -> Iterator[None]:
        """Set the options of the calling task, so that an overlapping recovery keeps its own."""
        token = _current_options.set(options)
        try:
            with self.limit_witness_calls() if options.skips_lost_witnesses else contextlib.nullcontext():
                yield
        finally:
            _current_options.reset(token)

    def limit_lost_witness_calls(self) -> contextlib.AbstractContextManager[None]:
        """Like `limit_witness_calls`, if `has_lost_witnesses`. It waives no quorum."""
        return self.limit_witness_calls() if self.has_lost_witnesses else contextlib.nullcontext()

    @property
    def conflicting_branches(self) -> list[Branch]:
        """The shards' branches that the log has not adopted. A successor obeys them too."""
        return sorted(itertools.chain(*self._branches_by_shard.values()), key=lambda each: each.generation)

    def has_refilled(self) -> bool:
        """Return whether a refill has finished in this term of leadership."""
        return self._refill_publisher is self._get_publisher()

    def add_archive(self, source: str, chain: RosterChain, checkpoint: Checkpoint | None = None) -> None:
        """Halt the log if it lacks `checkpoint` or part of `chain`. The caller has confirmed leadership."""
        self._get_publisher().keep_report(Report(source, chain, checkpoint))

    def record_veto(self, source: str, describe_veto: Callable[[], str | None]) -> None:
        """Halt the log until `describe_veto` returns None. The caller has confirmed leadership."""
        first_chain = verify_chain(self._replica.store.state.roster_notes[:1])
        self._get_publisher().keep_report(Report(source, first_chain, None, describe_veto=describe_veto))

    def list_reports(self) -> list[Report]:
        """Return what the sources of a halted log hold."""
        rollback = self._get_publisher().rollback
        return rollback.reports if rollback else []

    def find_fork_index(self, generation: int) -> int | None:
        """Return the first index at which the last refill found another entry in the present shard."""
        branches = self._branches_by_shard.get(get_mirror(self.select_chain()).key, ())
        return next((branch.fork_index for branch in branches if branch.generation == generation), None)

    async def cosign_witnessed_tree(self) -> Note:
        """Return the last witnessed tree, or else the genesis entry's, with a replica majority's times."""
        store = self._replica.store
        size = max(1, store.head.witnessed_size)
        return await self._replica.signer.collect_cosignatures(store.state, is_broadcast=True, size=size)

    async def read_shards(
        self, archived: RosterChain, lost_chains: Sequence[RosterChain]
    ) -> list[ShardHeads]:
        """Return the heads of each shard that any known chain names. The present shard is first."""
        chain, refill = self.select_chain(archived), Refill()
        branches = [report.chain for report in self.list_reports() if report.source.startswith(SHARD_SOURCE)]
        naming_chains: dict[str, tuple[Mirror, RosterChain]] = {}
        for branch in (chain, *branches, *itertools.filterfalse(chain.supersedes_branch, lost_chains)):
            for mirror in list_shards(branch):
                naming_chains.setdefault(mirror.key, (mirror, branch))

        async def read_shard(mirror: Mirror, naming_chain: RosterChain) -> ShardHeads:
            async with self._limit_probe(chain, mirror, refill):
                heads = await fetch_shard_heads(self._replica.outbound, naming_chain, mirror)
                if (branch := heads.chain) is None or find_fork_epoch(chain.notes, branch.notes) is None:
                    return heads
                if not chain.supersedes_branch(branch) and branch not in branches:
                    raise UnprovenBranchError("roster-fork", "the refill has not accepted its roster branch")
                later_heads = await fetch_shard_heads(self._replica.outbound, branch, mirror)
                return heads._replace(notes=heads.notes + later_heads.notes)
            return ShardHeads(mirror, error=refill.shard_failures[mirror.key].error)

        return await asyncio.gather(*itertools.starmap(read_shard, naming_chains.values()))

    async def fetch_trees(
        self, chain: RosterChain, generation: int, *, waits_for_all: bool
    ) -> tuple[dict[VerifierKey, LogReport], str | None]:
        """Return the current witnesses' trees of `generation`, and any reason why they form no quorum."""
        reports = await self.fetch_tree_reports(chain, generation, is_brief=not waits_for_all)
        has_quorum = chain.roster.has_witness_quorum(reports)
        return (
            reports,
            None if has_quorum else f"no witness quorum listed its trees of generation {generation}",
        )

    async def survey_witnesses(
        self, archived: RosterChain, *, is_read_only: bool = False
    ) -> tuple[list[Report], str | None]:
        """Halt the log if the witnesses of the newest chain hold more. It may know only earlier ones.

        Return their reports, and why those form no quorum, if they do not.
        """
        replica, publisher = self._replica, self._get_publisher()
        self.archived_notes = archived.notes
        while True:  # Each pass has a longer chain.
            chain = self.select_chain(archived)
            if not is_read_only:
                await self.discard_abandoned_rosters(chain)
            probe_note = await self._build_probe_note(chain)
            reports, failure = await collect_chain_reports(replica.store, replica.outbound, chain, probe_note)
            await replica.node.confirm_leadership()
            current_reports = drop_stale_reports(replica.store, reports)
            # Between two branches, the witnesses that agree with the log count too.
            has_fork = any(find_fork_epoch(chain.notes, each.chain.notes) for each in current_reports)
            for report in current_reports:
                if describe_difference(report, replica.store) or (has_fork and report.witness_key):
                    # Under its own source, a kept report would hide the witness's later ones.
                    publisher.keep_report(dataclasses.replace(report, source=f"the {report.source}"))
                elif report.claimed_size > (
                    replica.store.state.size if report.generation == replica.store.generation else 0
                ):
                    publisher.keep_report(report)  # Under another source, one claim would count twice.
            if self.select_chain(archived) == chain:
                return reports, failure

    async def fetch_median_time(self) -> int:
        """Return the upper median of the leader's and the witnesses' clocks, which one clock cannot set."""
        replica, chain = self._replica, self.select_chain()
        probe_note = await self._build_probe_note(chain)
        reports, _ = await collect_chain_reports(replica.store, replica.outbound, chain, probe_note)
        witness_times = [report.time_seconds for report in reports if report.time_seconds]
        return statistics.median_high([int(replica.environment.get_time_seconds()), *witness_times])

    async def check_replaced_trees(self, chain: RosterChain) -> None:
        """Halt the log if the witnesses of `chain` have left another branch, whose releases it must count."""
        reports = await self.fetch_tree_reports(chain, chain.roster.generation, requires_quorum=True)
        await self._replica.node.confirm_leadership()
        if branch := find_replaced_branch(self._replica.store, chain.roster, reports):
            checkpoint = Checkpoint(chain.roster.origin, branch.tree.size, branch.tree.root_prefix)
            self.add_archive(REPLACED_BRANCH_SOURCE, self._replica.store.state.chain, checkpoint)

    async def fetch_cosigned_trees(
        self, chain: RosterChain, generation: int
    ) -> dict[VerifierKey, tuple[CosignedTree, ...]]:
        """Return the last trees of `generation` that each current witness has cosigned, oldest first."""
        return {key: each.trees for key, each in (await self.fetch_tree_reports(chain, generation)).items()}

    async def fetch_tree_reports(
        self, chain: RosterChain, generation: int, *, requires_quorum: bool = False, is_brief: bool = False
    ) -> dict[VerifierKey, LogReport]:
        """Return soon after a quorum. With `requires_quorum`, raise without one unless the owner skips it.

        Otherwise the other witnesses get longer, because a proof can need their lists.
        """
        outbound, reports = self._replica.outbound, {}
        roster = chain.get_last_roster(generation)

        async def request_trees(witness: Witness, attempt: WitnessAttempt) -> None:
            report = LogReport(roster_notes=(), checkpoint=None)
            if not witness.is_standard and witness in roster.witnesses:
                report = await outbound.fetch_report(attempt, witness, roster, lists_trees=True, chain=chain)
            reports[parse_verifier_key(witness.key)] = report

        answers = await outbound.call_witnesses(
            [chain.roster],
            request_trees,
            lambda: chain.roster.has_witness_quorum(reports),
            None,
            operation="report",
            straggler_seconds=STRAGGLER_SECONDS
            if requires_quorum or is_brief
            else LIVE_SERVER_OVERDUE_SECONDS,
        )
        is_skipped = _current_options.get().skips_lost_witnesses
        if requires_quorum and not (is_skipped or chain.roster.has_witness_quorum(reports)):
            raise UnavailableError(
                "no witness quorum listed its trees, which can show more releases; retry when one answers, "
                f"or pass --skip-lost-witnesses if it is lost permanently: {answers.describe_errors()}"
            )
        return reports

    async def discard_abandoned_rosters(self, chain: RosterChain) -> None:
        """Truncate the log before its first roster that `chain` has replaced."""
        store, publisher = self._replica.store, self._get_publisher()
        while (epoch := find_fork_epoch(chain.notes, store.state.roster_notes)) is not None:
            # No later round asks a witness that only a discarded roster lists.
            for report in list_unlisted_reports(
                chain, publisher.rollback.reports if publisher.rollback else []
            ):
                source = f"the {report.source.removeprefix('the ')}"
                publisher.keep_report(dataclasses.replace(report, source=source))
            await self.copier.discard_leaves(store.generation, store.find_roster_index(epoch) or 0)

    async def discard_abandoned_successor(self, state: LogState) -> None:
        """Remove an unwitnessed successor, and raise, if the witnesses have followed its predecessor."""
        replica, store, roster = self._replica, self._replica.store, state.chain.roster
        size_text = store.settings.get(SURVEYED_SIZE_SETTING.format(roster.generation))
        if store.head.checkpoint or size_text is None or store.find_roster_index(roster.epoch):
            return
        chain = verify_chain(state.roster_notes[:-1])
        reports, _ = await collect_chain_reports(store, replica.outbound, chain, None)
        reports = [
            report
            for report in reports
            if report.checkpoint is not None
            and report.checkpoint.size > int(size_text)
            and state.roster_notes[-1] not in report.chain.notes
        ]
        if intersects_every_quorum(chain.roster, [report.witness_key for report in reports]):
            self._get_publisher().repeat_rollback_check()
            await self.copier.discard_leaves(roster.generation, 0)
            raise UnavailableError(f"the witnesses have abandoned generation {roster.generation}")

    async def check_lost_rosters(self, archived: RosterChain) -> None:
        """Halt the log if it cannot log a roster of `archived` again, so that a successor holds it."""
        store = self._replica.store
        for roster, next_roster in itertools.pairwise(archived.rosters[store.state.chain.roster.epoch :]):
            if (head := next_roster.last_witnessed) is None:  # Its handover needs the earlier keys.
                is_loggable = not await self.lacks_keys(roster)
            else:
                is_loggable = store.has_prefix(Checkpoint(roster.origin, head.size, bytes.fromhex(head.root)))
            if not is_loggable:
                self.add_archive(ARCHIVE_SOURCE, archived)
                return

    async def _build_probe_note(self, chain: RosterChain) -> Note | None:
        """Return a checkpoint for standard witnesses, unless no replica majority can sign one for `chain`."""
        replica, store = self._replica, self._replica.store
        has_standard = any(each.is_standard for each in chain.roster.witnesses)
        if not has_standard or chain.roster.generation != store.generation:
            return None
        if (stored := store.head.checkpoint) is not None and has_current_signatures(store, stored.note):
            note = parse_note(stored.note)
        else:
            try:
                note = await self.cosign_witnessed_tree()
            except UnavailableError:  # The keys of the log's own roster may be retired.
                return None
        log_key = replica.keyring.find_key(chain.roster.log_key)  # A lost roster may have rotated it.
        return note.add_signatures([sign_text(note.text, log_key)] if log_key else [])

    async def refill_log(
        self, archived: RosterChain | None = None, lost_chains: Sequence[RosterChain] = ()
    ) -> Refill:
        """Adopt the longest copy of each generation that any shard holds.

        It needs no witness, so that it can also precede an override. `lost_chains` can name further shards.
        """
        publisher, store = self._get_publisher(), self._replica.store
        refill = Refill()
        self._replica.keyring.load_new_keys()
        async with self._lock:
            if (chain := self.select_chain(archived)).ends_with_read_grant:
                for mirror in list_shards(chain):  # A shard that accepts the grant reports no `roster-fork`.
                    async with self._limit_probe(chain, mirror, refill):
                        await self._discover_shard_branch(chain, mirror)
            while True:  # Each pass has added a roster, which can name other witnesses or another shard.
                await publisher.request_round(skips_backoff=True)
                await self.discard_abandoned_rosters(self.select_chain(archived))
                own_chain, branches = store.state.chain, self._map_shard_branches(archived)
                chain = selected_chain = self.select_chain(archived)
                self._replica.outbound.recovery_chain = chain
                head_chain = self._find_head_chain(archived)
                refusal = await self._find_refusal(head_chain) if head_chain else None
                if not isinstance(refusal, VerificationError):
                    chain = selected_chain = self.select_chain(archived)
                elif await self._discover_shard_branch(chain, get_mirror(chain)):
                    continue
                else:
                    chain = await self._find_accepted_chain(chain, archived, refusal)
                refill.branches_by_shard = {}  # The log may have adopted one since the last pass.
                try:
                    await self._copy_shards(chain, branches, refill)
                except AuthorizationError as error:  # Another shard may have shown the chain with its key.
                    refusal = error
                chains = (store.state.chain, self.select_chain(archived), self._map_shard_branches(archived))
                if chains == (own_chain, selected_chain, branches):
                    if refusal is not None:
                        raise refusal
                    if await self._keep_lost_chain(archived, lost_chains, refill):
                        continue
                    # An overlapping recovery may have read a shard that has failed this one.
                    unread_keys = refill.shard_failures if self.has_refilled() else ()
                    self._branches_by_shard = refill.branches_by_shard | {
                        key: each for key, each in self._branches_by_shard.items() if key in unread_keys
                    }
                    self._refill_publisher = self._get_publisher()
                    return refill

    @contextlib.asynccontextmanager
    async def _limit_probe(self, chain: RosterChain, mirror: Mirror, refill: Refill) -> AsyncIterator[None]:
        """Like `_record_shard_error`, also for a former shard that hangs. The log may not need that one."""
        timeout_seconds = self._replica.outbound.compute_timeout_seconds()
        timeout_seconds *= 2 ** min(self.shard_failure_counts[mirror.key], _MAX_DOUBLING_COUNT)
        with _record_shard_error(chain, mirror, refill):
            try:
                async with asyncio.timeout(None if mirror == chain.enrolment.mirror else timeout_seconds):
                    yield
            except TimeoutError:
                urls = ", ".join(mirror.urls)
                raise UnavailableError(f"{urls} did not answer within {timeout_seconds:.3g} s") from None

    async def _keep_lost_chain(
        self, archived: RosterChain | None, lost_chains: Sequence[RosterChain], refill: Refill
    ) -> bool:
        """Keep the first of `lost_chains` with a shard that no known roster names, and return True if any."""
        chain = self.select_chain(archived)
        known_chains = (chain, *self._map_shard_branches(archived).values())
        known_keys = {mirror.key for each in known_chains for mirror in each.list_mirrors()}
        for branch in itertools.filterfalse(chain.supersedes_branch, lost_chains):
            for mirror in list_shards(branch):
                async with self._limit_probe(chain, mirror, refill):
                    if mirror.key not in known_keys and await self._keep_shard_branch(chain, mirror, branch):
                        return True
        return False

    def _map_shard_branches(self, archived: RosterChain | None) -> dict[str, RosterChain]:
        """Return, by shard name, each chain that a successor must supersede. Its shard serves no other."""
        chain, rollback = self.select_chain(archived), self._get_publisher().rollback
        branches = {}
        for report in sorted(rollback.reports if rollback else (), key=lambda each: len(each.chain.notes)):
            if (
                report.source.startswith(SHARD_SOURCE)
                and find_fork_epoch(chain.notes, report.chain.notes)
                and report.chain.roster.generation <= chain.roster.generation
            ):
                name = report.source.removeprefix(SHARD_SOURCE).strip() or get_mirror(report.chain).shard
                branches[name] = report.chain
        return branches

    def list_unreadable_branches(self, archived: RosterChain) -> list[RosterChain]:
        """Return the branches that a new read grant must name, or none if the last one suffices."""
        chain, replica = self.select_chain(archived), self._replica
        branches = [
            branch
            for branch in self._map_shard_branches(archived).values()
            if not chain.supersedes_branch(branch)
            and not any(replica.keyring.find_key(member.key) for member in branch.roster.replicas)
        ]
        return [] if all(map(chain.may_read_branch, branches)) else branches

    def _find_head_chain(self, archived: RosterChain | None) -> RosterChain | None:
        """Return the chain under which the present shard shows its head, unless its branch has left it."""
        chain = self.select_chain(archived)
        if (mirror := chain.enrolment.mirror) is None:
            return chain
        branch = self._map_shard_branches(archived).get(mirror.shard, chain)
        return branch if branch.enrolment.mirror == mirror else None

    async def _discover_shard_branch(self, chain: RosterChain, mirror: Mirror) -> bool:
        """Keep the branch for which `mirror` has refused `chain`, and return whether it was unknown."""
        branch = await fetch_shard_chain(self._replica.outbound, chain, mirror)
        return await self._keep_shard_branch(chain, mirror, branch)

    async def _keep_shard_branch(self, chain: RosterChain, mirror: Mirror, branch: RosterChain) -> bool:
        """Like `_keep_shard_chain`, but raise if a former owner key alone can have signed `branch`."""
        # A shard that the final rosters have left may lack a rotation, and so accept a stolen owner key.
        final_chain = read_final_chain(self._replica.store, None)
        has_left = all(each.key != mirror.key for each in chain.list_mirrors()[final_chain.roster.epoch :])
        epoch = find_fork_epoch(final_chain.notes, branch.notes)
        options = _current_options.get()
        is_accepted = (
            branch.head_sha256 in options.accepted_branches
            or chain.may_read_branch(branch)
            or chain.supersedes_branch(branch)
        )
        has_former_signer = epoch and branch.rosters[epoch - 1].owner_key != chain.roster.owner_key
        if has_left and has_former_signer and not is_accepted:
            await verify_branch_provenance(self._replica, chain, mirror, branch, options.owner_keys)
        return await self._keep_shard_chain(mirror, branch)

    async def _find_accepted_chain(
        self, refused: RosterChain, archived: RosterChain | None, refusal: VerificationError
    ) -> RosterChain:
        """Return `archived` or a prefix of `refused`, under which a shard of 0.4.0 shows its entries."""
        prefixes = (refused.notes[:count] for count in reversed(range(1, len(refused.notes))))
        is_archive_other = archived is not None and find_fork_epoch(archived.notes, refused.notes)
        for notes in itertools.chain([archived.notes] if archived and is_archive_other else [], prefixes):
            chain = verify_chain(notes)
            with contextlib.suppress(VerificationError):  # Only the shard's later rosters may prove its head.
                if isinstance(await self._find_refusal(chain), VerificationError):
                    continue
            return chain
        raise refusal

    async def _find_refusal(self, chain: RosterChain) -> AuthorizationError | VerificationError | None:
        """Inspect the mirror, and return a refusal that a refill can end: the shard has other rosters."""
        if (mirror := chain.enrolment.mirror) is None:
            return None
        try:  # The shard can accept a key for its head, and refuse it for the entries that prove that head.
            inspect_mirror = functools.partial(self._inspect_chain_mirror, chain)
            await self._replica.outbound.call_with_each_key(chain, mirror, inspect_mirror)
        except AuthorizationError as error:
            return error
        except VerificationError as error:
            if error.check != "roster-fork":
                raise
            return error
        return None

    async def _keep_shard_chain(self, mirror: Mirror, mirrored: RosterChain) -> bool:
        """Return whether that has added `mirrored` to the proof of a rollback."""
        await self._replica.node.confirm_leadership()
        publisher, source = self._get_publisher(), f"{SHARD_SOURCE} {mirror.shard}"

        def is_kept() -> bool:  # The rosters that a shard stores can be ahead of those in its entries.
            reports = publisher.rollback.reports if publisher.rollback else []
            return any(each.source == source and mirrored.notes[-1] in each.chain.notes for each in reports)

        if is_kept():
            return False
        publisher.keep_report(Report(source, mirrored, None))
        return is_kept()

    async def _copy_shards(
        self, chain: RosterChain, shard_branches: Mapping[str, RosterChain], refill: Refill
    ) -> None:
        """Read each shard that any of the chains names, under its own branch if `shard_branches` has one."""
        replica = self._replica
        request_chains: dict[Mirror, RosterChain] = {}
        for naming_chain in (chain, *shard_branches.values()):
            for mirror in list_shards(naming_chain):
                if all(each.key != mirror.key for each in request_chains):
                    request_chains[mirror] = shard_branches.get(mirror.shard, naming_chain)
        mirrors = list(request_chains)

        @contextlib.asynccontextmanager
        async def defer_forked_shard(mirror: Mirror) -> AsyncIterator[None]:
            """Any request can be refused, because a shard copies a branch that one of its replicas holds."""
            try:
                yield
            except VerificationError as error:
                if error.check != "roster-fork" or not await self._discover_shard_branch(chain, mirror):
                    raise
                mirrors.remove(mirror)  # The next pass reads it.

        async def probe_shard(mirror: Mirror) -> None:
            async with self._limit_probe(chain, mirror, refill), defer_forked_shard(mirror):
                request_chain, page = await self._probe_with_each_chain(request_chains[mirror], mirror)
                request_chains[mirror] = request_chain
                if page.later_roster_notes:  # Even a former shard gets each witnessed roster.
                    notes = request_chain.notes + page.later_roster_notes
                    await self._keep_shard_chain(mirror, verify_chain(notes))
                elif not (replica.outbound.count_omitted_links() or chain.enrolment.is_model_log):
                    # The shard may accept only a read grant, which names its last link.
                    with contextlib.suppress(AuthorizationError, UnavailableError):
                        mirrored = await replica.outbound.fetch_mirror_chain(request_chain, mirror)
                        if len(mirrored.notes) > len(request_chain.notes):
                            await self._keep_shard_chain(mirror, mirrored)

        async def copy_generation(mirror: Mirror, generation: int) -> Branch | None:
            result = await self.copier.copy_generation(chain, generation, mirror, request_chains[mirror])
            refill.refilled_count += result.copied_count
            refill.shared_sizes[generation] = max(result.shared_size, refill.shared_sizes.get(generation, 0))
            if result.conflicting_branch is not None:
                mirrored = result.conflicting_branch.state.chain
                # The rosters of an ended generation can be a prefix of a superseded branch.
                if (
                    mirror == chain.enrolment.mirror
                    and generation >= request_chains[mirror].roster.generation
                    and mirrored.notes[-1] not in replica.store.state.roster_notes
                ):
                    await self._keep_shard_chain(mirror, mirrored)
            return result.conflicting_branch

        def list_readable_shards() -> list[Mirror]:
            return [mirror for mirror in mirrors if mirror.key not in refill.shard_failures]

        # Any number of silent former shards then costs one timeout.
        for error in await asyncio.gather(*map(probe_shard, list_readable_shards()), return_exceptions=True):
            if error is not None:
                raise error
        for generation in range(chain.roster.generation + 1):
            branches = []
            for mirror in list_readable_shards():
                with _record_shard_error(chain, mirror, refill):
                    if chain.enrolment.is_model_log:
                        refill.refilled_count += await copy_model_log(replica, chain, mirror)
                        continue
                    async with defer_forked_shard(mirror):
                        if (branch := await copy_generation(mirror, generation)) is not None:
                            branches.append(branch)
                            refill.branches_by_shard.setdefault(mirror.key, []).append(branch)
            if branches and generation == replica.store.generation:
                await replica.node.confirm_leadership()
                report = Report(MIRROR_SOURCE, chain, branches[0].state.build_checkpoint())
                self._get_publisher().keep_report(report)

    async def _probe_with_each_chain(
        self, chain: RosterChain, mirror: Mirror
    ) -> tuple[RosterChain, MirrorPage]:
        """Return a chain under which `mirror` accepts a key, preferably `chain`, and its empty page.

        A shard whose rosters precede a fork refuses each key that the witnesses' branch has revoked.
        """
        outbound, rollback = self._replica.outbound, self._get_publisher().rollback

        async def probe_chain(request_chain: RosterChain) -> tuple[RosterChain, MirrorPage]:
            fetch_page = functools.partial(outbound.fetch_mirror_page, request_chain, 0, MAX_COUNT, mirror)
            return request_chain, await outbound.call_with_each_key(request_chain, mirror, fetch_page)

        try:
            return await probe_chain(chain)
        except AuthorizationError:
            branches = {
                report.chain.notes: report.chain
                for report in (rollback.reports if rollback else ())
                if report.witness_key and find_fork_epoch(chain.notes, report.chain.notes)
            }
            for branch in branches.values():
                with contextlib.suppress(AuthorizationError, VerificationError):
                    return await probe_chain(branch)
            raise

    async def inspect_mirror(self, archived: RosterChain | None = None) -> bool:
        """Return False, with the log halted, if its mirror holds entries that it lacks."""
        head_chain = self._find_head_chain(archived)
        try:
            return head_chain is not None and await self._inspect_chain_mirror(head_chain)
        except VerificationError as error:
            if error.check != "roster-fork":
                raise
            advice = describe_recovery(self._replica.store.state.chain)
            raise RefusedError(f"the mirror has rosters that this log lacks; {advice} first") from error

    async def _inspect_chain_mirror(self, chain: RosterChain) -> bool:
        return chain.enrolment.mirror is None or await self._get_mirror().inspect_mirror(
            chain, accepts_revoked_keys=True
        )

    async def transfer_to_key_holder(self, archived: RosterChain) -> None:
        """The shard accepts only keys of the newest roster, which a halted log may not hold itself."""
        chain, shard_roster = self.select_chain(archived), None
        with contextlib.suppress(UnavailableError, VerificationError):
            replies = await self._replica.outbound.fetch_known_checkpoints(chain, 0, get_mirror(chain))
            if notes := max((each.roster_notes for each in replies), key=len):
                shard_roster = verify_chain(notes).verify_anchor(chain.anchor).roster
        await self._replica.key_check.transfer_to_key_holder(chain, shard_roster)

    async def recheck_log(self) -> Rollback | None:
        """Return the proof that the log is still incomplete, if there is one. Raise if that is unknown."""
        publisher = self._get_publisher()
        if await publisher.request_round(skips_backoff=True) is None and publisher.rollback is None:
            raise UnavailableError(publisher.delay_reason or "the witnesses did not answer")
        return publisher.rollback

    def select_chain(self, archived: RosterChain | None = None) -> RosterChain:
        """Choose among the log's chain, those in the proof of its rollback, and `archived`."""
        rollback = self._get_publisher().rollback
        return select_chain(self._replica.store, rollback.reports if rollback else [], archived)

    def list_blocking_chains(self) -> list[RosterChain]:
        """After a refill, return the witnesses' branches that a successor must supersede."""
        rollback = self._get_publisher().rollback
        chain = self.select_chain(verify_chain(self.archived_notes) if self.archived_notes else None)
        return list_blocking_chains(chain, rollback.reports if rollback else [])


@contextlib.contextmanager
def _record_shard_error(chain: RosterChain, mirror: Mirror, refill: Refill) -> Iterator[None]:
    """Go on without a former shard that cannot be read."""
    try:
        yield
    except (NotLeaderError, CorruptStateError):
        raise
    except (AuthorizationError, UnavailableError, VerificationError) as error:
        if mirror == chain.enrolment.mirror:
            raise
        refill.shard_failures[mirror.key] = ShardFailure(mirror, error)
