# Sharing a network with the last release only

Both clients carried code for peers of `25bae47e` and `5d4a5efb`, which were never released: a second way to ask for a copy (Keep, tag 25), five tests of a peer's features,
a verdict that waited for backers when a block upgraded without the mark, and two tests of the age of a signer or its node. Two known issues existed only in such networks.

| Option | For | Against |
|---|---|---|
| Keep it all | Any old network upgrades in one pass | Every change to copies or gossip must be thought through twice |
| Delete it, and stop sending the three feature bits and the empty Backers | Nothing is left | 0.2.0 would send no claims, copies or routes to a new node, and its signer would pass on no backers |
| **Delete it, and go on sending both** | 0.2.0 upgrades one process at a time | An older network must go through 0.2.0 |
| Refuse a peer whose greeting lacks the bits | A clear message | It is code for old peers again, and shuts out light tools that list no features |

We took the third. Both clients of 0.2.0 greet with `+7`, which we read from a running node of each. What opens stored data stays: the migrations, the old readers of saved transactions, and the name of no owner.
A block that upgrades without the mark stays valid where it was.

`lab/samples` gained the folders of `7cca5b06`, and `rolling-upgrade.toml` starts from it.
