# A command that had timed out made the next withdrawal fail

**Found by.** An independent tester (a model), under load.

**How it showed.** During a witness outage, `policy set-budget` exited with 75, and the owner ran `policy withdraw`. When the witnesses returned, the gate logged the
budget first. The withdrawal exited with 2, without advice, and was not made.

**Cause.** Only a pause was signed again when another command had taken its sequence number.

**Fix.** A withdrawal and a closure are signed again too, since no earlier command changes their meaning. A budget, a plan, a format change or a resume still fails, because the owner chose it for
a policy that has changed. The gate's error now says to review the policy and repeat the command.

**Test.** `test_restriction_is_signed_again_after_a_timed_out_command`.

**Cost.** An offline key must sign the command again, for the next sequence number. Speed was not measured.
