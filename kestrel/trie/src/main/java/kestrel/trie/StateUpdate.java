package kestrel.trie;

/**
 * One update of a state, whose changes come in parts, so that work on the first can begin before
 * the last are known. It gives what {@link State#apply} would for them all. For one thread, and it
 * costs nothing to drop.
 */
public interface StateUpdate {
  /** It takes the builder over. */
  void add(Changes.Builder part);

  State finish(Changes.Builder last);

  /** One that applies each part at once. */
  static StateUpdate inSteps(State first) {
    return new StateUpdate() {
      private State soFar = first;

      @Override
      public void add(Changes.Builder part) {
        soFar = finish(part);
      }

      @Override
      public State finish(Changes.Builder last) {
        return soFar.apply(last.build());
      }
    };
  }
}
