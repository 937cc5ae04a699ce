"""`site doctor`: which checks apply to a site or to one of its machines, and what the firewall must allow."""

import asyncio
from collections.abc import Sequence
from contextlib import suppress
from dataclasses import dataclass, field
from pathlib import Path
from urllib.parse import urlsplit

import msgspec

from egressgate.admin import doctor_checks
from egressgate.admin.doctor_checks import PROBE_TIMEOUT_SECONDS, Check
from egressgate.api import gate
from egressgate.api.exclusion import READ_MEMBERSHIP, describe_members, describe_stall
from egressgate.api.log import Bootstrap, Empty
from egressgate.api.model_log import READ_MODEL_HEAD, ModelHeadRequest
from egressgate.audit.config import AuditorConfig
from egressgate.audit.sources.model_reader import get_model_witness_url
from egressgate.authorization.replica_serials import refuse_replaced_replicas
from egressgate.errors import EgressGateError
from egressgate.gate.config import GateConfig
from egressgate.ledger.chain import RosterChain, Trust, verify_chain
from egressgate.ledger.revocation import compute_minimum_serials
from egressgate.node.event_loop import run_event_loop
from egressgate.owner.client import Owner
from egressgate.owner.files import read_json_file
from egressgate.provision.layout import NODE_CONFIG_FILE_NAME, Address
from egressgate.provision.site import (
    AUDITOR_CONFIG_FILE_NAME,
    RELEASER_CONFIG_FILE_NAME,
    TRAINER_CONFIG_FILE_NAME,
    load_site_record,
)
from egressgate.releaser.accumulator.config import AccumulatorConfig, TrainerConfig
from egressgate.releaser.config import ReleaserConfig
from egressgate.transport.config import NodeConfig, OutboundConfig, TlsConfig, load_config, parse_address
from egressgate.transport.group_client import GroupClient
from egressgate.transport.http_client import create_internal_client, create_outbound_client
from egressgate.transport.interfaces import HttpClient
from egressgate.transport.redaction import redact_url
from egressgate.transport.rpc import call_endpoint
from egressgate.transport.site_config import SiteClientConfig
from egressgate.witness.config import WitnessConfig
from egressgate.witness.store import ChainRecord, read_stored_records

SITE_WITNESS_SOURCE = "site witness"
_FORMER_SHARD_PURPOSE = "former shard"


class FirewallRule(msgspec.Struct, frozen=True):
    """An outbound TCP connection. No connection needs to enter the site."""

    source: str
    destination: str
    purpose: str
    bypasses_proxy: bool  # There is a proxy, and `direct_hosts` has the destination.


class Diagnosis(msgspec.Struct, frozen=True, kw_only=True):
    ok: bool
    checks: list[Check]
    allow_list: list[FirewallRule]
    # Without credentials. If set, the proxy must admit each rule of `allow_list` that does not bypass it.
    proxy_url: str | None
    # Configuration files that may be in use on another machine, where this run cannot read them.
    not_checked: list[str]


@dataclass(slots=True)
class _Destination:
    purpose: str
    is_standard: bool
    sources: list[str] = field(default_factory=list)


class _SiteOrNodeConfig(msgspec.Struct):
    """For each kind of configuration file except the releaser's, a key that tells it from the later kinds."""

    archive_directory: str | None = None
    bootstrap_file: str | None = None
    unit_hash_key_file: str | None = None
    accumulator_url: str | None = None
    listen: str | None = None
    state_directory: str | None = None


