"""The owner's own copies of the rosters and commands that it signed, and of its stop.

They do not depend on the gate's disks, so they expose a gate that has lost or hides the owner's statements,
and they let a recovery restore a policy change that the gate lost.
"""

import contextlib
import secrets
from collections.abc import Collection
from dataclasses import dataclass
from pathlib import Path
from typing import Literal

import msgspec

from egressgate.api.log import Acknowledgement
from egressgate.errors import VerificationError
from egressgate.ledger.abandoned_branches import describe_branch, find_fork_epoch
from egressgate.ledger.chain import RosterChain, RosterNotes, TrustAnchor, verify_chain
from egressgate.ledger.commands import (
    NO_EXPIRY,
    ApprovePlan,
    Close,
    Command,
    Pause,
    Resume,
    SetBudget,
    StartSuccessor,
    Withdraw,
)
from egressgate.ledger.period import convert_to_date
from egressgate.ledger.site_ledger import SiteLedger
from egressgate.ledger.statement import parse_statement
from egressgate.owner.files import read_json_file, read_text_file, write_json_file
from egressgate.storage.files import delete_file, write_file

_CLOSURE_DIRECTORY_NAME = "closures"
_LOST_BRANCH_DIRECTORY_NAME = "lost-branches"
_STOP_FILE_NAME = "stop.json"
_STOP_ID_FILE_NAME = "stop-id"


class CommandCopy(msgspec.Struct, frozen=True, kw_only=True):
    format: Literal[1] = 1
    note: str
    payload: bytes
    acknowledgement: Acknowledgement | None = None  # None if the outcome is unknown, or in a bootstrap.
    log_time: int = 0  # Of the ledger that the command was signed for; 0 if unknown.
    # Earlier commands with this sequence number and an unknown outcome. The log can have one of them instead.
    alternatives: tuple["CommandCopy", ...] = ()

    @property
    def command(self) -> Command:
        return parse_statement(self.note, Command).body

    @property
    def is_in_bootstrap(self) -> bool:
        """Whether it is one of a log's first commands, which are not acknowledged one by one."""
        if (command := self.command).expires_at is not None:
            return command.expires_at == NO_EXPIRY
        return (
            command.sequence < 2 and not self.log_time and isinstance(command.action, SetBudget | ApprovePlan)
        )

    @property
    def entry_time(self) -> int:
        """The time of its entry, or else an earlier one. It is 0 if unknown, or in a bootstrap."""
        proof = self.acknowledgement
        return SiteLedger.decode_entry(proof.entry).time if proof else self.log_time

    def list_candidates(self) -> list["CommandCopy"]:
        """Return each command that the log can have at this sequence number."""
        return [*self.alternatives, msgspec.structs.replace(self, alternatives=())]

    def find_withdrawal(self) -> Withdraw | None:
        """Return the command's withdrawal, ending by its own date, so that repeating it adds no window."""
        if not isinstance(action := self.command.action, Withdraw):
            return None
        return action.limit_range(convert_to_date(self.entry_time)) if self.entry_time else action


class _ChainCopy(msgspec.Struct, frozen=True, kw_only=True):
    format: Literal[1] = 1
    roster_notes: RosterNotes
    unconfirmed_count: int = 0  # Of the last links, which the owner has not seen witnessed.


class _StopCopy(msgspec.Struct, frozen=True, kw_only=True):
    format: Literal[1] = 1


class _ClosureMarker(msgspec.Struct, frozen=True, kw_only=True):
    format: Literal[1] = 1


def read_chain_file(path: Path) -> RosterChain:
    return verify_chain(read_json_file(path, _ChainCopy).roster_notes)


