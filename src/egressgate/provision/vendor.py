"""The vendor's side: its services, and the enrolment of sites."""

import asyncio
import collections
import contextlib
import functools
import secrets
from collections.abc import Callable, Collection, Sequence
from pathlib import Path
from typing import Literal

import msgspec

from egressgate.aggregator.config import OperatorConfig
from egressgate.aggregator.credential_checks import require_newest_credentials
from egressgate.aggregator.registry import get_enrolment_path, list_rejected_owner_keys, load_enrolments
from egressgate.aggregator.registry_repair import RegistryRepair, rebuild_registry
from egressgate.aggregator.session import Session, run_operation
from egressgate.aggregator.used_shards import record_used_shards
from egressgate.aggregator.vacated_shards import list_vacated_shards
from egressgate.api.log import Bootstrap
from egressgate.api.witness import FIND_LONGER_LOGS, LogSizes
from egressgate.errors import ConflictError, EgressGateError, InputError, NotFoundError
from egressgate.ledger.chain import TrustAnchor
from egressgate.ledger.roster import Enrolment, Mirror, Witness
from egressgate.ledger.statement import parse_statement
from egressgate.lineage.version_payload import MAX_SLOT_COUNT
from egressgate.owner.archive import Archive
from egressgate.owner.files import hold_lock, read_json_file, write_json_file
from egressgate.owner.signer import create_key_file, write_key_file
from egressgate.owner.token_key import TOKEN_KEY_SUFFIX, TokenKey, load_message_signer
from egressgate.provision.balancer import write_balancer
from egressgate.provision.enrolment import EnrolmentRequest, EnrolmentResponse
from egressgate.provision.ingest import (
    create_ingest_node,
    find_payload_uri,
    list_payload_uris,
    write_ingest_routes,
)
from egressgate.provision.layout import MODEL_LOG_NAME, Address, VendorLayout
from egressgate.provision.organisation import Organisation, build_first_roster, compute_witness_threshold
from egressgate.shard.config import ShardConfig
from egressgate.shard.object_client import parse_payload_uri
from egressgate.storage.files import read_bounded_text, write_file
from egressgate.tlog.keys import KeyType, MessageSigner, generate_signing_key
from egressgate.transport import certificates
from egressgate.transport.authority_overlap import replace_predecessors
from egressgate.transport.config import load_config, load_signing_key, write_config
from egressgate.transport.rpc import call_endpoint

VENDOR_FILE_NAME = "vendor.json"
OPERATOR_CONFIG_FILE_NAME = "operator.toml"
ORIGIN_SUFFIX_BYTES = 16

WitnessGroups = tuple[tuple[Witness, ...], ...]
ReserveSlot = Callable[[str, int], int]  # Takes a new origin and the lowest slot that may be free.


class VendorRecord(msgspec.Struct, frozen=True, kw_only=True):
    format: Literal[1] = 1
    layout: VendorLayout
    witness_groups: WitnessGroups
    first_model_log_urls: tuple[str, ...] | None = None  # For sites. Release 0.3.0 did not record them.


def load_vendor_record(directory: Path) -> VendorRecord:
    return read_json_file(directory / VENDOR_FILE_NAME, VendorRecord)


def write_vendor_record(directory: Path, record: VendorRecord) -> None:
    """Write `record`, and the routes of the load balancer and of the ingest nodes for its layout."""
    write_json_file(directory / VENDOR_FILE_NAME, record)
    if record.layout.public_url is not None:
        vendor = Organisation(directory, record.layout)
        write_ingest_routes(vendor, record.layout)
        write_balancer(vendor, record.layout.public_url)


def list_enrolled_mirrors(layout: VendorLayout, shards: Sequence[Mirror]) -> list[Mirror]:
    """Return `shards` with the URLs for enrolments. Those in `operator.toml` bypass the load balancer."""
    if layout.public_url is None:
        return list(shards)
    urls = collections.defaultdict(list)
    for node in layout.list_nodes():
        urls[node.group].append(node.url)
    if unknown_names := [shard.shard for shard in shards if shard.shard not in urls]:
        raise InputError(f"{VENDOR_FILE_NAME} has no shard named {', '.join(unknown_names)}")
    return [msgspec.structs.replace(shard, urls=tuple(urls[shard.shard])) for shard in shards]


