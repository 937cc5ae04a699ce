"""The owner's side of the vendor's proposals. It reaches the vendor with the auditor's settings."""

import asyncio
import contextlib
import functools
import random
from collections.abc import Awaitable, Callable, Collection, Iterator
from pathlib import Path
from typing import TypeVar

import msgspec

from egressgate.admin.config_editor import ConfigEditor
from egressgate.admin.owner_audit import load_auditor_config
from egressgate.admin.roster_changes import RosterEditor
from egressgate.admin.site_trust import accept_authority, accept_vendor_key
from egressgate.api import shard
from egressgate.api.log import Empty
from egressgate.api.model_log import READ_MODEL_HEAD, ModelHeadRequest
from egressgate.api.proposals import PROBE_PROPOSAL, ProbeRequest
from egressgate.api.rosters import ADD_ROSTER, add_rosters, call_with_chain
from egressgate.api.witness import REPORT_LOG, LogQuery
from egressgate.audit.config import AuditorConfig
from egressgate.audit.findings import PendingProposal
from egressgate.audit.sources import proposal_reader
from egressgate.audit.sources.peers import Peers
from egressgate.errors import (
    ConflictError,
    EgressGateError,
    InputError,
    NotFoundError,
    UnavailableError,
    UpgradeNeededError,
    VerificationError,
)
from egressgate.ledger.canonical import compute_digest
from egressgate.ledger.chain import RosterChain, Trust
from egressgate.ledger.formats import LOG_FORMAT
from egressgate.ledger.roster import Roster, Witness
from egressgate.ledger.service_proposal import (
    ServiceProposal,
    describe_changes,
    get_key_name,
    substitute_witnesses,
    verify_service_proposal,
)
from egressgate.ledger.vendor_trust import list_authorities, list_vendor_keys
from egressgate.node.event_loop import run_event_loop
from egressgate.owner.client import Owner
from egressgate.owner.policy import Policy
from egressgate.provision.layout import SiteLayout
from egressgate.provision.organisation import Organisation
from egressgate.provision.site import AUDITOR_CONFIG_FILE_NAME
from egressgate.transport.config import load_config, load_signing_key
from egressgate.transport.group_client import GroupClient, ShardClient
from egressgate.transport.http_client import create_outbound_client
from egressgate.transport.rpc import Endpoint, Message, Reply, call_endpoint
from egressgate.transport.signed import Credentials
from egressgate.transport.timing import CALL_TIMEOUT_SECONDS, POLL_INTERVAL_SECONDS
from egressgate.witness.config import WitnessConfig

Result = TypeVar("Result")


class AcceptedProposal(msgspec.Struct, frozen=True, kw_only=True):
    roster: Roster
    changes: list[str]  # Empty if an earlier call made them.
    changed_files: list[Path]


def fetch_pending_proposals(
    config_file: Path, policy: Policy, timeout_seconds: float
) -> list[PendingProposal]:
    config, chain = load_auditor_config(config_file), Owner(config_file).archive.read_chain()
    proposals = _call_vendor(
        config,
        lambda peers: proposal_reader.fetch_proposals(
            peers.get_shard_client(chain.list_mirrors()[-1]),
            GroupClient(peers.outbound_http, config.model_log_urls),
            chain,
            min(timeout_seconds, CALL_TIMEOUT_SECONDS),
        ),
    )
    plan = policy.ledger.newest_plan
    pending = proposal_reader.list_pending_proposals(proposals, chain, plan, config.model_log_urls)
    model_chain = _fetch_model_chain(config, min(timeout_seconds, CALL_TIMEOUT_SECONDS))
    return pending + proposal_reader.list_trust_proposals(model_chain, chain)


def accept_proposal(
    config_file: Path, sha256: str, timeout_seconds: float, vendor_key: str | None = None
) -> AcceptedProposal:
    """Apply the proposal with the digest `sha256`. The same call resumes after any failure."""
    config, editor = load_auditor_config(config_file), RosterEditor(config_file, timeout_seconds)
    chain, model_chain = editor.get_chain(), _fetch_model_chain(config, timeout_seconds)
    pending = proposal_reader.list_trust_proposals(model_chain, chain)
    changes = [change for each in pending if each.sha256 == sha256 for change in each.changes]
    keys, authorities = list_vendor_keys(model_chain), list_authorities(model_chain)
    if sha256 == compute_digest(keys[-1].encode()) and list_vendor_keys(chain)[-1] in keys:
        if keys[-1] == chain.enrolment.vendor_key:
            return AcceptedProposal(roster=chain.roster, changes=[], changed_files=[])
        result, files = accept_vendor_key(editor, keys[-1], vendor_key), list[Path]()
    elif vendor_key is not None:
        raise InputError(
            f"{sha256} is not the proposal of the newest vendor key; see `egressgate policy show`"
        )
    elif authorities and sha256 == authorities[-1].sha256:
        result, files = accept_authority(editor, Owner(config_file, timeout_seconds), config, authorities[-1])
    else:
        return _accept_services(config_file, editor, chain, sha256, timeout_seconds)
    new_chain = editor.read_archived_chain()
    _call_vendor(config, lambda peers: _wait_for_mirror(peers, new_chain, result.index or 0, timeout_seconds))
    return AcceptedProposal(roster=result.roster, changes=changes, changed_files=files)


