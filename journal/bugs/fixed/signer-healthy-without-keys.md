# `signer-healthy-without-keys`: a signer with no keys said that it was healthy

**Found by** a tester of the operator's tools, on real nodes. Rank 3; it breaks P57.

**How it showed.** A signer was started after `history export`, or with its folder of keys missing. Its seat was silent, and `/health` was 200.

**Cause.** Its health looked only at untrusted keys and present nodes.

**Fix.** It is now `no_keys`, with 503 and an alert. A Kestrel whose signer names no key is `not_voting`.

**Cost.** None.

**Test.** `KestrelNodeTest.aSignerThatFindsNoKeysSaysSo` and `aNodeWhoseSignerHasNoKeySaysThatItIsNotVoting`.

**A later tester** started a real signer after an export, and with its folder of keys missing. Both times it gave 503 and `no_keys`.
