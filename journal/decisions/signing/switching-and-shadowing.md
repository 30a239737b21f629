# Switching clients, and shadowing first

## The order of a switch

Two nodes cannot share a transaction, so the order must be safe at every step. Retire, copy the secrets,
import the history, delete the old secrets: after the first step the old node cannot sign, and before
the second the new one cannot. Until the last, everything can be done again from the top.

Retiring alone is not enough. It is a flag in the log, so an operator who later wiped the old data folder
would get a node with the key and no log, which rejoins (S5) beside the new one. Hence the last step.

## Key files

We chose encrypted PKCS #8 over Ethereum's keystores, which are for other curves. It has a standard form
for Ed25519, the JDK has all of it, and OpenSSL reads it. Its weaknesses: PBKDF2 is not memory-hard,
and CBC has no checksum, so the public key in the file's name serves as one.

## Shadowing

A second consensus with a pretend key would have needed a copy of every input, and pretend votes that
must never leak. Instead the one consensus notes what a shadowed key would sign, and holds nothing. The
validator's real vote, arriving by gossip, stands where its own would have. So the shadow precommits a
moment later than a real node would, and can differ from the validator by timing alone. The record
therefore tells a vote on the same chain from one on another fork.
