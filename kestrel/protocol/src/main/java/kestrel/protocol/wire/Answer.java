package kestrel.protocol.wire;

/** The reply to the {@link Request} with this id (N10). */
public sealed interface Answer extends Message
    permits Blocks, Missing, Justifications, StateNodes, WitnessAnswer {
  long id();
}
