package kestrel.protocol.wire;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import kestrel.crypto.Hash;
import kestrel.protocol.block.Transaction;
import kestrel.protocol.scale.ScaleReader;
import kestrel.protocol.scale.ScaleWriter;
import org.jspecify.annotations.Nullable;

/**
 * Answers {@link GetKept} (N15.3).
 *
 * @param next where the next page begins, or null if this is the last
 */
public record KeptPage(
    CopyName name, Hash from, List<Transaction> transactions, @Nullable Hash next)
    implements CopyMessage {
  public static final int PAGE_BYTES = 256 << 10;

  /** The page that was asked for, of all that is kept under that name. */
  public static KeptPage of(Collection<Transaction> kept, GetKept request) {
    Hash from = request.from();
    List<Transaction> rest =
        kept.stream()
            .filter(each -> each.hash().compareTo(from) >= 0)
            .sorted(Comparator.comparing(Transaction::hash))
            .toList();
    List<Transaction> page = new ArrayList<>();
    long bytes = 0;
    for (Transaction each : rest) {
      if (bytes >= PAGE_BYTES || page.size() == Transactions.MAX_COUNT) {
        return new KeptPage(request.name(), from, page, each.hash());
      }
      page.add(each);
      bytes += each.encodedLength();
    }
    return new KeptPage(request.name(), from, page, null);
  }

  /** An heir's answer to a probe. */
  public static KeptPage ofHeir(GetKept probe) {
    return new KeptPage(probe.name(), probe.from(), List.of(), probe.from());
  }

  public GetKept request() {
    return new GetKept(name, from);
  }

  public boolean isOfHeir() {
    return request().isProbe() && equals(ofHeir(request()));
  }

  static KeptPage read(ScaleReader in) {
    return new KeptPage(
        CopyName.read(in),
        in.hash(),
        in.list(Transactions.MAX_COUNT, Transaction::read),
        in.option(ScaleReader::hash));
  }

  @Override
  public Tag tag() {
    return Tag.KEPT_PAGE;
  }

  @Override
  public void writeFields(ScaleWriter out) {
    out.put(name).hash(from).list(transactions, ScaleWriter::put).option(next, ScaleWriter::hash);
  }
}
