# A forwarded move never asked for a roster update

**Found by** an independent tester (a model).

**Symptom.** Witnesses moved with `--allow-direct-sites`. Once every site had accepted and the vendor retired the former addresses, merges
and audits exited with 75.

**Cause.** `needs_roster_update` was false for a forwarded address, so the model log's roster kept it.

**Fix.** `needs_roster_update` says only whether the roster has the old address. With direct sites, the printed step puts `node
update-roster` after the sites can reach the new address, because auditors follow that roster, and before the forwarding ends. `fleet
proposals` does not repeat the step.

**Test.** `test_node_that_sites_reach_directly_moves_only_when_allowed_and_keeps_its_old_host` in `tests/unit/provision/test_addresses.py`.

**Cost.** A script that updates the roster as soon as the field is true must now also wait for the firewalls of `direct_sites`.
