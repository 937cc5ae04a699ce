"""Reads which entries of the site's log model versions have used, and which withdrawals are registered."""

import secrets
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from msgspec.structs import replace

from egressgate.api.merge_state import READ_SITE_WITHDRAWALS
from egressgate.api.model_log import READ_LINEAGE, READ_MODEL_HEAD, LineageRequest, ModelHeadRequest
from egressgate.api.recovery_facts import SIGN_MODEL_LOG_READ, ModelLogRead
from egressgate.api.rosters import ADD_ROSTER, ChainRequest, call_with_chain
from egressgate.errors import NotFoundError, UnavailableError
from egressgate.ledger.chain import RosterChain, Trust, verify_chain
from egressgate.ledger.roster import TreeHead
from egressgate.lineage.site_lineage import SiteLineage
from egressgate.owner.config import AUDITOR_CONFIG_FILE_NAME
from egressgate.owner.recovery.evidence import ModelLogClaims, read_checkpoint
from egressgate.owner.recovery.lost_rotation import AuditorRouteConfig
from egressgate.owner.session import LogSession
from egressgate.tlog.keys import VerifierKey, parse_verifier_key
from egressgate.transport.config import load_config, load_signing_key
from egressgate.transport.group_client import GroupClient
from egressgate.transport.http_client import create_outbound_client
from egressgate.transport.interfaces import HttpClient, Request, Response
from egressgate.transport.rpc import Endpoint
from egressgate.transport.signed import (
    NONCE_SIZE_BYTES,
    Credentials,
    sign_request,
    verify_relayed_reply,
)


class _LineageReaderConfig(AuditorRouteConfig, frozen=True, kw_only=True):
    """The keys of the auditor's configuration that a read of the site's usage records needs."""

    trust_file: Path
    key_file: Path


@dataclass(frozen=True, slots=True)
class _GateSignedClient:
    """An `HttpClient` whose requests the gate signs. The gate itself may have no route to the model log."""

    http: HttpClient
    session: LogSession
    chain: RosterChain
    audience: str
    reply_key: VerifierKey
    auditor_key_file: Path

    async def send_request(self, base_url: str, request: Request, timeout_seconds: float) -> Response:
        read = ModelLogRead(
            roster_notes=self.chain.notes,
            audience=self.audience,
            path=request.path,
            headers=dict(request.headers),
            body=request.body,
            nonce=secrets.token_bytes(NONCE_SIZE_BYTES),
        )
        try:
            reply = await self.session.call_endpoint(SIGN_MODEL_LOG_READ, read)
            request = replace(request, headers=reply.headers)
        except NotFoundError:  # The leader runs 0.6.0.
            key = load_signing_key(self.auditor_key_file)
            credentials = Credentials(key, self.audience, self.reply_key, secrets.SystemRandom())
            request = sign_request(request, credentials)[0]
        response = await self.http.send_request(base_url, request, timeout_seconds)
        verify_relayed_reply(request, response, self.reply_key, self.audience)
        return response


async def fetch_model_log_claims(
    owner_config_file: Path, session: LogSession, chain: RosterChain, timeout_seconds: float
) -> ModelLogClaims:
    config = load_config(owner_config_file.parent / AUDITOR_CONFIG_FILE_NAME, _LineageReaderConfig)
    anchor, enrolment = load_config(config.trust_file, Trust).model_log, chain.enrolment
    async with create_outbound_client(config.outbound) as http:
        client = GroupClient(http, config.model_log_urls)
        head_request = ModelHeadRequest(origin=anchor.origin, is_linearizable=True)
        head = await client.call(READ_MODEL_HEAD, head_request, timeout_seconds)
        log_key = parse_verifier_key(verify_chain(head.roster_notes).verify_anchor(anchor).roster.log_key)
        signed_http = _GateSignedClient(http, session, chain, anchor.origin, log_key, config.key_file)
        signed_client = GroupClient(signed_http, config.model_log_urls)

        async def call_model_log(endpoint: Endpoint[Any, Any], message: Any) -> Any:
            group = client if endpoint is ADD_ROSTER else signed_client  # No reply to it is signed.
            return await group.call(endpoint, message, timeout_seconds)

        lineage = SiteLineage(model_log=anchor, site_origin=enrolment.origin, slot=enrolment.slot or 0)
        heads: dict[int, dict[TreeHead, None]] = {}
        while lineage.size < (size := read_checkpoint(head.checkpoint).size):
            request = LineageRequest(roster_notes=chain.notes, start=lineage.size, end=size)
            page = await call_with_chain(call_model_log, READ_LINEAGE, request, 0, stores_links=False)
            if not page.items:
                raise UnavailableError(f"the model log has not returned its entry {lineage.size}")
            for item in page.items:
                lineage.apply_item(item)
                for generation, span in enumerate(lineage.cursor or ()):
                    if span.end:
                        heads.setdefault(generation, {})[TreeHead(span.end, span.root)] = None
        lineage.verify_checkpoint(head.checkpoint)
        withdrawals = await call_with_chain(
            call_model_log,
            READ_SITE_WITHDRAWALS,
            ChainRequest(roster_notes=chain.notes),
            0,
            stores_links=False,
        )
    return ModelLogClaims(
        {generation: list(used_heads) for generation, used_heads in heads.items()},
        tuple(withdrawals.selections),
    )
