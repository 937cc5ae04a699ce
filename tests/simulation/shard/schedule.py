"""One seed of a shard alone: deliveries and reads at any replica, under faults, with no refill at the end.

One site in some seeds sends two witnessed branches, as a gate does that was restored with its witnesses.
"""

import asyncio
import contextlib
from collections import Counter
from dataclasses import dataclass

from egressgate.api import shard, vendor
from egressgate.errors import AuthorizationError, ConflictError, UnavailableError, VerificationError
from egressgate.ledger.canonical import compute_digest
from egressgate.ledger.commands import PlanProposal, Receipt
from egressgate.ledger.statement import parse_statement
from egressgate.privacy.plan import encode_plan, parse_plan_toml
from egressgate.shard.snapshot import Heads
from egressgate.tlog.checkpoint import parse_checkpoint
from egressgate.tlog.note import parse_note
from tests.simulation.nemesis import Nemesis
from tests.simulation.outcome import RunSummary, ViolationError
from tests.simulation.runtime.loop import run_simulation, wait_until
from tests.simulation.shard.fleet import Branch, SimulatedShard, build_branches, create_shard_domain
from tests.simulation.system.checks import require
from tests.simulation.system.schedule import forbid_error_logs
from tests.support.site_log import PLAN_TOML, SHARD_KEY, VENDOR_KEY

STEP_COUNT = 40
SITE_COUNT = 3
CONVERGENCE_TIMEOUT_SECONDS = 20.0
PLAN = encode_plan(parse_plan_toml(PLAN_TOML))


@dataclass
class SiteHistory:
    """What the shard has told any client about one site."""

    sent_branches: list[Branch]
    possible_branches: list[Branch]  # Those that are consistent with every answer.
    confirmed_size: int = 0

    def record_answer(self, size_at_start: int, size: int, checkpoint: bytes | None) -> None:
        require(size >= size_at_start, "P3-rollback", f"size {size} was read after size {size_at_start}")
        self.possible_branches = [
            each for each in self.possible_branches if each.has_checkpoint(size, checkpoint)
        ]
        require(bool(self.possible_branches), "P3-fork", f"the answer of size {size} is of a second branch")
        self.confirmed_size = max(self.confirmed_size, size)


