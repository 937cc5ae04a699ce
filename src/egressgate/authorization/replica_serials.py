"""Keeps a client's requests from a replaced replica, whose certificate is still valid under the authority.

A roster states the lowest certificate serial of each member. Serials never decrease, so a client combines all
that it has seen by taking the maximum, and checks each connection before a request is written to it.
"""

import logging
import re
from collections.abc import Callable, Sequence
from itertools import zip_longest
from pathlib import Path
from typing import Literal

import msgspec

from egressgate.errors import AuthorizationError, InputError, UnavailableError, UpgradeNeededError
from egressgate.ledger.canonical import compute_digest
from egressgate.ledger.chain import RosterChain, RosterNotes, verify_chain
from egressgate.ledger.roster import Roster
from egressgate.storage.files import write_state_file
from egressgate.transport.config import TlsConfig
from egressgate.transport.interfaces import CheckServer, HttpClient, PeerIdentity, Request, Response

SERIALS_FILE_NAME = "replica-serials.json"
# The client's minimum serials by member ID, with commas between. A follower applies them when it forwards.
MINIMUM_SERIALS_HEADER = "egressgate-minimum-serials"
_HEADER_PATTERN = re.compile(r"[0-9]{1,18}(,[0-9]{1,18})*")

logger = logging.getLogger(__name__)

# What could not be written, by file and origin. `releaser serve` has a new client for each attempt.
_unstored_serials: dict[tuple[Path, str | None], tuple[int, ...]] = {}


class _FileHeader(msgspec.Struct, frozen=True, kw_only=True):
    format: int


class _SerialsFile(msgspec.Struct, frozen=True, kw_only=True):
    format: Literal[1] = 1
    minimum_serials: tuple[int, ...]  # By member ID.
    origin: str | None = None  # Of the log. A file without one applies to every log that reads it.


def get_serials_file(tls: TlsConfig) -> Path:
    """The file is beside the authority's certificate, because it limits what that authority has issued."""
    return tls.ca_file.with_name(SERIALS_FILE_NAME)


def parse_member_id(identity: PeerIdentity | None) -> int | None:
    """Return the member ID that ends a replica's name. Members can share a host name, but not this ID."""
    suffix = "" if identity is None else identity.name.rpartition("-")[2]
    return int(suffix) if suffix.isdecimal() else None


def check_replica_serial(roster_notes: RosterNotes, peer: PeerIdentity) -> None:
    """Refuse a client's certificate if it is that of a replica which the chain has replaced."""
    replicas = dict(enumerate(verify_chain(roster_notes).roster.replicas)) if roster_notes else {}
    if (member_id := parse_member_id(peer)) in replicas and peer.serial < replicas[member_id].serial:
        raise AuthorizationError(f"the owner replaced this replica: {peer.name}, serial {peer.serial}")


