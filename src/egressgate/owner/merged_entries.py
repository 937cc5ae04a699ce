"""Reads how much of the site's log the model versions have used, which a restore may have lost."""

import asyncio
import logging
import random
from pathlib import Path
from typing import Any

from egressgate.api.model_log import READ_LINEAGE, READ_MODEL_HEAD, LineageRequest, ModelHeadRequest
from egressgate.api.rosters import ADD_ROSTER, call_with_chain
from egressgate.errors import EgressGateError, UnavailableError
from egressgate.ledger.chain import RosterChain, Trust, TrustAnchor, verify_chain
from egressgate.lineage.site_lineage import SiteLineage
from egressgate.owner.config import AUDITOR_CONFIG_FILE_NAME
from egressgate.owner.evidence import find_lost_checkpoint, read_checkpoint
from egressgate.owner.lost_rotation import AuditorRouteConfig
from egressgate.owner.session import LogSession
from egressgate.tlog.checkpoint import Checkpoint
from egressgate.tlog.keys import SigningKey, parse_verifier_key
from egressgate.tlog.note import Note, sign_text
from egressgate.transport.config import load_config, load_signing_key
from egressgate.transport.group_client import GroupClient
from egressgate.transport.http_client import create_outbound_client
from egressgate.transport.rpc import Endpoint
from egressgate.transport.signed import Credentials

logger = logging.getLogger(__name__)


class _LineageReaderConfig(AuditorRouteConfig, frozen=True, kw_only=True):
    """The keys of the auditor's configuration that a read of the site's usage records needs."""

    trust_file: Path
    key_file: Path


async def find_lost_merged_tree(
    owner_config_file: Path, session: LogSession, chain: RosterChain
) -> bytes | None:
    """Return a note of the tree that versions have used, if the gate's generation in `chain` lacks it.

    The tree is only the vendor's claim, so the auditor's key signs the note, and no key of the site's log.
    """
    timeout_seconds = max(0.0, session.deadline - asyncio.get_running_loop().time()) / 2
    try:
        config = load_config(owner_config_file.parent / AUDITOR_CONFIG_FILE_NAME, _LineageReaderConfig)
        anchor, key = load_config(config.trust_file, Trust).model_log, load_signing_key(config.key_file)
        async with create_outbound_client(config.outbound) as http:
            client = GroupClient(http, config.model_log_urls)
            lineage = await _fetch_lineage(client, anchor, chain, key, timeout_seconds)
    except UnavailableError:
        raise
    except EgressGateError as error:  # The auditor's key can be renewed only after the recovery.
        logger.warning("the model log has not shown whether a restore lost merged releases: %s", error)
        return None
    ranges = (lineage.cursor or ())[chain.roster.generation :]
    if not ranges or not ranges[0].end:
        return None
    text = Checkpoint(chain.roster.origin, ranges[0].end, bytes.fromhex(ranges[0].root)).encode()
    return await find_lost_checkpoint(session, chain, [Note(text, (sign_text(text, key),)).encode()])


def get_tree_digest(note: bytes) -> str:
    """Return the value of `--accept-branch` for a result of `find_lost_merged_tree`."""
    return read_checkpoint(note).root.hex()


def describe_merged_tree(note: bytes) -> str:
    return (
        f"a model version has used {read_checkpoint(note).size} entries, which are not those of this log. If "
        f"the gate was restored, keep the releaser stopped, and pass --accept-branch {get_tree_digest(note)} "
        "to start a successor log. Otherwise the vendor's claim is false: export an audit as evidence, and "
        "pass --skip-model-log"
    )


def describe_unread_usage(error: UnavailableError) -> str:
    return (
        "the model log has not shown whether a restore lost merged releases; retry when it answers, or pass "
        f"--skip-model-log. The gate can then noise those releases again: {error}"
    )


async def _fetch_lineage(
    client: GroupClient, anchor: TrustAnchor, chain: RosterChain, key: SigningKey, timeout_seconds: float
) -> SiteLineage:
    head_request = ModelHeadRequest(origin=anchor.origin, is_linearizable=True)
    head = await client.call(READ_MODEL_HEAD, head_request, timeout_seconds)
    log_key = parse_verifier_key(verify_chain(head.roster_notes).verify_anchor(anchor).roster.log_key)
    credentials = Credentials(key, anchor.origin, log_key, random.SystemRandom())
    signed_client = GroupClient(client.http, client.urls, credentials)

    async def call_model_log(endpoint: Endpoint[Any, Any], message: Any) -> Any:
        # The model log signs no reply to `ADD_ROSTER`.
        return await (client if endpoint is ADD_ROSTER else signed_client).call(
            endpoint, message, timeout_seconds
        )

    enrolment, size = chain.enrolment, read_checkpoint(head.checkpoint).size
    lineage = SiteLineage(model_log=anchor, site_origin=enrolment.origin, slot=enrolment.slot or 0)
    while lineage.size < size:
        request = LineageRequest(roster_notes=chain.notes, start=lineage.size, end=size)
        page = await call_with_chain(call_model_log, READ_LINEAGE, request, 0, stores_links=False)
        if not page.items:
            raise UnavailableError(f"the model log has not returned its entry {lineage.size}")
        for item in page.items:
            lineage.apply_item(item)
    lineage.verify_checkpoint(head.checkpoint)
    return lineage
