# Statistics for each base version

**Problem.** Two sites measured accuracies of 0.9 and 0.5 on different model versions, and `stats export` gave 0.7 with a narrow interval.

| Option | Why not, or why |
| --- | --- |
| Refuse to pool | Counts of tasks are rightly pooled, and nothing says which queries depend on the model |
| Add rows for each version to the CSV file | A script that sums the rows would count twice |
| Replace the CSV file's rows | A script that looks up a query and label would get one version's part |
| Chosen: split the text, add `by_base_version` to the JSON, and name the versions in each pooled CSV row | Existing scripts keep their figures, and no figure is pooled in silence |

A ratio groups a pair by its numerator's version, because both releases describe the same rows, and a count may have been released without a version.
A version that did not exist at the merge is a group of its own, so that it does not join the real version of that number later.
