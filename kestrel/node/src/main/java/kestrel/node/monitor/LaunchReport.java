package kestrel.node.monitor;

import static java.util.stream.Collectors.partitioningBy;
import static java.util.stream.Collectors.toSet;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import kestrel.crypto.Key;
import kestrel.engine.api.PeerSummary;
import kestrel.engine.consensus.ConsensusStatus;
import kestrel.engine.validator.KeyState;
import kestrel.protocol.block.ChainParams;
import kestrel.protocol.block.ValidatorSet;

/**
 * How near a network is to its first final block. Keys sign no heartbeat before slot 0, so a node
 * knows only of its own, and of those that its peers have proved (N3). Neither includes a key whose
 * log is untrusted, which could not vote.
 *
 * @param millisLeft until slot 0, or 0 once that has begun
 */
public record LaunchReport(
    long millisLeft, int threshold, List<String> heard, List<String> unheard) {

  static LaunchReport of(ConsensusStatus status, List<PeerSummary> peers, ChainParams params) {
    Set<Key> known =
        Stream.concat(
                status.keys().stream().filter(KeyState::trusted).map(KeyState::key),
                peers.stream().flatMap(peer -> peer.provedKeys().stream()))
            .collect(toSet());
    ValidatorSet set = status.finalized().set();
    Map<Boolean, List<Key>> members =
        set.members().stream().collect(partitioningBy(known::contains));
    return new LaunchReport(
        Math.max(0, -status.slot()) * params.slotMillis(),
        set.threshold(),
        members.getOrDefault(true, List.of()).stream().map(Key::toString).toList(),
        members.getOrDefault(false, List.of()).stream().map(Key::toString).toList());
  }

  boolean hasQuorum() {
    return heard.size() >= threshold;
  }

  public String inWords() {
    Duration left = Duration.ofSeconds(Math.ceilDiv(millisLeft, 1000));
    String time =
        left.isZero()
            ? "slot 0 has begun, and no block is final yet"
            : "slot 0 is in %d:%02d:%02d"
                .formatted(left.toHours(), left.toMinutesPart(), left.toSecondsPart());
    return "%s. Heard %d of %d validators, and finality needs %d."
        .formatted(time, heard.size(), heard.size() + unheard.size(), threshold);
  }
}
