package lab.diff;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import kestrel.crypto.Key;
import kestrel.protocol.block.Block;
import kestrel.protocol.block.Header;
import kestrel.protocol.block.ValidatorSet;

/**
 * One way that the chain may go on from where an episode began, and what a wallet knows at its
 * head. A nonce survives reaping, so it is simply how many of the sender's transactions came
 * before.
 */
final class Branch {
  /** False on a doomed branch, once it has enacted other code. */
  boolean runsShippedProgram = true;

  private final Map<Key, Integer> noncesAtStart;
  private final Map<Key, Integer> noncesSince = new HashMap<>();
  private final List<Block> blocks = new ArrayList<>();
  private Header head;
  private ValidatorSet authors;

  Branch(Header head, ValidatorSet authors, Map<Key, Integer> nonces) {
    this.head = head;
    this.authors = authors;
    this.noncesAtStart = nonces;
  }

  Header head() {
    return head;
  }

  /** The set that authors the head's children (B2). */
  ValidatorSet authors() {
    return authors;
  }

  /** The blocks since the episode began. */
  List<Block> blocks() {
    return blocks;
  }

  int nonce(Key sender) {
    Integer nonce = noncesSince.get(sender);
    return nonce == null ? noncesAtStart.getOrDefault(sender, 0) : nonce;
  }

  void countTransactionOf(Key sender) {
    noncesSince.put(sender, nonce(sender) + 1);
  }

  /** How many accounts had sent something when the episode began. */
  int senders() {
    return noncesAtStart.size();
  }

  void append(Block block) {
    blocks.add(block);
    head = block.header();
    ValidatorSet announced = head.announcement();
    if (announced != null) {
      authors = announced;
    }
  }

  Branch fork() {
    Branch fork = new Branch(head, authors, noncesAtStart);
    fork.noncesSince.putAll(noncesSince);
    fork.blocks.addAll(blocks);
    return fork;
  }

  /** Makes this the chain, and returns the next episode's start. Its rivals are then spent. */
  Branch prevail() {
    noncesAtStart.putAll(noncesSince);
    return new Branch(head, authors, noncesAtStart);
  }
}
