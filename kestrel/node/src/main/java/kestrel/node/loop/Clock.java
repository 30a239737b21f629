package kestrel.node.loop;

/** B1's two clocks. Any thread may read them. */
public interface Clock {
  /** The time of day, which an operator or a time service may set at any moment. */
  long wallMillis();

  /** Starts at the wall clock's first reading, and then only advances. */
  long timerMillis();
}
