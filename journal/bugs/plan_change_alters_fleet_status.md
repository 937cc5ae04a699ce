# A plan change made a delivered window `partial`

**Found by** an independent tester (a model).

**How it showed.** A site released today's window and then approved another plan. The window became `partial`, and `unknown_base_versions` became empty.

**Cause.** An open window was judged by the present plan. The newest run was taken to be the log's last entries, whatever their type.

**Fix.** Every window with releases is judged by their plan. The newest run is read backwards, past commands, until a release of another window.

**Test.** `test_plan_change_keeps_the_state_and_base_versions_of_todays_run`.

**Cost.** The command reads one more leaf of each site, and makes a further request if commands follow the run.

**Review.** An independent tester (a model) agreed that `test_proposal_waits_for_the_owner_and_fleet_status_shows_the_result` is as strict as
before. It had required this bug's `partial`. It now waits until the vendor sees the approval, and then requires exact counts.
