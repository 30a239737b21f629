package lab.run;

import static java.util.stream.Collectors.groupingBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import kestrel.protocol.block.Header;
import kestrel.store.GenesisFile;
import lab.Folders;
import lab.ledger.Genesis;
import lab.scenario.Member;
import lab.scenario.Plan;

/** Makes the genesis and the nodes' folders. */
final class Preparation {
  /** Below this, each node loads the genesis faster than one could for all. */
  private static final int MANY_ACCOUNTS = 50_000;

  private Preparation() {}

  /** The header is written last, so it is there only if all the rest is, even after a power cut. */
  static Header prepare(Site site) throws IOException, InterruptedException {
    Path done = doneFile(site);
    if (Files.exists(done) && Files.size(done) > 0) {
      return Header.decode(Files.readAllBytes(done));
    }
    Folders.delete(site.folder().resolve("nodes"));
    Header genesis = site.plan().writeGenesis(site.genesisFile(), site.genesisMillis());
    Genesis.declareLaunch(site.genesisFile());
    if (site.scenario().state().accounts() >= MANY_ACCOUNTS) {
      Activities.onAll(
          site.members().stream().collect(groupingBy(Member::client)).values(),
          like -> loadOnce(site, like));
    }
    if (site.isTimed()) {
      sync();
      markDone(site);
      sync();
    }
    return genesis;
  }

  static void markDone(Site site) throws IOException {
    Files.write(doneFile(site), GenesisFile.header(site.genesisFile()).encode());
  }

  /** A guess at how long it takes until every node answers. */
  static long leadMillis(Plan plan) {
    int cores = Runtime.getRuntime().availableProcessors();
    boolean hasPairs = plan.members().stream().anyMatch(Member::isPaired);
    // Nothing waits for a mutant, which has no start-up cache either.
    boolean hasMutants = plan.members().stream().anyMatch(Home::startsAsMutant);
    return (hasPairs ? 12_000 : 6_000)
        + (hasMutants ? 10_000 : 0)
        + 3_000L * plan.members().size() / cores
        + plan.scenario().state().accounts() / 20;
  }

  private static Path doneFile(Site site) {
    return site.folder().resolve("prepared-for-" + site.genesisMillis());
  }

  private static void loadOnce(Site site, List<Member> sameClient) throws IOException {
    Home first = new Home(site, sameClient.getFirst());
    first.run("init");
    for (Member node : sameClient.subList(1, sameClient.size())) {
      Folders.copy(first.part("chain"), new Home(site, node).part("chain"));
    }
  }

  private static void sync() throws IOException, InterruptedException {
    new ProcessBuilder("sync").start().waitFor();
  }
}
