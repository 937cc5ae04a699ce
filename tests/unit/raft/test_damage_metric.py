"""`raft_damage_detections_total` counts only data that failed a checksum."""

from tests.simulation.raft.group import RaftGroup
from tests.unit.raft.test_recovery import lose_all_disks


async def test_discarded_branch_is_not_counted_as_damage() -> None:
    group = RaftGroup()
    backups = await lose_all_disks(group, is_emptied=True)
    await group.commit_records(b"after the loss")
    (host := group.hosts[0]).restore_backup(backups[0])
    await group.start_members()
    await group.commit_records(b"after the restore")
    await group.wait_for_convergence()
    assert any(".abandoned-" in name for name in host.drive.files)
    assert host.program.collect_metrics()["raft_damage_detections_total"] == 0