def list_model_log_urls(layout: VendorLayout, config: OperatorConfig) -> tuple[str, ...]:
    """Return the URLs for sites."""
    return tuple(node.url for node in layout.list_replicas() if node.public_url) or config.model_log_urls


def load_vendor_key(config: OperatorConfig, vendor_key: str | None = None) -> MessageSigner:
    """Return the signer of `vendor_key`, which is the present key by default."""
    vendor_key = vendor_key or config.vendor_key
    key_files = {each.key: each.key_file for each in config.former_vendor_keys or ()}
    key = load_message_signer(key_file := key_files.get(vendor_key, config.vendor_key_file))
    if key.verifier.encode() != vendor_key:
        raise InputError(f"{key_file} is not the key of vendor_key {vendor_key}")
    return key


def _read_site_authorities(directory: Path, config: OperatorConfig) -> str:
    """Return the authorities that a new site trusts. During an overlap, they exclude the former ones."""
    text = read_bounded_text(config.tls.ca_file, "certificate")
    if not (directory / "authority" / certificates.CROSS_CERTIFICATES_FILE_NAME).exists():
        return text
    path = directory / "authority" / certificates.AUTHORITY_CERTIFICATE_FILE_NAME
    return replace_predecessors(text.encode(), certificates.load_certificates(path)[0]).decode()


def initialize_vendor(
    directory: Path,
    layout: VendorLayout,
    clock_file: Path | None = None,
    *,
    enrolment_token_key: TokenKey | None = None,
    owner_token_key: TokenKey | None = None,
    payload_uri: str | None = None,
) -> OperatorConfig:
    """Create the vendor's authority and keys, a directory for each of its nodes, and `operator.toml`.

    A key in a token takes the place of a generated vendor key, or of the model log's owner key.
    """
    if payload_uri is not None:
        parse_payload_uri(payload_uri)
    for token_key in filter(None, (enrolment_token_key, owner_token_key)):
        token_key.check_signing()
    vendor = Organisation(directory, layout)
    with vendor.create_directory():
        vendor.store_outbound_authorities()
        vendor_key_file = directory / "enrolment" / "vendor.key"
        if enrolment_token_key is None:
            vendor_key = create_key_file(vendor_key_file, layout.name)
        else:
            vendor_key_file = vendor_key_file.with_suffix(TOKEN_KEY_SUFFIX)
            enrolment_token_key.write_reference(vendor_key_file)
            vendor_key = enrolment_token_key.verifier.encode()
        owner_key = (
            vendor.signer.register_key(owner_token_key)
            if owner_token_key
            else vendor.ensure_owner_key(epoch=0)
        )
        witness_groups = tuple(
            create_witness_group(vendor, layout, index, vendor_key)
            for index in range(len(layout.witness_groups))
        )
        shards = tuple(
            _create_shard(vendor, layout, index, vendor_key, payload_uri)
            for index in range(len(layout.shards))
        )
        for node in layout.list_ingest_nodes():
            create_ingest_node(vendor, layout, node, find_payload_uri(vendor))
        mirror = list_enrolled_mirrors(layout, shards)[0]
        config = OperatorConfig(
            tls=vendor.get_tls_config("operator"),
            outbound=vendor.create_outbound_config("operator"),
            model_log=_create_model_log(vendor, witness_groups[0], mirror, vendor_key_file, owner_key),
            model_log_urls=tuple(address.url for address in layout.model_log),
            shards=shards,
            ingest_urls=tuple(node.url for node in layout.list_ingest_nodes()) or None,
            other_witness_urls=tuple(witness.url for group in witness_groups[1:] for witness in group)
            or None,
            registry_directory=directory / "registry",
            vendor_key=vendor_key,
            vendor_key_file=vendor_key_file,
            clock_file=clock_file,
        )
        config.registry_directory.mkdir()
        write_config(directory / OPERATOR_CONFIG_FILE_NAME, config)
        urls = list_model_log_urls(layout, config)
        write_vendor_record(
            directory, VendorRecord(layout=layout, witness_groups=witness_groups, first_model_log_urls=urls)
        )
    return config


