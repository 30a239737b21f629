package kestrel.engine.api;

/**
 * A peer that the node has tried to have, and why it has not.
 *
 * @param peer an address, or the identity of a pinned peer that has none
 */
public record Unreached(String peer, Kind kind, String why) {
  /** How the node knows of it, in the order of an operator's concern. */
  public enum Kind {
    PINNED,
    BOOT,
    /** A keeper, or an address that the operator has added. */
    WANTED,
    DISCOVERED
  }
}
