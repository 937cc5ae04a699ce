"""Asks the vendor's witnesses for the head of a site's log, to detect a mirror that lacks entries."""

import asyncio
import contextlib
import random
from collections import defaultdict
from collections.abc import AsyncIterator, Awaitable, Callable, Collection, Iterable, Mapping, Sequence
from typing import NamedTuple

from egressgate.api.witness import (
    FIND_DIFFERING_LOGS,
    FIND_LONGER_LOGS,
    READ_KNOWN_CHECKPOINTS,
    DifferingLogs,
    KnownCheckpoints,
    LogQuery,
    LogRoot,
    LogRoots,
    LogSize,
    LogSizes,
)
from egressgate.errors import NotFoundError, UnavailableError, VerificationError
from egressgate.ledger.chain import TrustAnchor, verify_chain
from egressgate.ledger.roster import Enrolment, Roster
from egressgate.tlog.checkpoint import Checkpoint
from egressgate.tlog.merkle import EMPTY_ROOT
from egressgate.tlog.note import parse_note
from egressgate.transport.call_history import CallHistory, Candidate
from egressgate.transport.calls import Answers, Attempt, run_call
from egressgate.transport.interfaces import HttpClient
from egressgate.transport.rpc import call_endpoint
from egressgate.transport.throttling import ServerBusyError
from egressgate.transport.timing import STRAGGLER_SECONDS

_MAX_REQUESTS_PER_WITNESS = 8


class LogPosition(NamedTuple):
    generation: int = 0
    size: int = 0


class MirroredSite(NamedTuple):
    enrolment: Enrolment
    position: LogPosition  # Of its mirror.
    roster: (
        Roster | None
    )  # The mirror's newest. Only those of its witnesses that are the vendor's are called.
    root: bytes = EMPTY_ROOT  # Of its mirror, at `position`.


class WitnessVerdict(NamedTuple):
    position: LogPosition = LogPosition()  # The greatest proven one that a quorum may hold.
    is_conclusive: bool = False  # Whether two members of every quorum replied: one may have lost its disk.
    is_pending: bool = False  # Whether it is inconclusive, and a silent witness of the vendor may hold more.
    # The URLs of witnesses whose tree is no longer than the mirror's and not equal to it, if a quorum may
    # hold one of those. They are behind, or on another branch.
    differing_urls: tuple[str, ...] = ()
    replied_urls: tuple[str, ...] = ()  # Set with `differing_urls`, and includes them.
    silent_count: int = 0  # Of the vendor's present witnesses that were asked.