def add_shard(
    config_file: Path,
    addresses: Sequence[Address],
    update_witnesses: Callable[[Organisation, str], None] = lambda *_: None,
) -> Mirror:
    """Create the directories of one more shard. Each new site goes to the shard with the fewest sites.

    `update_witnesses` gets the vendor and the shard's name, while an interrupted call can still be repeated.
    """
    directory = config_file.parent
    load_vendor_record(directory)  # Names the cause if this is not the vendor's directory.
    with hold_lock(directory / "lock"):
        record, config = load_vendor_record(directory), load_config(config_file, OperatorConfig)
        shards = record.layout.shards
        # `operator.toml` is written last, so it lacks the shard of an interrupted attempt.
        last_name = record.layout.list_shard_replicas(len(shards) - 1)[0].group
        if shards[-1] != tuple(addresses) or any(each.shard == last_name for each in config.shards):
            shards = (*shards, tuple(addresses))
        layout = msgspec.structs.replace(record.layout, shards=shards)
        name = layout.list_shard_replicas(len(shards) - 1)[0].group
        if any(each.shard == name for each in config.shards):
            raise InputError(
                f"{config_file} lists {name}, which {VENDOR_FILE_NAME} lacks; restore a newer copy"
            )
        vendor = Organisation(directory, layout, config.tls.ca_file)
        mirror = _create_shard(
            vendor,
            layout,
            len(shards) - 1,
            config.vendor_keys[0],
            next(iter(list_payload_uris(vendor)), None),
        )
        write_vendor_record(directory, msgspec.structs.replace(record, layout=layout))
        update_witnesses(vendor, mirror.shard)
        write_config(config_file, msgspec.structs.replace(config, shards=(*config.shards, mirror)))
    return mirror


def enrol_site(
    config_file: Path, request: EnrolmentRequest, shard: str | None, timeout_seconds: float
) -> tuple[str, RegistryRepair]:
    """Enrol a site in a slot that the model log assigns. Return its response, and the registry's repairs.

    The directory may have been restored from a backup, so its registry only gives a lower bound.
    """
    groups = load_vendor_record(config_file.parent).witness_groups
    config = load_config(config_file, OperatorConfig)
    witnesses = [witness for group in groups for witness in group]
    run_operation(
        config_file, lambda session: require_newest_credentials(config, session, witnesses), timeout_seconds
    )
    repair = repair_registry(config_file, timeout_seconds, requires_unused_shards=False)

    def reserve_slot(origin: str, min_slot: int) -> int:
        return run_operation(
            config_file,
            lambda session: session.model_log_client.reserve_slot(origin, max(min_slot, repair.next_slot)),
            timeout_seconds,
        )

    if len(groups) > 1:
        groups = run_operation(
            config_file, functools.partial(_select_reachable_groups, groups), timeout_seconds
        )
    vacated_shards = set[str]()
    if shard is None:
        operation = functools.partial(list_vacated_shards, config, repair.unreachable_shards)
        vacated_shards = run_operation(config_file, operation, timeout_seconds)
    responses = enrol_sites(
        config_file, [request], shard, reserve_slot, repair.unreachable_shards, groups, vacated_shards
    )
    note = parse_statement(responses[0], EnrolmentResponse).body.enrolment
    run_operation(config_file, lambda session: record_used_shards(session, [note]), timeout_seconds)
    return responses[0], repair


async def _select_reachable_groups(groups: WitnessGroups, session: Session) -> WitnessGroups:
    """Return each of `groups` in which a quorum replies."""
    http, timeout_seconds = session.outbound_http or session.http, session.witness_timeout_seconds
    reachable = set[Witness]()

    async def probe_witness(witness: Witness) -> None:
        with contextlib.suppress(EgressGateError):
            await call_endpoint(http, witness.url, FIND_LONGER_LOGS, LogSizes(logs=[]), timeout_seconds)
            reachable.add(witness)

    await asyncio.gather(*(probe_witness(witness) for group in groups for witness in group))
    return tuple(group for group in groups if len(reachable & set(group)) >= compute_witness_threshold(group))


