# A malformed path or URL was an internal error

**Found by.** An independent tester (a model).

**How it showed.** `site doctor` exited with 70 for a configured URL with an unclosed bracket. Many commands did so for a NUL in a configured path, or a symbolic link loop.

**Cause.** `urlsplit` and `open` raise `ValueError`, and `Path.resolve` raises `RuntimeError` before Python 3.13.

**Fix.** The doctor reports the URL as a failed check, the configuration loader refuses a NUL, and a loop is reported like an `OSError`. Raising an input error in the doctor was tried first, and hid its other checks.

**Test.** `tests/unit/cli/test_main.py`, `tests/unit/transport/test_config.py` and `tests/integration/test_bad_input.py`.

**Cost.** None.
