/**
 * The lab's side of the on-chain program: a wallet, a genesis and traffic.
 *
 * <p>A node treats transactions and state as opaque bytes. Only the program (runtime/README.md)
 * gives them meaning, so whatever drives a node needs this package, and no node does. Everything
 * here follows from a seed: two processes given the same one derive the same accounts, genesis and
 * traffic, without exchanging a file.
 */
package lab.ledger;
