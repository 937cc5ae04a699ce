"""An altered program submits false usage records, with a valid certificate of the operator."""

from collections.abc import Callable

import pytest
from msgspec.structs import replace

from egressgate.aggregator.inspection import list_versions
from egressgate.aggregator.versions import merge_releases
from egressgate.api.log import CHANGE_ROSTER
from egressgate.api.usage_evidence import (
    CONFIRM_MODEL_USAGE,
    CONFIRM_USAGE,
    ClaimsRequest,
    ModelClaimsRequest,
    UsageEvidence,
)
from egressgate.errors import (
    AuthorizationError,
    NotFoundError,
    RefusedError,
    UnavailableError,
)
from egressgate.ledger.canonical import encode_canonical
from egressgate.lineage.manifest import decode_manifest
from egressgate.lineage.model_ledger import UsageTree
from egressgate.lineage.usage import INITIAL_RANGE
from egressgate.lineage.usage_claims import UsageClaim, UsageConfirmation, list_claims
from egressgate.lineage.version_payload import MAX_SLOT_COUNT, RosterHead, SiteUsage, VersionPayload
from egressgate.shard.service import ShardService
from egressgate.tlog.merkle import Frontier
from egressgate.transport.error_body import encode_error
from egressgate.transport.group_client import ShardClient
from egressgate.transport.interfaces import Request, Response
from tests.support.site_log import VENDOR_KEY
from tests.unit.aggregator.vendor import (
    TIMEOUT_SECONDS,
    SimulatedVendor,
    intercept_requests,
    run_scenario,
    simulate_vendor,
)

AlterUsage = Callable[[SiteUsage], tuple[SiteUsage, ...]]


async def submit_forged_version(
    vendor: SimulatedVendor,
    alter_usage: AlterUsage,
    build_evidence: Callable[[list[UsageClaim]], UsageEvidence | None] | None = None,
) -> None:
    """Merge with an altered record of the last site. By default, send all that the first shard confirms."""
    session = vendor.create_session()
    submit_version = session.model_log_client.submit_version

    async def submit_altered_version(payload: VersionPayload, evidence: UsageEvidence):
        sites = (*payload.sites[:-1], *alter_usage(payload.sites[-1]))
        manifest, claims = decode_manifest(payload.manifest), list_claims(sites, ())
        tree = UsageTree(manifest.version, payload.salt_seed, sites)
        manifest = replace(manifest, usage_size=tree.size, usage_root=tree.root)
        shard = ShardClient(session.http, vendor.mirrors[0].urls)
        reply = await shard.call(CONFIRM_USAGE, ClaimsRequest(claims=claims), TIMEOUT_SECONDS)
        evidence = replace(evidence, confirmations=[*evidence.confirmations, reply.confirmation])
        payload = replace(payload, sites=sites, manifest=encode_canonical(manifest))
        return await submit_version(payload, build_evidence(claims) if build_evidence else evidence)

    session.model_log_client.submit_version = submit_altered_version
    await vendor.deliver_updates(1)
    await merge_releases(session, "forged")


async def add_model_mirror(vendor: SimulatedVendor) -> None:
    enrolment = replace(vendor.model_keys.ledger.chain.enrolment, mirror=vendor.mirrors[0])
    roster = vendor.model_keys.sign_roster(enrolment=enrolment.sign_note(VENDOR_KEY))
    await vendor.session.model_log_client.call_leader(
        CHANGE_ROSTER, CHANGE_ROSTER.request_type(roster=roster)
    )


def replace_frontier(usage: SiteUsage, frontier: Frontier) -> tuple[SiteUsage, ...]:
    usage_range = replace(usage.ranges[0], end=frontier.size, root=frontier.compute_root().hex())
    return (replace(usage, ranges=(usage_range,), frontiers=(frontier,)),)


def extend_range(usage: SiteUsage) -> tuple[SiteUsage, ...]:
    frontier = usage.frontiers[0].copy()
    frontier.extend_entries([b"entry"] * 1000)
    return replace_frontier(usage, frontier)


def change_root(usage: SiteUsage) -> tuple[SiteUsage, ...]:
    frontier = usage.frontiers[0]
    return replace_frontier(usage, Frontier(frontier.size, [bytes(32), *frontier.hashes[1:]]))


def shift_hash_boundary(usage: SiteUsage) -> tuple[SiteUsage, ...]:
    *others, left, right = (frontier := usage.frontiers[0]).hashes
    shifted = Frontier(frontier.size, [*others, left + right[:1], right[1:]])
    assert shifted.compute_root() == frontier.compute_root()
    return replace_frontier(usage, shifted)


FORGERIES: dict[str, AlterUsage] = {
    "range-beyond-the-log": extend_range,
    "other-root": change_root,
    "other-frontier-with-the-same-root": shift_hash_boundary,
    "empty-generation": lambda usage: (
        replace(usage, ranges=(*usage.ranges, INITIAL_RANGE), frontiers=(*usage.frontiers, Frontier())),
    ),
    "other-name": lambda usage: (replace(usage, site="other"),),
    "other-slot": lambda usage: (replace(usage, slot=usage.slot + 1),),
    "next-slot": lambda usage: (usage, SiteUsage(slot=usage.slot + 1, site="other", origin="other")),
    "last-slot": lambda usage: (usage, SiteUsage(slot=MAX_SLOT_COUNT - 1, site="other", origin="other")),
}


