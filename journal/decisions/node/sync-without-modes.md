# Sync has no modes

**Problem.** A node must get one withheld body within a fraction of a slot, and ten thousand blocks across a hundred
sets in bounded memory, from peers that may lie or vanish. The usual answer is separate machines for following the head,
catching up and finding forks, and the usual bugs are in the changes between them. Only the design below was built.

**Design.** After anything that may matter, three parts ask consensus what it lacks now, and request that. They remember
whom they have asked, and nothing else, so a timeout needs no handler: the need is still there at the next look.

| Part | Fetches | Runs ahead by at most |
|---|---|---|
| `HeaderSync` | Each peer's chain. Downward if its head is near; otherwise upward, stepping back until the chains meet | 4,096 headers |
| `BlockFetch` | Bodies, in runs of 16 from any peers, and the headers that votes name | 80 bodies |
| `JustificationSync` | The justification of each set, checked once that set is current | 8 MiB |

**Why upward.** N6 can be read as "fetch the head, then each waiting header's parent". That holds a whole unverified
chain in memory before the first seal can be checked, and lets any peer make one up. Going upward, each header is placed
before the next is taken, so a stranger's junk never waits. Only a member's signed vote can start a long descent.

**Exceptions that had to be made.** A rejected chain never moves the head, so the header limit is then counted from the
highest live block, or the justification that must halt the node (D3) would stay out of reach. And a run of bodies is
asked for by its top block, so a second try is always for one block: otherwise a child that nobody has would hide its parent.

**What it cannot do.** Finalize while catching up within one long set, if the server kept no justification on the way.
F11 requires only those of F and of change blocks; any others that come with blocks are used.

**First run against Ordo.** A new Kestrel node caught up over 1,445 nearly empty blocks in 7.6 s from its first import
(one run, shared machine). Ordo gave a justification with nearly every block, and Kestrel checked and synced them all,
which with 600 validators would be 401 signatures a block. It now takes those of change blocks, and one in 32 of the rest.
