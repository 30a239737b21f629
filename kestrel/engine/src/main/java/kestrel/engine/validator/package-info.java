/**
 * What this node's own keys do: author, vote, and show that they are alive (spec S, F9).
 *
 * <h2>On an ordinary day</h2>
 *
 * <p>Two classes do all the work. {@link kestrel.engine.validator.BlockAuthor} asks for a block
 * when it is a key's turn, and seals it. {@link kestrel.engine.validator.Voter} prevotes as soon as
 * it has a valid block to vote for, and precommits as soon as the prevotes agree. It waits for
 * timers only after rounds that finalized nothing. Read those first. Just before a key's slot,
 * {@code WordSender} also tells the other authors whether the key is able to make its block (B8.1).
 *
 * <p>Nothing is signed here. {@link kestrel.engine.validator.WriteSequencer} gives the orders to a
 * {@link kestrel.engine.validator.KeyHolder}, after the disk has all that the vote depends on. The
 * signer logs each signature durably before it leaves, so a crash cannot make a key sign twice.
 *
 * <h2>Why there is more</h2>
 *
 * <p>A log protects only the process that has the latest copy. A process that has just started
 * cannot tell whether its disk was restored from a backup, or whether its key now runs on another
 * machine. Waiting for a while would prove nothing, since the other machine may be cut off. So
 * {@link kestrel.engine.validator.LocalValidators} keeps each key <i>silent</i>, and lets the chain
 * say which process holds it:
 *
 * <ol>
 *   <li>The process draws a <i>claim</i>, a value that only a holder of the key can recognize, and
 *       sends it in a signed <i>heartbeat</i>. An author echoes it in a header.
 *   <li>Once that block is final, the key is <i>admitted</i>, and votes from the next round.
 *   <li>An honest vote of that round descends from the block. So an earlier process cannot vote
 *       there without reading the claim, and on reading it, it stops.
 * </ol>
 *
 * <p>{@code ClaimRules} has those steps. Blocks are made even while nothing is final, so seals need
 * more: a key seals on its own word only a few slots past F, its {@code Lease}, and its successor
 * waits that out. {@code SealRules} says when it may go further.
 *
 * <h2>When nothing can become final</h2>
 *
 * <p>After a restart of all, no claim can be finalized, since every key is silent. Keys then
 * <i>resume</i> from their logs, once a quorum's heartbeats show which round the network is in. In
 * the rounds where it may have voted and forgotten, a resumed key only <i>passes</i>: a vote that
 * helps to end a round, but finalizes nothing and is no offence.
 *
 * <p>{@code spec/safety.md} has the proofs, and what they assume.
 */
package kestrel.engine.validator;
