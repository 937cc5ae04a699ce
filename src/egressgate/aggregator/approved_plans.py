"""Asks a shard for the plans that its sites have approved."""

import datetime
from collections.abc import Iterable
from dataclasses import replace

from egressgate.aggregator.session import Session
from egressgate.api import vendor
from egressgate.errors import VerificationError
from egressgate.ledger.canonical import compute_digest
from egressgate.ledger.roster import Mirror
from egressgate.privacy.plan import Plan, decode_plan
from egressgate.transport.group_client import ShardClient


async def fetch_shard_plans(
    session: Session, mirror: Mirror, origin_batches: Iterable[list[str]], *, includes_pending: bool = False
) -> list[Plan]:
    """Return each distinct plan once. A pending one awaits its site's next period."""
    today, timeout_seconds = datetime.datetime.now(datetime.UTC).date(), session.shard_timeout_seconds
    group, plans = ShardClient(session.http, session.get_shard_urls(mirror)), dict[str, Plan]()
    endpoint = replace(
        vendor.READ_WINDOW_STATUS, headers=((vendor.NEXT_PLANS_HEADER, "1"),) * includes_pending
    )
    for origins in origin_batches:
        request = vendor.StatusRequest(origins=origins, window=today)
        for status in (await group.call(endpoint, request, timeout_seconds)).sites:
            for digest in (status.plan_sha256, status.next_plan_sha256):
                if digest and digest not in plans:
                    plans[digest] = await fetch_plan(session, mirror, digest)
    return list(plans.values())


async def fetch_plan(session: Session, mirror: Mirror, plan_sha256: str) -> Plan:
    group = ShardClient(session.http, session.get_shard_urls(mirror))
    request = vendor.PlanRequest(plan_sha256=plan_sha256)
    reply = await group.call(vendor.READ_PLAN, request, session.shard_timeout_seconds)
    if compute_digest(reply.plan) != plan_sha256:
        raise VerificationError("plan", f"{mirror.shard} returned another plan than {plan_sha256}")
    return decode_plan(reply.plan)
