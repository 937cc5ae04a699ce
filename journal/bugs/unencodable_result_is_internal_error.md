# A result that stdout could not encode was an internal error

**Found by.** An independent tester (a model).

**How it showed.** With an ASCII or Latin-1 stdout, `audit show` exited with 70, because a checkpoint has U+2014. So did commands with `--json` whose result named a path that is not UTF-8, after they had written their files.

**Cause.** stdout and msgspec both encode strictly.

**Fix.** stdout escapes a character outside its encoding, as stderr does. In a JSON result, an undecodable byte becomes `?`. For such a byte in an option, see `undecodable_option_is_internal_error.md`.

**Test.** `tests/unit/cli/test_main.py`.

**Cost.** None.
