# A refused release left later

**Found by.** An independent tester (a model).

**How it showed.** `release` exited with 3 during a pause. After the resume, a suspended replica read its copy of the request and forwarded
it, and it was charged and delivered.

**Cause.** A request did not name the state on which its client had decided.

**Fix.** Every reply of a gate has a policy version, which the client repeats. The gate answers 503 if a command, a new period or the
window's start has come since, and only a running client sends the request again. That also covers refusals by the budget and of a future
window. It is a header, which 0.3.0 ignores and forwards; a field would need negotiation.

**Test.** `unit/gate/test_policy_version.py`: `test_copy_of_a_refused_release_is_not_admitted_later`.

**Cost.** One header each way, and a second upload if the policy changed during the run. Not measured. It needs a new releaser and a new
leader.
