"""Fetches a rotation of the owner's key that every source of a recovery has lost."""

import logging
from pathlib import Path

import msgspec

from egressgate.api.witness import READ_KNOWN_CHECKPOINTS, LogQuery
from egressgate.errors import EgressGateError
from egressgate.ledger.chain import verify_chain
from egressgate.owner.archive import Archive
from egressgate.owner.config import AUDITOR_CONFIG_FILE_NAME
from egressgate.owner.signer import Signer
from egressgate.transport.config import OutboundConfig, load_config
from egressgate.transport.group_client import GroupClient
from egressgate.transport.http_client import create_outbound_client
from egressgate.transport.timing import CALL_TIMEOUT_SECONDS

logger = logging.getLogger(__name__)


class AuditorRouteConfig(msgspec.Struct, frozen=True, kw_only=True):
    """The keys of the auditor's configuration that a request to the model log needs."""

    model_log_urls: tuple[str, ...]
    outbound: OutboundConfig = OutboundConfig()


async def restore_owner_rotation(owner_config_file: Path, archive: Archive, signer: Signer) -> bool:
    """Extend `archive`, and return True, if the model log stores a later rotation to a key of `signer`.

    A rotation deletes the former key only once the model log has stored its roster.
    """
    if (chain := archive.find_chain()) is None:
        return False
    try:
        config = load_config(owner_config_file.parent / AUDITOR_CONFIG_FILE_NAME, AuditorRouteConfig)
        query = LogQuery(origin=chain.enrolment.origin)
        async with create_outbound_client(config.outbound) as http:
            client = GroupClient(http, config.model_log_urls)
            reply = await client.call(READ_KNOWN_CHECKPOINTS, query, CALL_TIMEOUT_SECONDS)
        longer_chain = chain.select_longer(verify_chain(reply.roster_notes or chain.notes))
    except EgressGateError as error:
        logger.warning("the model log has not shown whether the owner's key was rotated since: %s", error)
        return False
    owner_key = longer_chain.roster.owner_key  # The thief of a former key could name any other.
    if is_rotated := owner_key != chain.roster.owner_key and signer.find_key(owner_key) is not None:
        archive.extend_chain(longer_chain.notes)
    return is_rotated
