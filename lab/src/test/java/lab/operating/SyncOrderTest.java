package lab.operating;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import kestrel.crypto.Hash;
import kestrel.engine.api.Event;
import kestrel.protocol.block.BlockId;
import kestrel.protocol.block.ChainParams;
import kestrel.protocol.block.Header;
import kestrel.protocol.scale.Encodable;
import kestrel.protocol.scale.ScaleWriter;
import kestrel.protocol.vote.Ballot;
import kestrel.protocol.vote.VoteKind;
import kestrel.protocol.wire.Address;
import kestrel.protocol.wire.Announce;
import kestrel.protocol.wire.Hello;
import kestrel.protocol.wire.Status;
import kestrel.protocol.wire.Votes;
import kestrel.protocol.wire.Wants;
import kestrel.store.GenesisFile;
import kestrel.transport.Identity;
import kestrel.transport.Transport;
import lab.ledger.Accounts;
import lab.ledger.Genesis;
import lab.network.Client;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/**
 * A real validator runs under strace, and a peer notes when it hears each thing. Whatever the peer
 * has heard, a power cut at that moment must not have been able to take back.
 */
@EnabledOnOs(OS.LINUX)
class SyncOrderTest {
  private static final long SLOT_MILLIS = 600;

  /** So that a slot's number is not found in a file by chance. */
  private static final long SLOTS_SINCE_GENESIS = 1_000_000;

  private static final int ENOUGH_OF_EACH = 4;
  private static final byte[] SEED = Accounts.validators(1, 1).secret(0);

  private final Map<Ballot, Instant> votes = new ConcurrentHashMap<>();
  private final Map<Header, Instant> blocks = new ConcurrentHashMap<>();
  private final Map<BlockId, Instant> finality = new ConcurrentHashMap<>();
  private final CompletableFuture<Transport> peer = new CompletableFuture<>();

  @TempDir Path root;

  @Test
  void nothingIsSentBeforeWhatItPromisesIsDurable() throws Exception {
    Path traces = Files.createDirectory(root.resolve("traces"));
    Path home = listenToAValidator(traces).toRealPath();
    DiskTrace disk = new DiskTrace(traces);
    Path log = home.resolve("data/signing/signing.log");
    Path rounds = home.resolve("data/signing/rounds-");
    Path mirror = home.resolve("mirror");
    Path chain = home.resolve("data/chain/chain");
    Path state = home.resolve("data/chain/state");

    votes.forEach((vote, heard) -> {
      assertThat(disk.isDurable(log, vote.encode(), heard))
          .as("S3: %s is logged before it is sent", vote)
          .isTrue();
      assertThat(disk.isDurable(mirror, vote.encode(), heard))
          .as("S10: %s is mirrored before it is sent", vote)
          .isTrue();
      // A precommit rests on the prevote of its round, and that on the round itself.
      Ballot prevote = new Ballot(vote.position(), VoteKind.PREVOTE, vote.target());
      Encodable basis = vote.kind() == VoteKind.PRECOMMIT ? prevote : vote.position();
      Instant logged = disk.firstWritten(log, vote.encode());
      assertThat(disk.isDurable(rounds, basis.encode(), logged))
          .as("S3: what %s rests on is saved before it is logged", vote)
          .isTrue();
      blocks.keySet().stream()
          .filter(block -> block.id().equals(vote.target()))
          .forEach(block ->
              assertThat(disk.isDurable(rounds, block.encode(), logged))
                  .as("S3: the block that %s names is saved before it is logged", vote)
                  .isTrue());
    });
    blocks.forEach((block, heard) -> {
      byte[] slot = new ScaleWriter().u64(block.slot()).toBytes();
      assertThat(disk.isDurable(log, slot, heard) && disk.isDurable(mirror, slot, heard))
          .as("S4: the slot of %s is logged and mirrored before it is sent", block)
          .isTrue();
      Instant told = finality.get(block.id());
      if (told != null) {
        assertThat(disk.isDurable(chain, finalizedAtItsNumber(block), told))
            .as("F11: %s is durably final before that is told", block)
            .isTrue();
        assertThat(
                disk.isDurable(
                    state,
                    block.hash().toBytes(),
                    disk.firstWritten(chain, finalizedAtItsNumber(block))))
            .as("F11: the state of %s is durable before it is final", block)
            .isTrue();
      }
    });
  }

  /** The store's record of a finalized block: a big-endian number, and a hash with its length. */
  private static byte[] finalizedAtItsNumber(Header block) {
    byte[] number = ByteBuffer.allocate(Long.BYTES).putLong(block.number()).array();
    return new ScaleWriter().raw(number).u8(Hash.BYTES).hash(block.hash()).toBytes();
  }

  private Path listenToAValidator(Path traces) throws Exception {
    long genesisMillis = System.currentTimeMillis() - SLOTS_SINCE_GENESIS * SLOT_MILLIS;
    new Genesis(1, ChainParams.preset(genesisMillis, SLOT_MILLIS), 1, 10)
        .write(root.resolve("genesis.bin"));
    Hash genesis = GenesisFile.header(root.resolve("genesis.bin")).hash();
    try (Transport transport =
            new Transport(
                Identity.random(), new Address("127.0.0.1", 0), event -> hear(event, genesis));
        Site site =
            new Site(
                root,
                "validator",
                Client.KESTREL,
                List.of(SEED),
                List.of(),
                Map.of("network.boot_nodes", List.of("127.0.0.1:" + transport.port())))) {
      peer.complete(transport);
      site.run("history", "trust");
      site.startUnder(DiskTrace.launcher(traces));
      site.await("tessera_status", _ -> hasHeardEnough());
      // The trace ends with the process, and so covers all that the peer has heard.
      return site.folder;
    }
  }

  private boolean hasHeardEnough() {
    return blocks.keySet().stream().filter(block -> finality.containsKey(block.id())).count()
            >= ENOUGH_OF_EACH
        && Stream.of(VoteKind.PREVOTE, VoteKind.PRECOMMIT)
            .allMatch(kind ->
                votes.keySet().stream().filter(vote -> vote.kind() == kind).count()
                    >= ENOUGH_OF_EACH);
  }

  private void hear(Event event, Hash genesis) {
    Instant now = Instant.now();
    if (event instanceof Event.Connected connected) {
      peer.join().send(connected.peer(), new Hello(Hello.VERSION, genesis, "test", "", List.of()));
    } else if (event instanceof Event.Received received) {
      switch (received.message()) {
        case Votes batch -> votes.putIfAbsent(batch.ballot(), now);
        case Announce announce -> blocks.putIfAbsent(announce.header(), now);
        case Status status -> {
          finality.putIfAbsent(status.finalized(), now);
          // A peer that is in the same round, and has no block of its own, is sent everything.
          peer.join()
              .send(
                  received.peer(),
                  new Status(status.finalized(), status.finalized(), status.position()));
          peer.join().send(received.peer(), Wants.EVERYTHING);
        }
        default -> {}
      }
      peer.join().handled(received);
    }
  }
}
