"""The auditor's own reader of the model log, for a scripted site of `weekly_merge`, which has no gates."""

import contextlib
import random
import tempfile
from collections.abc import AsyncIterator
from pathlib import Path

from benchmarks.scripted_site import Vendor
from benchmarks.weekly_merge import build_site_log, build_wide_plan
from egressgate.audit.auditor import QUORUM_TIMEOUT_SECONDS
from egressgate.audit.checks.log_copy import create_site_history
from egressgate.audit.checks.usage import list_versions
from egressgate.audit.sources.model_reader import ModelReader
from egressgate.audit.sources.peers import Peers
from egressgate.audit.store import AuditStore
from egressgate.errors import UnavailableError
from egressgate.ledger.chain import Trust
from egressgate.lineage.site_lineage import VersionUsage
from egressgate.transport.http_client import create_outbound_client

SMALL_PLAN_TOML = build_wide_plan(16)


@contextlib.asynccontextmanager
async def open_model_reader(vendor: Vendor, slot: int) -> AsyncIterator[ModelReader]:
    """Yield a reader with an empty state directory and no connection."""
    log, config = build_site_log(vendor, slot, SMALL_PLAN_TOML), vendor.config
    site = create_site_history(log.ledger.chain.anchor)
    site.add_chain(log.ledger.chain)
    with (
        tempfile.TemporaryDirectory(prefix="model-reader-") as directory,
        contextlib.closing(AuditStore(Path(directory), Trust(site.anchor, config.model_log))) as store,
    ):
        async with create_outbound_client(vendor.outbound) as http:
            peers = Peers(http, http, log.auditor_key, random.SystemRandom())
            yield ModelReader(config.model_log, site, store, peers, config.model_log_urls)


async def verify_versions(reader: ModelReader) -> tuple[VersionUsage, ...]:
    """Return every version, or raise unless the model log and its witnesses confirm them."""
    await reader.cross_check(QUORUM_TIMEOUT_SECONDS)
    return _list_confirmed_versions(reader)


async def pull_newest_model(reader: ModelReader) -> bytes:
    """The steps of `Auditor.pull_model` that leave the site."""
    await reader.refresh_view(QUORUM_TIMEOUT_SECONDS)
    async with reader.prefetch_model(None, QUORUM_TIMEOUT_SECONDS) as read_model:
        await reader.check_witnesses(QUORUM_TIMEOUT_SECONDS)
        return (await read_model(_list_confirmed_versions(reader)[-1].manifest))[1]


def _list_confirmed_versions(reader: ModelReader) -> tuple[VersionUsage, ...]:
    if (assessment := reader.assess_view()).violations or not reader.is_confirmed:
        raise UnavailableError(f"the model log is not confirmed: {assessment.violations + assessment.lags}")
    return list_versions(reader.history)
