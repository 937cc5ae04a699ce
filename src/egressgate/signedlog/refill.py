"""Copies back from its shard what a log has lost. `gate recover` and `model recover` both start here."""

import asyncio
import collections
import contextlib
import dataclasses
import functools
import itertools
from collections.abc import AsyncIterator, Callable, Sequence
from typing import Any, NamedTuple

from egressgate.api.shard import MirrorPage
from egressgate.api.witness import LogReport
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
from egressgate.signedlog.mirror_copy import CopyResult, MirrorCopier
from egressgate.signedlog.mirror_link import MirrorLink
from egressgate.signedlog.model_copy import copy_model_log
from egressgate.signedlog.outbound import WitnessAttempt, get_mirror
from egressgate.signedlog.publisher import Publisher
from egressgate.signedlog.replica import LogReplica
from egressgate.signedlog.rollback_check import (
    ARCHIVE_SOURCE,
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
from egressgate.signedlog.shard_heads import ShardHeads, fetch_shard_heads, verify_branch_provenance
from egressgate.tlog.checkpoint import Checkpoint
from egressgate.tlog.keys import VerifierKey, parse_verifier_key
from egressgate.tlog.note import Note, parse_note, sign_text
from egressgate.transport.timing import LIVE_SERVER_OVERDUE_SECONDS, STRAGGLER_SECONDS

# By a successor's generation: the largest size of its predecessor that witnesses reported at its start.
SURVEYED_SIZE_SETTING = "surveyed-size/1/{}"
_SHARD_ERRORS = (AuthorizationError, UnavailableError, VerificationError)
_MAX_DOUBLING_COUNT = 4  # The timeout of a former shard's probe then exceeds `MAX_CALL_SECONDS`.


class ShardOptions(NamedTuple):
    """The fields of a `ChainRecoveryRequest` that decide which shards count."""

    lost_chains: Sequence[RosterChain] = ()
    owner_keys: tuple[str, ...] = ()
    accepted_branches: tuple[str, ...] = ()


_DEFAULT_OPTIONS = ShardOptions()


@dataclasses.dataclass(slots=True)
class Refill:
    refilled_count: int = 0
    shards: list[ShardHeads] = dataclasses.field(default_factory=list)
    copies: dict[int, CopyResult] = dataclasses.field(default_factory=dict)  # By generation.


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
        self._copier = MirrorCopier(replica)
        self.iterate_later_pages = self._copier.iterate_later_pages
        self.iterate_pages = self._copier.iterate_pages
        self.lacks_keys = replica.key_check.lacks_keys
        self._last_refill = Refill()
        self._refill_publisher: Publisher[Any] | None = None  # Identifies the term of the last refill.
        self.archived_notes: RosterNotes = ()  # Of the last recovery. The owner logs the lost ones again.
        # A recovery has declared them lost, and no later one without that option has reached a quorum.
        self.has_lost_witnesses = False
        self.limit_witness_calls = replica.outbound.limit_witness_calls
        # By a former shard's key: how often a recovery has failed without it. Each doubles its timeout.
        self.shard_failure_counts: collections.Counter[str] = collections.Counter()

    def limit_lost_witness_calls(self) -> contextlib.AbstractContextManager[None]:
        """Like `limit_witness_calls`, if `has_lost_witnesses`. It waives no quorum."""
        return self.limit_witness_calls() if self.has_lost_witnesses else contextlib.nullcontext()

    def has_refilled(self) -> bool:
        """Return whether a refill has finished in this term of leadership."""
        return self._refill_publisher is self._get_publisher()

    def get_last_refill(self) -> Refill:
        """Return an empty one unless `has_refilled`."""
        return self._last_refill if self.has_refilled() else Refill()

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
        result = self.get_last_refill().copies.get(generation)
        return result.shared_size if result and result.has_conflict else None

    async def cosign_witnessed_tree(self) -> Note:
        """Return the last witnessed tree, or else the genesis entry's, with a replica majority's times."""
        store = self._replica.store
        size = max(1, store.head.witnessed_size)
        return await self._replica.signer.collect_cosignatures(store.state, is_broadcast=True, size=size)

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

    async def fetch_trees(
        self, chain: RosterChain, generation: int, *, waits_for_all: bool
    ) -> tuple[dict[VerifierKey, LogReport], str | None]:
        """Return the current witnesses' trees of `generation`, and any reason why they form no quorum."""
        outbound, roster, reports = self._replica.outbound, chain.get_last_roster(generation), {}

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
            straggler_seconds=LIVE_SERVER_OVERDUE_SECONDS if waits_for_all else STRAGGLER_SECONDS,
        )
        failure = f"no witness quorum listed its trees: {answers.describe_errors()}"
        return reports, None if chain.roster.has_witness_quorum(reports) else failure

    async def discard_abandoned_rosters(self, chain: RosterChain) -> None:
        """Truncate the log before its first roster that `chain` has replaced."""
        store, publisher = self._replica.store, self._get_publisher()
        while (epoch := find_fork_epoch(chain.notes, store.state.roster_notes)) is not None:
            # No later round asks a witness that only a discarded roster lists.
            for report in list_unlisted_reports(chain, self.list_reports()):
                source = f"the {report.source.removeprefix('the ')}"
                publisher.keep_report(dataclasses.replace(report, source=source))
            await self._copier.discard_leaves(store.generation, store.find_roster_index(epoch) or 0)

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
            await self._copier.discard_leaves(roster.generation, 0)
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
        self, archived: RosterChain | None = None, options: ShardOptions = _DEFAULT_OPTIONS
    ) -> Refill:
        """Adopt what the present shard holds. It needs no witness, so it can also precede an override."""
        publisher, store, refill = self._get_publisher(), self._replica.store, Refill()
        self._replica.keyring.load_new_keys()
        async with self._lock:
            while True:  # Each pass has added a roster, which can name other witnesses or another shard.
                await publisher.request_round(skips_backoff=True)
                await self.discard_abandoned_rosters(self.select_chain(archived))
                own_chain, chain = store.state.chain, self.select_chain(archived)
                if chain.enrolment.is_model_log:
                    refill.refilled_count += await self._copy_model_log(chain)
                else:
                    refill.shards = await self.read_shards(archived, options, refill.shards)
                    if self.select_chain(archived) == chain:
                        await self._copy_present_shard(chain, refill)
                if (store.state.chain, self.select_chain(archived)) == (own_chain, chain):
                    self._last_refill, self._refill_publisher = refill, self._get_publisher()
                    return refill

    async def _copy_present_shard(self, chain: RosterChain, refill: Refill) -> None:
        shard = refill.shards[0]
        if (
            shard.chain
            and find_fork_epoch(chain.notes, shard.chain.notes)
            and not chain.supersedes_branch(shard.chain)
        ):
            return  # It serves only its own branch, which a successor must supersede.
        checkpoints = shard.list_checkpoints(chain)
        try:
            await self._inspect_with_each_key(chain)
            await self._probe_with_each_key(chain, shard.mirror)
            for generation in range(self._replica.store.generation, chain.roster.generation + 1):
                result = await self._copier.copy_generation(chain, generation, checkpoints.get(generation))
                refill.refilled_count += result.copied_count
                refill.copies[generation] = result
        except VerificationError as error:
            if error.check != "roster-fork":
                raise
            # A shard copies a branch that one of its replicas holds, so the next refill finds that branch.
            raise UnavailableError(f"{shard.mirror.shard} has changed its rosters: {error.detail}") from error

    async def _copy_model_log(self, chain: RosterChain) -> int:
        """The model log has no successor, so it also copies from each former mirror that answers."""
        replica, copied_count = self._replica, 0
        if chain.enrolment.mirror is not None:
            await self._inspect_with_each_key(chain)
        for mirror in list_shards(chain):
            try:
                async with self._limit_former_shard(chain, mirror):
                    page = await self._probe_with_each_key(chain, mirror)
                if page.later_roster_notes:
                    await self._keep_shard_chain(mirror, verify_chain(chain.notes + page.later_roster_notes))
                copied_count += await copy_model_log(replica, chain, mirror)
            except _SHARD_ERRORS as error:
                _require_former_shard(chain, mirror, error)
        return copied_count

    async def _inspect_with_each_key(self, chain: RosterChain) -> None:
        """A restored log can name a key that a later roster has retired."""
        inspect_mirror = functools.partial(
            self._get_mirror().inspect_mirror, chain, accepts_revoked_keys=True
        )
        await self._replica.outbound.call_with_each_key(chain, get_mirror(chain), inspect_mirror)

    async def _probe_with_each_key(self, chain: RosterChain, mirror: Mirror) -> MirrorPage:
        """Return an empty page. A shard can accept a key for its head, and refuse it for its entries."""
        outbound = self._replica.outbound
        fetch_page = functools.partial(outbound.fetch_mirror_page, chain, 0, MAX_COUNT, mirror)
        return await outbound.call_with_each_key(chain, mirror, fetch_page)

    async def read_shards(
        self, archived: RosterChain | None, options: ShardOptions, earlier_shards: Sequence[ShardHeads] = ()
    ) -> list[ShardHeads]:
        """Return the heads of each shard that a known chain names, and keep its rosters if they are new.

        The present shard is first. A former one that has failed in `earlier_shards` is not read again.
        """
        chain, naming_chains = self.select_chain(archived), dict[str, tuple[Mirror, RosterChain]]()
        branches = itertools.filterfalse(chain.supersedes_branch, options.lost_chains)
        for branch in (chain, *self._list_shard_chains(), *branches):
            for mirror in list_shards(branch):
                naming_chains.setdefault(mirror.key, (mirror, branch))
        failed_shards = {shard.mirror: shard for shard in earlier_shards if shard.error}
        failed_shards.pop(get_mirror(chain), None)

        async def read_shard(mirror: Mirror, naming_chain: RosterChain) -> ShardHeads:
            try:
                async with self._limit_former_shard(chain, mirror):
                    return failed_shards.get(mirror) or await self._read_shard(
                        chain, naming_chain, mirror, options
                    )
            except _SHARD_ERRORS as error:
                return ShardHeads(mirror, error=_require_former_shard(chain, mirror, error))

        # Any number of silent former shards then costs one timeout.
        results = await asyncio.gather(
            *itertools.starmap(read_shard, naming_chains.values()), return_exceptions=True
        )
        for result in results:
            if isinstance(result, BaseException):
                raise result
        return [result for result in results if isinstance(result, ShardHeads)]

    async def _read_shard(
        self, chain: RosterChain, naming_chain: RosterChain, mirror: Mirror, options: ShardOptions
    ) -> ShardHeads:
        store, outbound = self._replica.store, self._replica.outbound
        shard = await fetch_shard_heads(outbound, naming_chain, mirror)
        if (branch := shard.chain) is None or branch.notes[-1] in chain.notes:
            return shard
        if not chain.supersedes_branch(branch):
            # A shard that the final rosters have left may lack a rotation, and so accept a stolen owner key.
            final_chain = read_final_chain(store, None)
            has_left = all(
                later.key != mirror.key for later in chain.list_mirrors()[final_chain.roster.epoch :]
            )
            epoch = find_fork_epoch(final_chain.notes, branch.notes)
            has_former_signer = epoch and branch.rosters[epoch - 1].owner_key != chain.roster.owner_key
            is_accepted = (
                branch.head_sha256 in options.accepted_branches
                or branch in self._list_shard_chains()
                or chain.may_read_branch(branch)
            )
            if has_left and has_former_signer and not is_accepted:
                verify_branch_provenance(store, chain, shard, branch, options.owner_keys)
            await self._keep_shard_chain(mirror, branch)
        if branch.roster.generation > naming_chain.roster.generation:
            return await fetch_shard_heads(outbound, branch, mirror)
        return shard

    def _list_shard_chains(self) -> list[RosterChain]:
        return [report.chain for report in self.list_reports() if report.source.startswith(SHARD_SOURCE)]

    async def _keep_shard_chain(self, mirror: Mirror, mirrored: RosterChain) -> None:
        await self._replica.node.confirm_leadership()
        self._get_publisher().keep_report(Report(f"{SHARD_SOURCE} {mirror.shard}", mirrored, None))

    @contextlib.asynccontextmanager
    async def _limit_former_shard(self, chain: RosterChain, mirror: Mirror) -> AsyncIterator[None]:
        """Raise `UnavailableError` if a former shard hangs. The log may not need that one."""
        timeout_seconds = self._replica.outbound.compute_timeout_seconds()
        timeout_seconds *= 2 ** min(self.shard_failure_counts[mirror.key], _MAX_DOUBLING_COUNT)
        try:
            async with asyncio.timeout(None if mirror == chain.enrolment.mirror else timeout_seconds):
                yield
        except TimeoutError:
            urls = ", ".join(mirror.urls)
            raise UnavailableError(f"{urls} did not answer within {timeout_seconds:.3g} s") from None

    async def inspect_mirror(self, archived: RosterChain | None = None) -> bool:
        """Return False, with the log halted, if its mirror holds entries that it lacks."""
        chain = self.select_chain(archived)
        try:
            return chain.enrolment.mirror is None or await self._get_mirror().inspect_mirror(
                chain, accepts_revoked_keys=True
            )
        except VerificationError as error:
            if error.check != "roster-fork":
                raise
            advice = describe_recovery(self._replica.store.state.chain)
            raise RefusedError(f"the mirror has rosters that this log lacks; {advice} first") from error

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
        return select_chain(self._replica.store, self.list_reports(), archived)

    def list_blocking_chains(self) -> list[RosterChain]:
        """After a refill, return the witnesses' branches that a successor must supersede."""
        chain = self.select_chain(verify_chain(self.archived_notes) if self.archived_notes else None)
        return list_blocking_chains(chain, self.list_reports())


def _require_former_shard(chain: RosterChain, mirror: Mirror, error: EgressGateError) -> EgressGateError:
    """Return `error` if a recovery can go on without `mirror`, and otherwise raise it."""
    if isinstance(error, NotLeaderError | CorruptStateError) or mirror == chain.enrolment.mirror:
        raise error
    return error
