"""Authorises a site's signed request before its body is decoded, and holds the site to its share."""

import functools
from collections.abc import Awaitable, Callable, Hashable, Iterable
from typing import Any

import msgspec
from msgspec.structs import replace

from egressgate.api.log import MAX_ROSTER_CHAIN_BYTES, SERVER_TIME_HEADER
from egressgate.api.rosters import ChainRequest
from egressgate.api.shard import STAGE_MODEL_CHUNKS
from egressgate.errors import AuthorizationError, InputError, VerificationError
from egressgate.ledger.chain import RosterChain, RosterNotes, verify_chain
from egressgate.ledger.roster import Enrolment
from egressgate.ledger.unverified import parse_unverified_enrolment
from egressgate.node.environment import Environment
from egressgate.tlog.keys import VerifierKey
from egressgate.transport.content_coding import (
    ACCEPT_ENCODING_HEADER,
    CONTENT_ENCODING_HEADER,
    DEFLATE_CODING,
    UnsupportedCodingError,
    inflate_body,
)
from egressgate.transport.error_body import OverloadedError
from egressgate.transport.fair_share import CHUNK_BYTES_PER_SECOND, SMALL_BODY_BYTES, FairShare
from egressgate.transport.interfaces import Request, Response
from egressgate.transport.router import Handler, has_json_body
from egressgate.transport.rpc import Endpoint, check_request_size, decode_body, is_chunk_path
from egressgate.transport.signed import LARGE_BODY_BYTES

MAX_KNOWN_SIGNER_COUNT = 2**17
VERSION_BYTES_PER_SECOND = 2**30  # The model log is the vendor's own, and a merge waits for its files.
_UNAUTHORIZED_CLIENT = "unauthorized"
_ABSENT_FIELD = msgspec.Raw()


