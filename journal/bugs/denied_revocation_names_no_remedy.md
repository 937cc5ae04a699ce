# A revocation that restored witnesses denied named no remedy

**Found by** the `admin` simulator, seeds 10000366 and 10009047.

**How it showed.** A site had changed its witnesses, and the former ones and the vendor's services were restored to before that. Every `gate recover` exited with 75 and "roster N is not logged", with no further advice.

**Cause.** The former witnesses deny the change, so the operator must confirm it. Only the refusal of a refill named `vendor confirm-rosters`, as in seed 10013603.

**Fix.** Every denial names the command.

**Test.** `test_revocation_that_restored_witnesses_deny_names_its_remedy` in `simulation/test_unconfirmed_rosters.py`.

**Cost.** None.
