package kestrel.engine.validator;

/** What the chain says of this process's hold on a key (S13 to S15). */
public enum Tenure {
  /** No claim of this process is final, or it has lost the key since. */
  UNADMITTED,

  ADMITTED,

  /** Another process's claim is about to be final, so this one has stopped. */
  FENCED,

  /** Another process's claim is final, and has taken the key from this one. */
  OVERTAKEN
}
