"""Every error that egressgate raises on purpose, with its exit code and HTTP status."""

from typing import ClassVar


class EgressGateError(Exception):
    """Base class. `code` identifies the subclass on the wire and in JSON output.

    A subclass without its own `code` arrives at a client as its base class.
    """

    code: ClassVar[str] = "error"
    exit_code: ClassVar[int] = 1
    http_status: ClassVar[int] = 500


class VerificationError(EgressGateError):
    """A signature, proof or ledger rule failed. `check` is the stable name of the failed check."""

    code = "verification-failed"
    http_status = 422

    def __init__(self, check: str, detail: str) -> None:
        super().__init__(f"{check}: {detail}")
        self.check = check
        self.detail = detail


class SignatureError(VerificationError):
    """A statement lacks the signature of the key that must sign it."""


class SequenceError(VerificationError):
    """A command or a roster link is not the next one of its log."""


class ExhaustedError(VerificationError):
    """The privacy budget or the payload cap has no room for a release."""


class FutureWindowError(VerificationError):
    """The window of a release has not started."""


class FormatError(VerificationError):
    """Bytes from another party do not parse as the expected format."""

    code = "malformed"
    http_status = 400

    def __init__(self, detail: str) -> None:
        super().__init__("format", detail)


class UpgradeNeededError(EgressGateError):
    """Stored or signed data has a format version that is newer than this release supports."""

    code = "upgrade-needed"
    exit_code = 2
    http_status = 426


class InputError(EgressGateError):
    """The user's arguments, files or configuration are invalid. Nothing was charged."""

    code = "bad-input"
    exit_code = 2
    http_status = 400


class AuthorizationError(InputError):
    """The caller's certificate or key does not permit the operation."""

    code = "forbidden"
    http_status = 403


class ServerCertificateError(AuthorizationError):
    """The client refused the server's certificate, so the server may be any other one."""


class NotFoundError(InputError):
    """The named log, entry, version or path does not exist."""

    code = "not-found"
    http_status = 404


class ConflictError(InputError):
    """A conditional write named a sequence number, parent version or plan that is no longer current."""

    code = "conflict"
    http_status = 409


class FileChangedError(ConflictError):
    """An outcome file was replaced, modified or removed between its listing and the end of its reading."""


class UnknownRosterError(InputError):
    """A request names a roster that the server lacks. It needs the links from epoch `link_count`."""

    code = "unknown-roster"
    http_status = 409

    def __init__(self, link_count: int) -> None:
        super().__init__(f"the server needs the rosters from epoch {link_count}")
        self.link_count = link_count


class RefusedError(EgressGateError):
    """The budget or the owner's policy forbids the operation."""

    code = "refused"
    exit_code = 3
    http_status = 412


class UnavailableError(EgressGateError):
    """The operation did not finish, and its outcome may be unknown. A retry is safe."""

    code = "unavailable"
    exit_code = 75
    http_status = 503


class UnreachableError(UnavailableError):
    """No response of the server itself arrived. The cause may be the network path."""


class ActionNeededError(UnavailableError):
    """A retry succeeds only after the action that the message names, so no client waits for it."""

    check = "action-needed"


class NotLeaderError(UnavailableError):
    """This replica is not the leader. `leader_id` is the member that it believes to be, if any."""

    code = "not-leader"
    http_status = 421

    def __init__(self, leader_id: int | None) -> None:
        super().__init__("no leader is known" if leader_id is None else f"member {leader_id} is the leader")
        self.leader_id = leader_id


class CorruptStateError(UnavailableError):
    """Local stored data failed its integrity check and must be rebuilt before use."""

    code = "corrupt-state"