def repair_registry(
    config_file: Path, timeout_seconds: float, *, requires_unused_shards: bool = True
) -> RegistryRepair:
    """Run `rebuild_registry` while no other command enrols a site."""
    with hold_lock(config_file.parent / "lock"):
        config = load_config(config_file, OperatorConfig)
        return run_operation(
            config_file,
            lambda session: rebuild_registry(session, config, requires_unused_shards=requires_unused_shards),
            timeout_seconds,
        )


def enrol_sites(
    config_file: Path,
    requests: Sequence[EnrolmentRequest],
    shard: str | None = None,
    reserve_slot: ReserveSlot = lambda _, min_slot: min_slot,
    unreachable_shards: Sequence[str] = (),
    reachable_groups: WitnessGroups = (),
    vacated_shards: Collection[str] = (),
) -> list[str]:
    """Add each site to the registry and return its signed response. A repeat gets the same enrolment.

    The default `reserve_slot` is only for a directory that the caller has just created, and that no
    backup can therefore hold without these sites.
    """
    with hold_lock(config_file.parent / "lock"):  # `vendor rotate-key` changes these files.
        config = load_config(config_file, OperatorConfig)
        record = load_vendor_record(config_file.parent)
        key = load_vendor_key(config)
        model_log_urls = list_model_log_urls(record.layout, config)
        groups, responses = reachable_groups or record.witness_groups, []
        registry = _Registry(config, record.layout, shard)
        for request in requests:
            enrolment = registry.assign_enrolment(request, reserve_slot, unreachable_shards, vacated_shards)
            is_earlier = enrolment.vendor_key != config.vendor_key
            note = enrolment.sign_note(load_vendor_key(config, enrolment.vendor_key) if is_earlier else key)
            write_file(get_enrolment_path(config.registry_directory, request.site), note.encode())
            response = EnrolmentResponse(
                enrolment=note,
                witnesses=groups[(enrolment.slot or 0) % len(groups)],
                model_log=config.model_log,
                model_log_urls=model_log_urls,
                ca_certificate=_read_site_authorities(config_file.parent, config),
            )
            responses.append(response.sign_note(key))
    return responses


class _Registry:
    """Assigns slots in order, and each new site to the reachable, unvacated shard with the fewest sites."""

    def __init__(self, config: OperatorConfig, layout: VendorLayout, shard: str | None) -> None:
        enrolments = load_enrolments(config.registry_directory, *config.vendor_keys)
        self._directory = config.registry_directory
        self._vendor_name = layout.name
        self._vendor_key = config.vendor_key
        self._enrolments = {enrolment.site: enrolment for enrolment in enrolments.values()}
        self._next_slot = max(enrolments, default=-1) + 1
        self._site_counts = collections.Counter(
            enrolment.mirror.shard for enrolment in enrolments.values() if enrolment.mirror
        )
        mirrors = list_enrolled_mirrors(layout, config.shards)
        self._mirrors = [mirror for mirror in mirrors if shard in (None, mirror.shard)]
        if not self._mirrors:
            raise NotFoundError(f"the vendor has no shard named {shard}")

    def assign_enrolment(
        self,
        request: EnrolmentRequest,
        reserve_slot: ReserveSlot,
        unreachable_shards: Sequence[str],
        vacated_shards: Collection[str],
    ) -> Enrolment:
        if (enrolment := self._enrolments.get(request.site)) is not None:
            if enrolment.owner_key != request.owner_key:
                raise ConflictError(f"site {request.site} is already enrolled with another owner key")
            if not any(enrolment.mirror and enrolment.mirror.shard == each.shard for each in self._mirrors):
                raise ConflictError(f"site {request.site} is already enrolled on another shard")
            return enrolment
        # A site that has joined cannot use another enrolment, which would also exclude its next request.
        if request.owner_key in list_rejected_owner_keys(self._directory, request.site):
            raise ConflictError(
                f"site {request.site} lost the slot of this request; it must run `egressgate site init` in "
                "a new directory, with a new owner key, and send that request"
            )
        origin = _generate_origin(self._vendor_name, request.site)
        if (slot := reserve_slot(origin, self._next_slot)) >= MAX_SLOT_COUNT:
            raise InputError(f"all {MAX_SLOT_COUNT} slots are assigned")
        mirror = min(
            self._mirrors,
            key=lambda each: (
                each.shard in vacated_shards,
                each.shard in unreachable_shards,
                self._site_counts[each.shard],
            ),
        )
        self._enrolments[request.site] = enrolment = Enrolment(
            site=request.site,
            origin=origin,
            owner_key=request.owner_key,
            vendor_key=self._vendor_key,
            slot=slot,
            mirror=mirror,
        )
        self._site_counts[mirror.shard] += 1
        self._next_slot = slot + 1
        return enrolment


