package kestrel.engine.peers;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.stream.Stream;

/**
 * The few peers that a node wants something from (N13): those that have lately been first with it,
 * and some that are drawn at random, so that peers who are only quick cannot take every place.
 */
public final class Favourites {
  private final PeerContext context;
  private final int earnedPlaces;
  private final int drawnPlaces;
  private final Map<Peer, Long> merit = new LinkedHashMap<>();
  private final SequencedSet<Peer> drawn = new LinkedHashSet<>();
  private List<Peer> earned = List.of();

  public Favourites(PeerContext context, int earnedPlaces, int drawnPlaces) {
    this.context = context;
    this.earnedPlaces = earnedPlaces;
    this.drawnPlaces = drawnPlaces;
  }

  public void wasFirst(Peer peer) {
    merit.merge(peer, 256L, Long::sum);
  }

  public boolean includes(Peer peer) {
    return earned.contains(peer) || drawn.contains(peer);
  }

  /** Once a slot: old merit fades, and the longest held of the drawn places is given up. */
  public void rotate() {
    merit.replaceAll((_, points) -> points * 3 / 4);
    merit
        .entrySet()
        .removeIf(each -> each.getValue() == 0 || !context.peers().contains(each.getKey()));
    earned =
        merit.keySet().stream()
            .sorted(Comparator.<Peer, Long>comparing(merit::get).reversed())
            .limit(earnedPlaces)
            .toList();
    drawn.removeAll(earned);
    while (!drawn.isEmpty() && earned.size() + drawn.size() >= earnedPlaces + drawnPlaces) {
      drawn.removeFirst();
    }
  }

  /** Draws peers for the places that are empty, or whose holders have gone. */
  public void fill() {
    List<Peer> others = new ArrayList<>(context.peers());
    others.removeIf(peer -> peer.isQuiet() || !peer.relays());
    earned = earned.stream().filter(others::contains).toList();
    drawn.retainAll(others);
    others.removeIf(this::includes);
    while (!others.isEmpty() && earned.size() + drawn.size() < earnedPlaces + drawnPlaces) {
      List<Peer> vetted =
          isShortOfVetted() ? others.stream().filter(Peer::isVetted).toList() : List.of();
      Peer peer = context.pick(vetted.isEmpty() ? others : vetted);
      others.remove(peer);
      drawn.add(peer);
    }
  }

  /** N14: strangers must not get every place, however many they are. */
  private boolean isShortOfVetted() {
    long vetted = Stream.concat(earned.stream(), drawn.stream()).filter(Peer::isVetted).count();
    return 2 * vetted < earnedPlaces + drawnPlaces;
  }
}
