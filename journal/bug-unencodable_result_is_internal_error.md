# A result that stdout could not encode was an internal error

**Found by.** An independent tester (a model).

**How it showed.** With an ASCII or Latin-1 stdout, `audit show` exited with 70, because a checkpoint has U+2014. So did commands with `--json` whose result named a path that is not UTF-8, after they had written their files.

**Cause.** stdout and msgspec both encode strictly.

**Fix.** stdout escapes a character outside its encoding, as stderr does. In a JSON result, an undecodable byte becomes `?`. Such a byte in `--period`, `--listen-host` or `--metrics-host`, or in `--query` with `--html`, still gives 70.

**Test.** `tests/unit/cli/test_main.py`. `test_undecodable_bind_host_is_bad_input` is expected to fail.

**Cost.** None.
