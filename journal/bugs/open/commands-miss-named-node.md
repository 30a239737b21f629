# `commands-miss-named-node`: commands cannot reach a node by some names (open)

**Found by** a tester of the operator's tools, at 4ade88f4.

**How it showed.** A node that listens at a host's name refuses its own commands. A name with an underscore looks like a stopped node.

**Cause.** `rpc.hosts` lacks the listeners' names, and `java.net.URI` finds no host with an underscore.

**A cure to try.** Allow those names, and look the host up first.
