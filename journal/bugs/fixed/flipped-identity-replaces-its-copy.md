# `flipped-identity-replaces-its-copy`: a flipped bit gave a node a new identity

**Found by** a tester, at `4ade88f4`.

**How it showed.** The node ran under another identity with no word, and wrote it over the sound copy.

**Cause.** Any 32 bytes are a secret key, and the copy was replaced whenever it differed.

**Fix.** Kestrel notes the public key in a file beside the identity, and beside its copy. If they differ it refuses to start, and says how to take the copy. A copy of another identity is set aside, with a warning. The key is not in the same file, since an earlier release's advice for a longer file is to delete it.

**Tests.** `IdentityCopyTest`.

**Cost.** An operator who puts another identity in place must also delete `identity.public`, as the refusal says.
