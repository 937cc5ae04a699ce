# Another site can claim a serials file of 0.3.0

**Found by.** An independent tester (a model), as a lead.

**How it showed.** In a unit test, two sites shared a directory and had equal serials. After one verified its roster, the other had no minimum serials, like a releaser
without the file, until it verifies its own roster.

**Cause.** A file of 0.3.0 names no log, so the first roster with its serials gives it an origin.

**Failed attempt.** Never giving it an origin passed the test below. The file then revokes the valid replicas of a site that replaced none, which
`test_serials_file_without_an_origin_applies_until_a_roster_confirms_it` shows. Both tests have the same file and calls, and need different answers.

**Test.** `test_serials_file_without_an_origin_applies_to_two_sites_with_equal_serials` is expected to fail.

**Cost.** None.

**Since 0.5.0,** [another rule](../directory-is-no-authority.md) applies, and the expected failure is gone.
