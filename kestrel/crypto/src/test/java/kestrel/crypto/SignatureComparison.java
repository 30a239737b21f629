package kestrel.crypto;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.List;

/** Compares the lanes' verdicts with the libraries'. See {@code bin/compare-signatures}. */
final class SignatureComparison {
  private final LaneVerifier lanes = new LaneVerifier();

  long cases;
  long sr25519;
  long invalid;

  public static void main(String[] arguments) throws IOException {
    SignatureComparison comparison = new SignatureComparison();
    if (arguments.length == 1) {
      comparison.compareFile(Path.of(arguments[0]));
    } else {
      comparison.compareGenerated(Long.parseLong(arguments[0]), Long.parseLong(arguments[1]));
    }
    System.out.printf(
        "%s: %d cases agree in %d lanes, %d of them sr25519, and %d invalid%n",
        arguments[0], comparison.cases, Field.LANES, comparison.sr25519, comparison.invalid);
  }

  void compareGenerated(long seed, long count) {
    SignatureCases generator = new SignatureCases(seed);
    while (cases < count) {
      compare(generator.batch());
    }
  }

  private void compareFile(Path file) throws IOException {
    List<SignedMessage> all =
        Files.readAllLines(file).stream().map(SignatureComparison::parse).toList();
    compare(all);
    all.forEach(each -> compare(List.of(each)));
  }

  private void compare(List<SignedMessage> batch) {
    BitSet refused = lanes.invalidAmong(batch);
    for (int i = 0; i < batch.size(); i++) {
      SignedMessage each = batch.get(i);
      if (each.isValid() == refused.get(i)) {
        throw new AssertionError("the verdicts differ on " + lineOf(each));
      }
      sr25519 += each.scheme() == SignatureScheme.SR25519 ? 1 : 0;
    }
    cases += batch.size();
    invalid += refused.cardinality();
  }

  private static SignedMessage parse(String line) {
    String[] words = line.split(" ");
    return new SignedMessage(
        SignatureScheme.valueOf(words[0]),
        Hex.decode(words[1]),
        Hex.decode(words[2]),
        Hex.decode(words[3]));
  }

  private static String lineOf(SignedMessage signed) {
    return String.join(
        " ",
        signed.scheme().name(),
        Hex.encode(signed.key()),
        Hex.encode(signed.message()),
        Hex.encode(signed.signature()));
  }
}