def _generate_origin(vendor_name: str, log_name: str) -> str:
    return f"{vendor_name}/{log_name}/{secrets.token_hex(ORIGIN_SUFFIX_BYTES)}"


def create_witness_group(
    vendor: Organisation, layout: VendorLayout, group_index: int, vendor_key: str
) -> tuple[Witness, ...]:
    nodes = layout.list_witnesses(group_index)
    for node in nodes:
        peer_urls = tuple(peer.url for peer in nodes if peer != node)
        vendor.write_witness_config(node, vendor_keys=(vendor_key,), peer_urls=peer_urls)
    return tuple(vendor.create_witness(node, is_mandatory=False) for node in nodes)


def _create_shard(
    vendor: Organisation, layout: VendorLayout, shard_index: int, vendor_key: str, payload_uri: str | None
) -> Mirror:
    nodes = layout.list_shard_replicas(shard_index)
    shard = str(nodes[0].group)
    # An interrupted attempt keeps its key and its finished directories. Those of another shard are refused.
    finished_nodes = [node for node in nodes if vendor.get_config_file(node).exists()]
    for path in map(vendor.get_config_file, finished_nodes):
        if list(load_config(path, ShardConfig).peer_addresses) != [
            node.address.format_socket(1) for node in nodes
        ]:
            raise InputError(
                f"{path.parent} exists with other addresses, but {VENDOR_FILE_NAME} has no such shard; "
                f"if an interrupted call created it, delete the directories of {shard}"
            )
    key_files = [vendor.get_key_directory(node) / "shard.key" for node in nodes]
    keys = map(load_signing_key, filter(Path.exists, key_files))
    key = next(keys, None) or generate_signing_key(f"{layout.name}/{shard}", KeyType.ED25519)
    for node, key_file in zip(nodes, key_files, strict=True):
        if node in finished_nodes:
            continue
        write_key_file(key_file, key)
        vendor.issue_node_certificate(node)
        fields = vendor.build_node_fields(node, nodes)
        config = ShardConfig(
            shard=shard, key_file=key_file, vendor_key=vendor_key, payload_uri=payload_uri, **fields
        )
        write_config(vendor.get_config_file(node), config)
    return Mirror(shard, key.verifier.encode(), tuple(node.address.url for node in nodes))


def _create_model_log(
    vendor: Organisation, witnesses: Sequence[Witness], mirror: Mirror, vendor_key_file: Path, owner_key: str
) -> TrustAnchor:
    key = load_message_signer(vendor_key_file)
    anchor = TrustAnchor(_generate_origin(vendor.layout.name, MODEL_LOG_NAME), owner_key)
    enrolment = Enrolment(
        site=MODEL_LOG_NAME,
        origin=anchor.origin,
        owner_key=anchor.owner_key,
        vendor_key=key.verifier.encode(),
        slot=None,
        mirror=mirror,
    )
    roster = build_first_roster(
        enrolment=enrolment.sign_note(key),
        owner_key=anchor.owner_key,
        log_key=vendor.ensure_log_key(anchor.origin, epoch=0),
        replicas=[vendor.create_replica(node, epoch=0, serial=0) for node in vendor.layout.list_replicas()],
        witnesses=witnesses,
    )
    roster_notes = tuple(vendor.signer.sign_statements([roster], anchor.owner_key))
    vendor.write_policy_file(Archive(vendor.signer.archive_directory, anchor).extend_chain(roster_notes))
    vendor.install_bootstrap(Bootstrap(roster_notes=roster_notes))
    return anchor
