# `false-invalid-blames-woken-node`: an attack counted a true refusal as a breach

**Found by** the last runs of the attacks, at `f01af494`, and then at `5d4a5efb`. The attack was wrong, and no accepted payment was seen to be lost.

**How it showed.** `bin/attack false-invalid --seed 3301`, on eight cores, had 73 of 1,677 honest payments refused with 1016, and 100 never finalized. On three cores it passed twice.

**Cause.** The attack pauses the third node, through which the honest user goes on paying. After 2U plus 2 s its peers close their connections.
It wakes to hundreds of waiting submissions. Those that it reads between losing its peers and meeting the first again get "no peer to keep a second copy", as R5.3 demands. How many do is a race.
The user never sent them again, though [the guide](../../../docs/applications.md) says to, so its later nonces waited behind gaps.

The verdict did not give a refusal's reason. Once it did, a pause that was six slots longer showed 324 refusals on three cores, all for that reason.

**Fix.** The user sends such a payment again, for up to 6 s. Any other refusal, any at another node, and any that lasts longer are still breaches, and every payment must still be finalized. The three other attacks that pause a node share this.

With that longer pause, the node then refused 185 payments within 61 ms, and took each at its second try. All 1,356 were finalized.

**Not chosen.** The node could hold submissions while it dials. But it cannot know that a peer will come, and a client that is refused at once can go elsewhere.

**Test.** `checks/attacks/payments.test.ts`.
