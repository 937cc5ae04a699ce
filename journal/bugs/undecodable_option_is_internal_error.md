# An undecodable byte in an option was an internal error

**Found by.** An independent tester (a model).

**How it showed.** A byte that is not UTF-8 in `--period`, `--listen-host` or `--metrics-host`, or in `--query` with `--html`, gave exit code 70.

**Cause.** Python decodes such a byte to a lone surrogate, which UTF-8 cannot encode.

**Fix.** Those options, `--runtime-root` and `--proxy` reject it during parsing, with exit code 2 and the option's name. Other options were not surveyed.

**Test.** `test_undecodable_option_is_bad_input` in `tests/unit/cli/test_main.py`.

**Cost.** A report's `--query` rejects such a byte without `--html` too.
