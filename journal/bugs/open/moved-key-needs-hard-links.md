# `moved-key-needs-hard-links`: `keys remove` needs hard links (open)

**Found by** a tester of the operator's tools, at 4ade88f4.

**How it showed.** `keys remove --file` fails where `link` does, as on FAT. The key stays.

**Cause.** The copy is made by a hard link.

**A cure to try.** Create it exclusively, since it is read back anyway.
