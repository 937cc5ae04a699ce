"""A site's day that its accumulator has summed, and the reuse of that day for each night's window."""

import contextlib
import datetime
import os
import subprocess
import sys
from collections.abc import Iterable
from pathlib import Path
from typing import Any

from msgspec.structs import replace

from egressgate.errors import UnavailableError
from egressgate.releaser import AccumulatorClient, OutcomeWriter
from egressgate.releaser.accumulator.config import AccumulatorConfig
from egressgate.releaser.parts.summed_format import PartScope, encode_index, get_summed_part_name, read_index
from egressgate.transport.config import load_config, load_signing_key

_CONFIG_PATH = "accumulator/node.toml"


def accumulate_rows(site_directory: Path, window: datetime.date, rows: Iterable[dict[str, Any]]) -> None:
    """Run the site's accumulator for `rows`. The caller is on the site's host, whose gate is running."""
    config_file, log_path = site_directory / _CONFIG_PATH, site_directory / "accumulator.log"
    command = [sys.executable, "-m", "egressgate", "accumulator", "serve", "--config", config_file]
    with contextlib.ExitStack() as stack:
        process = stack.enter_context(
            subprocess.Popen(command, stderr=stack.enter_context(log_path.open("ab")))
        )
        stack.callback(process.terminate)
        client = stack.enter_context(AccumulatorClient(site_directory / "trainer.toml", window))
        while process.poll() is None:
            with contextlib.suppress(UnavailableError):
                client.find_missing_units([""])
                break
        for row in rows:
            client.add_row(row)


def sign_summed_part(
    site_directory: Path, day_directory: Path, old_window: datetime.date, window: datetime.date
) -> None:
    """Sign the part of `old_window` for `window`, with the accumulator's key, and seal the day again."""
    config = load_config(site_directory / _CONFIG_PATH, AccumulatorConfig)
    key, [table] = load_signing_key(config.key_file), config.summed_tables
    with (path := day_directory / get_summed_part_name(table)).open("r+b") as file:
        index = read_index(
            lambda start, end: os.pread(file.fileno(), end - start, start),
            path.stat().st_size,
            key.verifier,
            PartScope(config.site, old_window, table),
        )
        file.seek(index.units.offset + index.units.size_bytes)
        file.write(encode_index(replace(index, window=window), key))
    (day_directory / "_SUCCESS").unlink()
    OutcomeWriter(day_directory.parent, window).mark_complete()
