# `boot-name-led-to-self`, in Ordo

**Found by** a tester of the network, at `5d4a5efb`.

**How it showed.** A boot name led to the node itself for five seconds. The node never dialled it again, and had no peer.

**Cause.** The address kept the identity that its last dial had proved, and Ordo does not dial its own. It tries a name's addresses in order, so the first node of a pool met itself at every start.

**Fix.** For a boot address, that finding lapses after 10 s.

**Test.** `pins.test.ts`, "so is one whose first address is the node's own".

**Cost.** A node that lists itself as a boot node, and is short of peers, shakes hands with itself every 10 to 15 s.

**Left.** By reading, if two boot nodes swap addresses, one address is not dialled while the node that it last led to is connected. The node has that peer meanwhile.