@dataclass(frozen=True, slots=True)
class Archive:
    directory: Path
    anchor: TrustAnchor

    def read_chain(self) -> RosterChain:
        """Return the longest chain that is known to be in the log."""
        return read_chain_file(self.directory / "rosters.json").verify_anchor(self.anchor)

    def find_chain(self) -> RosterChain | None:
        """Like `read_chain`, but return None if the archive has no chain."""
        return self.read_chain() if (self.directory / "rosters.json").exists() else None

    def extend_chain(self, roster_notes: RosterNotes, witnessed_count: int | None = None) -> RosterChain:
        """Store `roster_notes` if it extends the stored chain, and return the longer of the two.

        Its first `witnessed_count` links, by default all, are known to be witnessed.
        """
        chain = verify_chain(roster_notes).verify_anchor(self.anchor)
        stored_chain, stored_count = self.find_chain(), 0
        if stored_chain is not None:
            chain, stored_count = stored_chain.select_longer(chain), self.count_witnessed_links()
        count = max(stored_count, len(roster_notes) if witnessed_count is None else witnessed_count)
        if (chain, count) != (stored_chain, stored_count):
            copy = _ChainCopy(roster_notes=chain.notes, unconfirmed_count=len(chain.notes) - count)
            write_json_file(self.directory / "rosters.json", copy)
        return chain

    def count_witnessed_links(self) -> int:
        copy = read_json_file(self.directory / "rosters.json", _ChainCopy)
        return len(copy.roster_notes) - copy.unconfirmed_count

    def require_owner_branch(self, roster_notes: RosterNotes, accepted_branches: Collection[str]) -> None:
        """Raise if a key that the stored chain has replaced began `roster_notes`, unless they are accepted.

        Only the owner knows whether that key was stolen (journal/undecidable-owner-rotation.md).
        """
        stored_chain = self.find_chain()
        if stored_chain is None or not (epoch := find_fork_epoch(stored_chain.notes, roster_notes)):
            return
        witnessed_rosters = stored_chain.rosters[epoch - 1 : max(epoch, self.count_witnessed_links())]
        former_key, branch = witnessed_rosters[0].owner_key, verify_chain(roster_notes)
        if witnessed_rosters[-1].owner_key != former_key and branch.head_sha256 not in accepted_branches:
            raise VerificationError(
                "roster-fork",
                f"the gate's roster {epoch} was signed by the owner key {former_key}, which {self.directory} "
                f"has replaced. {describe_branch(stored_chain, branch)} If you made those changes after a "
                "restore, copy that last key from a backup into key_directory, and pass --accept-branch "
                f"{branch.head_sha256}, which repeats the rotation. Otherwise the replaced key is stolen",
            )

    def discard_abandoned_rosters(self, roster_notes: RosterNotes) -> int:
        """Adopt `roster_notes` if the stored chain diverges from it. Return how many rosters that drops."""
        stored_chain = self.find_chain()
        if stored_chain is None or not (epoch := find_fork_epoch(stored_chain.notes, roster_notes)):
            return 0
        chain = verify_chain(roster_notes).verify_anchor(self.anchor)
        abandoned_file = self.directory / f"rosters-abandoned-{stored_chain.head_sha256[:16]}.json"
        write_json_file(abandoned_file, _ChainCopy(roster_notes=stored_chain.notes))
        if len(witnessed_notes := stored_chain.notes[: self.count_witnessed_links()]) > epoch:
            branch_file = self.directory / _LOST_BRANCH_DIRECTORY_NAME / abandoned_file.name
            write_json_file(branch_file, _ChainCopy(roster_notes=witnessed_notes))
        copy = _ChainCopy(roster_notes=chain.notes, unconfirmed_count=len(chain.notes) - epoch)
        write_json_file(self.directory / "rosters.json", copy)
        return len(stored_chain.notes) - epoch

    def list_lost_branches(self) -> list[RosterNotes]:
        """Return the witnessed links of each abandoned chain whose revocations the log has yet to repeat."""
        files = sorted((self.directory / _LOST_BRANCH_DIRECTORY_NAME).glob("*.json"))
        return [read_json_file(file, _ChainCopy).roster_notes for file in files]

    def remove_lost_branches(self) -> None:
        for file in (self.directory / _LOST_BRANCH_DIRECTORY_NAME).glob("*.json"):
            delete_file(file)

    def discard_outgrown_successor(self, ledger: SiteLedger) -> bool:
        """Drop an unwitnessed last link, and return True, if it ends `ledger` at a smaller size."""
        chain = self.find_chain()
        if chain is None or chain.notes[:-1] != ledger.roster_notes:
            return False
        head, unconfirmed_count = chain.roster.last_witnessed, len(chain.notes) - self.count_witnessed_links()
        is_successor = chain.roster.generation > ledger.chain.roster.generation
        if not (is_successor and unconfirmed_count and head and head.size < ledger.size):
            return False
        copy = _ChainCopy(roster_notes=ledger.roster_notes, unconfirmed_count=unconfirmed_count - 1)
        write_json_file(self.directory / "rosters.json", copy)
        return True

    def store_command(self, generation: int, copy: CommandCopy) -> None:
        write_json_file(self._get_command_file(generation, copy), copy)

    def find_command(self, generation: int, copy: CommandCopy) -> CommandCopy | None:
        """Return the stored copy that has the sequence number of `copy`."""
        path = self._get_command_file(generation, copy)
        return read_json_file(path, CommandCopy) if path.exists() else None

    def remove_command(self, generation: int, copy: CommandCopy) -> None:
        delete_file(self._get_command_file(generation, copy))

    def list_commands(self, generation: int, first_sequence: int = 0) -> list[CommandCopy]:
        """Return the copies from `first_sequence` on, in order."""
        files = sorted((self.directory / "commands" / str(generation)).glob("*.json"))
        return [read_json_file(file, CommandCopy) for file in files if int(file.stem) >= first_sequence]

    def list_checkpoints(self, generation: int) -> list[bytes]:
        """Return the witnessed checkpoint of each acknowledged command, in order."""
        return [
            copy.acknowledgement.checkpoint for copy in self.list_commands(generation) if copy.acknowledgement
        ]

    def list_lost_command_files(self, ledger: SiteLedger) -> list[Path]:
        """Return the copies of the commands that the gate acknowledged and that `ledger` lacks."""
        generation = ledger.chain.roster.generation
        copies = self.list_commands(generation, ledger.next_sequence)
        return [self._get_command_file(generation, copy) for copy in copies if copy.acknowledgement]

    def list_lost_closure_files(self, ledger: SiteLedger) -> list[Path]:
        """Return the markers of the closures that the gate has shown and that `ledger` lacks."""
        files = [] if ledger.is_closed else sorted((self.directory / _CLOSURE_DIRECTORY_NAME).glob("*.json"))
        return [file for file in files if int(file.stem) >= ledger.chain.roster.generation]

    def has_lost_pause(self, ledger: SiteLedger, *, is_diverged: bool = False) -> bool:
        """Return whether `ledger` lacks a confirmed pause or closure that no confirmed resume follows."""
        generation = self.extend_chain(ledger.roster_notes, witnessed_count=0).roster.generation
        if self.list_lost_closure_files(ledger):
            return True
        is_same_log = generation == ledger.chain.roster.generation and not is_diverged
        is_confirmed = False  # A later acknowledgement confirms every earlier sequence number.
        for copy in reversed(self.list_commands(generation, ledger.next_sequence if is_same_log else 0)):
            is_confirmed = is_confirmed or copy.acknowledgement is not None
            if is_confirmed and isinstance(
                action := copy.command.action, Pause | Resume | Close | StartSuccessor
            ):
                return not isinstance(action, Resume)
        return False

    def confirm_closure(self, generation: int) -> None:
        """Record that the gate has logged the closure, so that a successor repeats it."""
        path = self.directory / _CLOSURE_DIRECTORY_NAME / f"{generation}.json"
        if not path.exists() and not any(
            copy.acknowledgement and isinstance(copy.command.action, Close)
            for copy in self.list_commands(generation)
        ):
            write_json_file(path, _ClosureMarker())

    def store_stop(self) -> None:
        """Record a stop, which no witness or mirror can restore until a signed pause has replaced it."""
        write_json_file(self.directory / _STOP_FILE_NAME, _StopCopy())

    def has_stop(self) -> bool:
        return (self.directory / _STOP_FILE_NAME).exists()

    def remove_stop(self) -> None:
        delete_file(self.directory / _STOP_FILE_NAME)

    def renew_stop_id(self) -> None:
        """Show a new stop to every resume that is waiting."""
        with contextlib.suppress(OSError):  # A full disk must not prevent the stop.
            write_file(self.directory / _STOP_ID_FILE_NAME, secrets.token_hex(16).encode())

    def read_stop_id(self) -> str | None:
        path = self.directory / _STOP_ID_FILE_NAME
        return read_text_file(path) if path.exists() else None

    def _get_command_file(self, generation: int, copy: CommandCopy) -> Path:
        return self.directory / "commands" / str(generation) / f"{copy.command.sequence:08}.json"
