"""A shard's schedule in which each site's revocation can arrive before its entry."""

import contextlib
import functools

from egressgate.api import shard
from egressgate.api.rosters import ADD_ROSTER, add_rosters
from egressgate.errors import AuthorizationError, ConflictError, UnavailableError
from tests.simulation.outcome import RunSummary
from tests.simulation.runtime.host import Host
from tests.simulation.runtime.loop import run_simulation
from tests.simulation.shard.schedule import ShardSchedule, SiteHistory
from tests.simulation.system.checks import require
from tests.simulation.system.schedule import forbid_error_logs
from tests.support.site_log import WITNESS_KEYS
from tests.support.witness_links import send_endorsed_chain
from tests.unit.aggregator.vendor import create_witness

WITNESS_TIMEOUT_TEXT = "too few witnesses of its predecessor have answered"


class RosterSchedule(ShardSchedule):
    def __init__(self, seed: int) -> None:
        super().__init__(seed)
        self._revoked_origins: set[str] = set()
        self._witnesses = [
            Host(self.shard.world, f"{key.verifier.name}.example", functools.partial(create_witness, key))
            for key in WITNESS_KEYS
        ]

    async def run_schedule(self) -> RunSummary:
        """A shard stores a link before its entry only if the witnesses hold it."""
        http = self.shard.world.create_client("gate")
        for host in self._witnesses:
            host.start_process()
            for branch in (site.sent_branches[0] for site in self._sites):
                await send_endorsed_chain(http, host.url, branch.checkpoints[branch.sizes[-1]][1])
        return await super().run_schedule()

    async def _read_head(self, member_id: int, site: SiteHistory) -> None:
        branch = site.sent_branches[0]
        if self._random.random() < 0.3:
            try:
                await add_rosters(
                    lambda page: self.shard.call_signed(member_id, ADD_ROSTER, page, branch.key),
                    branch.checkpoints[branch.sizes[-1]][1],
                    first_epoch=1,
                )
            except ConflictError as error:
                # A replica's key gets this error type if the shard's query of the witnesses times out.
                if WITNESS_TIMEOUT_TEXT in str(error):
                    raise UnavailableError(str(error)) from error
                raise
            self._revoked_origins.add(branch.origin)
            self._counts["early revocations"] += site.confirmed_size < branch.replacement_size
        elif branch.origin in self._revoked_origins:
            with contextlib.suppress(AuthorizationError):
                await self.shard.call_signed(
                    member_id, shard.READ_MIRROR_HEAD, branch.build_request(), branch.replaced_key
                )
                require(False, "revoked-key", "a key got an answer after its revocation was confirmed")
        await super()._read_head(member_id, site)


def run_roster_seed(seed: int) -> RunSummary:
    async def run_schedule() -> RunSummary:
        with forbid_error_logs():
            return await RosterSchedule(seed).run_schedule()

    return run_simulation(run_schedule())
