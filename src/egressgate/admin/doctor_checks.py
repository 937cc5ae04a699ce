"""The single checks of `site doctor`: certificates, disks, names, peers, clocks and outbound connections."""

import asyncio
import contextlib
import datetime
import email.utils
import ipaddress
import shutil
import ssl
import time
from collections.abc import Iterable, Iterator, Mapping
from pathlib import Path
from typing import Literal, get_args

import msgspec

from egressgate.admin.node_status import call_node, fetch_version
from egressgate.errors import EgressGateError, NotFoundError
from egressgate.ledger.roster import CLOCK_TOLERANCE_SECONDS
from egressgate.node import disk
from egressgate.node.highest_serial import READ_HIGHEST_SERIAL, HighestSerialRequest
from egressgate.node.revocations import REVOCATIONS_FILE_NAME
from egressgate.provision.layout import Address
from egressgate.transport import certificates
from egressgate.transport.config import NodeConfig, OutboundConfig, TlsConfig, parse_address
from egressgate.transport.error_body import decode_error
from egressgate.transport.http_client import PooledHttpClient, create_outbound_client
from egressgate.transport.http_connector import parse_route
from egressgate.transport.interfaces import HttpClient, Request, Response
from egressgate.transport.resolver import Resolver, SocketAddress
from egressgate.transport.rpc import Call
from egressgate.transport.timing import MAX_CALL_SECONDS
from egressgate.transport.tls import create_client_context

PROBE_TIMEOUT_SECONDS = 5.0
EXPIRY_WARNING_DAYS = 30
CLOCK_WARNING_SECONDS = 30
LOOKUP_WARNING_SECONDS = 1.0  # The shortest timeout that resolv.conf can give a name server.
MIN_FREE_BYTES = 2**30

Status = Literal["ok", "warning", "failed"]


class Check(msgspec.Struct, frozen=True):
    kind: Literal["certificate", "disk", "name", "peer", "gate", "outbound", "clock", "version", "settings"]
    subject: str
    status: Status
    detail: str


def check_certificate_file(tls: TlsConfig) -> Check:
    subject = str(tls.certificate_file)
    try:
        certificates.check_own_certificate(tls)
    except EgressGateError as error:
        return Check("certificate", subject, "failed", str(error))
    if tls.key_file.exists() and tls.key_file.stat().st_mode & 0o007:
        return Check("certificate", subject, "failed", f"every user can access {tls.key_file}")
    return _check_expiry(subject, certificates.read_expiry_time(tls).timestamp())


async def check_served_certificate(tls: TlsConfig, url: str) -> Check:
    """Check the certificate that a running node presents, which a renewal of its file does not change."""
    try:
        async with asyncio.timeout(PROBE_TIMEOUT_SECONDS):
            address = parse_address(url.removeprefix("https://"))
            context = create_client_context(tls, check_hostname=False)
            _, writer = await asyncio.open_connection(*address, ssl=context)
    except ssl.SSLCertVerificationError as error:
        return Check(
            "certificate", url, "failed", f"the served certificate is refused: {error.verify_message}"
        )
    except (OSError, EgressGateError) as error:
        return Check("certificate", url, "failed", f"no TLS connection: {str(error) or 'no reply'}")
    certificate = writer.get_extra_info("peercert")
    writer.transport.abort()
    return _check_expiry(url, ssl.cert_time_to_seconds(certificate["notAfter"]))


async def check_versions(tls: TlsConfig, urls: Iterable[str]) -> list[Check]:
    """Leave out a node that gives no answer. Its certificate check or peer check reports the cause."""

    async def check_version(url: str) -> Check | None:
        with contextlib.suppress(EgressGateError):
            return Check("version", url, "ok", await fetch_version(tls, url, PROBE_TIMEOUT_SECONDS))
        return None

    return [check for check in await asyncio.gather(*map(check_version, urls)) if check]


