/**
 * The tools that try to prove Kestrel wrong, each in the package named after its command.
 *
 * <p>{@code diff} and {@code scripts} ask whether the two clients agree, on execution and on
 * consensus. {@code sim} runs Kestrel's engine in a world where a seed decides everything. {@code
 * run} plays a {@code scenario} on real processes and keeps a {@code record}, on which {@code
 * judge} gives the verdict. {@code bench} measures one node, and {@code up} is a network to play
 * with. They share {@code ledger} (accounts and transactions), {@code wasm} (programs), {@code
 * network} (processes) and {@code load}.
 */
package lab;
