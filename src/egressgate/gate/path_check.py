"""Opens and checks the leader's connections to the witnesses and the shard before a scheduled release."""

import asyncio

from egressgate.api.log import Empty
from egressgate.api.path_check import PATH_CHECK_LEADS_SECONDS
from egressgate.gate.periods import GateLog


class PathChecker:
    def __init__(self, log: GateLog) -> None:
        self._log = log
        self._is_requested = asyncio.Event()

    async def request_check(self) -> Empty:
        self._log.require_leadership()
        self._is_requested.set()
        return Empty()

    async def check_forever(self) -> None:
        """A leader task. It ignores the requests that closely follow a check, such as a client's hedges."""
        loop, (first_lead_seconds, last_lead_seconds) = asyncio.get_running_loop(), PATH_CHECK_LEADS_SECONDS
        while True:
            self._is_requested.clear()
            await self._is_requested.wait()
            start_time = loop.time()
            await self._log.recheck_paths()
            # An equally slow second check would outlast the send time, and delay the release.
            is_slow = loop.time() - start_time > last_lead_seconds
            end_time = start_time + (first_lead_seconds if is_slow else last_lead_seconds)
            await asyncio.sleep(max(0, end_time - loop.time()))