async def check_revocation_files(tls: TlsConfig, urls: Iterable[str], owner_serial: int) -> list[Check]:
    """Report each replica that answers, and whose file admits an owner's serial below `owner_serial`."""
    detail = (
        f"its tls/{REVOCATIONS_FILE_NAME} lacks the revocation of the owner's certificate, which a restore "
        "could undo; run `egressgate roster write-serials`, and copy that file to the replica"
    )

    async def check_file(url: str) -> Check | None:
        with contextlib.suppress(EgressGateError):
            call = Call(READ_HIGHEST_SERIAL, HighestSerialRequest(), None)
            if (
                await call_node(tls, url, call, PROBE_TIMEOUT_SECONDS)
            ).minimum_operator_serial < owner_serial:
                return Check("certificate", url, "failed", detail)
        return None

    return [check for check in await asyncio.gather(*map(check_file, urls)) if check]


def _check_expiry(subject: str, expiry_time_seconds: float) -> Check:
    day_count = datetime.timedelta(seconds=expiry_time_seconds - time.time()).days
    status: Status = "warning" if day_count < EXPIRY_WARNING_DAYS else "ok"
    return Check("certificate", subject, status, f"expires in {day_count} days")


def check_disks(config: NodeConfig) -> Iterator[Check]:
    mounts = disk.MOUNTS_FILE.read_text(errors="surrogateescape")
    for directory, must_be_volatile in ((config.data_directory, False), (config.runtime_directory, True)):
        file_system = disk.find_file_system_type(directory, mounts)
        free_bytes = shutil.disk_usage(next(filter(Path.exists, (directory, *directory.parents)))).free
        if (file_system in disk.VOLATILE_FILE_SYSTEMS) != must_be_volatile:
            expectation = "be erased by" if must_be_volatile else "survive"
            yield Check(
                "disk", str(directory), "failed", f"is on {file_system}, but must {expectation} a reboot"
            )
        else:
            status: Status = "ok" if must_be_volatile or free_bytes >= MIN_FREE_BYTES else "warning"
            yield Check("disk", str(directory), status, f"{file_system}, {free_bytes / 2**30:.1f} GiB free")


async def check_host_names(hosts: Iterable[str]) -> list[Check]:
    """Time the lookup of each host that is not an IP address."""

    async def check_host(host: str) -> Check | None:
        with contextlib.suppress(ValueError):
            ipaddress.ip_address(host)
            return None
        start_time = time.monotonic()
        try:
            await Resolver().resolve_host(host, 0)
        except OSError as error:
            return Check("name", host, "failed", str(error))
        seconds = time.monotonic() - start_time
        detail = f"the name lookup (DNS) took {seconds:.1f} s"
        if seconds < LOOKUP_WARNING_SECONDS:
            return Check("name", host, "ok", detail)
        advice = (
            "check that each name server in /etc/resolv.conf answers; other checks may time out meanwhile"
        )
        return Check("name", host, "warning", f"{detail}; {advice}")

    return [check for check in await asyncio.gather(*map(check_host, dict.fromkeys(hosts))) if check]


async def check_peer_port(address: str) -> Check:
    try:
        async with asyncio.timeout(PROBE_TIMEOUT_SECONDS):
            _, writer = await asyncio.open_connection(*parse_address(address))
    except OSError as error:
        return Check("peer", address, "failed", error.strerror or "no reply")
    writer.close()
    return Check("peer", address, "ok", "accepts connections")


