"""The names that `egressgate.releaser` declares."""

import subprocess
import sys

from egressgate import releaser


def test_every_declared_name_resolves_and_no_other_does() -> None:
    assert [getattr(releaser, name).__name__ for name in releaser.__all__] == releaser.__all__
    assert not hasattr(releaser, "Accumulator")


def test_writer_loads_neither_pyarrow_nor_tls() -> None:
    script = "import sys; from egressgate.releaser import OutcomeWriter; print(*sys.modules)"
    modules = subprocess.run([sys.executable, "-c", script], check=True, capture_output=True).stdout.split()
    assert b"egressgate.releaser.writer" in modules
    assert not {b"pyarrow", b"ssl"} & set(modules)
