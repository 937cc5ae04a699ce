# The balancer never resolved a node's host name again

**Found by.** An independent tester (a model).

**How it showed.** A shard's replicas restarted one at a time, each at a new address of its name. Releases stayed `logged` until the balancer was reloaded.

**Cause.** Both configurations had static servers, which are resolved only at the start.

**Fix.** HAProxy gets a `resolvers` section. nginx gets a `resolver`, and a variable in `proxy_pass`, because its upstreams can follow DNS only from version 1.27.3, and Debian 12 has 1.22.
nginx cannot read `/etc/resolv.conf`, so `nginx.conf` starts with the name servers of the machine that writes it. The generated routes use a resolver only if the kept main file has one.
So a command that rewrites the routes of a running vendor cannot make them depend on a guessed name server, and hosts that only `/etc/hosts` names keep working.

**Test.** `test_balancer_starts_with_unknown_names_and_follows_a_new_address`, with both balancers. It failed without the fix.

**Cost.** nginx keeps no idle connection to a node with a host name, so each request needs a TLS handshake; not measured. It also fails those requests while its name servers do.
Nodes with IP addresses are unaffected. A vendor of 0.5.0 must add the resolver to its kept file.
