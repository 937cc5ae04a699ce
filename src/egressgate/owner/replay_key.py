"""The replay key: its file, and the command that logs its public half."""

from contextlib import suppress
from pathlib import Path

from nacl.public import PrivateKey

from egressgate.api.log import Acknowledgement
from egressgate.errors import InputError, RefusedError
from egressgate.ledger.commands import SetReplayKey
from egressgate.ledger.formats import FIRST_FORMATS, LogFeature
from egressgate.owner.client import Owner
from egressgate.owner.files import reserve_key_file
from egressgate.owner.session import LogSession, submit_action
from egressgate.owner.stop import fetch_command_base
from egressgate.storage.files import read_bounded_text, write_file

_KEY_PREFIX = "egressgate-replay-key"  # So that no other secret is taken for one.


def load_replay_key(path: Path) -> PrivateKey:
    with suppress(ValueError):
        prefix, digits = read_bounded_text(path, "replay key").split()
        if prefix == _KEY_PREFIX and len(secret := bytes.fromhex(digits)) == PrivateKey.SIZE:
            return PrivateKey(secret)
    raise InputError(f"{path} is not a replay key file; `egressgate policy enable-replay` creates one")


def _ensure_key_file(path: Path) -> PrivateKey:
    if not path.exists():
        with reserve_key_file(path):
            text = f"{_KEY_PREFIX} {bytes(PrivateKey.generate()).hex()}\n"
            write_file(path, text.encode(), is_secret=True)
    return load_replay_key(path)


def format_public_key(key: PrivateKey) -> str:
    return bytes(key.public_key).hex()


def enable_replay(owner: Owner, key_file: Path) -> Acknowledgement:
    """Log the public half of the key in `key_file`, which is created first if it is absent."""

    async def submit_key(session: LogSession) -> Acknowledgement:
        ledger = await fetch_command_base(session)
        _check_replay_format(ledger.log_format)
        action = SetReplayKey(public_key=format_public_key(_ensure_key_file(key_file)))
        return await submit_action(session, ledger, action)

    return owner.run_operation(submit_key, aborts_on_halt=True)


def disable_replay(owner: Owner) -> Acknowledgement:
    async def submit_removal(session: LogSession) -> Acknowledgement:
        ledger = await fetch_command_base(session)
        _check_replay_format(ledger.log_format)
        return await submit_action(session, ledger, SetReplayKey(public_key=None))

    return owner.run_operation(submit_removal, aborts_on_halt=True)


def _check_replay_format(log_format: int) -> None:
    if log_format < (required_format := FIRST_FORMATS[LogFeature.REPLAY]):
        raise RefusedError(
            f"replay needs log format {required_format}, and this log has format {log_format}; upgrade the "
            "site's gate, releaser and auditors, and run `egressgate policy activate-format`"
        )
