# The second of two timed-out replacements could not be resumed

**Found by.** An independent reviewer (a model), as a lead.

**How it showed.** Two replacements timed out, each with a roster of the same epoch. The first then committed by itself. `--resume` for the second was refused, and other changes no longer waited for it.
If the first committed during that resume, the command failed with a conflict and forgot the second.

**Cause.** Only queued replacements moved to the next epoch, and the second was the pending one.

**Fix.** The pending replacement moves too, but only if one of its own queued replacements took its epoch: a file from a backup must not give its keys to a log that another directory has changed since.
After a conflict, the command reads the chain again and applies the same rule.

**Test.** Both cases of `test_second_replacement_resumes_after_the_first_commits_by_itself` fail without the fix.

**Cost.** None.