async def check_outbound(config: OutboundConfig, is_standard_by_url: Mapping[str, bool]) -> list[Check]:
    """Probe each URL. A standard witness implements C2SP only, so its reply has no known form."""

    async def probe_server(http: PooledHttpClient, url: str) -> list[Check]:
        """Only the connection has `PROBE_TIMEOUT_SECONDS`, because programs wait longer for a live server."""
        try:
            await http.check_connection(url, PROBE_TIMEOUT_SECONDS)
            start_time = time.monotonic()
            response = await send_probe(http, url, MAX_CALL_SECONDS)
        except EgressGateError as error:
            return [Check("outbound", url, "failed", str(error))]
        has_proxy = config.proxy_url is not None
        status, detail = _classify_reply(response, is_standard_by_url[url], has_proxy=has_proxy)
        if status != "ok":  # The time in a proxy's page says nothing about the server's clock.
            return [Check("outbound", url, status, detail)]
        if (seconds := time.monotonic() - start_time) > PROBE_TIMEOUT_SECONDS:
            status, detail = (
                "warning",
                f"replied only after {seconds:.0f} s, which delays releases and audits",
            )
        return [Check("outbound", url, status, detail), check_clock(url, response)]

    async def probe_address(url: str, address: SocketAddress) -> list[Check]:
        async with create_outbound_client(config) as client:
            client.pin_address(address)
            return await probe_server(client, url)

    async def check_server(http: PooledHttpClient, url: str) -> list[Check]:
        addresses: list[SocketAddress] = []
        with contextlib.suppress(EgressGateError, OSError):  # The probe reports it.
            if config.select_proxy((route := parse_route(url)).host) is None:
                addresses = await resolver.resolve_host(route.host, route.port)
        if len(addresses) < 2:
            return await probe_server(http, url)
        results = await asyncio.gather(*(probe_address(url, address) for address in addresses))
        return _combine_address_checks(dict(zip(addresses, results, strict=True)))

    resolver = Resolver()
    async with create_outbound_client(config) as http:
        results = await asyncio.gather(*(check_server(http, url) for url in is_standard_by_url))
    return [check for checks in results for check in checks]


def _combine_address_checks(checks_by_address: Mapping[SocketAddress, list[Check]]) -> list[Check]:
    """Name the faulty addresses of each family that has a working one. A machine may lack IPv6."""
    best_check, *clock_checks = min(
        checks_by_address.values(), key=lambda checks: get_args(Status).index(checks[0].status)
    )
    working_families = {
        family for (family, _), checks in checks_by_address.items() if checks[0].status == "ok"
    }
    faults = [
        f"address {Address(*address[:2]).url.removeprefix('https://')} is faulty: {check.detail}"
        for (family, address), (check, *_) in checks_by_address.items()
        if check.status != "ok" and family in working_families
    ]
    if faults:
        best_check = Check("outbound", best_check.subject, "warning", "; ".join(["reachable", *faults]))
    return [best_check, *clock_checks]


def _classify_reply(response: Response, is_standard: bool, *, has_proxy: bool) -> tuple[Status, str]:
    """Every egressgate server answers the probe with its JSON error. No proxy's page has that form."""
    if isinstance(decode_error(response), NotFoundError):
        return "ok", "reachable"
    if not is_standard or response.status in (403, 407) or response.status >= 500:
        return "failed", f"HTTP status {response.status}, from a proxy or another server"
    if has_proxy:
        return "warning", f"HTTP status {response.status}, from this standard witness or from the proxy"
    return "ok", "reachable"


async def send_probe(http: HttpClient, url: str, timeout_seconds: float = PROBE_TIMEOUT_SECONDS) -> Response:
    """The request carries no site data."""
    return await http.send_request(url, Request("GET", "/"), timeout_seconds)


def check_clock(url: str, response: Response) -> Check:
    """Compare this machine's clock with the Date header of a reply that has just arrived."""
    if (date := email.utils.parsedate_tz(response.headers.get("date", ""))) is None:
        return Check("clock", url, "warning", "the server did not state its time")
    skew_seconds = abs(email.utils.mktime_tz(date) - int(time.time()))
    status: Status = "ok" if skew_seconds < CLOCK_WARNING_SECONDS else "warning"
    status = "failed" if skew_seconds > CLOCK_TOLERANCE_SECONDS else status
    return Check("clock", url, status, f"differs from this machine's by {skew_seconds} s")
