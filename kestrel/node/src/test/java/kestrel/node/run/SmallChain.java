package kestrel.node.run;

import java.nio.file.Path;
import java.util.List;
import kestrel.codec.Ballot;
import kestrel.codec.Block;
import kestrel.codec.Body;
import kestrel.codec.Header;
import kestrel.codec.Justification;
import kestrel.codec.Params;
import kestrel.codec.Position;
import kestrel.codec.UnsealedHeader;
import kestrel.codec.ValidatorSet;
import kestrel.codec.VoteKind;
import kestrel.crypto.SigningKey;
import kestrel.store.Store;
import kestrel.store.StoreOptions;
import kestrel.trie.Changes;
import kestrel.trie.State;
import org.jspecify.annotations.Nullable;

/** A store of empty blocks, all of whose sets have the same one member. */
final class SmallChain implements AutoCloseable {
  static final SigningKey MEMBER = SigningKey.fromSeed(new byte[SigningKey.SEED_BYTES]);
  static final ValidatorSet SET = new ValidatorSet(List.of(MEMBER.key()));
  static final Header GENESIS = Header.genesis(Params.preset(0, 6000), SET, State.EMPTY_ROOT);
  static final long FIRST_SET = Position.first(GENESIS.hash()).setId();

  final Store store;

  SmallChain(Path folder) {
    store = Store.open(folder, StoreOptions.defaults().unsynced(), _ -> GENESIS);
  }

  static Header child(Header parent, long slot, @Nullable ValidatorSet announcement) {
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

  static Justification justification(Header target, long setId) {
    byte[] ballot = new Ballot(new Position(setId, 1), VoteKind.PRECOMMIT, target.id()).encode();
    var precommit = new Justification.Precommit(target.id(), MEMBER.sign(ballot), MEMBER.key());
    return new Justification(1, target.id(), List.of(precommit), List.of());
  }

  Header finalizeNext(long slot, @Nullable ValidatorSet announcement) {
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
