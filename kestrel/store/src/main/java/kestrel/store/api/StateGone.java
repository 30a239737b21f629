package kestrel.store.api;

/**
 * The store has no state for a block. Finality can take one away at any moment, so a reader must
 * expect this. Unlike a {@link kestrel.protocol.LocalFault}, it does not mean that anything broke.
 */
public abstract sealed class StateGone extends RuntimeException permits PrunedState, UnknownState {
  StateGone(String message) {
    super(message);
  }
}
