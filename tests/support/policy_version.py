"""A policy version for tests that send release requests without a `ReleaseClient`."""

from msgspec.structs import replace

from egressgate.api.gate import RELEASE
from egressgate.api.policy_version import PolicyVersion
from egressgate.transport.interfaces import HttpClient, Request, Response

# No command or date of a test outdates it.
_FUTURE_VERSION = PolicyVersion(generation=10**6, sequence=0, stop_count=0, is_paused=0, day=10**6)


def add_policy_version(request: Request) -> Request:
    if request.path != RELEASE.path:
        return request
    return replace(request, headers={**_FUTURE_VERSION.build_headers(), **request.headers})


class FixedVersionClient:
    def __init__(self, http: HttpClient) -> None:
        self._http = http

    async def send_request(self, base_url: str, request: Request, timeout_seconds: float) -> Response:
        return await self._http.send_request(base_url, add_policy_version(request), timeout_seconds)
