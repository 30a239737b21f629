# `subscription-limit-is-not-the-stated`: subscriptions stopped at 7,168

**Found by** a tester of the public service, at `5d4a5efb`.

**How it showed.** An address's 7,169th subscription got -32602.

**Cause.** A second, fixed table beside `rpc.subscriptions`.

**Fix.** That table is deleted, and a subscriber keeps only a hash of what it was told. Too many watched keys get 1016.

**Cost.** Strangers can hold sixteen times as many subscribers.

**Test.** `RpcMethodsTest.anAddressHasAsManySubscriptionsAsTheSettingsSay`.
