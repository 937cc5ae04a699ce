"""Decides, for each server, whether a signed request is sent deflated."""

from egressgate.transport.content_coding import ACCEPT_ENCODING_HEADER, DEFLATE_CODING
from egressgate.transport.interfaces import HttpClient, Response
from egressgate.transport.rpc import Call, Reply
from egressgate.transport.signed import SIGNATURE_HEADER


class CodingNegotiator:
    """Deflates the requests to `path` for the servers whose last reply offered that.

    A proxy can pass the offer on, and still drop, refuse or rewrite a deflated body. So after an attempt that
    did not succeed, a server gets plain bodies until one does.
    """

    def __init__(self, path: str) -> None:
        self._path = path
        self._has_offer: dict[str, bool] = {}  # By base URL.
        self._unconfirmed_urls: set[str] = set()

    def select_call(self, base_url: str, call: Call[Reply]) -> Call[Reply]:
        """Return the form of `call` that `base_url` would get now."""
        is_accepted = self._has_offer.get(base_url) and base_url not in self._unconfirmed_urls
        return (call.deflated_call or call) if is_accepted and call.request.path == self._path else call

    async def send_call(
        self, http: HttpClient, base_url: str, call: Call[Reply], timeout_seconds: float
    ) -> tuple[Call[Reply], Response]:
        """Return the form of `call` that was sent last, and its response."""
        is_deflatable, sent_call = call.request.path == self._path, self.select_call(base_url, call)
        if sent_call is not call:
            self._unconfirmed_urls.add(base_url)
        response = await http.send_request(base_url, sent_call.request, timeout_seconds)
        if sent_call is not call and (response.status == 415 or SIGNATURE_HEADER not in response.headers):
            sent_call, response = call, await http.send_request(base_url, call.request, timeout_seconds)
        if response.status == 200:
            self._has_offer[base_url] = response.headers.get(ACCEPT_ENCODING_HEADER) == DEFLATE_CODING
            if is_deflatable:
                self._unconfirmed_urls.discard(base_url)
        return sent_call, response
