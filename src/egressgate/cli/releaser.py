"""`egressgate releaser`."""

import signal
from pathlib import Path
from typing import Annotated

import typer

from egressgate.cli.common import ConfigOption, create_app, format_example
from egressgate.releaser.process import prepare_process

app = create_app("Release each completed day on a schedule.")


@app.command("serve", epilog=format_example("egressgate releaser serve --config releaser.toml"))
def run_server(
    config: ConfigOption,
    state_directory: Annotated[
        Path | None, typer.Option(help="Stores sent-days-SITE.json. Default: the directory of tls.ca_file.")
    ] = None,
) -> None:
    """Release each day that has a completion marker at the set time, until SIGTERM or SIGINT.

    The configuration file needs a [schedule] table that names the outcome directory or URI. SIGHUP loads
    the certificates again, and tries the gate with them.
    """
    signal.signal(signal.SIGHUP, signal.SIG_IGN)  # Until the server has its own handler.
    prepare_process()
    from egressgate.releaser.scheduling.server import serve_releaser

    serve_releaser(config, state_directory)
