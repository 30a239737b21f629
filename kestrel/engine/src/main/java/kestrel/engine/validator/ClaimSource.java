package kestrel.engine.validator;

import java.util.List;
import kestrel.protocol.block.ChainParams;
import kestrel.protocol.block.Challenge;
import kestrel.protocol.block.Header;
import kestrel.protocol.signing.Claim;
import kestrel.protocol.signing.ClaimSecret;
import org.jspecify.annotations.Nullable;

/** All that takes one key's claim secret (S13). A signer answers later, so ask it again (G13). */
public interface ClaimSource {
  List<Claim> countedBy(Header header);

  @Nullable Claim claim(long base, long run);

  @Nullable Challenge withdrawalOf(Claim claim);

  /** The claim of which this value is the withdrawal, if this process is to log that. */
  @Nullable Claim withdrawnBy(Challenge value);

  /** For a node that holds the key itself. */
  record Own(ClaimSecret secret, ChainParams params) implements ClaimSource {
    @Override
    public List<Claim> countedBy(Header header) {
      return secret.countedBy(header, params);
    }

    @Override
    public Claim claim(long base, long run) {
      return secret.claim(base, run);
    }

    @Override
    public Challenge withdrawalOf(Claim claim) {
      return secret.withdrawalOf(claim);
    }

    @Override
    public @Nullable Claim withdrawnBy(Challenge value) {
      return secret.withdrawnBy(value);
    }
  }
}
