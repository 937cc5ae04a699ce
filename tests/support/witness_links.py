"""Gives a roster chain to a test's witness, as a gate does."""

import random
from urllib.parse import urlsplit

from egressgate.api.witness import AddRoster, send_endorsed_links
from egressgate.ledger.chain import RosterNotes
from egressgate.ledger.roster import Roster, Witness
from egressgate.ledger.statement import parse_statement
from egressgate.tlog.keys import KeyType
from egressgate.transport.interfaces import HttpClient
from tests.support.site_log import derive_key


async def send_endorsed_chain(http: HttpClient, url: str, notes: RosterNotes) -> None:
    """The witness at `url` has the derived key of its host name, and each replica that of its key's name."""
    witness_key = derive_key(urlsplit(url).netloc.removesuffix(".example"), KeyType.COSIGNATURE)
    names = dict.fromkeys(
        roster.list_replica_keys()[0].name
        for roster in (parse_statement(note, Roster).body for note in notes)
    )
    keys = [derive_key(name, KeyType.COSIGNATURE) for name in names]
    witness = Witness(witness_key.verifier.encode(), url, "test")
    await send_endorsed_links(http, witness, AddRoster(roster_notes=notes), keys, random.Random(0), 30)