@pytest.mark.parametrize(("has_cursors", "has_mirror"), [(False, False), (True, True)])
@pytest.mark.parametrize("forgery", FORGERIES)
def test_false_record_is_refused_and_has_no_effect(forgery: str, has_cursors: bool, has_mirror: bool) -> None:
    async def submit_and_merge(vendor: SimulatedVendor) -> None:
        if has_mirror:
            await add_model_mirror(vendor)
        if has_cursors:
            await merge_releases(vendor.session, "first")
        with pytest.raises(RefusedError, match=r"proves the usage record|frontiers of|no record for slot"):
            await submit_forged_version(vendor, FORGERIES[forgery])
        await vendor.deliver_log(vendor.enrol_site(len(vendor.sites)))
        result = await merge_releases(vendor.session, "next")
        assert (result.deferred_sites, result.release_count) == ({}, 4)

    run_scenario(submit_and_merge)


@pytest.mark.parametrize("forged_field", ["confirmation", "mirror", "vendor_key"])
def test_confirmation_by_another_key_is_refused(forged_field: str) -> None:
    async def submit_version(vendor: SimulatedVendor) -> None:
        key, enrolment = vendor.sites[0].owner_key, vendor.enrolments[0]
        own_shard = replace(enrolment, mirror=replace(enrolment.mirror, key=key.verifier.encode()))
        note = {
            "confirmation": enrolment.sign_note(VENDOR_KEY),
            "mirror": own_shard.sign_note(key),
            "vendor_key": replace(own_shard, vendor_key=key.verifier.encode()).sign_note(key),
        }[forged_field]

        def build_evidence(claims: list[UsageClaim]) -> UsageEvidence:
            digests = tuple(claim.compute_digest() for claim in claims)
            confirmation = UsageConfirmation(enrolment=note, claim_digests=digests)
            return UsageEvidence(enrolments=[], confirmations=[confirmation.sign_note(key)])

        with pytest.raises((AuthorizationError, RefusedError), match=r"not signed by|did not enrol"):
            await submit_forged_version(vendor, extend_range, build_evidence)
        assert await list_versions(vendor.session) == []

    run_scenario(submit_version)


@simulate_vendor()
async def test_leader_asks_its_own_shard_if_a_version_has_no_evidence(vendor: SimulatedVendor) -> None:
    await add_model_mirror(vendor)
    await submit_forged_version(vendor, lambda usage: (usage,), lambda _: None)
    assert [version.release_count for version in await list_versions(vendor.session)] == [4]


@simulate_vendor(shard_count=2)
async def test_site_on_another_shard_needs_evidence(vendor: SimulatedVendor) -> None:
    await add_model_mirror(vendor)
    with pytest.raises(RefusedError, match="usage record of site-0001"):
        await submit_forged_version(vendor, lambda usage: (usage,), lambda _: None)
    assert (await merge_releases(vendor.session, "next")).release_count == 4


@simulate_vendor(shard_count=2)
async def test_shard_that_fails_before_its_confirmation_is_deferred(vendor: SimulatedVendor) -> None:
    async def stop_shard(request: Request) -> None:
        for host in vendor.shards[1]:
            if request.path == CONFIRM_USAGE.path and host.is_running:
                host.kill_process()

    await vendor.deliver_updates()
    result = await merge_releases(intercept_requests(vendor.session, stop_shard), "week")
    assert (list(result.deferred_sites), result.release_count) == (["site-0001"], 2)


@pytest.mark.parametrize("is_proxy", [False, True])
def test_no_404_skips_the_check(is_proxy: bool, monkeypatch: pytest.MonkeyPatch) -> None:
    handle_request, response = ShardService.handle_request, encode_error(NotFoundError("no such endpoint"))

    async def hide_endpoints(service: ShardService, request: Request) -> Response:
        if request.path not in (CONFIRM_USAGE.path, CONFIRM_MODEL_USAGE.path):
            return await handle_request(service, request)
        return replace(response, body=b"<html>Not Found</html>", headers={}) if is_proxy else response

    async def merge_version(vendor: SimulatedVendor) -> None:
        await add_model_mirror(vendor)
        await vendor.deliver_updates()
        with pytest.raises(UnavailableError if is_proxy else NotFoundError):
            await merge_releases(vendor.session, "week")
        assert len(await list_versions(vendor.session)) == 0

    monkeypatch.setattr(ShardService, "handle_request", hide_endpoints)
    run_scenario(merge_version)


@simulate_vendor()
async def test_site_cannot_request_a_confirmation(vendor: SimulatedVendor) -> None:
    await vendor.deliver_updates()
    request = ModelClaimsRequest(roster_notes=vendor.sites[0].ledger.roster_notes, generation=0, claims=[])
    with pytest.raises(AuthorizationError, match="only a replica of the model log"):
        await vendor.call_shard(vendor.sites[0], CONFIRM_MODEL_USAGE, request)


@simulate_vendor()
async def test_false_roster_head_does_not_stop_the_site_from_reading(vendor: SimulatedVendor) -> None:
    await submit_forged_version(
        vendor, lambda usage: (replace(usage, roster_head=RosterHead(999, "0" * 64)),)
    )
    await vendor.deliver_updates()
    await merge_releases(vendor.session, "next")
    assert (await vendor.read_lineage(vendor.sites[-1]))[-1].manifest.label == "next"
