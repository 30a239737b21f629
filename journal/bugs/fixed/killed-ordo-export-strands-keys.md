# `killed-ordo-export-strands-keys`: an export that was killed midway cost its keys their trust

**Found by** a tester of signing, in the first hour of S11's rule that a retired key stays retired.

**How it showed.** An Ordo's export of several keys was killed, and run again. It wrote some keys as not trusted, and a repeated switch of clients left them behind.

**Cause.** Each key was retired by its own mirror. The repeat retired the rest, so it counted as a new export, and took the purpose from those that were retired already.

**Fix.** An export first saves which keys it retires. The next opening of the logs finishes that, so the keys retire as one, and the repeat is a true one.

**Test.** "an export that is cut short between two keys' mirrors…", in Ordo's `folder.test.ts`.

**Cost.** A node that is started after a killed export signs with none of its keys, where it might have kept some.
