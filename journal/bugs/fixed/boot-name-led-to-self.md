# `boot-name-led-to-self`: a boot name that had led to the node itself was never dialled again

**Found by** a tester of the network, at `5d4a5efb`.

**How it showed.** The name led to the node for 5 s, and then to a validator. 75 s later the node had no peer.

**Cause.** What a dial had proved of an address held for ever. For the same reason, if two boot nodes swapped addresses, one was never dialled again.

**Fix.** A boot address that led to the node is dialled again after 25 s. One whose node has left, and is then reached elsewhere, counts as unknown again.

**Cost.** A node that lists itself among its boot nodes makes two idle handshakes a minute.

**Test.** `BootAddressTest`.
