"""Finds a shard that the site moved to, after a restore has lost that move (journal/lost-moves.md)."""

import asyncio
import contextlib
import logging
from collections.abc import AsyncIterator
from pathlib import Path
from typing import NamedTuple

from msgspec.structs import replace

from egressgate.api.proposals import READ_SERVICE_PROPOSAL, SiteProposalRequest
from egressgate.api.restores import READ_SITE_MOVES
from egressgate.api.witness import READ_KNOWN_CHECKPOINTS, LogQuery
from egressgate.errors import EgressGateError, UnavailableError
from egressgate.ledger.abandoned_branches import find_fork_epoch
from egressgate.ledger.chain import RosterChain, RosterNotes, verify_chain
from egressgate.ledger.roster import Enrolment, Mirror
from egressgate.ledger.service_proposal import verify_service_proposal
from egressgate.ledger.statement import parse_statement, select_signature
from egressgate.ledger.vendor_trust import list_vendor_keys
from egressgate.owner.archive import Archive
from egressgate.owner.config import AUDITOR_CONFIG_FILE_NAME
from egressgate.owner.recovery.lost_rotation import AuditorRouteConfig
from egressgate.transport.config import OutboundConfig, load_config
from egressgate.transport.group_client import GroupClient
from egressgate.transport.http_client import create_outbound_client
from egressgate.transport.interfaces import HttpClient
from egressgate.transport.rpc import call_endpoint
from egressgate.transport.timing import CALL_TIMEOUT_SECONDS

logger = logging.getLogger(__name__)


class _NamedMirror(NamedTuple):
    mirror: Mirror
    is_used: bool  # A roster names it. Otherwise it was only proposed, and a firewall may block it.


async def fetch_lost_chains(
    owner_config_file: Path,
    archive: Archive,
    gate_notes: RosterNotes,
    audited_notes: RosterNotes,
    *,
    skips_former_shard: bool,
    skips_model_log: bool,
    timeout_seconds: float,
) -> tuple[RosterNotes, ...]:
    """Return the site's chain on each shard that the gate would not read, but that another source names.

    The sources are the archive's other branches, the auditor's copy and the model log.
    Raise `UnavailableError` if a source that is not skipped cannot be read. `timeout_seconds` is the time
    that remains for the whole recovery.
    """
    archived_notes = archived.notes if (archived := archive.find_chain()) else ()
    branches = [audited_notes, *archive.list_lost_branches()]
    if find_fork_epoch(gate_notes, archived_notes) is None:
        gate_notes = max(gate_notes, archived_notes, key=len)
    else:
        branches.append(archived_notes[: archive.count_witnessed_links()])
    if not gate_notes:
        raise UnavailableError("the gate has not logged its first roster yet; repeat the command")
    chain = verify_chain(gate_notes).verify_anchor(archive.anchor)
    # A source whose failure is tolerated must leave most of the time for the refill.
    short_timeout_seconds = min(CALL_TIMEOUT_SECONDS, timeout_seconds / 6)
    model_log_timeout_seconds = short_timeout_seconds if skips_model_log else timeout_seconds / 2
    named_mirrors = [
        _NamedMirror(each, is_used=True)
        for notes in filter(None, branches)
        for each in verify_chain(notes).list_mirrors()
    ]
    async with contextlib.AsyncExitStack() as stack:
        http = None
        try:
            config = load_config(owner_config_file.parent / AUDITOR_CONFIG_FILE_NAME, AuditorRouteConfig)
            http = await stack.enter_async_context(create_outbound_client(config.outbound))
            client = GroupClient(http, config.model_log_urls)
            async for each in _iterate_vendor_mirrors(client, chain, model_log_timeout_seconds):
                named_mirrors.append(each)
        except EgressGateError as error:
            if not skips_model_log:
                raise UnavailableError(_describe_unread_model_log(error, has_route=bool(http))) from error
            logger.warning("the model log is skipped, so a lost move's spend can be omitted: %s", error)
        http = http or await stack.enter_async_context(create_outbound_client(OutboundConfig()))
        required_keys = {each.mirror.key for each in named_mirrors if each.is_used and not skips_former_shard}
        mirrors = {each.mirror.key: each.mirror for each in named_mirrors}
        keys = sorted(mirrors.keys() - {each.key for each in chain.list_mirrors()})
        lost_chains = await asyncio.gather(
            *(
                _fetch_shard_notes(http, chain, mirrors[key], key in required_keys, short_timeout_seconds)
                for key in keys
            )
        )
    return tuple(dict.fromkeys(filter(None, lost_chains)))


def _describe_unread_model_log(error: EgressGateError, *, has_route: bool) -> str:
    remedy = (
        "retry when it answers"
        if has_route
        else f"put {AUDITOR_CONFIG_FILE_NAME}, which has its address, and the outbound ca_file that it names "
        "beside the owner's configuration file"
    )
    return (
        f"the model log has not shown whether a restore lost a move to another shard; {remedy}, or pass "
        f"--skip-model-log. The budget and a lifetime cap can then omit the releases on that shard: {error}"
    )


async def _iterate_vendor_mirrors(
    client: GroupClient, chain: RosterChain, timeout_seconds: float
) -> AsyncIterator[_NamedMirror]:
    """Yield the shards of the site's rosters at the model log, of its moves, and of the vendor's proposal."""
    origin = chain.enrolment.origin
    reply = await client.call(READ_KNOWN_CHECKPOINTS, LogQuery(origin=origin), timeout_seconds)
    for mirror in verify_chain(reply.roster_notes or chain.notes).verify_anchor(chain.anchor).list_mirrors():
        yield _NamedMirror(mirror, is_used=True)
    for move_note in (
        await client.call(READ_SITE_MOVES, LogQuery(origin=origin), timeout_seconds)
    ).enrolments:
        try:
            enrolment = parse_statement(move_note, Enrolment).verify_signer(chain.enrolment.vendor_key)
        except EgressGateError as error:  # No roster of the site can have it.
            logger.warning("the model log lists an invalid move, which is ignored: %s", error)
            continue
        if enrolment.mirror and enrolment == replace(chain.enrolment, mirror=enrolment.mirror):
            yield _NamedMirror(enrolment.mirror, is_used=True)
    request = SiteProposalRequest(slot=chain.enrolment.slot or 0, origin=origin)
    note = (await client.call(READ_SERVICE_PROPOSAL, request, timeout_seconds)).proposal
    try:
        if note and (note := select_signature(note, list_vendor_keys(chain)[-1])):
            yield _NamedMirror(verify_service_proposal(note, chain).parse_mirror(), is_used=False)
    except EgressGateError as error:  # The owner cannot have accepted it.
        logger.warning("the model log holds an invalid service proposal, which is ignored: %s", error)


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
