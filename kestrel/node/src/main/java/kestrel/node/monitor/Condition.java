package kestrel.node.monitor;

import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Locale;

/** The worst thing that is true of a node, worst first. */
public enum Condition {
  DIVERGED(false),
  LOCAL_FAULT(false),
  NOT_SIGNING(false),
  CONTESTED(false),
  CATCHING_UP(false),
  CONFLICT(true),
  ALARM(true),
  WRONG_CLOCK(true),
  STALLED(true),
  HEALTHY(true);

  /** Finality has stalled when F is this many slots old. */
  public static final int STALL_SLOTS = 5;

  private final boolean ready;

  Condition(boolean ready) {
    this.ready = ready;
  }

  /** A stall is the network's trouble, and restarting a node for it would only make that worse. */
  public boolean isReady() {
    return ready;
  }

  @JsonValue
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
