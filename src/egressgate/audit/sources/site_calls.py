"""Sends the auditor's signed reads, which name the site's roster chain."""

from collections.abc import Awaitable
from typing import Any

from egressgate.api.rosters import ADD_ROSTER, SiteRequest, call_with_chain
from egressgate.audit.checks.log_copy import SiteHistory
from egressgate.ledger.formats import LogFeature
from egressgate.transport.group_client import GroupClient, ShardClient
from egressgate.transport.rpc import Endpoint, Reply


def count_omitted_links(site: SiteHistory) -> int:
    """Return how many links a request names by their digest. All in the copy are witnessed."""
    log = site.newest_copy
    return len(log.state.roster_notes) if log and log.state.supports_feature(LogFeature.ROSTER_DIGESTS) else 0


async def call_as_site(
    site: SiteHistory,
    client: GroupClient | ShardClient,
    endpoint: Endpoint[SiteRequest, Reply],
    request: SiteRequest,
    timeout_seconds: float,
    **options: Any,
) -> Reply:
    """Like `client.call`, for a `request` with the whole chain."""

    def call(endpoint: Endpoint[Any, Any], message: Any) -> Awaitable[Any]:
        if endpoint is ADD_ROSTER and isinstance(client, GroupClient):  # The model log signs no reply to it.
            return GroupClient(client.http, client.urls).call(endpoint, message, timeout_seconds)
        return client.call(endpoint, message, timeout_seconds, **options)

    return await call_with_chain(call, endpoint, request, count_omitted_links(site), stores_links=False)
