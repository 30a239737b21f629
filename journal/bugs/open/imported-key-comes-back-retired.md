# `imported-key-comes-back-retired`: on a shared mirror, an import can leave its key retired (open)

**Found by** a tester of keys, at 4ade88f4.

**How it showed.** A key went back and forth between two running Kestrels with one mirror. At the 2nd move of one run and the 11th of another, the import exited with 0 and the key signed nothing. With a mirror each, 62 moves passed.

**Cause.** Only read. Both nodes write snapshots of one generation, and the tie goes by the files' random names. It decides trust and retirement, and can lose no signature.

**A cure to try.** Count the changes of each key's entry, and fail an import that leaves its key retired.