class _Findings:
    def __init__(self, outbound: OutboundConfig | None = None) -> None:
        self.checks: list[Check] = []
        self.not_checked: list[str] = []
        self._outbound = outbound
        self._destinations: dict[str, _Destination] = {}  # By URL.

    def add_destinations(
        self, source: str, urls: Sequence[str], purpose: str, is_standard: bool = False
    ) -> None:
        for url in urls:
            sources = self._destinations.setdefault(url, _Destination(purpose, is_standard)).sources
            if source not in sources:
                sources.append(source)

    def add_roster_destinations(self, source: str, chain: RosterChain) -> None:
        for witness in chain.roster.witnesses:
            self.add_destinations(source, [witness.url], "witness", witness.is_standard)
        self.add_shard_destinations(source, chain)
        for mirror in chain.list_mirrors():  # A former shard still gets erasures and revocations.
            self.add_destinations(source, mirror.urls, _FORMER_SHARD_PURPOSE)

    def add_shard_destinations(self, source: str, chain: RosterChain) -> None:
        if chain.enrolment.mirror is not None:
            self.add_destinations(source, chain.enrolment.mirror.urls, "aggregator shard")

    def add_local_node(self, config: NodeConfig) -> None:
        self.checks += [doctor_checks.check_certificate_file(config.tls), *doctor_checks.check_disks(config)]

    def add_versions(self, tls: TlsConfig, urls: Sequence[str]) -> None:
        """Skip a server that failed its peer check, because it may be a replaced replica."""
        failed_urls = {
            each.subject for each in self.checks if each.kind == "peer" and each.status == "failed"
        }
        urls = [url for url in urls if url not in failed_urls]
        self.checks += run_event_loop(doctor_checks.check_versions(tls, urls))

    def complete_diagnosis(self) -> Diagnosis:
        """Probe every destination from this machine."""
        checks, proxy_url = self.checks, None
        addresses = [check.subject for check in checks if check.kind == "peer"]
        if self._outbound is not None:
            is_standard_by_url = {url: target.is_standard for url, target in self._destinations.items()}
            checks = checks + run_event_loop(doctor_checks.check_outbound(self._outbound, is_standard_by_url))
            proxy_url = self._outbound.proxy_url
            addresses += [self._outbound.select_proxy(_parse_host(url)) or url for url in self._destinations]
        hosts = filter(None, map(_parse_host, addresses))
        # They come first, because a slow lookup explains the failures of other checks.
        checks = run_event_loop(doctor_checks.check_host_names(hosts)) + checks
        checks = list(map(self._excuse_former_shard, checks))
        rules = [
            FirewallRule(
                ", ".join(target.sources), _format_destination(url), target.purpose, self._bypasses_proxy(url)
            )
            for url, target in self._destinations.items()
        ]
        return Diagnosis(
            ok=all(check.status != "failed" for check in checks),
            checks=checks,
            allow_list=list(dict.fromkeys(rules)),  # Nodes under a public URL share one destination.
            proxy_url=proxy_url and redact_url(proxy_url),
            not_checked=self.not_checked,
        )

    def _bypasses_proxy(self, url: str) -> bool:
        outbound = self._outbound
        return outbound is not None and outbound.select_proxy(_parse_host(url)) != outbound.proxy_url

    def _excuse_former_shard(self, check: Check) -> Check:
        """The vendor may have retired it."""
        purposes = {
            target.purpose
            for url, target in self._destinations.items()
            if check.subject in (url, _parse_host(url))
        }
        is_excused = check.status == "failed" and purposes == {_FORMER_SHARD_PURPOSE}
        return msgspec.structs.replace(check, status="warning") if is_excused else check


def _parse_host(address: str) -> str:
    """Return an empty string for a malformed `address`, which its own check reports."""
    with suppress(ValueError):
        return urlsplit(address if "://" in address else f"//{address}").hostname or ""
    return ""


def _format_destination(url: str) -> str:
    with suppress(ValueError):
        parts = urlsplit(url)
        return parts.netloc if parts.port else f"{parts.netloc}:{443 if parts.scheme == 'https' else 80}"
    return redact_url(url)


