package kestrel.node.pool;

import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import kestrel.accepted.SavedTransaction;
import kestrel.crypto.Hash;
import kestrel.crypto.Hex;
import kestrel.crypto.Key;
import kestrel.protocol.OperatorError;
import kestrel.protocol.scale.DecodeException;
import kestrel.protocol.scale.ScaleReader;
import kestrel.protocol.wire.CopyName;

/**
 * The second file of an export, by which peers get their copies back after a move (R5.2).
 *
 * @param keepers the identities whose copies the export holds
 * @param byTransaction the names of the peers for which each is kept
 */
public record ExportedNames(List<Key> keepers, Map<Hash, List<CopyName>> byTransaction) {
  public static final ExportedNames NONE = new ExportedNames(List.of(), Map.of());

  private static final String KEEPER = "keeper";
  private static final String KEPT = "kept";

  public static ExportedNames of(List<Key> keepers, List<SavedTransaction> all) {
    Map<Hash, List<CopyName>> names = new LinkedHashMap<>();
    for (SavedTransaction each : all) {
      names.put(
          each.transaction().hash(),
          each.owners().stream()
              .filter(name -> !name.equals(CopyName.SELF) && !name.equals(CopyName.NOBODY))
              .toList());
    }
    return new ExportedNames(keepers, names);
  }

  public static ExportedNames parse(Stream<String> lines, String source) {
    ExportedNames names = new ExportedNames(new ArrayList<>(), new LinkedHashMap<>());
    try {
      lines.forEach(line -> names.add(List.of(line.strip().split(" ", -1))));
    } catch (DecodeException | IllegalArgumentException e) {
      throw new OperatorError(
          source + " has a line that no export writes, so nothing was taken", e);
    }
    return names;
  }

  public Stream<String> lines() {
    return Stream.concat(
        keepers.stream().map(identity -> KEEPER + " " + identity),
        byTransaction.entrySet().stream()
            .map(each -> KEPT + " " + each.getKey() + fieldsOf(each.getValue())));
  }

  SavedTransaction addTo(SavedTransaction saved) {
    List<CopyName> names = byTransaction.getOrDefault(saved.transaction().hash(), List.of());
    return AcceptedFormat.combine(
        saved, new SavedTransaction(saved.transaction(), null, 0, 0, names));
  }

  private void add(List<String> fields) {
    if (fields.size() == 2 && fields.getFirst().equals(KEEPER)) {
      keepers.add(Key.fromHex(fields.get(1)));
    } else if (fields.size() >= 2 && fields.getFirst().equals(KEPT)) {
      byTransaction.put(
          Hash.fromHex(fields.get(1)),
          fields.stream()
              .skip(2)
              .map(hex -> ScaleReader.decode(Hex.decode(hex), CopyName::read))
              .toList());
    } else {
      throw new IllegalArgumentException("a line is of a keeper, or of what is kept");
    }
  }

  private static String fieldsOf(List<CopyName> names) {
    return names.stream().map(name -> " " + Hex.encode(name.encode())).collect(joining());
  }
}
