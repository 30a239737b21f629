package kestrel.engine.api;

/** Why a peer has ceased to be the node's parent (N17.1). Each name is a label of a metric. */
public enum ParentLoss {
  /** Its connection ended. */
  GONE,
  /** It has stopped giving. */
  WITHDREW,
  SILENT,
  /** Votes came sooner without it. */
  LATE,
  /** Many transactions had to be fetched from others. */
  LEFT_OUT,
  /** The node has taken a better parent or another role, or uses trees no more. */
  NEEDLESS
}
