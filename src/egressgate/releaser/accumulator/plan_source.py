"""The approved plan, as the accumulator last heard it from the gate."""

import asyncio
import logging

from egressgate.api.gate import GET_PLAN, GET_ROSTER
from egressgate.api.log import Empty, RosterView
from egressgate.authorization.replica_serials import ReplicaSerials, get_serials_file
from egressgate.authorization.vouching import VouchedGroupClient
from egressgate.errors import ActionNeededError, EgressGateError, UnavailableError
from egressgate.ledger.chain import Trust
from egressgate.privacy.plan import Plan, decode_plan
from egressgate.releaser.accumulator.config import AccumulatorConfig
from egressgate.releaser.accumulator.timing import PLAN_INTERVAL_SECONDS
from egressgate.transport.config import load_config
from egressgate.transport.interfaces import HttpClient
from egressgate.transport.rpc import call_endpoint
from egressgate.transport.timing import POLL_INTERVAL_SECONDS

logger = logging.getLogger(__name__)


class PlanSource:
    """Trainers carry on under the last known plan while the gate is unreachable."""

    def __init__(self, config: AccumulatorConfig, http: HttpClient) -> None:
        anchor = load_config(config.trust_file, Trust).site
        serials = ReplicaSerials(get_serials_file(config.tls), anchor.origin)
        self._gate = VouchedGroupClient(http, config.gate_urls, anchor, serials, _fetch_roster_view)
        self._loop, self._lock = asyncio.get_running_loop(), asyncio.Lock()
        self._encoded_plan: bytes | None = None
        self.has_answer = False
        self.error: EgressGateError | None = None  # Of the last fetch.

    async def poll_forever(self) -> None:
        """Only a failed fetch needs repeating, because each call that depends on the plan makes its own."""
        try:
            while True:
                if self.error or not self.has_answer:
                    await self._refresh_plan()
                await asyncio.sleep(POLL_INTERVAL_SECONDS if not self.has_answer else PLAN_INTERVAL_SECONDS)
        finally:
            await self._gate.cancel_polls()

    def fetch_plan(self, needs_answer: bool) -> Plan:
        """Another thread than the event loop's calls this."""
        if needs_answer or self.error is None or not self.has_answer:
            asyncio.run_coroutine_threadsafe(self._refresh_plan(), self._loop).result()
        if not self.has_answer or (needs_answer and self.error):
            raise UnavailableError(f"the accumulator cannot fetch the plan from the gate: {self.error}")
        if self._encoded_plan is None:
            raise ActionNeededError("the site's owner has not approved a plan")
        return decode_plan(self._encoded_plan)

    async def _refresh_plan(self) -> None:
        """The lock keeps an older reply from replacing a newer one."""
        deadline = self._loop.time() + PLAN_INTERVAL_SECONDS
        async with self._lock:
            try:
                reply = await self._gate.call(GET_PLAN, Empty(), deadline - self._loop.time())
            except EgressGateError as error:
                if self.error is None:
                    logger.warning("the gate does not return the plan: %s", error)
                self.error = error
            else:
                self._encoded_plan, self.has_answer, self.error = reply.plan, True, None


async def _fetch_roster_view(http: HttpClient, url: str, timeout_seconds: float) -> RosterView:
    return await call_endpoint(http, url, GET_ROSTER, Empty(), timeout_seconds)
