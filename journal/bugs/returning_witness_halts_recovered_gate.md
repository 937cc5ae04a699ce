# A returning witness halts a recovered gate

**Found by** the `admin` simulator, seeds 9003108 and 20100019.

**How it shows.** A roster change reaches one witness, and the gate is restored to before it. That witness is down during `gate recover`, which succeeds. Once it returns, the next leader halts. A second `gate recover` ends the halt.
In the second seed, the witness alone holds a lost checkpoint, and is down during a recovery that times out. The repeated command succeeds, although the witness has returned, and the gate then halts.

**Cause.** A recovery needs only a quorum, but a new leader halts for any witness's roster that its log lacks. Why the repeated command misses the checkpoint is not established.

**Fix.** Open, and none was tried. The leader would have to tell a roster that no quorum held from one that restored witnesses have lost.

**Test.** `simulation/test_absent_witness.py`, whose two tests are expected to fail.