class ReplicaSerials:
    """The highest minimum serials that a client has seen. With `path`, they outlast the process."""

    def __init__(self, path: Path | None = None, origin: str | None = None) -> None:
        self._path = path
        self._origin = origin
        self._minimum_serials: tuple[int, ...] = ()
        self.stored_serials: tuple[int, ...] = ()  # Those that a restart of the client would keep.
        if path is not None:
            self._load_serials(path)
            self.stored_serials = self._minimum_serials
            self._minimum_serials = _select_highest(
                self.stored_serials, _unstored_serials.get((path, origin), ())
            )

    def add_roster(self, roster: Roster) -> None:
        """Raise the minimums to those of `roster`, which the caller has verified."""
        if self._raise_serials(roster) and self._path is not None:
            try:
                self._write_serials(self._path, replaces_unnamed=False)
            except OSError as error:
                # A read-only directory must not stop releases.
                key = (self._path, self._origin)
                _unstored_serials[key] = _select_highest(
                    self._minimum_serials, _unstored_serials.get(key, ())
                )
                logger.warning(
                    "cannot store a replica's replacement in %s: %s; copy that file from the administrator's "
                    "directory",
                    self._path,
                    error.strerror,
                )

    @classmethod
    def write_file(cls, path: Path, chain: RosterChain) -> Path:
        """Create or update the administrator's file for `chain`, and return its path."""
        serials = cls(path, chain.anchor.origin)
        serials._raise_serials(chain.roster)
        return serials._write_serials(path, replaces_unnamed=True)

    def require_file(self) -> None:
        """Raise `InputError` without a file for this log: replaced replicas could then pose as a majority."""
        if self._path is not None and not self.stored_serials:
            path = self._load_serials(self._path)
            hint = (
                f". {self._path.name} is another site's, so first check that the certificate is this site's"
            )
            raise InputError(
                f"{path} does not exist, and no totals are sent without it. Run "
                "`egressgate roster write-serials --config owner.toml` on the administrator's machine, and "
                f"copy the file that it names to that path{hint if path != self._path else ''}"
            )

    def build_headers(self) -> dict[str, str]:
        value = ",".join(map(str, self._minimum_serials))
        return {MINIMUM_SERIALS_HEADER: value} if value else {}

    def is_current(self, identity: PeerIdentity) -> bool:
        member_id = parse_member_id(identity)
        if member_id is None:
            return False
        return member_id >= len(self._minimum_serials) or identity.serial >= self._minimum_serials[member_id]

    def check_server(self, identity: PeerIdentity | None) -> None:
        """Raise `UnavailableError` unless `identity` is current: another member may serve the request."""
        if identity is None or parse_member_id(identity) is None:
            raise UnavailableError("the server's certificate does not name a replica")
        if not self.is_current(identity):
            raise UnavailableError(
                f"the server is a replaced replica: {identity.name}, serial {identity.serial}"
            )

    def _raise_serials(self, roster: Roster) -> bool:
        """Return whether `roster` has raised any serial."""
        previous_sum = sum(self._minimum_serials)
        self._minimum_serials = _select_highest(
            self._minimum_serials, [each.serial for each in roster.replicas]
        )
        return sum(self._minimum_serials) > previous_sum

    def _load_serials(self, path: Path, *, replaces_unnamed: bool = False) -> Path:
        """Apply this log's files, and return the one to write: `path`, unless another log may use that."""
        own_path = path.with_stem(f"{path.stem}-{compute_digest(str(self._origin).encode())[:16]}")
        own, shared = _read_serials(own_path), _read_serials(path)
        self._minimum_serials = _select_highest(self._minimum_serials, own.minimum_serials)
        if shared.origin not in (None, self._origin):
            return own_path
        self._minimum_serials = _select_highest(self._minimum_serials, shared.minimum_serials)
        is_own = shared.origin == self._origin or not shared.minimum_serials or replaces_unnamed
        return path if is_own else own_path

    def _write_serials(self, path: Path, *, replaces_unnamed: bool) -> Path:
        # Another process may have stored higher serials since this one read the file.
        target_path = self._load_serials(path, replaces_unnamed=replaces_unnamed)
        contents = _SerialsFile(minimum_serials=self._minimum_serials, origin=self._origin)
        write_state_file(target_path, msgspec.json.encode(contents) + b"\n")
        self.stored_serials = self._minimum_serials
        return target_path


class ServerCheckingClient:
    """An `HttpClient` that applies `check_server` to the connection of every request."""

    def __init__(self, http: HttpClient, check_server: CheckServer) -> None:
        self._http = http
        self._check_server = check_server

    async def send_request(self, base_url: str, request: Request, timeout_seconds: float) -> Response:
        request = msgspec.structs.replace(request, check_server=self._check_server)
        return await self._http.send_request(base_url, request, timeout_seconds)


class SerialCheckingClient:
    """An `HttpClient` whose requests reach no replaced replica, neither directly nor through a follower."""

    def __init__(
        self,
        http: HttpClient,
        serials: ReplicaSerials,
        get_chain: Callable[[], RosterChain | None] = lambda: None,
    ) -> None:
        self._http = ServerCheckingClient(http, serials.check_server)
        self._serials = serials
        self._get_chain = get_chain

    async def send_request(self, base_url: str, request: Request, timeout_seconds: float) -> Response:
        if (chain := self._get_chain()) is not None:
            self._serials.add_roster(chain.roster)
        request = msgspec.structs.replace(
            request, headers={**request.headers, **self._serials.build_headers()}
        )
        return await self._http.send_request(base_url, request, timeout_seconds)


def refuse_replaced_replicas(http: HttpClient, get_chain: Callable[[], RosterChain | None]) -> HttpClient:
    """Wrap `http` for a client that keeps its own verified roster chain."""
    return SerialCheckingClient(http, ReplicaSerials(), get_chain)


def parse_minimum_serials(request: Request, member_count: int) -> list[int] | None:
    """Return the serials that `request` states, or None unless it states one for each member."""
    value = request.headers.get(MINIMUM_SERIALS_HEADER, "")
    is_valid = value.count(",") == member_count - 1 and _HEADER_PATTERN.fullmatch(value)
    return list(map(int, value.split(","))) if is_valid else None


def _select_highest(first: Sequence[int], second: Sequence[int]) -> tuple[int, ...]:
    return tuple(map(max, zip_longest(first, second, fillvalue=0)))


def _read_serials(path: Path) -> _SerialsFile:
    try:
        data = path.read_bytes()
        if (file_format := msgspec.json.decode(data, type=_FileHeader).format) > 1:
            raise UpgradeNeededError(f"upgrade needed: {path} has format {file_format}")
        return msgspec.json.decode(data, type=_SerialsFile)
    except FileNotFoundError:
        return _SerialsFile(minimum_serials=())
    except (OSError, msgspec.DecodeError) as error:
        raise InputError(
            f"cannot read {path}: {error}; copy it again from the administrator's directory"
        ) from error
