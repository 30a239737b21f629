# `many-doors-expire-payments`

This is [mended](../fixed/many-doors-expire-payments.md).
