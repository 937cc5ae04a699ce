# No result passes through asyncio.run

**Problem.** In Python 3.11, `asyncio.run` on the main thread calls `repr()` on its task's result when it restores the handler of SIGINT. An independent tester (a model) measured
191 MiB for a `model pull` of 64 MiB of printable bytes, and 371 MiB for other bytes. The fault had been fixed twice before: by a short `__repr__` for releases, and by a wrapper in the aggregator.

**Rule.** Every synchronous caller uses `node/event_loop.py`, whose task returns None. Ruff forbids `asyncio.run` elsewhere in `src`, so nobody has to judge which results can grow.

**Rejected.** A `__repr__` for each result type misses `bytes` and tuples. `Release` keeps its own, for programs that call `asyncio.run` on the public API.