class WitnessReader:
    """Lasts for one operation, in which a witness that failed once is not asked again.

    A busy witness fails only once it has been busy for `timeout_seconds`. A slow one that is alive gets
    `max_timeout_seconds` for each request, while a verdict is inconclusive without its reply.
    """

    def __init__(
        self,
        http: HttpClient,
        urls: Collection[str],
        timeout_seconds: float,
        former_urls: Iterable[str] = (),
        max_timeout_seconds: float = 0.0,
    ) -> None:
        """`former_urls` are asked too. They may be stopped for good, so no verdict is pending on them."""
        self.newest_rosters: dict[str, Roster] = {}  # By `Enrolment.origin`, from the proofs of longer logs.
        self._current_urls = set(urls)
        self._http = http
        self._timeout_seconds = timeout_seconds
        self._max_timeout_seconds = max(timeout_seconds, max_timeout_seconds)
        self._semaphores = {
            url: asyncio.Semaphore(_MAX_REQUESTS_PER_WITNESS) for url in (*urls, *former_urls)
        }
        self._failed_urls: set[str] = set()
        self._busy_start_times: dict[str, float] = {}

    async def fetch_verdicts(self, sites: Sequence[MirroredSite]) -> list[WitnessVerdict]:
        """Return what the witnesses show of each site's log, under the quorum rule of its own roster."""
        groups: defaultdict[tuple[str, ...], list[int]] = defaultdict(list)
        for index, site in enumerate(sites):
            groups[self._select_urls(site.roster)].append(index)
        replies = await asyncio.gather(
            *(self._ask_group(urls, [sites[index] for index in indexes]) for urls, indexes in groups.items())
        )
        verdicts: dict[int, WitnessVerdict] = {}
        for indexes, reply in zip(groups.values(), replies, strict=True):
            verdicts.update(zip(indexes, reply, strict=True))
        return [verdicts[index] for index in range(len(sites))]

    async def has_other_branch(
        self,
        site: MirroredSite,
        verdict: WitnessVerdict,
        is_mirrored: Callable[[Checkpoint], Awaitable[bool]],
    ) -> bool:
        """Return whether a quorum may hold a proven tree for which `is_mirrored` is false."""
        origin = site.enrolment.format_origin(site.position.generation)
        anchor = TrustAnchor(site.enrolment.origin, site.enrolment.owner_key)

        async def fetch_tree(url: str) -> Checkpoint | None:
            with contextlib.suppress(VerificationError, UnavailableError):
                async with self._limit_requests(url):
                    reply = await self._fetch_checkpoints(self._http, url, origin)
                if reply.roster_notes and (proven := _list_proven(reply, anchor)):
                    return proven[max(proven)]
            return None

        trees = await asyncio.gather(*map(fetch_tree, verdict.differing_urls))
        # A larger tree was cosigned after the verdict.
        candidates = {tree for tree in trees if tree is not None and tree.size <= site.position.size}
        other_trees = {tree for tree in candidates if not await is_mirrored(tree)}
        unconfirming_urls = {
            url
            for url, tree in zip(verdict.differing_urls, trees, strict=True)
            if tree is None or tree in other_trees
        }
        confirming_urls = set(verdict.replied_urls) - unconfirming_urls
        return bool(other_trees) and not _is_conclusive(site.roster, confirming_urls)

    def _select_urls(self, roster: Roster | None) -> tuple[str, ...]:
        urls = self._semaphores if roster is None else [witness.url for witness in roster.witnesses]
        return tuple(url for url in urls if url in self._semaphores)

    async def _ask_group(self, urls: Sequence[str], sites: Sequence[MirroredSite]) -> list[WitnessVerdict]:
        proven: list[dict[str, LogPosition]] = [{} for _ in sites]
        differing: list[set[str]] = [set() for _ in sites]
        loop = asyncio.get_running_loop()
        straggler_deadline = loop.time() + self._timeout_seconds

        def is_enough(answers: Answers[str, None]) -> bool:
            silent_count = len(urls) - len(answers.replies)
            return not silent_count or (
                (silent_count == 1 or loop.time() >= straggler_deadline)
                and all(_is_conclusive(site.roster, answers.replies) for site in sites)
            )

        answers = await run_call(
            CallHistory(random.Random(0)),
            [Candidate(url) for url in urls],
            lambda attempt: self._collect_positions(attempt, sites, proven, differing),
            self._timeout_seconds,
            needed_count=len(urls) - 1,
            is_enough=is_enough,
            fan_out="all",
            fails_fast=True,
            max_timeout_seconds=self._max_timeout_seconds * (1 + len(sites)),  # The requests of an attempt.
            straggler_seconds=STRAGGLER_SECONDS,
        )
        self._failed_urls.update(
            url for url, error in answers.errors.items() if not isinstance(error, ServerBusyError)
        )
        verdicts, current_urls = [], self._current_urls.intersection(urls)
        for site, positions, other_urls in zip(sites, proven, differing, strict=True):
            verdict = judge_replies(site, positions)
            if other_urls and not _is_conclusive(site.roster, positions.keys() - other_urls):
                verdict = verdict._replace(
                    differing_urls=tuple(sorted(other_urls)), replied_urls=tuple(sorted(positions))
                )
            is_incomplete = not verdict.is_conclusive and not current_urls <= positions.keys()
            verdicts.append(
                verdict._replace(
                    is_pending=is_incomplete and _meets_every_quorum(site.roster, current_urls),
                    silent_count=len(current_urls - positions.keys()),
                )
            )
        return verdicts

    async def _collect_positions(
        self,
        attempt: Attempt[str],
        sites: Sequence[MirroredSite],
        proven: Sequence[dict[str, LogPosition]],
        differing: Sequence[set[str]],
    ) -> None:
        """Store under `url`, in each item of `proven`, the position that this witness proves.

        Add `url` to the item of `differing` of each site for which it may hold another tree.
        """
        http, url = attempt.bind_client(self._http), attempt.target
        if attempt.needs_new_connection:  # Requests on lost connections must not hold back their repeats.
            self._semaphores[url] = asyncio.Semaphore(_MAX_REQUESTS_PER_WITNESS)
        reply = await self._find_differing_logs(http, url, sites)
        longer_indexes = set(range(len(sites))).intersection(reply.indexes)
        for index in set(range(len(sites))) - longer_indexes:
            proven[index][url] = sites[index].position
            if index in reply.other_indexes:
                differing[index].add(url)

        async def fetch_proof(index: int) -> None:
            with contextlib.suppress(VerificationError):
                proven[index][url] = await self._ask_witness(
                    http, url, sites[index].enrolment, sites[index].position
                )

        for result in await asyncio.gather(*map(fetch_proof, sorted(longer_indexes)), return_exceptions=True):
            if result is not None:
                raise result

    async def _find_differing_logs(
        self, http: HttpClient, url: str, sites: Sequence[MirroredSite]
    ) -> DifferingLogs:
        heads = [
            LogRoot(site.enrolment.format_origin(site.position.generation), site.position.size, site.root)
            for site in sites
        ]
        async with self._limit_requests(url):
            try:
                return await call_endpoint(
                    http, url, FIND_DIFFERING_LOGS, LogRoots(logs=heads), self._max_timeout_seconds
                )
            except NotFoundError:  # A witness of 0.5.0 compares sizes only, so any tree of it may differ.
                sizes = LogSizes(logs=[LogSize(each.origin, each.size) for each in heads])
                reply = await call_endpoint(http, url, FIND_LONGER_LOGS, sizes, self._max_timeout_seconds)
        return DifferingLogs(indexes=reply.indexes, other_indexes=list(range(len(sites))))

    @contextlib.asynccontextmanager
    async def _limit_requests(self, url: str) -> AsyncIterator[None]:
        loop, semaphore = asyncio.get_running_loop(), self._semaphores[url]
        async with semaphore:
            if url in self._failed_urls:
                raise UnavailableError(f"{url} failed earlier in this operation")
            start_time = loop.time()
            try:
                yield
                self._busy_start_times.pop(url, None)
            except ServerBusyError as error:
                busy_seconds = loop.time() - self._busy_start_times.setdefault(url, start_time)
                if busy_seconds + error.retry_after_seconds > self._timeout_seconds:
                    self._failed_urls.add(url)
                    raise UnavailableError(f"{url} is busy for over {self._timeout_seconds} s") from None
                raise
            except UnavailableError:
                # A repeat that connects ends the lost handshakes before it, long before their timeout.
                if semaphore is self._semaphores[url] or loop.time() - start_time > self._timeout_seconds / 2:
                    self._failed_urls.add(url)
                raise

    async def _ask_witness(
        self, http: HttpClient, url: str, enrolment: Enrolment, mirrored: LogPosition
    ) -> LogPosition:
        async with self._limit_requests(url):
            reply = await self._fetch_checkpoints(http, url, enrolment.format_origin(mirrored.generation))
            if not reply.roster_notes:
                return mirrored
            anchor = TrustAnchor(enrolment.origin, enrolment.owner_key)
            position = _select_proven(reply, mirrored, anchor)
            roster = verify_chain(reply.roster_notes).roster
            if roster.epoch >= self.newest_rosters.get(enrolment.origin, roster).epoch:
                self.newest_rosters[enrolment.origin] = roster
            if roster.generation > mirrored.generation:
                reply = await self._fetch_checkpoints(http, url, roster.origin)
                position = _select_proven(reply, position, anchor)
            return position

    async def _fetch_checkpoints(self, http: HttpClient, url: str, origin: str) -> KnownCheckpoints:
        query = LogQuery(origin=origin)
        return await call_endpoint(http, url, READ_KNOWN_CHECKPOINTS, query, self._max_timeout_seconds)


