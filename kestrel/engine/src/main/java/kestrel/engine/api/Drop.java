package kestrel.engine.api;

import kestrel.protocol.block.BlockFault;

/** Why the node let go of something that it was given. Each name is a label of a metric. */
public enum Drop {
  /** Finality has passed its number (B4). */
  HEADER_TOO_OLD,
  /** It does not descend from the finalized block (B4). */
  HEADER_ON_DEAD_FORK,
  /** It has only the outline of a header (D3.1). */
  HEADER_MALFORMED,
  HEADER_BAD_NUMBER,
  HEADER_BAD_SLOT,
  HEADER_BAD_SEED,
  HEADER_BAD_RANK,
  HEADER_BAD_SEAL,
  /** Too many headers were waiting or dead (F10). */
  HEADER_NO_ROOM,

  VOTE_NOT_A_MEMBER,
  VOTE_OTHER_SET,
  /** It is for a round before the last one (F2). */
  VOTE_OLD_ROUND,
  /** It is a proposal, and not the round's primary's (F2). */
  VOTE_NOT_PRIMARY,
  /** It is held already, or as many of that member's are as count (F2). */
  VOTE_SURPLUS,
  /** A whole future round went, because too many were held or no peer is in it (F10). */
  ROUND_NO_ROOM,

  /** Its slot is far from this node's, so one of the two clocks is wrong, or it is old (S7). */
  HEARTBEAT_FAR_SLOT,
  HEARTBEAT_NOT_A_MEMBER,
  /** It is held already, or a later one of that member is (S7). */
  HEARTBEAT_SURPLUS,

  /** Finality discarded its parent before it had been executed. */
  BLOCK_ORPHANED,
  /** Finality discarded its parent while this node was building it. */
  BUILD_ORPHANED,
  /** Too many of peers' transactions were waiting to be validated. */
  TRANSACTIONS_NO_ROOM,
  /** It got an empty answer, because the peer that asked had left. */
  REQUEST_PEER_GONE,
  /** It got an empty answer, because the state that it asks about is not kept. */
  REQUEST_STATE_GONE,
  /** The connection was closed, because the peer broke a rule (N4). */
  PEER_MISBEHAVED;

  public static Drop of(BlockFault fault) {
    return switch (fault) {
      case FORM -> HEADER_MALFORMED;
      case NUMBER -> HEADER_BAD_NUMBER;
      case SLOT -> HEADER_BAD_SLOT;
      case SEED -> HEADER_BAD_SEED;
      case RANK -> HEADER_BAD_RANK;
      case SEAL -> HEADER_BAD_SEAL;
      case BODY -> throw new IllegalArgumentException("a wrong body is no reason to drop a header");
    };
  }
}