def _fetch_model_chain(config: AuditorConfig, timeout_seconds: float) -> RosterChain:
    anchor = load_config(config.trust_file, Trust).model_log
    return _call_vendor(
        config,
        lambda peers: proposal_reader.fetch_model_chain(
            GroupClient(peers.outbound_http, config.model_log_urls), anchor, timeout_seconds
        ),
    )


def _accept_services(
    config_file: Path, editor: RosterEditor, chain: RosterChain, sha256: str, timeout_seconds: float
) -> AcceptedProposal:
    config = load_auditor_config(config_file)

    # 1. The vendor's newest proposal is the one that the owner reviewed.
    note = _call_vendor(
        config,
        lambda peers: proposal_reader.fetch_service_note(
            GroupClient(peers.outbound_http, config.model_log_urls), chain, timeout_seconds
        ),
    )
    if note is None:
        raise NotFoundError(
            f"the model log holds no service proposal for {config.site}; if it was emptied or restored, "
            "the vendor must complete `egressgate model recover`"
        )
    proposal = verify_service_proposal(note, chain)
    if proposal.compute_sha256() != sha256:
        raise ConflictError(f"the vendor's newest proposal is not {sha256}; see `egressgate policy show`")
    changes = describe_changes(proposal, chain, config.model_log_urls)
    witnesses = substitute_witnesses(chain, proposal.witnesses)

    # 2. Every new target replies, under its proposed key, and the gate can connect to it.
    new_witnesses = [witness for witness in witnesses if witness not in chain.roster.witnesses]
    failures = _call_vendor(
        config, lambda peers: _probe_targets(peers, config, chain, proposal, new_witnesses)
    )
    if failures := failures or _probe_from_gate(config_file, note, timeout_seconds):
        raise UnavailableError(
            f"nothing was changed, because {len(failures)} of the proposed URLs failed a probe; check the "
            f"firewall and the proxy, then ask the vendor: {'; '.join(failures)}"
        )

    # 3. One roster makes all the changes. The old and the new quorum both cosign it.
    result = editor.set_services(proposal.enrolment, witnesses, f"accept-proposal {sha256}")
    changed_files = _edit_configs(editor, proposal)

    # 4. The gate has reached the shard itself.
    new_chain = editor.read_archived_chain()
    _call_vendor(config, lambda peers: _wait_for_mirror(peers, new_chain, result.index or 0, timeout_seconds))

    # 5. The model log stores the roster, so that a recovery finds the new services after any other restore.
    _call_vendor(config, lambda peers: _store_at_model_log(peers, proposal, new_chain, timeout_seconds))
    return AcceptedProposal(roster=result.roster, changes=changes, changed_files=changed_files)


async def _store_at_model_log(
    peers: Peers, proposal: ServiceProposal, chain: RosterChain, timeout_seconds: float
) -> None:
    client = GroupClient(peers.outbound_http, proposal.model_log_urls)
    send_page = functools.partial(client.call, ADD_ROSTER, timeout_seconds=timeout_seconds)
    try:
        await add_rosters(send_page, chain.notes, chain.roster.epoch)
    except EgressGateError as error:
        raise UnavailableError(
            f"roster {chain.roster.epoch} is in force, but the model log has not stored it; run this "
            f"command again: {error}"
        ) from error


def require_shard_format(config_file: Path, chain: RosterChain) -> None:
    """Raise if a shard replica says that it cannot read `LOG_FORMAT`. An outage must not block the owner."""
    mirror = chain.list_mirrors()[-1]

    async def find_older_url(peers: Peers, url: str) -> str | None:
        credentials = peers.create_credentials(mirror.shard, mirror.key)
        with contextlib.suppress(EgressGateError):
            reply = await call_endpoint(
                peers.outbound_http, url, shard.READ_LOG_FORMAT, Empty(), CALL_TIMEOUT_SECONDS, credentials
            )
            return url if reply.log_format < LOG_FORMAT else None
        return None

    async def list_older_urls(peers: Peers) -> list[str]:
        return list(filter(None, await asyncio.gather(*(find_older_url(peers, url) for url in mirror.urls))))

    try:
        urls = _call_vendor(load_auditor_config(config_file), list_older_urls)
    except InputError:  # This machine lacks the auditor's settings.
        return
    if urls:
        raise UpgradeNeededError(
            f"nothing was changed: format {LOG_FORMAT} needs the vendor to upgrade {', '.join(urls)}"
        )


