# `inspect-fails-at-lost-and-found`: `db inspect` fails on a volume of its own (open)

**Found by** a tester of the operator's tools, at 4ade88f4.

**How it showed.** `db inspect` fails if the chain has a volume of its own.

**Cause.** It walks `lost+found`. By reading, so does the measure of a slow disk.

**A cure to try.** Walk only the store's folders.
