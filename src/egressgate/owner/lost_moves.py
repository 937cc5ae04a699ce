"""Finds a shard that the site moved to, after a restore has lost that move (journal/lost-moves.md)."""

import asyncio
import contextlib
import logging
from collections.abc import Sequence
from pathlib import Path
from typing import NamedTuple

from egressgate.api.proposals import READ_SERVICE_PROPOSAL, SiteProposalRequest
from egressgate.api.witness import READ_KNOWN_CHECKPOINTS, LogQuery
from egressgate.errors import EgressGateError, InputError, UnavailableError
from egressgate.ledger.abandoned_branches import find_fork_epoch
from egressgate.ledger.chain import RosterChain, RosterNotes, verify_chain
from egressgate.ledger.roster import Mirror
from egressgate.ledger.service_proposal import verify_service_proposal
from egressgate.ledger.statement import select_signature
from egressgate.ledger.vendor_trust import list_vendor_keys
from egressgate.owner.archive import Archive
from egressgate.owner.config import AUDITOR_CONFIG_FILE_NAME
from egressgate.owner.lost_rotation import AuditorRouteConfig
from egressgate.transport.config import OutboundConfig, load_config
from egressgate.transport.group_client import GroupClient
from egressgate.transport.http_client import create_outbound_client
from egressgate.transport.interfaces import HttpClient
from egressgate.transport.rpc import call_endpoint

_UNCHECKED_WARNING = (
    "the vendor has not shown whether a restore lost a move to another shard; if the witnesses and the "
    "shard were restored too, repeat `egressgate gate recover` before any release: %s"
)

logger = logging.getLogger(__name__)


class LostMoves(NamedTuple):
    chains: tuple[RosterNotes, ...] = ()
    model_log_error: UnavailableError | None = None  # If it is set, `chains` may be incomplete.


class _VendorMirrors(NamedTuple):
    used: Sequence[Mirror] = ()
    proposed: Sequence[Mirror] = ()
    outage_error: UnavailableError | None = None


async def fetch_lost_chains(
    owner_config_file: Path,
    archive: Archive,
    gate_notes: RosterNotes,
    audited_notes: RosterNotes,
    *,
    skips_former_shard: bool,
    timeout_seconds: float,
) -> LostMoves:
    """Return the site's chain on each shard that the gate would not read, but that another source names.

    The sources are the archive's other branches, the auditor's copy, and the model log's chain and proposal.
    `timeout_seconds` applies to each request.
    """
    archived_notes = archived.notes if (archived := archive.find_chain()) else ()
    branches = [audited_notes, *archive.list_lost_branches()]
    if find_fork_epoch(gate_notes, archived_notes) is None:
        gate_notes = max(gate_notes, archived_notes, key=len)
    else:
        branches.append(archived_notes[: archive.count_witnessed_links()])
    if not gate_notes:
        return LostMoves()
    chain = verify_chain(gate_notes).verify_anchor(archive.anchor)
    async with contextlib.AsyncExitStack() as stack:
        try:
            config = load_config(owner_config_file.parent / AUDITOR_CONFIG_FILE_NAME, AuditorRouteConfig)
            http = await stack.enter_async_context(create_outbound_client(config.outbound))
        except InputError as error:  # This machine lacks the auditor's settings. `branches` still count.
            logger.warning(_UNCHECKED_WARNING, error)
            http = await stack.enter_async_context(create_outbound_client(OutboundConfig()))
            vendor_mirrors = _VendorMirrors()
        else:
            vendor_mirrors = await _fetch_vendor_mirrors(http, config.model_log_urls, chain, timeout_seconds)
        used_mirrors = [
            *vendor_mirrors.used,
            *(each for notes in branches if notes for each in verify_chain(notes).list_mirrors()),
        ]
        # A firewall may block a shard that was only proposed.
        required_keys = set() if skips_former_shard else {each.key for each in used_mirrors}
        mirrors = {each.key: each for each in (*used_mirrors, *vendor_mirrors.proposed)}
        keys = sorted(mirrors.keys() - {each.key for each in chain.list_mirrors()})
        lost_chains = await asyncio.gather(
            *(
                _fetch_shard_notes(http, chain, mirrors[key], key in required_keys, timeout_seconds)
                for key in keys
            )
        )
    return LostMoves(tuple(dict.fromkeys(filter(None, lost_chains))), vendor_mirrors.outage_error)


async def _fetch_vendor_mirrors(
    http: HttpClient, model_log_urls: Sequence[str], chain: RosterChain, timeout_seconds: float
) -> _VendorMirrors:
    """Return the shards of the site's rosters at the model log, and that of the vendor's proposal."""
    client, origin = GroupClient(http, model_log_urls), chain.enrolment.origin
    used_mirrors: list[Mirror] = []
    try:
        reply = await client.call(READ_KNOWN_CHECKPOINTS, LogQuery(origin=origin), timeout_seconds)
        used_mirrors += (
            verify_chain(reply.roster_notes or chain.notes).verify_anchor(chain.anchor).list_mirrors()
        )
        request = SiteProposalRequest(slot=chain.enrolment.slot or 0, origin=origin)
        note = (await client.call(READ_SERVICE_PROPOSAL, request, timeout_seconds)).proposal
        if note and (note := select_signature(note, list_vendor_keys(chain)[-1])):
            return _VendorMirrors(used_mirrors, [verify_service_proposal(note, chain).parse_mirror()])
    except EgressGateError as error:
        logger.warning(_UNCHECKED_WARNING, error)
        if isinstance(error, UnavailableError):
            return _VendorMirrors(used_mirrors, outage_error=error)
    return _VendorMirrors(used_mirrors)


async def _fetch_shard_notes(
    http: HttpClient, chain: RosterChain, mirror: Mirror, is_required: bool, timeout_seconds: float
) -> RosterNotes:
    """Return the longest chain of the site at `mirror`. With `is_required`, a majority must answer."""
    query, errors = LogQuery(origin=chain.enrolment.origin), list[str]()

    async def fetch_replica_notes(url: str) -> RosterNotes:
        try:
            reply = await call_endpoint(http, url, READ_KNOWN_CHECKPOINTS, query, timeout_seconds)
            return reply.roster_notes and verify_chain(reply.roster_notes).verify_anchor(chain.anchor).notes
        except EgressGateError as error:
            errors.append(f"{url}: {error}")
            return ()

    notes = max(await asyncio.gather(*map(fetch_replica_notes, mirror.urls)), key=len)
    if is_required and 2 * len(errors) >= len(mirror.urls):
        raise UnavailableError(
            f"the gate has lost a move to {mirror.shard}, which may hold lost entries; retry when it "
            "answers, or pass --skip-former-shard if the vendor has removed it. The budget and a lifetime "
            f"cap then omit the releases that only it holds: {'; '.join(errors)}"
        )
    return notes
