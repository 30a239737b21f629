package kestrel.execution.speculation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.LongStream;
import kestrel.crypto.Key;
import kestrel.execution.Scribe;
import kestrel.execution.host.BlockContext;
import kestrel.execution.host.ProgramCache;
import kestrel.execution.host.SignatureCache;
import kestrel.execution.host.Substitutes;
import kestrel.protocol.block.ChainParams;
import kestrel.protocol.block.Header;
import kestrel.protocol.block.Transaction;
import kestrel.protocol.block.ValidatorSet;
import kestrel.sandbox.NonceProgram;
import kestrel.sandbox.WasmEngine;
import kestrel.trie.KeyValue;
import kestrel.trie.State;
import org.junit.jupiter.api.Test;

class SpeculationPoolTest {
  private static final List<Transaction> POOLED = List.of(Scribe.transaction(0));

  private final SpeculationPool scouts =
      new SpeculationPool(
          1,
          new ProgramCache(1, Substitutes.NONE, WasmEngine.COMPILER),
          SignatureCache.UNCACHED,
          1 << 20);

  @Test
  void aPooledSpeculationServesEveryChildOfItsHeadAndNoOtherBlock() {
    BlockContext head = contextWith(new byte[1]);
    scouts.moveHead(head);
    scouts.tryPooled(scouts.forPool(head), POOLED);
    SpeculatedTransaction speculation = speculationIn(head);

    BlockContext rival = contextWith(new byte[2]);
    scouts.noteHead(rival);
    assertThat(requireNonNull(speculationIn(rival).dispatch()).accesses().getFirst().value())
        .hasSize(2);
    assertThat(speculationIn(head)).isSameAs(speculation);

    scouts.moveHead(rival);
    assertThat(speculationIn(head)).isNotSameAs(speculation);
  }

  @Test
  void aSendersLaterNoncesAreAdmittedInTheirSpeculations() {
    byte[] sender = new byte[Key.BYTES];
    BlockContext head =
        contextOf(NonceProgram.program(), new KeyValue(sender, new byte[Long.BYTES]));
    List<Transaction> run =
        LongStream.range(0, 3)
            .mapToObj(nonce -> Transaction.ofContent(NonceProgram.content(sender, nonce, 0)))
            .toList();
    Speculator scout = scouts.forBlock(head, 3);
    try (var ahead = scouts.aheadOfImporting(scout, run)) {
      assertThat(ahead)
          .toIterable()
          .hasSize(3)
          .allMatch(speculation -> requireNonNull(speculation.admit()).result().output()[0] == 0);
    }
    assertThat(scout.state().get(sender)).containsOnly(0);
  }

  private SpeculatedTransaction speculationIn(BlockContext context) {
    try (var ahead = scouts.aheadOfImporting(scouts.forBlock(context, 1), POOLED)) {
      return ahead.next();
    }
  }

  private static BlockContext contextWith(byte[] source) {
    return contextOf(Scribe.program(), new KeyValue(Scribe.SOURCE, source));
  }

  private static BlockContext contextOf(byte[] program, KeyValue pair) {
    State state = State.of(List.of(pair, new KeyValue(ProgramCache.CODE, program)));
    ValidatorSet set = new ValidatorSet(List.of(Key.fromBytes(new byte[Key.BYTES])));
    Header genesis = Header.genesis(ChainParams.preset(0, 6000), set, state.root());
    return new BlockContext(genesis, genesis, state);
  }
}
