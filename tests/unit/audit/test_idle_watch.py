"""A watch with the default timers, in virtual time: what it asks the vendor, and how soon it finds a fork."""

import asyncio
import collections
import functools
import random
from collections.abc import Callable
from contextlib import closing

import pytest
from msgspec.structs import asdict

from egressgate.audit import Auditor, AuditorConfig, AuditStatus
from egressgate.ledger.commands import PlanProposal
from egressgate.transport.timing import COSIGNATURE_REFRESH_SECONDS
from tests.simulation.runtime.loop import get_loop_seconds, run_simulation
from tests.support.audit_site import GATE_URLS, MODEL_URL, WITNESS_URLS, FakeSite, LogView, ModelLogBuilder
from tests.support.site_log import VENDOR_KEY, SiteLogBuilder

POLL_INTERVAL_SECONDS = 1


class IdleWatch:
    """Gives each reply the cosignatures of its own time, as real witnesses and a real model log do."""

    def __init__(self, site: FakeSite, seed: int = 0) -> None:
        fields = asdict(site.config)
        del fields["cross_check_interval_seconds"]
        self.auditor = Auditor(AuditorConfig(**fields), site, site, random.Random(seed))
        self.site_logs = [site.log] * len(WITNESS_URLS)  # By witness, like the next two.
        self.model_logs = [site.model.signer] * len(WITNESS_URLS)
        self.relay_ages_seconds = [int(COSIGNATURE_REFRESH_SECONDS)] * len(WITNESS_URLS)
        self._relayed_times = [0] * len(WITNESS_URLS)
        self._site = site
        site.before_request = self._sign_views

    def _sign_views(self, url: str, _path: str) -> None:
        site = self._site
        now = site.log.time_seconds + int(get_loop_seconds())
        if url in WITNESS_URLS:
            index, times = WITNESS_URLS.index(url), [now] * len(WITNESS_URLS)
            note = self.site_logs[index].sign_checkpoint(witness_times=times)
            site.witnesses[index] = LogView([], note, site.log.ledger.roster_notes)
            site.witnessed_model_checkpoint = self.model_logs[index].sign_checkpoint(witness_times=times)
        elif url == MODEL_URL:
            for index, log in enumerate(self.model_logs):
                if log is site.model.signer:
                    self._relayed_times[index] = now - self.relay_ages_seconds[index]
            site.model_checkpoint = site.model.signer.sign_checkpoint(witness_times=self._relayed_times)

    async def poll_until(self, is_expected: Callable[[AuditStatus], bool], timeout_seconds: float) -> bool:
        deadline = get_loop_seconds() + timeout_seconds
        while get_loop_seconds() < deadline:
            if is_expected(await self.auditor.poll()):
                return True
            await asyncio.sleep(POLL_INTERVAL_SECONDS)
        return False

    def run_scenario(self, scenario: Callable) -> None:
        async def run_after_audit() -> None:
            with closing(self.auditor):
                assert (await self.auditor.run_audit()).ok
                await scenario()

        run_simulation(run_after_audit())


@pytest.mark.parametrize(
    ("relay_ages_seconds", "report_count"),
    [([10] * 4, 4), ([10, 10, 10, 60], 5), ([60] * 4, 8), ([-60] * 4, 8), ([10**6] * 4, 8)],
)
def test_idle_watch_asks_only_the_model_witnesses_without_a_recent_cosignature(
    site: FakeSite, relay_ages_seconds: list[int], report_count: int
) -> None:
    watch = IdleWatch(site)

    async def count_requests() -> None:
        watch.relay_ages_seconds = relay_ages_seconds
        poll_while_proven = functools.partial(watch.poll_until, lambda status: status.state != "ok")
        assert not await poll_while_proven(300)
        site.requests.clear()
        assert not await poll_while_proven(1200)
        counts = collections.Counter(path for url, path in site.requests if url not in GATE_URLS)
        assert counts.pop("/v1/proposal", 0) == counts.pop("/v1/service-proposal", 0) <= 1
        assert 4 <= (check_count := counts["/v1/model-head"]) <= 5
        assert counts["/v1/report"] == report_count * check_count == counts.total() - 2 * check_count

        await asyncio.sleep(60)
        site.requests.clear()
        await watch.auditor.run_audit()
        assert [path for _, path in site.requests].count("/v1/report") == 8

    watch.run_scenario(count_requests)


@pytest.mark.parametrize("seed", range(4))
@pytest.mark.parametrize("log_name", ["site", "model"])
def test_fork_that_only_witnesses_hold_is_found_within_five_minutes(
    site: FakeSite, log_name: str, seed: int
) -> None:
    site.merge_version()
    watch, site_branch, model_branch = IdleWatch(site, seed), SiteLogBuilder(), ModelLogBuilder()
    site_branch.enable_releases().append_night()
    model_branch.append_version(site.origin, [], "private")

    async def find_fork() -> None:
        for _ in range(2):  # The worst time for the fork is right after a periodic cross-check.
            site.requests.clear()
            assert await watch.poll_until(lambda _: (MODEL_URL, "/v1/model-head") in site.requests, 300)
        if log_name == "site":
            watch.site_logs[seed] = site_branch
        else:
            watch.model_logs = [model_branch.signer] * len(WITNESS_URLS)
        assert await watch.poll_until(
            lambda status: "fork" in [each.check for each in status.violations], 270
        )

    watch.run_scenario(find_fork)


def test_watch_notices_the_end_of_a_short_outage_in_about_a_minute(site: FakeSite) -> None:
    watch = IdleWatch(site)

    async def end_outage() -> None:
        site.stopped_urls = {MODEL_URL}
        assert await watch.poll_until(
            lambda status: "unavailable" in [each.check for each in status.warnings], 300
        )
        site.stopped_urls = set()
        assert await watch.poll_until(lambda status: status.state == "ok", 70)

    watch.run_scenario(end_outage)


def test_watch_finds_a_proposal_with_one_read_an_hour(site: FakeSite) -> None:
    watch = IdleWatch(site)

    async def find_proposals() -> None:
        for sha256 in ("0" * 64, "1" * 64):  # The second is published right after a read.
            site.requests.clear()
            site.plan_proposal = PlanProposal(plan_sha256=sha256, time=1).sign_note(VENDOR_KEY)
            assert await watch.poll_until(
                lambda status, expected=sha256: [each.sha256 for each in status.proposals] == [expected], 3700
            )
        counts = collections.Counter(path for url, path in site.requests if url not in GATE_URLS)
        assert (counts["/v1/model-head"], counts.total()) == (14, 14 * 6 + 2)

    watch.run_scenario(find_proposals)