def diagnose_config(config_file: Path) -> Diagnosis:
    """Check the whole site, given `owner.toml`, or else the one program that `config_file` configures."""
    keys = load_config(config_file, _SiteOrNodeConfig)
    if keys.archive_directory is not None:
        findings = _examine_site(config_file)
    elif keys.bootstrap_file is not None:
        findings = _examine_replica(load_config(config_file, GateConfig))
    elif keys.unit_hash_key_file is not None:
        findings = _examine_accumulator(load_config(config_file, AccumulatorConfig))
    elif keys.accumulator_url is not None:
        findings = _examine_trainer(load_config(config_file, TrainerConfig))
    elif keys.listen is not None:
        findings = _examine_witness(load_config(config_file, WitnessConfig))
    elif keys.state_directory is not None:
        findings = _examine_client(load_config(config_file, AuditorConfig))
    else:
        findings = _examine_client(load_config(config_file, ReleaserConfig))
    return findings.complete_diagnosis()


def _examine_site(owner_config_file: Path) -> _Findings:
    directory, owner = owner_config_file.parent, Owner(owner_config_file, PROBE_TIMEOUT_SECONDS)
    auditor = load_config(directory / AUDITOR_CONFIG_FILE_NAME, AuditorConfig)
    releaser = load_config(directory / RELEASER_CONFIG_FILE_NAME, ReleaserConfig)
    findings = _Findings(auditor.outbound)
    findings.checks += [
        doctor_checks.check_certificate_file(each.tls) for each in (owner.config, releaser, auditor)
    ]
    findings.not_checked += [RELEASER_CONFIG_FILE_NAME, AUDITOR_CONFIG_FILE_NAME]
    findings.checks.append(_check_quorum(owner))  # It also brings the archive's chain up to date.
    findings.checks += run_event_loop(_check_replicas(owner))
    chain = owner.archive.read_chain()
    for source in ("replicas", "auditor", "owner"):  # The owner confirms withdrawals and revocations itself.
        findings.add_roster_destinations(source, chain)
    run_event_loop(_examine_model_log(findings, auditor, ("auditor", "owner")))
    roster_urls = {each.url for each in chain.roster.witnesses}
    layout_nodes = load_site_record(directory).layout.list_nodes()
    nodes = [node for node in layout_nodes if node.role == "gate" or node.url in roster_urls]
    findings.add_versions(owner.config.tls, [node.address.url for node in nodes])
    if owner_serial := compute_minimum_serials(chain.notes).get("owner"):
        gate_urls = [node.address.url for node in nodes if node.role == "gate"]
        findings.checks += run_event_loop(
            doctor_checks.check_revocation_files(owner.config.tls, gate_urls, owner_serial)
        )
    for node in nodes:
        config_name = f"{node.directory_name}/{NODE_CONFIG_FILE_NAME}"
        config = load_config(directory / config_name, GateConfig if node.role == "gate" else WitnessConfig)
        findings.checks.append(
            run_event_loop(doctor_checks.check_served_certificate(owner.config.tls, node.address.url))
        )
        if config.data_directory.exists():
            findings.add_local_node(config)
        else:  # The node runs from a copy of this directory.
            findings.not_checked.append(config_name)
        if isinstance(config, WitnessConfig):
            findings.add_destinations(SITE_WITNESS_SOURCE, config.peer_urls, "witness")
            findings.add_shard_destinations(SITE_WITNESS_SOURCE, chain)
    for node in layout_nodes:
        if node.role == "accumulator":
            config_name = f"{node.directory_name}/{NODE_CONFIG_FILE_NAME}"
            findings.not_checked += [config_name, TRAINER_CONFIG_FILE_NAME]
            findings.checks += [
                run_event_loop(doctor_checks.check_served_certificate(owner.config.tls, node.url)),
                _compare_unit_settings(load_config(directory / config_name, AccumulatorConfig), releaser),
            ]
    return findings


