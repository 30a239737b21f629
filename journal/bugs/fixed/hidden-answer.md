# A key hid its twin's answer

**The problem.** With slots of 250 ms and clocks 600 ms apart, two copies of a key both signed a pass in a stall, in one of 1,500 simulated runs. They could hear each other, so this was none of [the cases that no design can close](../../../docs/security.md#what-no-design-can-close).

Nobody had kept the seed, and we did not find the run again. We tried the 229 runs with twins among the first 1,500 of seed 1 at `fecc3284`, and about 1,300 with twins and skewed clocks at later commits. So what follows is a hole that we found by reading and showed in a test. That it was that run's cause is our inference.

## The hole

A key signs a heartbeat, listens for 2T, and then signs. A twin whose clock is behind is heard only by its answer, which is for the same slot. But nothing kept the key from beating again meanwhile, for a later slot.
S7.2 then had the node and every relay ignore the answer, and the answer to the second heartbeat could come after the 2T. So a round trip of just over T was enough, on either preset.

`25bae47e` had a rule about hidden heartbeats, though not about the key's own. It went with [the waits](../../decisions/signing/deleting-the-waits.md).

| Option | Verdict |
|---|---|
| Hear a twin in any heartbeat that arrives, held or not | Relays would still drop it |
| Listen anew after each heartbeat | Never ends where U is 2T |
| Hold heartbeats of earlier slots too | Changes what a liar can have relayed, and older nodes would not do it |
| **Sign no second heartbeat within that 2T, but to answer one** | Chosen. It is the first line of S7.1 |

Only the last was built. `TwinsTest` failed without it, both with T a sixth of a slot and with T two slots.

**The cost.** After a restart of all, a key's heartbeat that names a fresh head may come up to 2T later than before. It could not have resumed within that time anyway.

**What is left.** A twin that comes into earshot only after the 2T may still be heard late. The rule never promised more.
