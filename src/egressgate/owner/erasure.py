"""Logs the owner's retention period. An erasure is a withdrawal, so `owner/withdrawal.py` logs it."""

from egressgate.api.log import Acknowledgement
from egressgate.errors import InputError, RefusedError
from egressgate.ledger.commands import MAX_RETENTION_DAYS, SetRetention
from egressgate.ledger.formats import FIRST_FORMATS, LogFeature
from egressgate.owner.session import LogSession, submit_action
from egressgate.owner.stop import fetch_command_base


def build_retention(days: int) -> SetRetention:
    if not 1 <= days <= MAX_RETENTION_DAYS:
        raise InputError(f"a retention period has 1 to {MAX_RETENTION_DAYS:,} days, not {days}")
    return SetRetention(days=days)


def check_erasure_format(log_format: int) -> None:
    if log_format < (required_format := FIRST_FORMATS[LogFeature.ERASURE]):
        raise RefusedError(
            f"{LogFeature.ERASURE.value} needs log format {required_format}, and this log has format "
            f"{log_format}; upgrade the site's gate, releaser and auditors, and run `egressgate policy "
            "activate-format`. If the site is closed, only the vendor can erase its payloads"
        )


async def submit_retention(session: LogSession, retention: SetRetention) -> Acknowledgement:
    ledger = await fetch_command_base(session)
    check_erasure_format(ledger.log_format)
    return await submit_action(session, ledger, retention)
