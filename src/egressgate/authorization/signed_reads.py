"""The state process's side of `read_calls.py`."""

from collections.abc import Awaitable, Callable
from typing import Any

from egressgate.api.ingest import WORKER_ROLES
from egressgate.api.payloads import Chunks
from egressgate.authorization.admission import SiteAdmission
from egressgate.authorization.read_calls import Grant, SignedRead, SignedReadDecision
from egressgate.tlog.keys import SigningKey, VerifierKey
from egressgate.transport.error_body import JSON_CONTENT_TYPE, encode_exception
from egressgate.transport.interfaces import Request, Response
from egressgate.transport.router import Router, has_json_body
from egressgate.transport.rpc import MSGPACK_CONTENT_TYPE, Endpoint, Message, decode_body
from egressgate.transport.signed import sign_reply, verify_request


def add_signed_read_route(
    router: Router,
    worker_endpoint: Endpoint[SignedRead, SignedReadDecision[Any]],
    site_endpoint: Endpoint[Message, Chunks],
    grant_read: Callable[[Message, VerifierKey], Awaitable[Grant | None]],
    audience: str,
    reply_key: SigningKey,
    admission: SiteAdmission,
) -> None:
    """`grant_read` authorises the signer, and returns None unless a file holds the requested chunks.

    The signature covers the path of `site_endpoint`, so a worker gets no other kind of reply signed.
    """

    async def decide_read(read: SignedRead, _: Request) -> SignedReadDecision[Grant]:
        request, grant = Request("POST", site_endpoint.path, read.body, read.headers), None
        signer, digest = await verify_request(request, audience, admission.run_in_worker)
        is_json = has_json_body(request)

        async def find_grant(admitted: Request) -> Response:
            nonlocal grant
            message = decode_body(admitted.body, site_endpoint.request_type, is_json=is_json)
            grant = await grant_read(message, signer)
            admission.charge_chunks(site_endpoint, signer, read.offer.size_bytes if read.offer else 0)
            return Response(
                200, b"", {"content-type": JSON_CONTENT_TYPE if is_json else MSGPACK_CONTENT_TYPE}
            )

        try:
            response = await admission.serve_request(site_endpoint, request, signer, find_grant)
        except Exception as error:
            return SignedReadDecision(
                signer.public_key, sign_reply(encode_exception(error), digest, reply_key)
            )
        if grant is None or read.offer is None or read.offer.file_sha256 != grant.file.sha256:
            return SignedReadDecision(signer.public_key, grant=grant)
        response = sign_reply(Response(200, b"", response.headers), digest, reply_key, read.offer.body_sha256)
        return SignedReadDecision(signer.public_key, response)

    router.add_endpoint(worker_endpoint, decide_read, WORKER_ROLES)
