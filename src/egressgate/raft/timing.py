"""The timers of a replica group. `journal/raft-failure-detection.md` has the measurements behind them."""

from dataclasses import dataclass


@dataclass(frozen=True, slots=True)
class RaftTiming:
    heartbeat_seconds: float = 0.25
    # The interval is this much longer while the leader sends nothing but heartbeats.
    idle_heartbeat_factor: float = 1.6
    # The silence after which the first follower starts a pre-vote. It includes `grace_seconds`.
    election_timeout_seconds: float = 1.0
    # The timeout doubles with each consecutive term that elects no leader, at most this many times.
    max_election_doubling_count: int = 4
    # How long a follower that suspects its leader keeps reading frames before it starts a pre-vote.
    grace_seconds: float = 0.15
    # The delay between the pre-votes of successive members, which keeps votes from splitting.
    stagger_seconds: float = 0.05
    # The first interval between repeated pre-votes. It doubles up to `heartbeat_seconds`.
    pre_vote_retry_seconds: float = 0.01
    # While a request waits for the leader, a follower probes it after this silence. It exceeds
    # `heartbeat_seconds`, so a busy leader gets no probes.
    probe_silence_seconds: float = 0.26
    probe_timeout_seconds: float = 0.08
    # A leader transfers leadership once its sync ends this much later than those of a quorum of followers,
    max_sync_lag_seconds: float = 0.3
    # and that lag is at least this multiple of the time that they needed.
    max_sync_lag_ratio: float = 3.0
    # A member acts on either finding at most once in this time, across terms, so leadership cannot cycle.
    hold_down_seconds: float = 3.0
    # A leader steps down after this many heartbeats without replies from a quorum. Counting heartbeats
    # instead of seconds keeps a pause of the leader itself from looking like a loss of quorum.
    check_quorum_heartbeat_count: int = 8
    # An idle follower answers one heartbeat in this many, which is all that the check above needs.
    reply_heartbeat_count: int = 4
    # A leader steps down after this many heartbeats during which its own disk completed no pending write.
    stalled_disk_heartbeat_count: int = 40
    # Both failure detectors wait longer while an entry that exceeds one batch crosses a link at this rate.
    min_link_bytes_per_second: float = 8e6
    scrub_interval_seconds: float = 10.0
    # How long applied entries wait for their database commit, so that one commit serves a whole release.
    save_delay_seconds: float = 3.0
    # The applied entries are saved at once at this size, which bounds what a restart has to replay.
    max_unsaved_size_bytes: int = 256 << 10
