package kestrel.protocol.signing;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import kestrel.crypto.Hash;
import kestrel.crypto.Signature;
import kestrel.protocol.block.ChainParams;
import kestrel.protocol.block.Challenge;
import kestrel.protocol.block.Header;
import kestrel.protocol.scale.ScaleWriter;
import org.jspecify.annotations.Nullable;

/** Makes and recognises one key's claims (S13). Whoever has it can silence the key. */
public final class ClaimSecret {
  private static final int CLAIM = 0;
  private static final int WITHDRAWAL = 1;
  private static final int BYTES_BEFORE_TAG = 10;

  private final Hash secret;

  private ClaimSecret(Hash secret) {
    this.secret = secret;
  }

  /** Signatures are deterministic, so every holder of the key gets the same. */
  public static ClaimSecret of(Function<byte[], Signature> signing, Hash genesisHash) {
    byte[] message = new ScaleWriter().ascii("tessera/claim").hash(genesisHash).toBytes();
    return new ClaimSecret(Hash.of(new ScaleWriter().signature(signing.apply(message)).toBytes()));
  }

  public Claim claim(long base, long run) {
    return tagged(CLAIM, new Claim(base, run, 0));
  }

  /** S15.1. */
  public Challenge withdrawalOf(Claim claim) {
    return tagged(WITHDRAWAL, claim).toChallenge();
  }

  /** The claim of which this value is the withdrawal, or null. */
  public @Nullable Claim withdrawnBy(Challenge value) {
    Claim claim = Claim.of(value);
    return withdrawalOf(claim).equals(value) ? tagged(CLAIM, claim) : null;
  }

  /** S13.1. The window spares a hash for nearly every value that is no claim. */
  public List<Claim> countedBy(Header header, ChainParams params) {
    return countedBy(header, params, _ -> true);
  }

  /** Those of them that are of interest, which is asked before any hash is made. */
  public List<Claim> countedBy(Header header, ChainParams params, Predicate<Claim> isOfInterest) {
    List<Claim> counted = new ArrayList<>();
    Claim own = null;
    for (Challenge value : header.echo()) {
      Claim claim = Claim.of(value);
      if (!claim.mayCountIn(header.number(), params) || !isOfInterest.test(claim)) {
        continue;
      }
      // The claims of one process's keys lie side by side, and differ only in their tags.
      if (own == null || own.base() != claim.base() || own.run() != claim.run()) {
        own = tagged(CLAIM, claim);
      }
      if (own.tag() == claim.tag()) {
        counted.add(claim);
      }
    }
    return List.copyOf(counted);
  }

  private Claim tagged(int purpose, Claim claim) {
    byte[] fields = Arrays.copyOf(claim.encode(), BYTES_BEFORE_TAG);
    Hash hash = Hash.of(new ScaleWriter().hash(secret).u8(purpose).raw(fields).toBytes());
    return new Claim(claim.base(), claim.run(), Claim.firstSixBytes(hash));
  }
}
