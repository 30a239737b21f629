/**
 * Benchmarks of one node. Start at {@link lab.bench.ImportBench}.
 *
 * <p>Whatever is slow and not being measured happens first, in the lab's own process: making the
 * state, signing and building the blocks, and having Ordo check them. The measured process then
 * starts cold, on its own cores, from a copy of the state that has seen none of those blocks.
 *
 * <p>That process is the node that operators run. The lab plays the other validators ({@link
 * lab.bench.Committee}) over the wire ({@link lab.bench.LabPeer}), and a client over RPC, and takes
 * every time from outside ({@link lab.bench.Courier}). Figures named {@code own} are the node's.
 *
 * <p>{@link lab.bench.JoinBench} puts real validators on that same state, and times a node that
 * fetches it from them.
 *
 * <p>Two benchmarks run in real time, on the fast preset. In {@link lab.bench.MemberBench} the lab
 * is a whole network: its wallets ({@link lab.bench.PaymentStream}), its authors and voters ({@link
 * lab.bench.EmulatedChain}), and the node's peers ({@link lab.bench.Neighbours}). {@link
 * lab.bench.Conduct} times and checks what the node says. In {@link lab.bench.RateBench} the node
 * is alone, and the lab is its {@link lab.bench.Wallets}.
 */
package lab.bench;