class SiteAdmission:
    """The `admission` of `Router.add_signed`, for endpoints whose message is a `ChainRequest`.

    `require_service` raises unless this node answers now. `authorize_signer` returns the site of a chain,
    or raises unless the signer is one of its keys. The handler must make that check too. `find_chain` returns
    this node's own chain for an origin.
    """

    def __init__(
        self,
        vendor_key: str,
        require_service: Callable[[], Awaitable[None]],
        authorize_signer: Callable[[RosterNotes, VerifierKey], Hashable],
        find_chain: Callable[[str], RosterChain | None],
        environment: Environment,
    ) -> None:
        self.run_in_worker = environment.run_in_worker
        self._vendor_key = vendor_key
        self._get_revocations = environment.get_revocations
        self._get_time_seconds = environment.get_time_seconds
        self._require_service = require_service
        self._authorize_signer = authorize_signer
        self._find_chain = find_chain
        self._share = FairShare(environment.get_cpu_seconds)
        self._chunk_share = FairShare(environment.get_cpu_seconds, CHUNK_BYTES_PER_SECOND)
        self._version_share = FairShare(bytes_per_second=VERSION_BYTES_PER_SECOND)
        self._sites: dict[VerifierKey, Hashable] = {}  # By each signer whose last request was authorised.

    def add_signers(self, signers: Iterable[VerifierKey], site: Hashable) -> None:
        """Treat each of `signers` as one whose last request was authorised."""
        for signer in signers:
            self._sites[signer] = site
            if len(self._sites) > MAX_KNOWN_SIGNER_COUNT:
                del self._sites[next(iter(self._sites))]

    def is_enrolled(self, enrolment: Enrolment) -> bool:
        return self._get_revocations().is_enrolled(enrolment, self._vendor_key)

    def verify_site_chain(self, roster_notes: RosterNotes) -> RosterChain:
        """Verify a chain from any sender. Its first link names the site that pays for the other links."""
        # Anyone can sign a long chain under another vendor's key.
        if roster_notes and not self.is_enrolled(claim := parse_unverified_enrolment(roster_notes[0])):
            raise AuthorizationError(f"the vendor of this service did not enrol {claim.site}")
        if (roster_notes,) in verify_chain.results:
            return verify_chain(roster_notes)
        client = (verify_chain(roster_notes[:1]).enrolment.origin, "roster chain")
        self._share.refuse_debtor(client)
        with self._share.charge_cpu_time(client):
            return verify_chain(roster_notes)

    async def serve_request(
        self, endpoint: Endpoint[Any, Any], request: Request, signer: VerifierKey, handler: Handler
    ) -> Response:
        """A site has one share for each endpoint, so that its auditor's reads never delay its deliveries."""
        size_bytes, is_known = len(request.body), signer in self._sites
        if not is_known:
            # The rosters that would authorise the signer are inside the body.
            if CONTENT_ENCODING_HEADER in request.headers:
                raise UnsupportedCodingError(
                    "only a signer whose last request was authorised may use a coding"
                )
            request = await self._admit_request(endpoint, request, signer)
        client = (self._sites[signer], endpoint.path)
        share = self._select_share(*client)

        async def decode_and_handle() -> Response:
            admitted = request
            if CONTENT_ENCODING_HEADER in request.headers:
                admitted = replace(request, body=inflate_body(request))
                share.charge_client(client, len(admitted.body))
            # A known signer has paid for the decoding of a small body, so the handler's own check suffices.
            if is_known and len(admitted.body) > SMALL_BODY_BYTES:
                admitted = await self._admit_request(endpoint, admitted, signer)
            return await handler(admitted)

        try:
            response = await share.run_in_turn(client, size_bytes, decode_and_handle)
        except (InputError, VerificationError):
            self._sites.pop(signer, None)  # A revoked key must not use its former site's share.
            raise
        share.charge_client(client, len(response.body))
        return self.add_reply_headers(endpoint, response)

    def charge_chunks(self, endpoint: Endpoint[Any, Any], signer: VerifierKey, size_bytes: int) -> None:
        """Charge the site of `signer` for a reply that another process sends."""
        self._chunk_share.charge_client((self._sites.get(signer), endpoint.path), size_bytes)

    def _select_share(self, site: Hashable, path: str) -> FairShare:
        chain = self._find_chain(str(site)) if path == STAGE_MODEL_CHUNKS.path else None
        if chain is not None and chain.enrolment.is_model_log:
            return self._version_share
        return self._chunk_share if is_chunk_path(path) else self._share

    def add_reply_headers(self, endpoint: Endpoint[Any, Any], response: Response) -> Response:
        headers = {**response.headers, ACCEPT_ENCODING_HEADER: DEFLATE_CODING}
        if is_chunk_path(endpoint.path):
            headers[SERVER_TIME_HEADER] = str(int(self._get_time_seconds()))
        return replace(response, headers=headers)

    async def _admit_request(
        self, endpoint: Endpoint[Any, Any], request: Request, signer: VerifierKey
    ) -> Request:
        """Make `signer` a known one, or raise."""
        await self._require_service()
        size_bytes, is_known = len(request.body), signer in self._sites
        is_large = size_bytes > LARGE_BODY_BYTES
        if is_large and not is_known and (debt_seconds := self._share.get_debt_seconds(_UNAUTHORIZED_CLIENT)):
            raise OverloadedError("unknown signers have exceeded their share of large requests", debt_seconds)
        try:
            site, request = self._authorize_request(endpoint, request, signer)
        except Exception:
            self._sites.pop(signer, None)
            if is_large:  # Keys are free to create, so all that fail share one account.
                self._share.charge_client(_UNAUTHORIZED_CLIENT, size_bytes)
            raise
        self.add_signers([signer], site)
        return request

    def _authorize_request(
        self, endpoint: Endpoint[Any, Any], request: Request, signer: VerifierKey
    ) -> tuple[Hashable, Request]:
        """Return the site, and the request with each field once: a repeated one would evade its bound."""
        is_json = has_json_body(request)
        encode = msgspec.json.encode if is_json else msgspec.msgpack.encode
        message_type: type = endpoint.request_type
        fields = decode_body(request.body, _define_raw_struct(message_type), is_json=is_json)
        check_request_size(len(fields.roster_notes) + len(fields.roster_base), MAX_ROSTER_CHAIN_BYTES)
        claim = encode({"roster_notes": fields.roster_notes or (), "roster_base": fields.roster_base or None})
        roster_notes = decode_body(claim, ChainRequest, is_json=is_json).expand_notes(self._find_chain)
        if signer not in self._sites:
            self.verify_site_chain(roster_notes)
        return self._authorize_signer(roster_notes, signer), replace(request, body=encode(fields))


@functools.cache
def _define_raw_struct(message_type: type[msgspec.Struct]) -> Any:
    """Return a struct with the fields of `message_type`, whose values stay slices of the body."""
    fields = [(name, msgspec.Raw, _ABSENT_FIELD) for name in message_type.__struct_encode_fields__]
    return msgspec.defstruct(message_type.__name__, fields, forbid_unknown_fields=True, omit_defaults=True)
