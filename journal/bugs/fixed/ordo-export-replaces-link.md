# `ordo-export-replaces-link`: an export took the place of a link

**Found by** a tester of the operator's tools, on a real Ordo. Rank 3.

**How it showed.** `ordo history export` to a symbolic link retired the keys, reported success, and replaced the link with a file. The link's target still held an earlier export, which lacked the later votes. A device was replaced too.

**Cause.** The file is written under another name and then renamed. Only `accepted export` first looked at what was there.

**Fix.** Both refuse anything but a plain file or a new name, and `history export` does so before it retires a key.

**Cost.** An operator must name the link's target. Kestrel writes through a link.

**Test.** "an export to a link is refused, and retires nothing" in `ordo/test/folder.test.ts`.

**A later tester** ran the case again. Ordo refused a link to an earlier export and a link to its output, and left the links and that export as they were.
