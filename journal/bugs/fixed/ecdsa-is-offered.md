# `ecdsa-is-offered`: an ECDSA account could never spend

**How it showed.** The metadata listed ECDSA among the signatures. An ECDSA account was funded, and got a fee quote. Spending gave 1010, `malformed`, so the money was stuck.
Such an account's id is a hash of its key, so nothing can tell it from any other account, and refuse to pay it.

| Option | Result |
|---|---|
| Leave the variant out | Done first, and wrong. polkadot-api 3.3.0 then signs nothing at all, with "Unkown signer": it demands the names Ecdsa, Ed25519 and Sr25519. The program's own tests use only polkadot.js, and passed. Both clients' tests with that library found it |
| Keep the name, with a type that has no values | Done next. No library can encode such a signature, but a wallet that goes by the name still offers the account |
| Verify secp256k1 in the program | Not tried. By our estimate it takes 2.5 to 4 million of admission's 5 million fuel, which a stranger could make every node spend for nothing. It would also be a curve of our own |
| A new import | Not tried. Whether code is valid is consensus (H4). A council that scheduled the new program too early would leave an aborted call in the chain, which no new node could replay |
| A new import, which a flag in the running program allows | Not tried. It is sound, but an existing chain needs two upgrades, and a program that is only the step between |
| A custom section that widens the Ed25519 import | Not tried. One upgrade would do, but the next function would need another trick |
| **A stub** (H7) | Chosen. The program exports a function of a fixed name that only traps, and a node that knows the name runs the host function in its place |

With a stub, valid code stays what it was, and every call that returned before returns the same, for the same fuel. The shipped program reaches the stub only in admission, where an abort rejects the block.
So every block that an older node takes is valid, with the same root, even after the upgrade. That node falls out at the first ECDSA payment, and not before.

The optimizer drops all code after a call to a function that traps. So the source declares an import, and the build turns it into a stub last of all.

**Odd encodings.** Polkadot takes a high s, and a last byte of 27 or 28. We take neither (H8). With them anybody could give a payment a second hash, and its sender would hear that it was replaced.

**The price.** On one core, BouncyCastle recovers a key in 128 to 145 µs once warm, and checks an Ed25519 signature in 67 to 74. So 600,000 fuel, 2.4 times Ed25519's, buys no more time than a bad Ed25519 signature already does.

**The 65th byte.** polkadot.js and dedot quote a draft whose signature has 64 bytes, so our first ECDSA payments cost more than their quotes. That byte is now free.

**What needed no asking.** We expected to use the same means to take the parent's hash out of X1's context. But admit needs the block's number for an era and a price, so its recording could not outlive a head in any case.

**Tests.** `runtime/test/upgrade.test.ts` has the test that was expected to fail. In `checks/clients/libraries.test.ts` each library pays from an ECDSA account.
The vectors hold the odd encodings and the near misses of a stub, and `lab diff` makes more of both.
