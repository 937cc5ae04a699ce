"""Opens the client of `egressgate release`. The roster's proof overlaps the import of the readers."""

import asyncio
import contextlib
import datetime
import random
from collections.abc import AsyncIterator, Collection
from typing import TYPE_CHECKING

from egressgate.api.gate import GET_PLAN
from egressgate.api.log import Empty
from egressgate.errors import EgressGateError
from egressgate.ledger.chain import Trust
from egressgate.node.imports import import_frozen_module
from egressgate.releaser.config import ReleaserConfig
from egressgate.releaser.sending.due_queries import build_announcement
from egressgate.releaser.sending.gate_connection import open_gate_connection
from egressgate.transport.config import load_config

if TYPE_CHECKING:
    from egressgate.releaser.client import ReleaseClient

# The share of the command's timeout for the first request. The release repeats it, and reports any error.
_PLAN_TIMEOUT_FRACTION = 0.02
_REQUEST_WRITE_SECONDS = 0.002


@contextlib.asynccontextmanager
async def open_command_client(
    config: ReleaserConfig, window: datetime.date | None, query_names: Collection[str], timeout_seconds: float
) -> AsyncIterator["ReleaseClient"]:
    """`window` is None for a dry run, which needs no proof."""
    trust = load_config(config.trust_file, Trust)
    async with open_gate_connection(config, trust.site, random.SystemRandom()) as connection:
        with contextlib.ExitStack() as stack:
            with contextlib.suppress(EgressGateError):
                plan_seconds = _PLAN_TIMEOUT_FRACTION * timeout_seconds
                if window and (plan := (await connection.gate.call(GET_PLAN, Empty(), plan_seconds)).plan):
                    announcement, _ = build_announcement(plan, window, query_names)
                    stack.enter_context(connection.confirmation.prefetch_proof(announcement, timeout_seconds))
                    await asyncio.sleep(_REQUEST_WRITE_SECONDS)  # The import blocks the event loop.
            module = import_frozen_module("egressgate.releaser.client")
            yield module.ReleaseClient(config, trust=trust, connection=connection)
