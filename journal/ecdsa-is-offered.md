# `ecdsa-is-offered`: an ECDSA account can never spend (open)

**How it shows.** The metadata listed ECDSA among the signatures. An ECDSA account was funded, and got a fee quote. Spending gave 1010, `malformed`, so the money is stuck.

| Option | Result |
|---|---|
| Leave the variant out | Done first, and wrong. polkadot-api 3.3.0 then signs nothing at all, with "Unkown signer": it demands the names Ecdsa, Ed25519 and Sr25519. The program's own tests use only polkadot.js, and passed. Both clients' tests with that library found it |
| Keep the name, with a type that has no values | Chosen for now. All three libraries work, and none can encode such a signature. But a wallet that goes by the name, or by no metadata, still offers the account |
| Verify secp256k1 in the program | Not tried. By our estimate it takes 2.5 to 4 million of admission's 5 million fuel, ten times an Ed25519 signature, which a stranger could make every node spend for nothing. It would also be a curve of our own, in AssemblyScript |
| A host function for it | Not tried, and the real cure. But whether code is valid is consensus (H4): a block that schedules such a program aborts on every node of today. So the import needs a rule by which a chain asks for it, in the spec and both clients |

An ECDSA account's id is a hash of its key, so nothing can tell it from any other account, and refuse to pay it. The guide says to use only the other two schemes.

**Test.** `runtime/test/upgrade.test.ts` checks that the variant has no values. Its test that such an account can spend is expected to fail.
