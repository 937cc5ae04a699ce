# SIGINT during a command's import printed a traceback

**Found by.** An independent tester (a model).

**How it showed.** Ctrl-C in about the first 0.3 s printed a traceback, and no object with `--json`.

**Cause.** Only Typer handled `KeyboardInterrupt`, after the command's module was imported.

**Fix.** The dispatcher handles it too. The start of the interpreter and the import of the dispatcher, about 0.1 s, remain uncovered.

**Test.** `tests/unit/cli/test_main.py`.

**Cost.** None.
