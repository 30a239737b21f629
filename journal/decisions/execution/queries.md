# Who answers a wallet's questions

**The problem.** Tried as a new user would, only polkadot.js worked, and it could not quote a fee. Through a proxy that faked
answers, we found that polkadot-api and dedot need `state_call` for metadata, nonces, fees and validity.

**The options.** Only the last was built.

- *The node computes them.* It would need the program's fee formula, and would quote wrongly after any upgrade that changed it.
- *The program answers everything,* as in Polkadot. The metadata would then be a data segment, which each call copies and pays for (P7).
- *The program answers, but metadata comes from custom sections.* `state_call` runs the export of that name, and the node knows only three names.

**The choice** is the last. It needed no change to the spec, since P4 already allows further exports. The queries call the functions that
admission calls, so a quote cannot drift from the charge. They stay off the dispatch path, and `compute`'s stack depths did not move.

**What it cost.** The program is now 40 KB. It carries metadata twice: version 14 for Subsquid and the spec, and 15 for dedot's fees.

**What went wrong.**

- polkadot-api failed at its first request, because it sends no data as `""` and not `"0x"`.
- `chain_subscribeAllHeads` should send every fork's headers, and ours sends only heads. polkadot-api fetches the parents that it
  has not seen, so that is enough for it.
- polkadot-api looks for an upgrade in a digest item that our headers lack. Its payments survive one, since fees come from the node and the program's
  version is not signed, but it keeps the old metadata until it reconnects. The cure would change the header in both clients, and is not done.
