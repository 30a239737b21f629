# `flood-refuses-busy-wallets`

This is [mended](../fixed/flood-refuses-busy-wallets.md).
