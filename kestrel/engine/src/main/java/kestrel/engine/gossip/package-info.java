/**
 * Spreading the small things that every validator needs: votes, heartbeats, words, challenges and
 * transactions (spec N7 to N9, N12, N13, N17).
 *
 * <h2>Push or pull</h2>
 *
 * <p>If every node sent all that is new to every peer, each would get each vote once from every
 * peer. If nodes only offered things and waited to be asked, each hop would cost a round trip more,
 * and finality takes two votes over several hops. So the receiver chooses. {@code WantsBeacon}
 * tells each peer what to push: about three copies of each vote and block, from the peers that have
 * been quickest ({@code VoteSources}). The rest is only shown, and fetched if it does not come.
 *
 * <h2>Votes</h2>
 *
 * <p>Votes of one round, kind and target differ only in their signers. So a message is a target, a
 * bitmap of the members whose votes the sender has, and those signatures that the receiver wants.
 * {@code VoteGossip} sends them. {@code VoteFetch} takes them in, and asks for a vote that a bitmap
 * has shown and no peer has pushed. A bad choice of sources therefore costs time, and never a vote.
 *
 * <p>Signatures are checked on other threads, once each however many peers send them ({@code
 * VerificationQueue}). Only a vote or heartbeat that passes is given to consensus or passed on. A
 * coming author's <i>word</i>, that it is able to make its block, follows the paths of its votes
 * ({@code WordGossip}).
 *
 * <h2>Transactions</h2>
 *
 * <p>They are larger and less urgent, so they are pulled. {@code TransactionGossip} offers short
 * ids, and {@code TransactionFetch} asks one peer at a time for each. A block is announced by the
 * same ids, and rebuilt from {@code RecentTransactions}, so a transaction usually crosses a link
 * once. {@code AdmissionQueue} hands arrivals to the pool, and a node that is short of time wants
 * fewer.
 *
 * <h2>Mesh and trees</h2>
 *
 * <p>All of the above is the <i>mesh</i>. It needs no structure, and so survives any peer. But
 * among hundreds of validators a vote then passes through whoever lies on the way, busy or not. So
 * the package {@code trees} gives each node a few parents and children, and the same classes push
 * along those links without being asked: votes, and small transactions whole ({@code
 * TransactionStream}). A node that is <i>fed</i> so wants little of its other peers. It keeps a few
 * as witnesses, and wants the whole mesh again as soon as its round stands still.
 *
 * <h2>Whom to believe</h2>
 *
 * <p>Nobody. An offer or a bitmap proves nothing, so it never keeps the node from asking another
 * peer. Each peer has its own share of every queue, so one that floods fills only that (N14).
 *
 * <h2>Coming back</h2>
 *
 * <p>A process that has just started needs a random value of its own echoed in a block, to know
 * that the block is new. A member's heartbeat carries that ({@code HeartbeatGossip}). Other nodes'
 * values go through {@code ChallengeFolding} and {@code ClaimGossip}.
 */
package kestrel.engine.gossip;
