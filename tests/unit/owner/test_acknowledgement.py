"""The owner accepts only a witnessed proof of the very statement that it submitted."""

import pytest
from msgspec.structs import replace

from egressgate.api.log import Acknowledgement
from egressgate.errors import VerificationError
from egressgate.ledger.commands import Pause, Resume
from egressgate.owner.acknowledgement import verify_acknowledgement
from egressgate.owner.archive import Archive
from egressgate.tlog.merkle import build_inclusion_proof
from tests.support.site_log import SiteLogBuilder


def acknowledge_pause(log):
    note = log.sign_command(Pause())
    log.append_command(Pause())
    index = log.ledger.size - 1
    return note, Acknowledgement(
        index=index,
        entry=log.leaves[index].entry,
        proof=list(build_inclusion_proof(index, index + 1, log.tree.read_subtree)),
        checkpoint=log.sign_checkpoint(),
        roster_notes=log.ledger.roster_notes,
    )


@pytest.fixture
def log():
    return SiteLogBuilder().enable_releases()


@pytest.fixture
def archive(log, tmp_path):
    archive = Archive(tmp_path, log.ledger.chain.anchor)
    archive.extend_chain(log.ledger.roster_notes)
    return archive


def get_failed_check(acknowledgement, archive, note):
    with pytest.raises(VerificationError) as caught:
        verify_acknowledgement(acknowledgement, archive, note)
    return caught.value.check


def test_valid_proof_extends_the_archived_chain(log, archive):
    log.append_roster(auditor_keys=())
    log.append_handover()
    note, acknowledgement = acknowledge_pause(log)
    verify_acknowledgement(acknowledgement, archive, note)
    assert archive.read_chain().roster.epoch == 1


def test_each_defect_fails_its_own_check(log, archive):
    note, acknowledgement = acknowledge_pause(log)
    unwitnessed = replace(
        acknowledgement, checkpoint=log.sign_checkpoint(witness_times=[log.time_seconds] * 2)
    )
    foreign_note, foreign = acknowledge_pause(SiteLogBuilder("site-0001"))
    assert get_failed_check(unwitnessed, archive, note) == "witness-quorum"
    assert get_failed_check(replace(acknowledgement, index=0), archive, note) == "inclusion-proof"
    assert get_failed_check(acknowledgement, archive, log.sign_command(Resume())) == "acknowledgement"
    assert get_failed_check(foreign, archive, foreign_note) == "trust-anchor"


def test_proof_under_a_replaced_roster_is_refused(log, archive):
    archive.extend_chain((*log.ledger.roster_notes, log.sign_roster(auditor_keys=())))
    note, acknowledgement = acknowledge_pause(log)
    assert get_failed_check(acknowledgement, archive, note) == "roster-rollback"
