"""`egressgate accumulator`."""

import signal

from egressgate.cli.common import ConfigOption, create_app, format_example

app = create_app("Clip and sum trainers' rows as they arrive.")


@app.command("serve", epilog=format_example("egressgate accumulator serve --config accumulator/node.toml"))
def run_server(config: ConfigOption) -> None:
    """Keep one summed part for each table and day, until SIGTERM or SIGINT, which first flushes every sum.

    `egressgate site add-accumulator` creates the configuration. SIGHUP loads the certificates again.
    """
    signal.signal(signal.SIGHUP, signal.SIG_IGN)  # Until the server has its own handler.
    from egressgate.releaser.accumulator.server import serve_accumulator

    serve_accumulator(config)
