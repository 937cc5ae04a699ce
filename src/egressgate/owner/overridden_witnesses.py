"""Sends an override to the witnesses that it replaced (journal/bugs/overridden_witnesses_block_refill.md).

A shard that has lost the override asks those witnesses for it. Any that still run would deny it for ever.
"""

import asyncio
import contextlib
import itertools
import random
from pathlib import Path

from egressgate.api.rosters import ChainRequest, add_rosters
from egressgate.api.witness import send_endorsed_links
from egressgate.errors import EgressGateError, InputError
from egressgate.ledger.chain import RosterNotes, verify_chain
from egressgate.ledger.roster import Witness
from egressgate.owner.archive import Archive
from egressgate.owner.config import AUDITOR_CONFIG_FILE_NAME
from egressgate.owner.recovery.lost_rotation import AuditorRouteConfig
from egressgate.tlog.keys import SigningKey
from egressgate.transport.config import load_config, load_signing_key
from egressgate.transport.http_client import create_outbound_client
from egressgate.transport.interfaces import HttpClient
from egressgate.transport.timing import CALL_TIMEOUT_SECONDS


async def send_site_overrides(owner_config_file: Path, archive: Archive) -> None:
    """Use the auditor's route to the witnesses, if its settings are beside the owner's."""
    with contextlib.suppress(InputError):
        if notes_by_witness := _map_overrides(archive):
            config = load_config(owner_config_file.parent / AUDITOR_CONFIG_FILE_NAME, AuditorRouteConfig)
            async with create_outbound_client(config.outbound) as http:
                await _send_links(http, notes_by_witness, owner_config_file.parent)


async def send_overrides(http: HttpClient, archive: Archive, directory: Path) -> None:
    await _send_links(http, _map_overrides(archive), directory)


def _map_overrides(archive: Archive) -> dict[Witness, RosterNotes]:
    """Return, for each witness, the links up to the last witnessed override that omitted it."""
    if (chain := archive.find_chain()) is None:
        return {}
    return {
        witness: chain.notes[: roster.epoch + 1]
        for previous, roster in itertools.pairwise(chain.rosters[: archive.count_witnessed_links()])
        if roster.last_witnessed is not None
        for witness in previous.witnesses
        if witness not in roster.witnesses and not witness.is_standard
    }


def _load_endorsing_keys(directory: Path, notes: RosterNotes) -> list[SigningKey]:
    """Return the replica keys and log keys of the links before the override that `directory` still has."""
    rosters = verify_chain(notes).rosters[:-1]
    public_keys = {key.public_key for roster in rosters for key in roster.internal_keys}
    keys = {
        key.verifier.public_key: key for key in map(load_signing_key, sorted(directory.glob("*/keys/*.key")))
    }
    return [key for public_key, key in keys.items() if public_key in public_keys]


async def _send_links(
    http: HttpClient, notes_by_witness: dict[Witness, RosterNotes], directory: Path
) -> None:
    """Ignore failures, because most of those witnesses are lost. `directory` is the administrator's."""

    async def send_chain(witness: Witness, notes: RosterNotes) -> None:
        async def send_page(page: ChainRequest) -> None:
            keys = _load_endorsing_keys(directory, notes)
            await send_endorsed_links(http, witness, page, keys, random.SystemRandom(), CALL_TIMEOUT_SECONDS)

        with contextlib.suppress(EgressGateError):
            await add_rosters(send_page, notes, len(notes) - 1)

    await asyncio.gather(*itertools.starmap(send_chain, notes_by_witness.items()))
