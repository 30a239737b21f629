# `linked-mirror-goes-back-with-data`: a link hid that the mirror was inside the data folder

**Found by** a tester of signing, at `5d4a5efb`, on real processes.

**How it showed.** `data` was a link to a volume that also held the mirror. After a restore the log lacked 14 rounds, and was still trusted.

**Cause.** The two paths were compared as written.

**Fix.** They are also compared with links followed, including a link whose target has yet to be made (S10).

**Cost.** A node with such settings no longer starts until its mirror is moved.

**Test.** `ConfigTest.noLinkHidesThatTheMirrorIsInsideTheDataFolder`.