def _compare_unit_settings(accumulator: AccumulatorConfig, releaser: ReleaserConfig) -> Check:
    for key in ("summed_tables", "unit_type", "unit_pattern", "unit_matching", "unit_register"):
        if getattr(accumulator, key) != getattr(releaser, key):
            detail = f"its {key} differs from that of releaser.toml; run `site add-accumulator` again"
            return Check("settings", accumulator.name, "failed", detail)
    return Check("settings", accumulator.name, "ok", "has the tables and unit settings of releaser.toml")


def _examine_accumulator(config: AccumulatorConfig) -> _Findings:
    findings = _Findings()
    findings.checks += [
        doctor_checks.check_certificate_file(config.tls),
        run_event_loop(doctor_checks.check_served_certificate(config.tls, f"https://{config.listen}")),
        *(
            run_event_loop(doctor_checks.check_served_certificate(config.tls, url))
            for url in config.gate_urls
        ),
    ]
    return findings


def _examine_trainer(config: TrainerConfig) -> _Findings:
    findings = _Findings()
    findings.checks += [
        doctor_checks.check_certificate_file(config.tls),
        run_event_loop(
            doctor_checks.check_served_certificate(config.tls, config.accumulator_url.rstrip("/"))
        ),
    ]
    return findings


def _examine_replica(config: GateConfig) -> _Findings:
    findings = _Findings(config.outbound)
    findings.add_local_node(config)
    findings.checks += [
        run_event_loop(doctor_checks.check_peer_port(address)) for address in config.peer_addresses
    ]
    host, _ = parse_address(config.peer_addresses[config.member_id])
    url = Address(host, parse_address(config.listen)[1]).url
    findings.checks.append(run_event_loop(doctor_checks.check_served_certificate(config.tls, url)))
    # A replica that is not serving yet has only the roster that the site joined with.
    chain = _fetch_chain(findings, config.tls, [url]) or verify_chain(
        read_json_file(config.bootstrap_file, Bootstrap).roster_notes
    )
    findings.add_roster_destinations("replicas", chain)
    return findings


def _examine_witness(config: WitnessConfig) -> _Findings:
    findings = _Findings(config.outbound)
    findings.add_local_node(config)
    findings.checks.append(
        run_event_loop(doctor_checks.check_served_certificate(config.tls, f"https://{config.listen}"))
    )
    findings.add_versions(config.tls, [f"https://{config.listen}"])
    findings.add_destinations(SITE_WITNESS_SOURCE, config.peer_urls, "witness")
    for record in read_stored_records(config.data_directory):
        if isinstance(record, ChainRecord):
            findings.add_shard_destinations(SITE_WITNESS_SOURCE, verify_chain(record.roster_notes))
    return findings


def _examine_client(config: SiteClientConfig) -> _Findings:
    findings = _Findings(config.outbound if isinstance(config, AuditorConfig) else None)
    findings.checks.append(doctor_checks.check_certificate_file(config.tls))
    chain = _fetch_chain(findings, config.tls, config.gate_urls)
    if isinstance(config, AuditorConfig):
        if chain is not None:
            findings.add_roster_destinations("auditor", chain)
        run_event_loop(_examine_model_log(findings, config))
    return findings


async def _examine_model_log(
    findings: _Findings, config: AuditorConfig, sources: Sequence[str] = ("auditor",)
) -> None:
    """Add the model log's replicas and its witnesses, which need not be those of the site."""
    urls = config.model_log_urls
    for source in sources:
        findings.add_destinations(source, urls, "model log")
    try:
        anchor = load_config(config.trust_file, Trust).model_log
        async with create_outbound_client(config.outbound) as http:
            request = ModelHeadRequest(origin=anchor.origin)
            head = await GroupClient(http, urls).call(READ_MODEL_HEAD, request, PROBE_TIMEOUT_SECONDS)
        for witness in verify_chain(head.roster_notes).verify_anchor(anchor).roster.witnesses:
            url = get_model_witness_url(anchor, urls, witness)
            for source in sources:
                findings.add_destinations(source, [url], "witness", witness.is_standard)
    except EgressGateError as error:
        detail = f"the allow-list may lack its witnesses; run this again once it is reachable: {error}"
        findings.checks.append(Check("outbound", "model log", "warning", detail))


