package kestrel.node;

import java.util.List;
import java.util.Map;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import kestrel.crypto.Hash;
import kestrel.crypto.Key;
import kestrel.protocol.block.ChainParams;
import kestrel.protocol.block.Header;
import kestrel.protocol.signing.Claim;
import kestrel.protocol.signing.ClaimSecret;
import kestrel.protocol.signing.SigningLog;
import kestrel.protocol.signing.SigningRequest;
import kestrel.protocol.vote.FinalityProof;
import kestrel.protocol.vote.Justification;
import kestrel.protocol.vote.Position;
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
public final class UnreadClaims {
  private static final Logger log = LoggerFactory.getLogger(UnreadClaims.class);

  /** The other keys wait while one is read for (S11.1), so a key that needs more is not trusted. */
  private static final int MOST_WHILE_RUNNING = 1024;

  private final ChainParams params;
  private final long finalizedNumber;
  private final Position mark;
  private final LongFunction<@Nullable Header> finalizedAt;

  /** The keys of a node mostly go through the same few blocks. */
  private final Map<Long, Header> headers = new BoundedMap<>(MOST_WHILE_RUNNING);

  public UnreadClaims(
      ChainParams params,
      Header finalized,
      long setId,
      FinalityProof proof,
      LongFunction<@Nullable Header> finalizedAt) {
    this.params = params;
    this.finalizedNumber = finalized.number();
    this.mark =
        proof.latest() instanceof Justification latest
            ? new Position(finalized.announcement() == null ? setId : setId - 1, latest.round())
            : Position.ZERO;
    this.finalizedAt = finalizedAt;
  }

  static UnreadClaims in(Store store) {
    return new UnreadClaims(
        store.genesis().params(),
        store.blocks().finalized(),
        store.blocks().setId(),
        store.blocks().finalityProof(),
        number ->
            store.blocks().finalizedHash(number) instanceof Hash hash
                ? store.blocks().header(hash)
                : null);
  }

  public void readAtStart(Signer signer) throws SignerException {
    read(signer, signer.claimSecrets(), Long.MAX_VALUE);
  }

  public void readWhileRunning(Signer signer, Map<Key, ClaimSecret> come) throws SignerException {
    read(signer, come, MOST_WHILE_RUNNING);
  }

  private void read(Signer signer, Map<Key, ClaimSecret> secrets, long most)
      throws SignerException {
    for (SigningLog each : signer.logs()) {
      if (each.trusted()
          && secrets.get(each.key()) instanceof ClaimSecret secret
          && doubtOf(each, secret, most) instanceof String doubt) {
        signer.carryOut(List.of(new SigningRequest.Distrust(each.key(), null)));
        log.warn(
            "The log of {} is no longer trusted, since {}. The key signs again once its new claim is final",
            each.key(),
            doubt);
      }
    }
  }

  /** Such a term hides a standby's claim, wherever in the new chain that is. */
  private boolean isGivenUp(Claim term) {
    long last = Math.min(finalizedNumber, term.base() + Claim.window(params));
    return term.isOfAProcess()
        && LongStream.rangeClosed(term.base() + 1, last)
            .mapToObj(number -> headers.computeIfAbsent(number, finalizedAt::apply))
            .noneMatch(header ->
                header == null
                    || header.echo().stream()
                        .anyMatch(value -> Claim.ORDER.compare(Claim.of(value), term) == 0));
  }

  private @Nullable String doubtOf(SigningLog own, ClaimSecret secret, long most) {
    if (mark.isAfter(own.floor()) && isGivenUp(own.term().claim())) {
      return "the block that admitted it was given up, and the chain has gone on without it";
    }
    long voted = own.votes().stream().mapToLong(vote -> vote.target().number()).max().orElse(0);
    long below = own.term().readUpTo(voted);
    if (finalizedNumber - below > most) {
      return "it has neither voted nor claimed in about the last %d blocks".formatted(most);
    }
    for (long number = finalizedNumber; number > below; number--) {
      Header header = headers.computeIfAbsent(number, finalizedAt::apply);
      if (header == null) {
        return number > voted ? "this node lacks blocks that came after its last vote" : null;
      }
      if (!secret.countedBy(header, params, own.term()::isOvertakenBy).isEmpty()) {
        return "another process claimed the key in block " + number;
      }
    }
    return null;
  }
}
