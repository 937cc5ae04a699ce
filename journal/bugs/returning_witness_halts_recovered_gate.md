# A returning witness halts a recovered gate

**Found by** the `admin` simulator, seed 9003108.

**How it shows.** A roster change reaches one witness, and the gate is restored to before it. That witness is down during `gate recover`, which succeeds. Once it returns, the next leader halts. A second `gate recover` ends the halt.

**Cause.** A recovery needs only a quorum, but a new leader halts for any witness's roster that its log lacks.

**Fix.** Open, and none was tried. The leader would have to tell a roster that no quorum held from one that restored witnesses have lost.

**Test.** `simulation/test_absent_witness.py`, which is expected to fail.
