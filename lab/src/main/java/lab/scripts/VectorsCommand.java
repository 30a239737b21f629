package lab.scripts;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import kestrel.conformance.compare.SpecVector;
import kestrel.conformance.compare.TargetProcess;
import lab.network.Client;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code bin/lab vectors}. */
@Command(
    name = "vectors",
    description = "Runs files of vectors on a conformance target, and lists those that fail.",
    showDefaultValues = true)
public final class VectorsCommand implements Callable<Integer> {
  @Option(names = "--target", paramLabel = "COMMAND", description = "Starts the target.")
  private String command = Client.KESTREL.conformCommand();

  @Parameters(arity = "1..*", paramLabel = "FILE", description = "Such as those in spec/vectors.")
  private List<Path> files = List.of();

  @Override
  public Integer call() throws IOException {
    int failed = 0;
    for (Path file : files) {
      List<SpecVector> vectors = Files.readAllLines(file).stream().map(SpecVector::parse).toList();
      List<String> faults = faultsIn(vectors);
      faults.forEach(fault -> System.out.println("  " + fault));
      System.out.printf("%s: %,d vectors, %,d failed%n", file, vectors.size(), faults.size());
      failed += faults.size();
    }
    return failed == 0 ? 0 : 1;
  }

  private List<String> faultsIn(List<SpecVector> vectors) {
    try (TargetProcess target = TargetProcess.start("the target", command)) {
      return vectors.stream()
          .flatMap(vector -> vector.faultIn(target.ask(vector.request())).stream())
          .toList();
    }
  }
}
