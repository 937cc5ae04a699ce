"""A trainer's blocking connection to the accumulator."""

import http.client
import os
import ssl
import time
from collections.abc import Sequence
from http import HTTPStatus
from typing import TypeVar

import msgspec

from egressgate.errors import InputError, ServerCertificateError, UnreachableError
from egressgate.releaser.accumulator.config import ACCUMULATOR_ROLE, TrainerConfig
from egressgate.releaser.accumulator.messages import (
    MAX_MESSAGE_SIZE_BYTES,
    MESSAGE_SIZE_HEADER,
    OutdatedSumError,
)
from egressgate.transport.certificates import check_own_certificate
from egressgate.transport.error_body import decode_error
from egressgate.transport.interfaces import Response
from egressgate.transport.timing import CALL_TIMEOUT_SECONDS, POLL_INTERVAL_SECONDS
from egressgate.transport.tls import create_client_context, parse_peer_certificate

Reply = TypeVar("Reply")


class TrainerConnection:
    """Every request is safe to repeat. Calls must not overlap."""

    def __init__(self, config: TrainerConfig, timeout_seconds: float) -> None:
        self._config, self._timeout_seconds = config, timeout_seconds
        self._http: http.client.HTTPSConnection | None = None
        self._process_id = os.getpid()

    def close(self) -> None:
        if self._http is not None:
            self._http.close()
            self._http = None

    def call_endpoint(
        self, path: str, message: msgspec.Struct, reply_type: type[Reply], data: Sequence[memoryview] = ()
    ) -> Reply:
        """Repeat the request for a few seconds after its first broken connection, but not after a timeout."""
        if len(body := msgspec.msgpack.encode(message)) > MAX_MESSAGE_SIZE_BYTES:
            raise InputError(f"the row or the units exceed {MAX_MESSAGE_SIZE_BYTES:,} bytes without vectors")
        deadline = None
        while True:
            try:
                response = self._send_request(path, body, data)
                break
            except (OSError, http.client.HTTPException) as error:
                self._check_certificates(error)
                time.sleep(POLL_INTERVAL_SECONDS if deadline else 0)  # The first may be an idle connection.
                deadline = deadline or time.monotonic() + min(CALL_TIMEOUT_SECONDS, self._timeout_seconds)
                if isinstance(error, TimeoutError) or time.monotonic() >= deadline:
                    raise UnreachableError(
                        f"the accumulator at {self._config.accumulator_url} did not answer: {error}"
                    ) from None
        if response.status == HTTPStatus.GONE:
            raise OutdatedSumError
        if response.status != HTTPStatus.OK:
            raise decode_error(response)
        return msgspec.msgpack.decode(response.body, type=reply_type)

    def _check_certificates(self, error: Exception) -> None:
        """Raise if `error` is due to a certificate, which no retry corrects."""
        if isinstance(error, ssl.SSLCertVerificationError):
            raise ServerCertificateError(
                f"the certificate of {self._config.accumulator_url} is refused: {error.verify_message}"
            ) from None
        check_own_certificate(self._config.tls)

    def _send_request(self, path: str, body: bytes, data: Sequence[memoryview]) -> Response:
        if self._process_id != os.getpid():  # The parent of a fork keeps the TLS session.
            self.close()
            self._process_id = os.getpid()
        size_bytes = len(body) + sum(view.nbytes for view in data)
        headers = {"content-length": str(size_bytes), MESSAGE_SIZE_HEADER: str(len(body))}
        try:
            connection = self._http or self._open_connection()
            connection.request("POST", path, [body, *data], headers)
            response = connection.getresponse()
            reply = Response(response.status, response.read(), {})
        except BaseException:  # After a KeyboardInterrupt too, the connection is inside a request.
            self.close()
            raise
        if response.will_close:
            self.close()
        return reply

    def _open_connection(self) -> http.client.HTTPSConnection:
        """Load the certificate again each time, because a trainer can outlive it."""
        self._http = http.client.HTTPSConnection(
            *self._config.get_address(),
            timeout=self._timeout_seconds,
            context=create_client_context(self._config.tls),
        )
        self._http.connect()
        identity = parse_peer_certificate(self._http.sock.getpeercert())
        if identity is None or identity.role != ACCUMULATOR_ROLE:
            raise ServerCertificateError(
                f"the server at {self._config.accumulator_url} does not have the role {ACCUMULATOR_ROLE}"
            )
        return self._http
