# Concurrent runs of `vendor init` deleted each other's keys

**Found by.** A review, and reproduced by an independent tester (a model).

**How it showed.** Two commands initialized one directory at once. The one that failed emptied it. `site init` shares the code.

**Cause.** Both passed the emptiness check, so each treated the directory as its own. The cleanup came with `failed_init_leaves_partial_directory.md`.

**Fix.** A command creates `authority` with an exclusive `mkdir` before it writes any file, and its cleanup removes that directory last. The other command exits with 2.

**Test.** `test_init_keeps_the_files_of_a_concurrent_init` in `tests/unit/cli/test_main.py`.

**Cost.** None.
