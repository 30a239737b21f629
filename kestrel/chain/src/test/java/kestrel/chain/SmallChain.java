package kestrel.chain;

import java.nio.file.Path;
import java.util.List;
import kestrel.crypto.SigningKey;
import kestrel.protocol.block.Block;
import kestrel.protocol.block.Body;
import kestrel.protocol.block.ChainParams;
import kestrel.protocol.block.Header;
import kestrel.protocol.block.UnsealedHeader;
import kestrel.protocol.block.ValidatorSet;
import kestrel.protocol.vote.Ballot;
import kestrel.protocol.vote.Justification;
import kestrel.protocol.vote.Position;
import kestrel.protocol.vote.VoteKind;
import kestrel.store.Store;
import kestrel.store.api.StoreOptions;
import kestrel.trie.Changes;
import kestrel.trie.State;
import org.jspecify.annotations.Nullable;

/** A store of empty blocks, all of whose sets have the same one member. */
public final class SmallChain implements AutoCloseable {
  static final SigningKey MEMBER = SigningKey.fromSeed(new byte[SigningKey.SEED_BYTES]);
  public static final ValidatorSet SET = new ValidatorSet(List.of(MEMBER.key()));
  public static final Header GENESIS =
      Header.genesis(ChainParams.preset(0, 6000), SET, State.EMPTY_ROOT);
  public static final long FIRST_SET = Position.first(GENESIS.hash()).setId();

  public final Store store;

  public SmallChain(Path folder) {
    store = Store.open(folder, StoreOptions.defaults().unsynced(), _ -> GENESIS);
  }

  public static Header child(Header parent, long slot, @Nullable ValidatorSet announcement) {
    UnsealedHeader fields =
        new UnsealedHeader(
            parent.hash(),
            parent.number() + 1,
            State.EMPTY_ROOT,
            Body.EMPTY.root(),
            slot,
            0,
            announcement);
    return fields.seal(MEMBER.sign(fields.sealMessage()));
  }

  public static Justification justification(Header target, long setId) {
    byte[] ballot = new Ballot(new Position(setId, 1), VoteKind.PRECOMMIT, target.id()).encode();
    var precommit = new Justification.Precommit(target.id(), MEMBER.sign(ballot), MEMBER.key());
    return new Justification(1, target.id(), List.of(precommit), List.of());
  }

  public Header finalizeNext(long slot, @Nullable ValidatorSet announcement) {
    Header header = child(store.finalized(), slot, announcement);
    store.blocks().put(new Block(header, Body.EMPTY));
    store.putState(header, store.state(header.parentHash()).apply(Changes.builder().build()));
    store.finalize(header.hash(), null);
    return header;
  }

  @Override
  public void close() {
    store.close();
  }
}
