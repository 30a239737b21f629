/**
 * Makes and checks the genesis of a new network (X9, X10).
 *
 * <p>Each founder signs a {@link kestrel.cli.genesis.FoundersEntry}, a {@link
 * kestrel.cli.genesis.NetworkFile} gathers those, and {@link kestrel.cli.genesis.FirstState} lays
 * out the state, for the lab's networks too.
 *
 * <p>A node opens any well-formed genesis, since a chain may have run on it. Whether one can work
 * is asked only before a launch, by {@link kestrel.cli.genesis.GenesisCheck}, while it can still be
 * made again.
 */
package kestrel.cli.genesis;
