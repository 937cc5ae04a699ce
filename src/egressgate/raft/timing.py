"""The timers of a replica group. `journal/raft-failure-detection.md` has the measurements behind them."""

from dataclasses import dataclass
from functools import cached_property

from egressgate.transport.config import DEFAULT_EXCLUSION_TIMEOUT_SECONDS


@dataclass(frozen=True)
class RaftTiming:
    heartbeat_seconds: float = 0.25
    # The interval is this much longer while the leader sends nothing but heartbeats.
    idle_heartbeat_factor: float = 1.6
    # The silence after which the first follower starts a pre-vote. It includes `grace_seconds`.
    election_timeout_seconds: float = 1.0
    # An election takes two syncs, so the timeout doubles with each term that elects no leader, this often.
    max_election_doubling_count: int = 7
    # After the last doubling, the timeout covers at least this many syncs of the member's own vote.
    election_sync_count: int = 4
    # A longer sync counts as this long, which bounds the timeout after a disk has hung.
    max_vote_sync_seconds: float = 300.0
    # How long a follower that suspects its leader keeps reading frames before it starts a pre-vote.
    grace_seconds: float = 0.15
    # The delay between the pre-votes of successive members, which keeps votes from splitting.
    stagger_seconds: float = 0.05
    # That delay grows by this many round trips: a pre-vote, and then the request for the vote.
    stagger_round_trip_count: float = 2.0
    # A longer round trip counts as this long, which bounds the time to replace a leader.
    max_round_trip_seconds: float = 2.0
    # A bulk transfer's packets can displace those of consensus. Its bytes replace heartbeats for this long.
    max_congestion_seconds: float = 4.0
    # A leader's sync is slow if it ends later than a quorum's by this multiple of the quorum's time.
    max_sync_lag_ratio: float = 3.0
    # A leader steps down if its sync is still running this long after a follower's has ended.
    max_sync_seconds: float = 10.0
    # A member replaces a hung leader, or itself as a slow one, at most once in this time,
    # so leadership cannot cycle.
    hold_down_seconds: float = 3.0
    # A follower that has found its leader's link slow grants pre-votes for this long.
    # The others' probes can take far longer than its own.
    slow_link_verdict_seconds: float = 60.0
    # The silence after which a leader excludes a follower.
    exclusion_timeout_seconds: float = DEFAULT_EXCLUSION_TIMEOUT_SECONDS

    @cached_property
    def exclusion_probe_seconds(self) -> float:
        """A silent member has this long to answer a last request before its exclusion."""
        return 2 * self.heartbeat_seconds

    @cached_property
    def stall_report_seconds(self) -> float:
        """After this time without a leader, a member's replies name the members that it waits for."""
        return 2 * self.election_timeout_seconds

    @cached_property
    def probe_silence_seconds(self) -> float:
        """A follower probes its leader after this silence. A busy one sends sooner."""
        return self.heartbeat_seconds + self.pre_vote_retry_seconds

    @cached_property
    def partial_frame_timeout_seconds(self) -> float:
        """A frame's progress shows only in whole TLS records, and a congested link delays each of them."""
        return 2 * self.election_timeout_seconds

    @cached_property
    def pre_vote_retry_seconds(self) -> float:
        """It doubles up to `heartbeat_seconds`, so a member retries twice before the next member starts."""
        return self.stagger_seconds / 5

    @cached_property
    def reply_heartbeat_count(self) -> int:
        """An idle follower answers one heartbeat in this many. A leader needs a quorum in twice as many."""
        return round(self.election_timeout_seconds / self.heartbeat_seconds)