def judge_replies(site: MirroredSite, positions: Mapping[str, LogPosition]) -> WitnessVerdict:
    """Judge the `positions` that witnesses proved, by URL. A witness without an item may hold anything."""

    def may_have_quorum(position: LogPosition) -> bool:
        lacking_urls = {url for url, proven in positions.items() if proven < position}
        # Any one of them may have cosigned all the same, and be faulty or have lost its disk.
        return site.roster is None or any(
            not _meets_every_quorum(site.roster, lacking_urls - {faulty_url}) for faulty_url in positions
        )

    longer_positions = {position for position in positions.values() if position > site.position}
    return WitnessVerdict(
        max(filter(may_have_quorum, longer_positions), default=site.position),
        _is_conclusive(site.roster, positions),
    )


def _is_conclusive(roster: Roster | None, urls: Collection[str]) -> bool:
    """Return whether `urls` has a member of every quorum, even without any one that has lost its disk."""
    return bool(urls) and (
        roster is None or all(_meets_every_quorum(roster, set(urls) - {faulty_url}) for faulty_url in urls)
    )


def _meets_every_quorum(roster: Roster | None, urls: Collection[str]) -> bool:
    """Return whether the witnesses outside `urls` are no quorum. An empty mirror has nothing to withdraw."""
    if roster is None:
        return bool(urls)
    witnesses = zip(roster.witnesses, roster.list_witness_keys(), strict=True)
    return not roster.has_witness_quorum([key for witness, key in witnesses if witness.url not in urls])


def _select_proven(reply: KnownCheckpoints, position: LogPosition, anchor: TrustAnchor) -> LogPosition:
    return max([position, *_list_proven(reply, anchor)])


def _list_proven(reply: KnownCheckpoints, anchor: TrustAnchor) -> dict[LogPosition, Checkpoint]:
    """Return the checkpoints in `reply` that a replica majority signed."""
    rosters, checkpoints = verify_chain(reply.roster_notes).verify_anchor(anchor).rosters, {}
    for note in map(parse_note, reply.checkpoints):
        for roster in reversed(rosters):
            with contextlib.suppress(VerificationError):  # Another roster may have signed it.
                checkpoint = roster.verify_replica_signatures(note)
                checkpoints[LogPosition(roster.generation, checkpoint.size)] = checkpoint
                break
    return checkpoints
