# `skip-stops-at-sentries`: a skip never ended a stall behind full nodes

**Found by** a tester of the network, at `5d4a5efb`.

**How it showed.** Every key skipped to round 1,000. The full node between them stayed in round 11, and finality never came back.

**Cause.** By N7 a node relayed only the rounds next to its own. It would have jumped on the precommits, which needed the prevotes that it did not relay.

**Fix.** A node also keeps and relays the highest far round that more than f members' heartbeats give (`GatheredRound`). One of those is honest, so faulty members cannot choose it.

| Other option | Against it |
|---|---|
| Enter the round that the heartbeats name | A member that is merely behind would take F as its estimate, and could vote against a finalized block |
| Relay a round once over f have voted in it | Each sentry may hold only its own validator's vote |

**Cost.** One more round is held. Sentries of earlier versions must still skip too.

**Test.** `GatheredRoundTest`.
