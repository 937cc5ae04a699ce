"""Compares the gate's final log with the mirror's, and with every checkpoint that was read."""

from tests.history.erasure_checks import is_erased, is_logged_leaf
from tests.history.events import CheckpointRead, FinalLog
from tests.history.formats import parse_checkpoint
from tests.history.site_history import SiteHistory, decode_leaves
from tests.history.violations import Kind


def check_final_logs(history: SiteHistory) -> None:
    violations = history.violations
    mirror_sizes = [0] * len(history.logs)
    for final_log in history.list_events(FinalLog):
        subject = f"the {final_log.source}'s final log of generation {final_log.generation}"
        with violations.catch_invalid_data(Kind.OPEN_SCHEMA, subject):
            _check_final_log(history, final_log, subject)
        if final_log.source == "mirror" and final_log.generation < len(history.logs):
            mirror_sizes[final_log.generation] = len(final_log.leaves)
    for key, release in history.releases.items():
        if release.index >= mirror_sizes[release.generation]:
            violations.add(Kind.UNDELIVERED, f"release {key} at index {release.index} is not in the mirror")
    for release in (release for log in history.logs for release in log.releases):
        if release.lacks_inline_payload and not is_erased(history, release.generation, release.index):
            violations.add(Kind.LOST, f"entry {release.index} lacks its payload, which nothing has erased")
    for read in history.list_events(CheckpointRead):
        with violations.catch_invalid_data(Kind.OPEN_SCHEMA, f"the checkpoint from {read.source}"):
            history.check_checkpoint(parse_checkpoint(read.checkpoint), f"the checkpoint from {read.source}")


def _check_final_log(history: SiteHistory, final_log: FinalLog, subject: str) -> None:
    if not final_log.leaves:
        return
    checkpoint = parse_checkpoint(final_log.checkpoint or "")
    log = history.find_log(checkpoint.origin)
    history.check_checkpoint(checkpoint, subject)
    if checkpoint.size != len(final_log.leaves) or not log.is_witnessed(checkpoint):
        history.violations.add(Kind.UNLOGGED, f"no witnessed checkpoint covers {subject}")
    for index, leaf in enumerate(decode_leaves(final_log)):
        if not is_logged_leaf(history, history.logs.index(log), index, leaf):
            history.violations.add(Kind.UNLOGGED, f"leaf {index} of {subject} is not in the gate's log")
