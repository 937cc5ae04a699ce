"""The closed JSON body that carries an `EgressGateError` from a server to its client."""

import logging
import math
import traceback
from typing import Annotated

import msgspec

from egressgate import errors
from egressgate.transport.interfaces import Response

JSON_CONTENT_TYPE = "application/json"
MAX_MESSAGE_CHARACTERS = 2000
RETRY_AFTER_MS_HEADER = "egressgate-retry-after-ms"  # `Retry-After` has only whole seconds.

_ERROR_TYPES: dict[str, type[errors.EgressGateError]] = {
    value.code: value
    for value in vars(errors).values()
    if isinstance(value, type) and issubclass(value, errors.EgressGateError) and "code" in vars(value)
}

logger = logging.getLogger(__name__)


class OverloadedError(errors.UnavailableError):
    """This server refuses a request for now. Its reply tells the client to repeat it after a delay."""

    def __init__(self, message: str, retry_delay_seconds: float) -> None:
        super().__init__(message)
        self.retry_delay_seconds = retry_delay_seconds


class _ErrorBody(msgspec.Struct, frozen=True, omit_defaults=True):
    code: str
    message: str
    check: str | None = None
    leader_id: int | None = None
    link_count: Annotated[int, msgspec.Meta(ge=0)] | None = None


def encode_error(error: errors.EgressGateError) -> Response:
    """Return the response that `decode_error` converts back to `error`."""
    if isinstance(error, errors.VerificationError):
        body = _ErrorBody(error.code, _sanitize_text(error.detail), check=error.check)
    elif isinstance(error, errors.ActionNeededError):
        body = _ErrorBody(error.code, _sanitize_text(str(error)), check=error.check)
    elif isinstance(error, errors.NotLeaderError):
        body = _ErrorBody(error.code, str(error), leader_id=error.leader_id)
    elif isinstance(error, errors.UnknownRosterError):
        body = _ErrorBody(error.code, str(error), link_count=error.link_count)
    else:
        body = _ErrorBody(error.code, _sanitize_text(str(error)))
    headers = {"content-type": JSON_CONTENT_TYPE}
    if isinstance(error, OverloadedError):
        delay_ms = math.ceil(1000 * error.retry_delay_seconds)
        headers |= {"retry-after": str(delay_ms // 1000), RETRY_AFTER_MS_HEADER: str(delay_ms)}
    return Response(error.http_status, msgspec.json.encode(body), headers)


def encode_exception(error: Exception) -> Response:
    """Like `encode_error`, for any exception. The text of an unexpected one is neither sent nor logged."""
    if isinstance(error, errors.EgressGateError):
        return encode_error(error)
    stack = "".join(traceback.format_tb(error.__traceback__))
    logger.error("request handler raised %s at\n%s", type(error).__name__, stack)
    return encode_error(errors.UnavailableError("internal server error"))


def decode_error(response: Response) -> errors.EgressGateError:
    """Return the error in `response`. Any other body, such as a proxy's, leaves the outcome unknown."""
    try:
        body = msgspec.json.decode(response.body, type=_ErrorBody)
        error_type = _ERROR_TYPES[body.code]
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError, KeyError):
        return errors.UnreachableError(f"unexpected reply with HTTP status {response.status}")
    message = _sanitize_text(body.message)
    if error_type is errors.UnavailableError and body.check == errors.ActionNeededError.check:
        return errors.ActionNeededError(message)
    if error_type is errors.NotLeaderError:
        return errors.NotLeaderError(body.leader_id)
    if error_type is errors.UnknownRosterError:
        return errors.UnknownRosterError(body.link_count or 0)
    if error_type is errors.VerificationError:
        return errors.VerificationError(_sanitize_text(body.check or "unknown"), message)
    return error_type(message)


def _sanitize_text(text: str) -> str:
    """Bound `text` and replace its control characters, because it ends up in terminals and logs."""
    if text.isprintable():
        return text[:MAX_MESSAGE_CHARACTERS]
    return "".join(
        character if character.isprintable() else " " for character in text[:MAX_MESSAGE_CHARACTERS]
    )
