"""How a request names its log's roster chain, and how a server that lacks links of it gets them.

A request names one link by its epoch and digest, and carries only the links after it. A server stores
links only from `ADD_ROSTER` or from a log's entries. `authorization/link_confirmation.py` limits their
authority.
"""

import functools
from collections.abc import Awaitable, Callable
from typing import Annotated, TypeVar

import msgspec
from msgspec.structs import replace

from egressgate.api.log import MAX_ROSTER_CHAIN_BYTES, Empty, Message
from egressgate.errors import ConflictError, FormatError, UnavailableError, UnknownRosterError
from egressgate.ledger.canonical import Count, Digest
from egressgate.ledger.chain import MAX_FORMAT_2_LINK_COUNT, RosterChain, RosterNotes, verify_chain
from egressgate.transport.rpc import Endpoint, Reply

MAX_SUFFIX_LINK_COUNT = 32  # In one request. With four witnesses, they have about 80 kB.
CONFIRMATION_ADVICE = (
    "if that lasts, the vendor must pass the owner's rosters.json to `egressgate vendor confirm-rosters`"
)
_MAX_ATTEMPT_COUNT = 6  # Each replica of a group may lack other links.


class RosterLink(Message, frozen=True, kw_only=True):
    origin: str  # `Enrolment.origin`.
    epoch: Count
    sha256: Digest  # Of the link's signed text.


class ChainRequest(Message, frozen=True, kw_only=True, omit_defaults=True):
    # The links after `roster_base`, or the whole chain without one.
    roster_notes: Annotated[RosterNotes, msgspec.Meta(max_length=MAX_FORMAT_2_LINK_COUNT)]
    roster_base: RosterLink | None = None

    @property
    def epoch(self) -> int:
        """Of the request's newest link."""
        return (self.roster_base.epoch if self.roster_base else -1) + len(self.roster_notes)

    def expand_notes(self, find_chain: Callable[[str], RosterChain | None]) -> RosterNotes:
        """Return the whole unverified chain. `find_chain` returns the server's own chain for an origin."""
        if (base := self.roster_base) is None:
            if not self.roster_notes:
                raise FormatError("roster_notes is empty, and roster_base is absent")
            return self.roster_notes
        chain = find_chain(base.origin)
        if chain is None or base.epoch >= len(chain.notes):
            raise UnknownRosterError(len(chain.notes) if chain else 0)
        if chain.get_link_digest(base.epoch) != base.sha256:  # The earlier links show where the chains fork.
            raise UnknownRosterError(max(0, base.epoch - MAX_SUFFIX_LINK_COUNT // 2))
        return chain.notes[: base.epoch + 1] + self.roster_notes


SiteRequest = TypeVar("SiteRequest", bound=ChainRequest)

# On witnesses, shards and the model log. A witness stores only endorsed links, and the others only confirmed
# ones. A shard needs any key's signature, and signs its durable reply. It only keeps in memory the pages
# that precede a site's move to it.
ADD_ROSTER = Endpoint("/v1/add-roster", ChainRequest, Empty, MAX_ROSTER_CHAIN_BYTES)
# On shards and the model log; role operator. The replica enforces these witnessed links of the model log.
ADD_VENDOR_ROSTER = Endpoint("/v1/add-vendor-roster", ChainRequest, Empty, MAX_ROSTER_CHAIN_BYTES)
# On a shard that the vendor is about to propose to a site; role operator. It stores that site's first link.
ADD_FIRST_LINK = Endpoint("/v1/add-first-link", ChainRequest, Empty, MAX_ROSTER_CHAIN_BYTES)
# On a shard; role operator. It stores a site's links that none of its keys and witnesses can confirm.
CONFIRM_ROSTERS = Endpoint("/v1/confirm-rosters", ChainRequest, Empty, MAX_ROSTER_CHAIN_BYTES)


def shorten_chain(request: SiteRequest, first_epoch: int) -> SiteRequest:
    """Return `request`, which has a whole chain, with only the links from `first_epoch`."""
    if first_epoch == 0:
        return request
    chain, epoch = verify_chain(request.roster_notes), first_epoch - 1
    base = RosterLink(origin=chain.enrolment.origin, epoch=epoch, sha256=chain.get_link_digest(epoch))
    return replace(request, roster_notes=chain.notes[first_epoch:], roster_base=base)


def select_first_epoch(notes: RosterNotes, final_link_count: int) -> int:
    """Return the first link that a request carries. A link with a whole suffix after it is final too."""
    return max(min(final_link_count, len(notes)), len(notes) - MAX_SUFFIX_LINK_COUNT)


async def add_rosters(
    send_page: Callable[[ChainRequest], Awaitable[object]], notes: RosterNotes, first_epoch: int
) -> None:
    """Make a server store `notes`, in pages from `first_epoch` or from the end of its own chain."""
    for _ in range(_MAX_ATTEMPT_COUNT):
        try:
            for start in range(min(first_epoch, len(notes) - 1), len(notes), MAX_SUFFIX_LINK_COUNT):
                page = ChainRequest(roster_notes=notes[: start + MAX_SUFFIX_LINK_COUNT])
                await send_page(shorten_chain(page, start))
            return
        except UnknownRosterError as error:
            first_epoch = error.link_count
    raise UnavailableError(f"the server did not store roster epoch {first_epoch}")


async def call_with_chain(
    call: Callable[..., Awaitable[Reply]],
    endpoint: Endpoint[SiteRequest, Reply],
    request: SiteRequest,
    final_link_count: int,
    *,
    stores_links: bool,
) -> Reply:
    """Run `call(endpoint, request)` without the first `final_link_count` links, which are witnessed.

    With `stores_links`, a server that lacks some of them first stores them. Otherwise the request is repeated
    with as many of them as fit, so that a read needs no write.
    """
    notes = request.roster_notes
    first_epoch = select_first_epoch(notes, final_link_count)
    for _ in range(_MAX_ATTEMPT_COUNT):
        try:
            return await call(endpoint, shorten_chain(request, first_epoch))
        except UnknownRosterError as error:
            link_count = min(error.link_count, first_epoch)
        if not stores_links:
            first_epoch = select_first_epoch(notes, link_count)
        if link_count < first_epoch:
            try:
                await add_rosters(functools.partial(call, ADD_ROSTER), notes[:first_epoch], link_count)
            except ConflictError:  # The shard accepts these links only with the log's entries.
                first_epoch, stores_links = select_first_epoch(notes, link_count), False
    raise UnavailableError(f"{endpoint.path} failed: the server lacks roster epoch {first_epoch - 1}")
