package kestrel.node.divergence;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.function.Function;
import kestrel.crypto.Hash;
import kestrel.crypto.Key;
import kestrel.engine.api.Event;
import kestrel.engine.api.ShadowVote;
import kestrel.engine.consensus.Consensus;
import kestrel.files.Existence;
import kestrel.files.LosableFiles;
import kestrel.protocol.block.BlockId;
import kestrel.protocol.block.Header;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/**
 * Shadow mode's running record of how far this node agrees with the network and with the validators
 * that it shadows: a line for each vote and each finalizing, and totals that outlast a restart. It
 * is only a report, so it is never synced, and failing to write it stops nothing.
 */
public final class ShadowRecord {
  private static final Logger log = LoggerFactory.getLogger(ShadowRecord.class);
  private static final JsonMapper JSON = JsonMapper.shared();
  private static final long MAX_FILE_BYTES = 64 << 20;

  private final List<Key> keys;
  private final Function<Hash, @Nullable Header> headers;
  private final Executor writer;
  private final Path lines;
  private final Path totalsFile;
  private final Map<String, Long> totals = new TreeMap<>();

  public ShadowRecord(
      List<Key> keys, Path data, Function<Hash, @Nullable Header> headers, Executor writer)
      throws IOException {
    this.keys = keys;
    this.headers = headers;
    this.writer = writer;
    this.lines = data.resolve("shadow.jsonl");
    this.totalsFile = data.resolve("shadow-totals.json");
    if (!keys.isEmpty() && Existence.isThere(totalsFile)) {
      try {
        JSON.readTree(Files.readAllBytes(totalsFile))
            .forEachEntry((name, count) -> totals.put(name, count.asLong()));
      } catch (JacksonException e) {
        log.warn("{} is unreadable, so the shadow's totals start again", totalsFile);
      }
    }
  }

  record Summary(List<String> keys, Map<String, Long> totals) {}

  /** Null unless the node shadows a key. */
  public synchronized @Nullable Summary summary() {
    return keys.isEmpty()
        ? null
        : new Summary(keys.stream().map(Key::toString).toList(), new TreeMap<>(totals));
  }

  /** Call on the consensus thread. A node that is catching up would not have voted. */
  public void follow(Event event, Consensus consensus) {
    if (keys.isEmpty()) {
      return;
    }
    for (ShadowVote vote : consensus.takeShadowVotes()) {
      if (consensus.isCaughtUp()) {
        writer.execute(() -> compare(vote));
      }
    }
    if (event instanceof Event.Executed(Hash block, boolean valid, _) && !valid) {
      writer.execute(
          () -> write("blocks_rejected", 1, JSON.createObjectNode().put("hash", block.toString())));
    }
  }

  /** This node has executed each of these blocks, and got the root that a quorum signed. */
  public void finalizing(List<Header> chain) {
    if (!keys.isEmpty()) {
      ObjectNode line =
          block(chain.getLast().id()).put("root", chain.getLast().stateRoot().toString());
      writer.execute(() -> write("roots_matched", chain.size(), line.put("blocks", chain.size())));
    }
  }

  private void compare(ShadowVote vote) {
    ObjectNode line = JSON.createObjectNode().put("key", vote.key().toString());
    line.put("set", vote.position().setId()).put("round", vote.position().round());
    line.put("kind", vote.kind().name().toLowerCase(Locale.ROOT));
    line.set("would", vote.would() == null ? null : block(vote.would()));
    line.set("did", vote.did() == null ? null : block(vote.did()));
    write(outcome(vote.would(), vote.did()), 1, line);
  }

  /** Two honest nodes often vote a block apart, as one imports it sooner. */
  private String outcome(@Nullable BlockId would, @Nullable BlockId did) {
    if (would == null || did == null) {
      return would == null ? "votes_not_cast" : "votes_not_seen";
    }
    if (would.equals(did)) {
      return "votes_same";
    }
    return descends(would, did) || descends(did, would) ? "votes_same_chain" : "votes_other_fork";
  }

  private boolean descends(BlockId block, BlockId ancestor) {
    Header header = headers.apply(block.hash());
    while (header != null && header.number() > ancestor.number() + 1) {
      header = headers.apply(header.parentHash());
    }
    return header != null && header.parentHash().equals(ancestor.hash());
  }

  private static ObjectNode block(BlockId id) {
    return JSON.createObjectNode().put("number", id.number()).put("hash", id.hash().toString());
  }

  private synchronized void write(String outcome, long count, ObjectNode details) {
    totals.merge(outcome, count, Long::sum);
    String line = JSON.createObjectNode().put("outcome", outcome).setAll(details) + "\n";
    try {
      LosableFiles.append(lines, line);
      Path next = Path.of(totalsFile + ".new");
      LosableFiles.write(next, JSON.writeValueAsBytes(totals));
      LosableFiles.rename(next, totalsFile);
      if (Files.size(lines) > MAX_FILE_BYTES) {
        LosableFiles.rename(lines, Path.of(lines + ".old"));
      }
    } catch (IOException e) {
      log.warn("Could not write the shadow's record: {}", e.toString());
    }
  }
}
