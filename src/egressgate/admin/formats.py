"""The owner's changes that need a view of the outside, which the auditor beside `owner.toml` has.

The gate does not ask the shard for its format: an auditor of version 0.1.0 would find that request in the
send journal, and report it as a violation.
"""

import functools
import random
from http import HTTPStatus
from pathlib import Path

from egressgate.admin.owner_audit import load_auditor_config, run_owner_audit
from egressgate.api.log import Empty
from egressgate.api.shard import READ_LOG_FORMAT
from egressgate.errors import RefusedError, UnavailableError
from egressgate.ledger.chain import RosterChain
from egressgate.ledger.site_ledger import LOG_FORMAT
from egressgate.owner.lifetime import VerifyShard
from egressgate.tlog.keys import parse_verifier_key
from egressgate.transport.config import load_signing_key
from egressgate.transport.http_client import create_outbound_client
from egressgate.transport.interfaces import HttpClient, Request, Response
from egressgate.transport.rpc import call_endpoint
from egressgate.transport.signed import Credentials

MEMBER_TIMEOUT_SECONDS = 5.0


class _NotFoundRefuser:
    """A shard of version 0.1.0 answers 404 without a signature, which would otherwise count as no reply."""

    def __init__(self, http: HttpClient) -> None:
        self._http = http

    async def send_request(self, base_url: str, request: Request, timeout_seconds: float) -> Response:
        response = await self._http.send_request(base_url, request, timeout_seconds)
        if response.status == HTTPStatus.NOT_FOUND:
            raise _create_refusal(base_url)
        return response


def create_shard_verifier(owner_config_file: Path) -> VerifyShard:
    return functools.partial(_verify_shard_format, owner_config_file)


async def _verify_shard_format(owner_config_file: Path, chain: RosterChain) -> None:
    """Ask every member, because each replays the entries, and one that cannot would stop."""
    if (mirror := chain.enrolment.mirror) is None:
        return
    config = load_auditor_config(owner_config_file)
    key = load_signing_key(config.key_file)
    credentials = Credentials(key, mirror.shard, parse_verifier_key(mirror.key), random.SystemRandom())
    async with create_outbound_client(config.outbound) as http:
        for url in mirror.urls:
            try:
                reply = await call_endpoint(
                    _NotFoundRefuser(http), url, READ_LOG_FORMAT, Empty(), MEMBER_TIMEOUT_SECONDS, credentials
                )
            except UnavailableError as error:
                detail = f"every member of {mirror.shard} must confirm that it reads format {LOG_FORMAT}"
                raise UnavailableError(f"nothing was changed, because {detail}: {error}") from error
            if reply.log_format < LOG_FORMAT:
                raise _create_refusal(url)


def _create_refusal(url: str) -> RefusedError:
    return RefusedError(
        f"nothing was changed, because the shard member {url} cannot read format {LOG_FORMAT}, so that "
        "deliveries would stop; ask the vendor to upgrade"
    )


def audit_earlier_rho(owner_config_file: Path, timeout_seconds: float) -> int:
    """Return the spend of the logs before the newest, and of every forfeited period, from a proven audit."""
    report = run_owner_audit(owner_config_file, timeout_seconds)
    if not report.is_site_log_current or report.violations or report.lifetime is None:
        raise UnavailableError("the spend of the site's earlier logs is unknown; see `egressgate audit`")
    return report.lifetime.rho - sum(
        row.rho for row in report.releases if row.generation == report.generation
    )
