# A publish ignored the weights of a later adapter

**Found by.** An independent tester (a model).

**How it showed.** Without `--plan`, `model publish` exited with 0, and stored a second adapter's tensors as unrelated ones. It also overlooked a
pending plan with the same tensor names.

**Cause.** The sites' plans were compared only with the names that the parent records, and a pending plan was not fetched.

**Fix.** New weights under a name that only a site's plan defines are refused, with the advice to pass `--plan`. A tensor that equals the parent's is
no new weight. Pending plans count.

**Test.** `test_publish_refuses_names_of_a_later_plan`; both cases fail without the fix.

**Cost.** A site can name a tensor like a frozen one. Changing that tensor then needs `--plan`.