def _call_vendor(config: AuditorConfig, operation: Callable[[Peers], Awaitable[Result]]) -> Result:
    async def run_operation() -> Result:
        async with create_outbound_client(config.outbound) as http:
            return await operation(
                Peers(http, http, load_signing_key(config.key_file), random.SystemRandom())
            )

    return run_event_loop(run_operation())


async def _probe_targets(
    peers: Peers,
    config: AuditorConfig,
    chain: RosterChain,
    proposal: ServiceProposal,
    new_witnesses: Collection[Witness],
) -> list[str]:
    """Return a description of each new URL that gives no valid reply."""

    async def find_failure(
        url: str, endpoint: Endpoint[Message, Reply], message: Message, credentials: Credentials | None
    ) -> str | None:
        client = ShardClient(peers.outbound_http, [url], credentials)
        try:
            await client.call(endpoint, message, CALL_TIMEOUT_SECONDS)
        except EgressGateError as error:
            return f"{url} ({error})"
        return None

    def iterate_probes() -> Iterator[Awaitable[str | None]]:
        if (mirror := proposal.parse_mirror()) != chain.enrolment.mirror:
            credentials = peers.create_credentials(mirror.shard, mirror.key)
            yield from (find_failure(url, shard.READ_LOG_FORMAT, Empty(), credentials) for url in mirror.urls)
        for witness in new_witnesses:
            credentials = peers.create_credentials(get_key_name(witness), witness.key)
            yield find_failure(witness.url, REPORT_LOG, LogQuery(origin=chain.roster.origin), credentials)
        request = ModelHeadRequest(origin=load_config(config.trust_file, Trust).model_log.origin)
        for url in proposal.model_log_urls:
            if url not in config.model_log_urls:
                yield find_failure(url, READ_MODEL_HEAD, request, None)

    return list(filter(None, await asyncio.gather(*iterate_probes())))


def _probe_from_gate(config_file: Path, note: str, timeout_seconds: float) -> list[str]:
    owner, request = Owner(config_file, timeout_seconds), ProbeRequest(proposal=note)
    try:
        return owner.run_operation(lambda session: session.call_endpoint(PROBE_PROPOSAL, request)).failures
    except VerificationError as error:
        if error.check != "service-proposal-signature":
            raise
        raise ConflictError(
            "the gate lacks the owner's acceptance of the vendor key; upgrade it, or if it was restored, "
            "run `egressgate gate recover`"
        ) from error


def _edit_configs(roster_editor: RosterEditor, proposal: ServiceProposal) -> list[Path]:
    """Write the model log's URLs for the auditor, and the peers of the site's own witness."""
    site, editor = roster_editor.organisation, ConfigEditor()
    auditor = editor.open_document(site.directory / AUDITOR_CONFIG_FILE_NAME, AuditorConfig)
    if auditor["model_log_urls"] != list(proposal.model_log_urls):
        auditor["model_log_urls"] = list(proposal.model_log_urls)
    return editor.write_changes() + update_witness_peers(roster_editor)


def find_own_witness_config(site: Organisation) -> Path | None:
    node = site.layout.get_witness() if isinstance(site.layout, SiteLayout) else None
    return path if node and (path := site.get_config_file(node)).exists() else None


def update_witness_peers(roster_editor: RosterEditor) -> list[Path]:
    """Replace former witnesses among the peers of a site's own one, which awaits them after a reboot."""
    site, editor, chain = roster_editor.organisation, ConfigEditor(), roster_editor.read_archived_chain()
    if (path := find_own_witness_config(site)) is None:
        return []
    own_urls = {node.url for node in site.layout.list_nodes()}
    current_urls = [
        each.url for each in chain.roster.witnesses if not each.is_standard and each.url not in own_urls
    ]
    former_urls = {witness.url for roster in chain.rosters for witness in roster.witnesses} - {*current_urls}
    document = editor.open_document(path, WitnessConfig)
    if former_urls.intersection(peer_urls := document.get("peer_urls", [])):
        kept_urls = [str(url) for url in peer_urls if url not in former_urls]
        document["peer_urls"] = list(dict.fromkeys(kept_urls + current_urls))
    return editor.write_changes()


async def _wait_for_mirror(
    peers: Peers, chain: RosterChain, roster_index: int, timeout_seconds: float
) -> None:
    client = peers.get_shard_client(mirror := chain.list_mirrors()[-1])
    request = shard.MirrorRequest(roster_notes=chain.notes, generation=chain.roster.generation)
    call = functools.partial(client.call, timeout_seconds=timeout_seconds)
    with contextlib.suppress(TimeoutError, UnavailableError):
        async with asyncio.timeout(timeout_seconds):
            while True:
                head = await call_with_chain(call, shard.READ_MIRROR_HEAD, request, 0, stores_links=False)
                if head.size > roster_index:
                    return
                await asyncio.sleep(POLL_INTERVAL_SECONDS)
    raise UnavailableError(
        f"roster {chain.roster.epoch} is in force, but the gate has not delivered it to {mirror.shard} yet; "
        "it keeps trying, so check its firewall and proxy, and run this command again"
    )
