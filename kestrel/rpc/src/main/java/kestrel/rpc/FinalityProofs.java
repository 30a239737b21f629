package kestrel.rpc;

import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import kestrel.protocol.block.Header;
import kestrel.protocol.block.ValidatorSet;
import kestrel.protocol.scale.Encodable;
import kestrel.protocol.vote.Justification;
import kestrel.protocol.vote.Position;
import kestrel.rpc.json.Arguments;
import kestrel.rpc.json.Methods;
import kestrel.rpc.json.RpcError;
import kestrel.store.blocks.BlockStore;

/** What a light client follows finality by (L1). */
record FinalityProofs(ChainView view) {
  private static final int MAX_PROOFS = 32;
  private static final int FULL_CHARACTERS = 4 << 20;

  record Page(String genesis, String start, List<List<String>> proofs, boolean more) {}

  void addTo(Methods methods) {
    methods.add("tessera_finalityProofs", this::page);
  }

  private Page page(Arguments arguments) {
    long setId = arguments.number(0, Long.MAX_VALUE - MAX_PROOFS);
    Header finalized = view.caughtUp().finalized();
    BlockStore blocks = view.store().blocks();
    Header genesis = view.store().genesis();
    Header start = blocks.endOfSet(setId - 1);
    if (setId < Position.first(genesis.hash()).setId()) {
      throw RpcError.invalidParams("this chain has no such set");
    }
    // The store hears of a new F before clients do.
    if (setId > blocks.setId() || (start != null && start.number() > finalized.number())) {
      throw Errors.setUnknown();
    }
    if (start == null) {
      throw Errors.justificationPruned();
    }
    List<List<String>> proofs = new ArrayList<>();
    Header last = start;
    long characters = 0;
    while (last.announcement() instanceof ValidatorSet set
        && !last.equals(finalized)
        && proofs.size() < MAX_PROOFS
        && characters < FULL_CHARACTERS) {
      boolean hasEnded = setId + proofs.size() < blocks.setId();
      Header end = blocks.endOfSet(setId + proofs.size());
      last = end == null || end.number() > finalized.number() ? finalized : end;
      Justification justification = blocks.justification(last.hash());
      if (justification == null || (hasEnded && end == null)) {
        throw Errors.justificationPruned();
      }
      proofs.add(List.of(text(last), text(shortened(justification, set))));
      characters += proofs.getLast().stream().mapToInt(String::length).sum();
    }
    return new Page(text(genesis), text(start), proofs, !last.equals(finalized));
  }

  /** With no ancestry, any quorum of the precommits is a justification too (F7). */
  private static Justification shortened(Justification whole, ValidatorSet set) {
    return whole.ancestry().isEmpty()
        ? new Justification(
            whole.round(),
            whole.target(),
            whole.precommits().subList(0, set.threshold()),
            List.of())
        : whole;
  }

  private static String text(Encodable value) {
    return Base64.getEncoder().encodeToString(value.encode());
  }
}
