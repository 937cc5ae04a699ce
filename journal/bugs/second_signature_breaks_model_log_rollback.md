# A proposal with two signatures broke a model log's rollback

**Found by.** An independent tester (a model), before the release.

**How it showed.** The vendor upgraded, proposed services to a site that had not accepted its newest key, and restarted the model log with 0.5.0. That site then saw no proposal, and `vendor propose` of 0.5.0 failed.

**Cause.** Such a proposal has [two signatures](restored_registry_drops_pending_move.md). The model log and the registry stored both in the note, where 0.5.0 requires one.

**Fix.** Both store the second signature where 0.5.0 ignores it: in a second zlib stream of the same setting, so that one record still commits a page, and in a new field of the registry's file.

**Test.** `integration/test_proposal_rollback.py` checks both formats. The tester's script, which runs 0.5.0 itself, failed before the fix and passes with it.

**Cost.** A page that 0.5.0 rewrites loses its second signatures. The upgrade's repeated `vendor propose` adds them again. While the model log runs 0.5.0, it refuses such a proposal from an upgraded command line.