class ShardSchedule:
    def __init__(self, seed: int) -> None:
        self.shard = SimulatedShard(seed, member_count=(3, 3, 5)[seed % 3])
        self._random = self.shard.world.create_generator()
        branches = [list(build_branches(slot)[: 1 + (slot == 0 and seed % 2)]) for slot in range(SITE_COUNT)]
        self._sites = [SiteHistory(each, each) for each in branches]
        self._domain = create_shard_domain(self.shard.hosts)
        self._nemesis = Nemesis(self.shard.world, [self._domain], 1000.0)
        self._has_double_faults = seed % 5 < 2
        self._proposal_count = self._confirmed_proposal_time = 0
        self._counts: Counter[str] = Counter()

    async def run_schedule(self) -> RunSummary:
        await self.shard.start_hosts()
        weights = {self._deliver: 8, self._read_head: 3, self._read_as_operator: 2, self._use_replaced_key: 1}
        weights[self._change_proposal] = 1
        clients = []
        for _ in range(STEP_COUNT):
            for operation in self._random.choices(list(weights), list(weights.values()), k=4):
                member_id = self._random.randrange(len(self.shard.hosts))
                clients.append(asyncio.create_task(self._run_client(operation, member_id)))
            await asyncio.sleep(self._random.uniform(0, 0.004))
            if self._random.random() < 0.6:
                self._nemesis.inject_fault()
            if self._has_double_faults and self._random.random() < 0.2:
                self._stop_one_and_reboot_another()
            await asyncio.sleep(self._random.choice((0.002, 0.1, 2.0)) * self._random.random())
            self._check_every_majority()
        await asyncio.gather(*clients)
        self._nemesis.heal_faults()
        await asyncio.sleep(CONVERGENCE_TIMEOUT_SECONDS - 1)
        # A replica can find latent damage at any time, and then needs a moment to refill that mirror.
        earlier_heads = [self._collect_heads(site) for site in self._sites]
        await asyncio.sleep(1)
        await self._check_final_state(earlier_heads)
        return RunSummary(
            self.shard.world.compute_run_digest(), self._counts + Counter(faults=self._nemesis.fault_count)
        )

    def _stop_one_and_reboot_another(self) -> None:
        stopped, rebooted = self._random.sample(self.shard.hosts, 2)
        stopped.kill_process()
        context = self.shard.world.network.context
        asyncio.get_running_loop().call_later(3, self._nemesis._start_if_stopped, stopped, context=context)
        self._random.choice((self._nemesis._cut_power, self._nemesis._restore_backup))(self._domain, rebooted)
        self._nemesis._start_if_stopped(rebooted)

    async def _run_client(self, operation, member_id: int) -> None:
        with contextlib.suppress(UnavailableError):
            await operation(member_id, self._random.choice(self._sites))
            self._counts[operation.__name__.strip("_")] += 1
            self._check_every_majority()
            # Power loss right after an answer exposes one that preceded its syncs.
            if self._random.random() < 0.03:
                self._nemesis.cut_all_power()

    async def _deliver(self, member_id: int, site: SiteHistory) -> None:
        branch, start = self._random.choice(site.sent_branches), site.confirmed_size
        if not (ends := [size for size in branch.sizes if size > start]):
            return
        try:
            head = await self.shard.deliver_range(member_id, branch, start, self._random.choice(ends[:2]))
        except (VerificationError, AuthorizationError) as error:
            require(len(site.sent_branches) > 1, "P7-refused", f"an honest delivery was refused: {error}")
        else:
            self._record_head(site, start, head)
            require(
                len(site.sent_branches) > 1 or head.size > start, "P7-not-stored", f"the size stayed {start}"
            )

    async def _read_head(self, member_id: int, site: SiteHistory) -> None:
        self._record_head(
            site, site.confirmed_size, await self.shard.read_head(member_id, site.sent_branches[0])
        )

    def _record_head(self, site: SiteHistory, size_at_start: int, head: shard.MirrorHead) -> None:
        site.record_answer(size_at_start, head.size, head.checkpoint)
        if head.checkpoint is not None:
            receipt = parse_statement(head.receipt, Receipt).verify_signer(SHARD_KEY.verifier.encode())
            root = parse_checkpoint(parse_note(head.checkpoint).text).root
            require(
                (receipt.size, receipt.root) == (head.size, root.hex()), "receipt", "it is of another tree"
            )

    async def _read_as_operator(self, member_id: int, site: SiteHistory) -> None:
        """A merge must see all that was confirmed before it, such as a withdrawal."""
        origin, size_at_start = site.sent_branches[0].origin, site.confirmed_size
        request = vendor.SitesRequest(origins=[origin])
        logs = (await self.shard.call_as_operator(member_id, vendor.READ_MIRRORED_LOGS, request)).logs
        if logs:
            size = parse_checkpoint(parse_note(logs[0].checkpoint).text).size
            site.record_answer(size_at_start, size, logs[0].checkpoint)
        elif len(site.sent_branches) == 1:
            site.record_answer(size_at_start, 0, None)

    async def _use_replaced_key(self, member_id: int, site: SiteHistory) -> None:
        branch = site.sent_branches[0]
        revocation_size = max(each.replacement_size for each in site.sent_branches)
        is_revoked = site.confirmed_size >= revocation_size
        calls = [
            (shard.READ_MIRROR_HEAD, branch.build_request()),
            (shard.DELIVER, branch.build_delivery(0, branch.sizes[0])),
        ]
        with contextlib.suppress(AuthorizationError):
            head = await self.shard.call_signed(member_id, *self._random.choice(calls), branch.replaced_key)
            require(not is_revoked, "revoked-key", "a replaced key got an answer")
            require(head.size < revocation_size, "revoked-key", "a replaced key saw a later head")

    async def _change_proposal(self, member_id: int, site: SiteHistory) -> None:
        branch, time_at_start = site.sent_branches[0], self._confirmed_proposal_time
        if self._random.random() < 0.5:
            time = self._proposal_count = self._proposal_count + 1
            note = PlanProposal(time=time, plan_sha256=compute_digest(PLAN)).sign_note(VENDOR_KEY)
            with contextlib.suppress(ConflictError):
                request = vendor.ProposalRequest(proposal=note, plan=PLAN)
                await self.shard.call_as_operator(member_id, vendor.PUBLISH_PROPOSAL, request)
        else:
            reply = await self.shard.call_signed(
                member_id, shard.READ_PROPOSAL, branch.build_request(), branch.key
            )
            time = parse_statement(reply.proposal, PlanProposal).body.time if reply.proposal else 0
            require(time >= time_at_start, "P3-rollback", f"proposal {time} was read after {time_at_start}")
        self._confirmed_proposal_time = max(self._confirmed_proposal_time, time)

    def _check_every_majority(self) -> None:
        """No majority of verified replicas lacks a confirmed leaf, whether or not a client asks them."""
        for site in self._sites:
            branch = site.sent_branches[0]
            lacking_ids = [
                member_id
                for member_id, host in enumerate(self.shard.hosts)
                if host.is_running
                and host.program.replica.log.is_loaded
                and host.program.replica.verification.is_verified(branch.origin)
                and self.shard.get_stored_size(member_id, branch) < site.confirmed_size
            ]
            is_minority = len(lacking_ids) <= len(self.shard.hosts) // 2
            require(is_minority, "P3-lost", f"verified members {lacking_ids} lack size {site.confirmed_size}")

    def _collect_heads(self, site: SiteHistory) -> set[Heads]:
        replicas = map(self.shard.get_replica, range(len(self.shard.hosts)))
        return {replica.store.get_snapshot(site.sent_branches[0].origin).heads for replica in replicas}

    async def _check_final_state(self, earlier_heads: list[set[Heads]]) -> None:
        """With no client to prompt them, all replicas hold every confirmed leaf, and each one serves them."""
        for site, earlier in zip(self._sites, earlier_heads, strict=True):
            stored = min(self._collect_heads(site), earlier, key=len)
            if len(stored) > 1 and len(site.sent_branches) > 1:
                self._counts["diverged sites"] += 1
                continue
            require(len(stored) == 1, "P7-no-repair", f"the replicas still differ: {stored}")
            for member_id in range(len(self.shard.hosts)):
                await self._read_every_leaf(member_id, site)
        try:
            await wait_until(lambda: all(host.program.is_ready() for host in self.shard.hosts))
        except TimeoutError:
            raise ViolationError("P7-no-repair", "a replica is not ready after healing") from None

    async def _read_every_leaf(self, member_id: int, site: SiteHistory) -> None:
        branch = site.sent_branches[0]
        request = shard.MirrorReadRequest(
            roster_notes=branch.build_request().roster_notes, generation=0, start=0
        )
        for _ in range(3):  # The read itself can find damage, which the replica then repairs.
            with contextlib.suppress(UnavailableError):
                page = await self.shard.call_signed(member_id, shard.READ_MIRROR, request, branch.key)
                site.record_answer(site.confirmed_size, len(page.leaves), page.checkpoint)
                is_intact = page.leaves == site.possible_branches[0].leaves[: len(page.leaves)]
                return require(is_intact, "P3-fork", f"member {member_id} serves other leaves")
            await asyncio.sleep(5)
        raise ViolationError("P7-no-repair", f"member {member_id} serves nothing after healing")


def run_shard_seed(seed: int) -> RunSummary:
    async def run_schedule() -> RunSummary:
        with forbid_error_logs():
            return await ShardSchedule(seed).run_schedule()

    return run_simulation(run_schedule())
