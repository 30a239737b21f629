package kestrel.node;

import java.util.List;
import java.util.Map;
import kestrel.crypto.Hash;
import kestrel.crypto.Key;
import kestrel.protocol.block.ChainParams;
import kestrel.protocol.block.Header;
import kestrel.protocol.signing.ClaimSecret;
import kestrel.protocol.signing.SigningLog;
import kestrel.protocol.signing.SigningRequest;
import kestrel.protocol.wire.BoundedMap;
import kestrel.signer.Signer;
import kestrel.signer.SignerException;
import kestrel.store.Store;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A chain can grow while no process reads it for a log: by a join, an import, or a run without the
 * key. A standby may have taken over in those blocks (S13.3).
 */
final class UnreadClaims {
  private static final Logger log = LoggerFactory.getLogger(UnreadClaims.class);

  /** The other keys wait while one is read for (S11.1), so a key that needs more is not trusted. */
  private static final int MOST_WHILE_RUNNING = 1024;

  private UnreadClaims() {}

  static void readAtStart(Store store, Signer signer) throws SignerException {
    read(store, signer, signer.claimSecrets(), Long.MAX_VALUE);
  }

  static void readWhileRunning(Store store, Signer signer, Map<Key, ClaimSecret> come)
      throws SignerException {
    read(store, signer, come, MOST_WHILE_RUNNING);
  }

  private static void read(Store store, Signer signer, Map<Key, ClaimSecret> secrets, long most)
      throws SignerException {
    // The keys of a node mostly go through the same few blocks.
    Map<Long, Header> headers = new BoundedMap<>(MOST_WHILE_RUNNING);
    for (SigningLog each : signer.logs()) {
      if (each.trusted()
          && secrets.get(each.key()) instanceof ClaimSecret secret
          && doubtOf(each, secret, store, headers, most) instanceof String doubt) {
        signer.carryOut(List.of(new SigningRequest.Distrust(each.key(), null)));
        log.warn(
            "The log of {} is no longer trusted, since {}. The key signs again once its new claim is final",
            each.key(),
            doubt);
      }
    }
  }

  private static @Nullable String doubtOf(
      SigningLog own, ClaimSecret secret, Store store, Map<Long, Header> headers, long most) {
    ChainParams params = store.genesis().params();
    long voted = own.votes().stream().mapToLong(vote -> vote.target().number()).max().orElse(0);
    long below = own.term().readUpTo(voted);
    if (store.finalized().number() - below > most) {
      return "over %d blocks have come after its last vote or claim".formatted(most);
    }
    for (long number = store.finalized().number(); number > below; number--) {
      Header header = headers.computeIfAbsent(number, each -> finalizedAt(store, each));
      if (header == null) {
        return number > voted ? "this node lacks blocks that came after its last vote" : null;
      }
      if (!secret.countedBy(header, params, own.term()::isOvertakenBy).isEmpty()) {
        return "another process claimed the key in block " + number;
      }
    }
    return null;
  }

  private static @Nullable Header finalizedAt(Store store, long number) {
    return store.blocks().finalizedHash(number) instanceof Hash hash
        ? store.blocks().header(hash)
        : null;
  }
}
