# A restarted node takes payments, and holds only the answer

**Problem.** With both wallets' nodes killed for 5 s, the p99 was 36 s in our trace. A node answered 4001 until a block had echoed its challenge and was final. Two blocks went out empty, and at 90% load each takes nine more to make up.

| Option | Why not, or why |
|---|---|
| Hold the request, and do nothing until caught up | The next block is still empty: about 20 s by arithmetic |
| Accept on a recent head | It once [accepted a nonce that the node had finalized](../../bugs/open/lost-chain-signs-and-accepts.md) |
| Only pool and gossip it, and judge it afresh later | A later refusal could be false, and 4006 would no longer mean that it is kept |
| Bind the port first, so that clients queue | It delays wallets that have another node |
| **Keep and spread it as usual, and answer once caught up** | Chosen: R5.6. If the fresh head refuses it, the answer is 4006 |

Only the last was built. Two smaller changes went with it, and neither was measured alone on real nodes.

- **A member folds late in the slot** (N12). It beats once a slot, so the first asker used it up, and the second node could miss the block.
- **A late retry is as old as what it holds up** (X11). Retries come out of nonce order. In a model with 1,500 in the first block, that took the p99 from 15.9 to 14.4 s. Making new calls of low rank give way too gained more with three ranks, but took the last places from them, which a test caught.

**Result.** 19.4, 14.9 and 19.5 s, against 28.7 and 28.9 at `25bae47e`. The first block held 988, 969 and 971, which is so steady that we suspect a bound and not the processor. It is not traced.
An earlier run of ten processes, with a shorter window, had 1,673 there, and 14.2 s. The model gives 19 s with 1,200.

We kept the bound of 7/4 on a short queue. Authors stock about two blocks in a flood, so a higher bound would take a flood for a short queue.
