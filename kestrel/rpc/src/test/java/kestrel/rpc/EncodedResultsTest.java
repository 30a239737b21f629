package kestrel.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import kestrel.crypto.Hash;
import kestrel.rpc.json.Encoded;
import kestrel.trie.Changes;
import kestrel.trie.State;
import org.junit.jupiter.api.Test;

class EncodedResultsTest {
  private static final byte[] KEY = {1};

  private final EncodedResults results = new EncodedResults();

  @Test
  void aLargeValueIsEncodedOnceForEachBlockUntilNewerOnesPushItOut() {
    Changes.Builder changes = Changes.builder();
    changes.put(KEY, new byte[1 << 20]);
    State state = State.empty().apply(changes.build());
    Encoded first = results.value(Hash.ZERO, KEY, state::get);
    assertThat(results.value(Hash.ZERO, KEY.clone(), state::get)).isNotNull().isSameAs(first);
    assertThat(results.value(Hash.ZERO, new byte[] {2}, state::get)).isNull();

    for (int block = 0; block < 20; block++) {
      assertThat(results.value(Hash.of(new byte[block]), KEY, state::get)).isNotSameAs(first);
    }
    assertThat(results.value(Hash.ZERO, KEY, state::get)).isNotSameAs(first);
  }
}
