package kestrel.protocol.vote;

import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import kestrel.protocol.block.Header;
import kestrel.protocol.scale.Encodable;
import kestrel.protocol.scale.ScaleReader;
import kestrel.protocol.scale.ScaleWriter;
import org.jspecify.annotations.Nullable;

/**
 * How a node came to F. It may be the only one that saw these quorums, and its keys cannot go back
 * to help make them again (S3.2).
 *
 * @param handover the justification that began the current set. The first set has none
 * @param latest F's, unless F is genesis
 */
public record FinalityProof(@Nullable Justification handover, @Nullable Justification latest)
    implements Encodable {
  public static final FinalityProof GENESIS = new FinalityProof(null, null);

  public static FinalityProof read(ScaleReader in) {
    return new FinalityProof(in.option(Justification::read), in.option(Justification::read));
  }

  @Override
  public void write(ScaleWriter out) {
    out.option(handover, ScaleWriter::put).option(latest, ScaleWriter::put);
  }

  public FinalityProof movedTo(Header block, Justification justification) {
    return new FinalityProof(
        block.announcement() == null ? handover : justification, justification);
  }

  public List<Justification> justifications() {
    return Stream.of(handover, latest).filter(Objects::nonNull).toList();
  }
}
