"""Changes to the files that list trusted certificate authorities."""

import asyncio
import tempfile
from collections.abc import Callable, Iterable
from pathlib import Path

from msgspec.structs import replace

from egressgate.errors import EgressGateError
from egressgate.node.event_loop import run_event_loop
from egressgate.storage.files import open_output_file, read_bounded_file
from egressgate.transport.config import OutboundConfig
from egressgate.transport.http_client import PooledHttpClient, create_outbound_client
from egressgate.transport.timing import CALL_TIMEOUT_SECONDS

EditPem = Callable[[bytes], bytes]


def edit_pem_files(paths: Iterable[Path], edit_pem: EditPem) -> list[Path]:
    """Return the files that have changed. All are read before any is written."""
    contents = {path: read_bounded_file(path, "certificate") for path in sorted({*map(Path.resolve, paths)})}
    changed = {path: edited for path, pem in contents.items() if (edited := edit_pem(pem)) != pem}
    for path, pem in changed.items():
        with open_output_file(path, keeps_permissions=True) as file:
            file.write(pem)
    return list(changed)


def probe_edit(
    outbound: OutboundConfig, edit_pem: EditPem, urls: Iterable[str]
) -> dict[str, EgressGateError]:
    """Return, by URL, the error of each TLS handshake that fails once `outbound.ca_file` is edited."""
    errors: dict[str, EgressGateError] = {}

    async def probe_url(http: PooledHttpClient, url: str) -> None:
        try:
            await http.check_connection(url, CALL_TIMEOUT_SECONDS)
        except EgressGateError as error:
            errors[url] = error

    async def probe_urls(config: OutboundConfig) -> None:
        async with create_outbound_client(config) as http:
            await asyncio.gather(*(probe_url(http, url) for url in urls))

    with tempfile.NamedTemporaryFile(buffering=0) as file:
        if outbound.ca_file is not None:
            file.write(edit_pem(read_bounded_file(outbound.ca_file, "certificate")))
            outbound = replace(outbound, ca_file=Path(file.name))
        run_event_loop(probe_urls(outbound))
    return dict(sorted(errors.items()))
