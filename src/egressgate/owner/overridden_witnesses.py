"""Sends an override to the witnesses that it replaced (journal/bugs/overridden_witnesses_block_refill.md).

A shard that has lost the override asks those witnesses for it. Any that still run would deny it for ever.
"""

import asyncio
import contextlib
import itertools
from pathlib import Path

from egressgate.api.rosters import ADD_ROSTER, ChainRequest, add_rosters
from egressgate.errors import EgressGateError, InputError
from egressgate.ledger.chain import RosterNotes
from egressgate.owner.archive import Archive
from egressgate.owner.config import AUDITOR_CONFIG_FILE_NAME
from egressgate.owner.lost_rotation import AuditorRouteConfig
from egressgate.transport.config import load_config
from egressgate.transport.http_client import create_outbound_client
from egressgate.transport.interfaces import HttpClient
from egressgate.transport.rpc import call_endpoint
from egressgate.transport.timing import CALL_TIMEOUT_SECONDS


async def send_site_overrides(owner_config_file: Path, archive: Archive) -> None:
    """Use the auditor's route to the witnesses, if its settings are beside the owner's."""
    with contextlib.suppress(InputError):
        if notes_by_url := _map_overrides(archive):
            config = load_config(owner_config_file.parent / AUDITOR_CONFIG_FILE_NAME, AuditorRouteConfig)
            async with create_outbound_client(config.outbound) as http:
                await _send_links(http, notes_by_url)


async def send_overrides(http: HttpClient, archive: Archive) -> None:
    await _send_links(http, _map_overrides(archive))


def _map_overrides(archive: Archive) -> dict[str, RosterNotes]:
    """Return, by a witness's URL, the links up to the last witnessed override that omitted it."""
    if (chain := archive.find_chain()) is None:
        return {}
    return {
        witness.url: chain.notes[: roster.epoch + 1]
        for previous, roster in itertools.pairwise(chain.rosters[: archive.count_witnessed_links()])
        if roster.last_witnessed is not None
        for witness in previous.witnesses
        if witness not in roster.witnesses and not witness.is_standard
    }


async def _send_links(http: HttpClient, notes_by_url: dict[str, RosterNotes]) -> None:
    """Ignore failures, because most of those witnesses are lost."""

    async def send_chain(url: str, notes: RosterNotes) -> None:
        async def send_page(page: ChainRequest) -> None:
            await call_endpoint(http, url, ADD_ROSTER, page, CALL_TIMEOUT_SECONDS)

        with contextlib.suppress(EgressGateError):
            await add_rosters(send_page, notes, len(notes) - 1)

    await asyncio.gather(*itertools.starmap(send_chain, notes_by_url.items()))
