import random
from collections import Counter

import pytest

from egressgate.errors import UnreachableError
from egressgate.transport.call_history import CallHistory, Candidate
from egressgate.transport.call_schedule import CallSchedule
from egressgate.transport.interfaces import RequestProgress


@pytest.mark.parametrize("is_lost", [True, False])
def test_shard_replica_on_the_host_of_a_lost_witness_comes_last_for_one_call(is_lost: bool) -> None:
    history = CallHistory(random.Random(0))
    urls = history.shuffle_targets(f"https://host-{index}.example:7410" for index in range(3))
    schedule = CallSchedule(history, [Candidate(urls[0].replace("7410", "7400"))], deadline=60)
    (attempt,) = schedule.start_due_attempts(0)
    schedule.record_progress(attempt, RequestProgress(0, loss_time=0.3 if is_lost else 60))
    schedule.mark_overdue_attempts(1, is_stall_confirmed=True)
    assert attempt.is_overdue
    assert history.shuffle_targets(urls) == ([*urls[1:], urls[0]] if is_lost else urls)
    history.record_reply(Candidate(urls[1]), is_first=True)
    assert history.shuffle_targets(urls) == urls


def test_outage_is_retried_directly_and_seldom_through_relays() -> None:
    candidates = [Candidate("https://witness.example", via) for via in (None, 1, 2)]
    schedule = CallSchedule(CallHistory(random.Random(0)), candidates, deadline=60)
    attempt_counts: Counter[int | None] = Counter()
    for now in (index / 100 for index in range(1000)):
        for attempt in schedule.start_due_attempts(now):
            attempt_counts[attempt.candidate.via] += 1
            schedule.record_failure(attempt, UnreachableError("connection refused"), now)
    assert attempt_counts[None] > 12
    assert all(4 <= attempt_counts[via] <= 7 for via in (1, 2))
