# `node move` failed at a site with an accumulator

**Found by.** An independent tester (a model).

**Symptom.** Moving a gate's replica exited with 70 and a `KeyError`, before it changed a configuration.

**Cause.** The site's layout lists the accumulator as a node, and the move looked up every node's type of configuration to edit its peers.

**Fix.** The move edits the accumulator only as a client of the gate.

**Test.** `test_node_move_changes_the_gate_urls_of_the_accumulator`.

**Cost.** None.