def _fetch_chain(findings: _Findings, tls: TlsConfig, urls: Sequence[str]) -> RosterChain | None:
    """Check that each replica accepts the certificate, and return the longest chain that any holds."""
    chains: list[RosterChain] = []

    async def check_replica(http: HttpClient, url: str) -> list[Check]:
        try:
            view = await call_endpoint(http, url, gate.GET_ROSTER, Empty(), PROBE_TIMEOUT_SECONDS)
            chains.append(verify_chain(view.roster_notes))
        except EgressGateError as error:
            return [Check("peer", url, "failed", str(error))]
        detail = f"serves roster epoch {len(view.roster_notes) - 1}"
        return [
            Check("peer", url, "ok", detail),
            *await _check_delivery(http, url),
            *await _check_exclusion(http, url),
        ]

    async def check_replicas() -> list[list[Check]]:
        async with create_internal_client(tls, ["gate"]) as http:
            return await asyncio.gather(*(check_replica(http, url) for url in urls))

    findings.checks += [check for checks in run_event_loop(check_replicas()) for check in checks]
    findings.add_versions(tls, urls)
    return max(chains, key=lambda chain: len(chain.notes), default=None)


async def _check_delivery(http: HttpClient, url: str) -> list[Check]:
    """Report a leader's failing deliveries. An empty probe would pass a proxy that limits size or rate."""
    try:
        state = await call_endpoint(http, url, gate.GET_DELIVERY, Empty(), PROBE_TIMEOUT_SECONDS)
    except EgressGateError as error:
        return [Check("gate", url, "warning", f"the state of its deliveries is unknown: {error}")]
    return [Check("gate", url, "failed", state.delay_reason)] if state.delay_reason else []


async def _check_exclusion(http: HttpClient, url: str) -> list[Check]:
    """An unverified replica fails its peer check instead, whose error names what it waits for."""
    with suppress(EgressGateError):  # A replica of 0.6.0 lacks the endpoint.
        report = await call_endpoint(http, url, READ_MEMBERSHIP, Empty(), PROBE_TIMEOUT_SECONDS)
        if report.awaited_ids:
            return [Check("gate", url, "failed", describe_stall(report.awaited_ids))]
        if report.excluded_ids:
            detail = f"has excluded {describe_members(report.excluded_ids)}; start or replace what is down"
            return [Check("gate", url, "warning", detail)]
    return []


def _check_quorum(owner: Owner) -> Check:
    try:
        halt_reason = owner.get_policy().halt_reason
    except EgressGateError as error:
        return Check("gate", owner.config.site, "failed", str(error))
    return Check("gate", owner.config.site, "failed" if halt_reason else "ok", halt_reason or "has a quorum")


async def _check_replicas(owner: Owner) -> list[Check]:
    async def check_replica(http: HttpClient, url: str) -> list[Check]:
        try:
            request = gate.HeadRequest(is_linearizable=False)
            await call_endpoint(http, url, gate.READ_HEAD, request, PROBE_TIMEOUT_SECONDS)
            clock_check = doctor_checks.check_clock(url, await doctor_checks.send_probe(http, url))
        except EgressGateError as error:
            return [Check("peer", url, "failed", str(error))]
        return [
            Check("peer", url, "ok", "verified and serving"),
            clock_check,
            *await _check_delivery(http, url),
            *await _check_exclusion(http, url),
        ]

    async with create_internal_client(owner.config.tls, ["gate"]) as connections:
        http = refuse_replaced_replicas(connections, owner.archive.find_chain)
        results = await asyncio.gather(*(check_replica(http, url) for url in owner.config.gate_urls))
    return [check for checks in results for check in checks]
