"""Refuses the certificates of removed ingest nodes, at a replica of a shard or of the model log.

`vendor remove-ingest` tells each running replica. `revocations.json` covers the others, and restored disks.
"""

import contextlib

from egressgate.api.ingest import (
    INGEST_NODE_ROLE,
    OPERATOR_SERIAL_HEADER,
    REVOKE_INGEST_NODES,
    RemovedIngestNodes,
)
from egressgate.api.log import Empty
from egressgate.api.vendor import OPERATOR_ROLES
from egressgate.errors import AuthorizationError, UnavailableError
from egressgate.node.environment import Environment
from egressgate.transport.interfaces import PeerIdentity, Request
from egressgate.transport.router import Router

_FILE_NAME = (
    "removed-ingest-nodes"  # Each append has a name between two line feeds, so a torn one joins none.
)


class IngestNodeAccess:
    def __init__(self, environment: Environment) -> None:
        self._environment = environment
        self._stored_names: set[str] | None = None

    def add_routes(self, router: Router) -> None:
        router.add_endpoint(REVOKE_INGEST_NODES, self._revoke_nodes, OPERATOR_ROLES)

    def identify_client(self, request: Request) -> PeerIdentity | None:
        """Return the client for which `request` was made. Raise if a removed ingest node has sent it."""
        if (peer := request.peer) is None or peer.role != INGEST_NODE_ROLE:
            return peer
        file_names = self._environment.get_revocations().removed_ingest_nodes or ()
        if peer.name in file_names or peer.name in self._load_names():
            raise AuthorizationError(f"the vendor has removed {peer.name}")
        serial_text = request.headers.get(OPERATOR_SERIAL_HEADER, "")
        return PeerIdentity("operator", "operator", int(serial_text)) if serial_text.isdecimal() else peer

    def _load_names(self) -> set[str]:
        if self._stored_names is None:
            content = b""
            if self._environment.disk.has_file(_FILE_NAME):
                with contextlib.closing(self._environment.disk.open_file(_FILE_NAME)) as file:
                    content = file.read(0, file.get_size_bytes())
            self._stored_names = set(content.decode(errors="replace").split("\n")[:-1])
        return self._stored_names

    async def _revoke_nodes(self, message: RemovedIngestNodes, _: Request) -> Empty:
        try:
            self._load_names().update(message.names)
            with contextlib.closing(self._environment.disk.open_file(_FILE_NAME)) as file:
                file.append("".join(f"\n{name}\n" for name in sorted(message.names)).encode())
                await file.sync()
        except OSError as error:
            raise UnavailableError(f"{_FILE_NAME} cannot be written: {error.strerror}") from error
        return Empty()
