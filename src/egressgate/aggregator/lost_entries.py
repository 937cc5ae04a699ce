"""Finds the entries of an ended generation that a version used, and that the site's present shard lacks.

A gate never regains such entries, so after a move they stay on the shard that received them.
"""

import contextlib

from egressgate.aggregator.inventory import SiteLocations, fetch_chains
from egressgate.aggregator.mirror_heads import HeadReader, SiteRead
from egressgate.aggregator.session import Session
from egressgate.errors import NotFoundError, UnavailableError
from egressgate.ledger.roster import Enrolment
from egressgate.ledger.statement import parse_statement
from egressgate.transport.group_client import ShardClient


class LostEntriesError(NotFoundError):
    def __init__(self, message: str, read: SiteRead) -> None:
        super().__init__(message)
        self.read = read


async def check_lost_entries(session: Session, read: SiteRead) -> None:
    """Raise `LostEntriesError` if the mirror lacks entries of `read` and holds a later generation.

    A gate delivers what it has of each ended generation before it delivers the next one.
    """
    if read.missing_position is None:
        return
    generation, end = read.missing_position
    sizes = await _fetch_sizes(session, read.slot, read.enrolment)
    if generation < len(sizes) - 1 and sizes[generation] < end:
        raise LostEntriesError(
            f"{read.enrolment.site}: this version needs {end} entries of generation {generation}, but the "
            f"mirror has {sizes[generation]}, and the gate has delivered a successor log without the rest. "
            "The entries are probably lost, unless a backup of the shard holds them",
            read,
        )


async def select_former_shard(
    session: Session, locations: SiteLocations, error: LostEntriesError
) -> SiteLocations:
    """Return `locations` with a former shard that has every range of the failed read, or raise `error`."""
    read, origin, mirror = error.read, error.read.enrolment.origin, error.read.enrolment.mirror
    chains = await fetch_chains(session, mirror, [origin], session.shard_timeout_seconds) if mirror else {}
    notes = dict.fromkeys(roster.enrolment for chain in chains.values() for roster in reversed(chain.rosters))
    for enrolment in (parse_statement(note, Enrolment).body for note in notes):
        with contextlib.suppress(UnavailableError):  # The vendor may have removed that shard.
            sizes = dict(enumerate(await _fetch_sizes(session, read.slot, enrolment)))
            if all(end <= sizes.get(generation, 0) for generation, (end, _) in enumerate(read.heads or ())):
                return locations._replace(enrolments={**locations.enrolments, read.slot: enrolment})
    raise error


async def _fetch_sizes(session: Session, slot: int, enrolment: Enrolment) -> list[int]:
    """Return the size of each generation on the shard of `enrolment`, or none if that is unknown."""
    if enrolment.mirror is None:
        return []
    group, read = (
        ShardClient(session.http, session.get_shard_urls(enrolment.mirror)),
        SiteRead(slot, enrolment, []),
    )
    await HeadReader(group, None, session.shard_timeout_seconds).fetch_heads([read])
    return [size for size, _ in read.heads or ()] if read.error is None else []
