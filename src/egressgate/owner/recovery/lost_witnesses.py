"""Reads the witnesses that an override replaces. A rebooted one refuses the gate until its peers reply."""

import asyncio
import contextlib
from collections import defaultdict
from pathlib import Path

from egressgate.api.gate import GET_POLICY
from egressgate.api.log import Empty
from egressgate.api.witness import READ_KNOWN_CHECKPOINTS, LogQuery
from egressgate.errors import EgressGateError
from egressgate.ledger.abandoned_branches import intersects_every_quorum
from egressgate.ledger.chain import verify_chain
from egressgate.ledger.roster import Witness
from egressgate.owner.config import AUDITOR_CONFIG_FILE_NAME
from egressgate.owner.recovery.lost_rotation import AuditorRouteConfig
from egressgate.owner.session import LogSession
from egressgate.tlog.checkpoint import Checkpoint
from egressgate.tlog.keys import VerifierKey, parse_verifier_key
from egressgate.tlog.note import parse_note, verify_signatures
from egressgate.transport.config import OutboundConfig, load_config
from egressgate.transport.http_client import create_outbound_client
from egressgate.transport.rpc import call_endpoint
from egressgate.transport.timing import CALL_TIMEOUT_SECONDS


async def fetch_witness_checkpoints(session: LogSession, owner_config_file: Path) -> tuple[bytes, ...]:
    """Return what a mandatory witness holds, and what any other holds beyond the gate and the quorum."""
    ledger = (await session.call_endpoint(GET_POLICY, Empty())).ledger
    chain, notes = session.archive.find_chain() or ledger.chain, list[tuple[Checkpoint, bytes]]()
    roster = chain.roster
    holder_keys = defaultdict[Checkpoint, set[VerifierKey]](set)
    own_size = ledger.size if ledger.chain.roster.origin == roster.origin else 0
    route_file = owner_config_file.parent / AUDITOR_CONFIG_FILE_NAME
    outbound = (
        load_config(route_file, AuditorRouteConfig).outbound if route_file.exists() else OutboundConfig()
    )
    # Most of these witnesses are gone, so they get a small share of the command's time.
    timeout_seconds = min(CALL_TIMEOUT_SECONDS, (session.deadline - asyncio.get_running_loop().time()) / 6)

    async def read_witness(witness: Witness) -> None:
        with contextlib.suppress(EgressGateError):
            query = LogQuery(origin=roster.origin)
            reply = await call_endpoint(http, witness.url, READ_KNOWN_CHECKPOINTS, query, timeout_seconds)
            # The archive can lack the roster whose replica keys signed the checkpoint.
            extends_chain = reply.roster_notes[: len(chain.notes)] == chain.notes
            known_chain = verify_chain(reply.roster_notes) if extends_chain else chain
            signing_roster = known_chain.get_last_roster(roster.generation)
            for note in reply.checkpoints:
                checkpoint = signing_roster.verify_replica_signatures(parsed_note := parse_note(note))
                # A smaller tree of one optional witness may be a branch that a quorum has abandoned.
                if checkpoint.size > own_size or witness.is_mandatory:
                    notes.append((checkpoint, note))
                    holder_keys[checkpoint].add(parse_verifier_key(witness.key))
                    holder_keys[checkpoint].update(verify_signatures(parsed_note, roster.list_witness_keys()))

    async with create_outbound_client(outbound) as http:
        await asyncio.gather(*(read_witness(each) for each in roster.witnesses if not each.is_standard))
    # The gate has yet to refill, so `own_size` does not show every abandoned branch. A quorum's tree does.
    final_size = max(
        (each.size for each, keys in holder_keys.items() if roster.has_witness_quorum(keys)), default=0
    )
    return tuple(
        note
        for checkpoint, note in notes
        if checkpoint.size > final_size
        or roster.has_witness_quorum(keys := holder_keys[checkpoint])
        or intersects_every_quorum(roster, keys)
    )
