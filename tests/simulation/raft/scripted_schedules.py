"""Short schedules that attack one clause of the restart rule each. All start with member 0 as the leader."""

from egressgate.raft.messages import AppendRequest, TransferRequest, VoteReply
from tests.simulation.raft.core_schedule import heal_group
from tests.simulation.raft.core_simulator import CoreSimulator, Packet


def create_simulator(member_count: int) -> CoreSimulator:
    simulator = CoreSimulator(member_count)
    heal_group(simulator)
    return simulator


def run_partition(simulator: CoreSimulator, member_ids: list[int], **options) -> None:
    simulator.run_events(member_ids, **options)
    simulator.packets.clear()


def commit_record(simulator: CoreSimulator, leader_id: int, *follower_ids: int) -> None:
    simulator.propose_record(leader_id)
    run_partition(simulator, [leader_id, *follower_ids])


def run_election(simulator: CoreSimulator, candidate_id: int, *voter_ids: int, **options) -> None:
    simulator.start_campaign(candidate_id, voter_ids)
    run_partition(simulator, [candidate_id, *voter_ids], **options)


def has_entries(packet: Packet) -> bool:
    return isinstance(packet.message, AppendRequest) and bool(packet.message.entries)


def elect_after_rollback(member_count: int = 3, extra_lost_disk_count: int = 0) -> CoreSimulator:
    """The followers that acknowledged a record lose it, then vote for a member that never had it."""
    simulator = create_simulator(member_count)
    lost_ids = list(range(1 - extra_lost_disk_count, member_count // 2 + 1))
    backups = [simulator.take_backup(member_id) for member_id in lost_ids]
    commit_record(simulator, *range(member_count // 2 + 1))
    for member_id, backup in zip(lost_ids, backups, strict=True):
        simulator.restore_backup(member_id, backup)
        simulator.restart_process(member_id)
    run_election(simulator, member_count - 1, *range(lost_ids[0], member_count - 1))
    # An unverified member grants no pre-vote to a higher ID with the same log.
    simulator.start_election(member_count - 1)
    run_partition(simulator, list(range(lost_ids[0], member_count)))
    if extra_lost_disk_count:
        heal_group(simulator)
    return simulator


def elect_after_two_rollbacks() -> CoreSimulator:
    return elect_after_rollback(member_count=5)


def commit_as_stale_leader() -> CoreSimulator:
    """A follower forgets the new term, and acknowledges the leader of the old one."""
    simulator = create_simulator(3)
    backup = simulator.take_backup(1)
    run_election(simulator, 2, 1)
    simulator.restore_backup(1, backup)
    commit_record(simulator, 0, 1)
    return simulator


def restore_longer_abandoned_log() -> CoreSimulator:
    """The old disk has seen more writes than the current one, but they were later truncated."""
    simulator = create_simulator(3)
    for _ in range(10):
        commit_record(simulator, 0)
    backup = simulator.take_backup(0)
    run_election(simulator, 1, 2)
    commit_record(simulator, 1, 0)
    simulator.restore_backup(0, backup)
    run_election(simulator, 2, 0)
    return simulator


def forget_vote() -> CoreSimulator:
    """The old disk has the whole log, and lacks only a vote."""
    simulator = create_simulator(3)
    backup = simulator.take_backup(1)
    run_election(simulator, 2, 1, is_held=has_entries)
    simulator.restore_backup(1, backup)
    run_election(simulator, 0, 1)
    return simulator


def replay_verification_notice() -> CoreSimulator:
    """A duplicate of the notice for one incarnation reaches the next."""
    simulator = create_simulator(3)
    simulator.reboot_host(1)
    heal_group(simulator)
    notice = next(
        packet
        for packet in reversed(simulator.delivered_packets)
        if isinstance(packet.message, AppendRequest) and packet.message.verified_incarnation
    )
    backup = simulator.take_backup(1)
    commit_record(simulator, 0, 1)
    simulator.restore_backup(1, backup)
    simulator.deliver_packet(notice)
    run_election(simulator, 2, 1)
    return simulator


def campaign_twice_in_one_term() -> CoreSimulator:
    """A leader forgets its term. Duplicates of a transfer and of its votes reach its next incarnation."""
    simulator = create_simulator(3)
    backup = simulator.take_backup(1)
    simulator.delivered_packets.clear()
    simulator.start_transfer(0)
    run_partition(simulator, simulator.member_ids, is_held=has_entries)
    duplicates = [
        packet
        for packet in simulator.delivered_packets
        if packet.receiver_id == 1 and isinstance(packet.message, AppendRequest | TransferRequest | VoteReply)
    ]
    simulator.restore_backup(1, backup)
    for packet in duplicates:
        simulator.deliver_packet(packet)
    if not simulator.members[1].core.election_count:  # A successor of 0.3.0 starts it at the transfer.
        simulator.start_election(1)
    for packet in duplicates:
        simulator.deliver_packet(packet)
    run_partition(simulator, simulator.member_ids)
    return simulator


def acknowledge_only_earlier_terms() -> CoreSimulator:
    """All members acknowledge every record of the earlier terms, while the old disk still lacks a commit."""
    simulator = create_simulator(3)
    run_election(simulator, 2, 0, 1)
    backup = simulator.take_backup(1)
    commit_record(simulator, 2, 1)
    simulator.restore_backup(1, backup)
    for _ in range(2):
        simulator.fire_timer(2)
        run_partition(simulator, simulator.member_ids, is_held=has_entries)
    run_election(simulator, 0, 1)
    return simulator


SCHEDULE_BY_MUTATION = {
    "plain-raft": elect_after_rollback,
    "plain-majority-for-elections": elect_after_rollback,
    "plain-majority-for-commits": commit_as_stale_leader,
    "no-marker": elect_after_rollback,
    "marker-written-while-unverified": elect_after_rollback,
    "marker-is-a-counter": restore_longer_abandoned_log,
    "marker-omits-term-and-vote": forget_vote,
    "marker-written-after-reply": elect_after_rollback,
    "majority-among-verified-only": elect_after_two_rollbacks,
    "record-does-not-name-incarnation": replay_verification_notice,
    "verified-by-plain-majority": commit_as_stale_leader,
    "no-incarnation-in-stored-vote": campaign_twice_in_one_term,
    "no-incarnation-in-vote-reply": campaign_twice_in_one_term,
    "no-incarnation-in-acknowledgement": commit_as_stale_leader,
    "verified-by-record-of-earlier-term": acknowledge_only_earlier_terms,
}
