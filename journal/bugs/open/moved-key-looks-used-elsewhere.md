# `moved-key-looks-used-elsewhere`: a key that has just moved to a signer raises a false alarm (open)

**Found by** a tester of keys, at 4ade88f4.

**How it showed.** The signer's Kestrel logged `KEY IN USE ELSEWHERE`, and was `contested` for 12 s, in 5 of 6 moves. With a minute between moves there was no alarm.

**Cause.** Only read. Behind a signer a key counts as having come with the process, so its last holder's heartbeat looks fresh.

**A cure to try.** Count only a heartbeat whose slot began after the key came.
