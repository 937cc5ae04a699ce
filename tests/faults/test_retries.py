"""Lost replies, duplicate clients, replayed deliveries and concurrent merges."""

import random
from collections import Counter
from collections.abc import Callable
from urllib.parse import urlsplit

import pytest

from egressgate.errors import UnavailableError
from tests.faults.scenario import MODEL_LOG, OTHER_SITE, SUCCESS_TIMEOUT_SECONDS, Scenario, get_statuses
from tests.history.proxy import ProxiedRequest
from tests.support.cluster import SITE, wait_until


def test_lost_requests_and_replies_only_cost_time(scenario: Scenario) -> None:
    random_source = random.Random(1)
    drop_counts: Counter[tuple[str, bool]] = Counter()

    async def drop_message(request: ProxiedRequest) -> bool:
        is_dropped = random_source.random() < 0.15
        drop_counts[request.upstream.role, request.response is None] += is_dropped
        return not is_dropped

    scenario.proxy.interceptors.append(drop_message)
    wait_until(lambda: scenario.release() and len(drop_counts) == 4 and min(drop_counts.values()) >= 5, 120)
    scenario.proxy.interceptors.clear()
    scenario.verify_history()


@pytest.mark.parametrize("is_site_loaded", [True, False])
def test_release_is_logged_but_not_delivered_while_no_receipt_arrives(
    create_scenario: Callable[..., Scenario], is_site_loaded: bool
) -> None:
    scenario = create_scenario()
    # A background merge could use the batch before the merge that must count it.
    scenario.start_load(scenario.sites if is_site_loaded else [OTHER_SITE], has_merges=is_site_loaded)
    scenario.require_progress()

    async def drop_shard_reply(request: ProxiedRequest) -> bool:
        # The merge needs the model log's own receipt, so only the sites lose theirs.
        is_for_site = request.upstream.role == "shard" and not request.sender.startswith(MODEL_LOG)
        return not is_for_site or request.response is None

    scenario.proxy.interceptors.append(drop_shard_reply)
    batch = scenario.take_batch()
    scenario.release(batch, status="logged")
    if is_site_loaded:
        # Without receipts every mirror falls behind its witnesses. The merge may fail for that cause only.
        merge = scenario.merger.merge_or_raise("without-receipts", SUCCESS_TIMEOUT_SECONDS)
        try:
            causes = list(scenario.loop.run_task(merge).deferred_sites.values())
        except UnavailableError as error:
            causes = [str(error)]
        assert [cause for cause in causes if " is behind: " not in cause] == []
    else:
        result = scenario.merge()
        assert SITE not in result.deferred_sites and result.release_count >= len(batch.query_names)
    scenario.release(batch, status="logged", input_index=1)
    scenario.proxy.interceptors.clear()
    scenario.release(batch, input_index=1)
    scenario.verify_history()


def test_concurrent_duplicates_with_different_input_get_one_release(
    create_scenario: Callable[..., Scenario],
) -> None:
    scenario = create_scenario()
    scenario.start_load(scenario.sites[1:])
    for query_count in (40, 1, 7):
        batch = scenario.take_batch(query_count)
        release_batch = scenario.clients[SITE].release_batch
        reports = scenario.run_concurrently(
            [release_batch(batch, SUCCESS_TIMEOUT_SECONDS, i % 2) for i in range(12)]
        )
        assert all(get_statuses(report) == {"delivered"} for report in reports)
        assert sum(not release.duplicate for report in reports for release in report.releases) == query_count
    scenario.verify_history()


def test_concurrent_merges_give_one_version_for_each_label(scenario: Scenario) -> None:
    for round_index in range(3):
        scenario.release()
        labels = [f"round-{round_index}-{index % 3}" for index in range(6)]
        results = scenario.run_concurrently(
            [scenario.merger.merge(label, SUCCESS_TIMEOUT_SECONDS) for label in labels]
        )
        assert len({(result.label, result.version, result.model_sha256) for result in results}) == 3
    scenario.verify_history()


def test_replayed_deliveries_change_nothing_before_or_after_a_merge(
    create_scenario: Callable[..., Scenario],
) -> None:
    scenario = create_scenario()
    deliveries: list[ProxiedRequest] = []

    async def capture_delivery(request: ProxiedRequest) -> bool:
        if request.path == "/v1/deliver" and request.response is None:
            deliveries.append(request)
        return True

    def replay_deliveries() -> None:
        addresses = [
            urlsplit(node.url).netloc for node in scenario.cluster.nodes if node.role == "aggregator"
        ]
        for request in reversed(deliveries[:]):
            replies = [scenario.proxy.replay_request(request, address) for address in addresses]
            assert "200" in [reply.split_start_line()[1] for reply in replies]

    scenario.proxy.interceptors.append(capture_delivery)
    for _ in range(3):
        scenario.release()
    assert len(deliveries) >= 3
    replay_deliveries()
    assert scenario.merge().release_count == 6
    replay_deliveries()
    assert scenario.merge().release_count == 0
    scenario.start_load()
    scenario.require_progress()
    replay_deliveries()
    scenario.verify_history()
