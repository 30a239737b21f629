package kestrel.chain;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import kestrel.crypto.Hash;
import kestrel.crypto.Key;
import kestrel.crypto.KnownBug;
import kestrel.execution.Scribe;
import kestrel.execution.host.ProgramCache;
import kestrel.execution.host.Substitutes;
import kestrel.protocol.block.Block;
import kestrel.protocol.block.Body;
import kestrel.protocol.block.Header;
import kestrel.protocol.block.Transaction;
import kestrel.protocol.block.UnsealedHeader;
import kestrel.protocol.scale.ScaleWriter;
import kestrel.sandbox.NonceProgram;
import kestrel.store.Store;
import kestrel.trie.Changes;
import kestrel.trie.State;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A transaction is named by the program that ran it, or not at all (R1.2, X7). */
class NonceIndexTest {
  private static final Key SENDER = Key.fromBytes(new byte[Key.BYTES]);
  private static final Transaction INHERENT = Transaction.ofContent(new byte[] {4});

  /** Only {@link NonceProgram} can name this one. */
  private static final Transaction PAYMENT =
      Transaction.ofContent(NonceProgram.content(SENDER.toBytes(), 3, 0));

  private static final int MORE_THAN_STATES_ARE_KEPT = 400;

  private Path folder;
  private Store store;

  @BeforeEach
  void open(@TempDir Path temporary) {
    folder = temporary;
    store = new SmallChain(folder.resolve("chain")).store;
  }

  @AfterEach
  void close() {
    store.close();
  }

  @Test
  void aBlockThatIsIndexedAfterAnUpgradeIsNamedByItsOwnProgram() {
    add(NonceProgram.program());
    Header block = add(null, PAYMENT);
    add(Scribe.program());
    assertThat(useOf(3, Substitutes.NONE)).isEqualTo(new NonceIndex.By(PAYMENT.hash(), block, 0));
  }

  @Test
  void soIsOneWhoseStateIsGoneIfALaterStateHasThatProgram() {
    add(NonceProgram.program());
    Header block = add(null, PAYMENT);
    pruneStates();
    add(Scribe.program());
    assertThat(useOf(3, Substitutes.NONE)).isEqualTo(new NonceIndex.By(PAYMENT.hash(), block, 0));
  }

  @Test
  void aLaterProgramNamesNothingInABlockThatItDidNotRun() {
    add(Scribe.program());
    add(null, PAYMENT);
    add(NonceProgram.program());
    pruneStates();
    assertThat(useOf(3, Substitutes.NONE)).isEqualTo(new NonceIndex.Forgotten());
  }

  @Test
  @KnownBug(value = "nonce-fate-unknown-before-upgrade", failsWith = "what used the nonce")
  void aBlockIsNamedThoughEveryStateWithItsProgramIsGone() {
    add(NonceProgram.program());
    Header block = add(null, PAYMENT);
    add(Scribe.program());
    pruneStates();
    assertThat(useOf(3, Substitutes.NONE))
        .as("what used the nonce")
        .isEqualTo(new NonceIndex.By(PAYMENT.hash(), block, 0));
  }

  @Test
  void norDoesALaterSubstitute() {
    add(Scribe.program());
    add(null, PAYMENT);
    pruneStates();
    var later = new Substitutes.Substitute(2, Hash.of(Scribe.program()), NonceProgram.program());
    assertThat(useOf(3, new Substitutes(List.of(later)))).isEqualTo(new NonceIndex.Forgotten());
  }

  @Test
  void theUsualLayoutAllowsForTheLongerSignatureOfEcdsa() {
    ScaleWriter signed = new ScaleWriter().u8(0x84).u8(0).key(SENDER).u8(2).raw(new byte[65]);
    Transaction payment = Transaction.ofContent(signed.u8(0).compact(3).compact(0).toBytes());
    add(Scribe.program());
    Header block = add(null, payment);
    assertThat(useOf(3, Substitutes.NONE)).isEqualTo(new NonceIndex.By(payment.hash(), block, 0));
  }

  private NonceIndex.Use useOf(long nonce, Substitutes substitutes) {
    NonceIndex index = new NonceIndex(Blockchain.of(store, folder, 1, substitutes), substitutes);
    store.awaitIdle();
    return index.find(SENDER, nonce, store.finalized());
  }

  private void pruneStates() {
    long before = store.finalized().number();
    for (int i = 0; i < MORE_THAN_STATES_ARE_KEPT; i++) {
      add(null);
    }
    store.awaitIdle();
    assertThat(store.oldestStateNumber()).isGreaterThan(before);
  }

  /** Finalizes a block without executing it. With a program, it upgrades. */
  private Header add(byte @Nullable [] program, Transaction... transactions) {
    Header parent = store.finalized();
    var changes = Changes.builder();
    if (program != null) {
      changes.put(ProgramCache.CODE, program);
    }
    State state = store.state(parent.hash()).apply(changes.build());
    Body body = new Body(List.of(transactions));
    long number = parent.number() + 1;
    UnsealedHeader fields =
        new UnsealedHeader(
            parent.hash(),
            number,
            state.root(),
            body.root(INHERENT),
            number,
            0,
            List.of(),
            null,
            null,
            INHERENT,
            null,
            program != null);
    Header header = fields.seal(SmallChain.MEMBER.sign(fields.sealMessage()));
    store.blocks().put(new Block(header, body));
    store.putState(header, state);
    store.finalize(header.hash(), null);
    return header;
  }
}
