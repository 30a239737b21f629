package kestrel.engine.gossip;

/** Counts what the node has had to ask for, which its parents should have brought it (N17.1). */
public final class Supply {
  /** Peers' transactions that entered the pool, and those of them that the mesh had to bring. */
  public record Arrivals(int all, int fetched) {}

  private int askedVotes;
  private int pooled;
  private int fetched;

  void fetchedVote() {
    askedVotes++;
  }

  void pooled(boolean wasFetched) {
    pooled++;
    fetched += wasFetched ? 1 : 0;
  }

  /** Since the last call, and only those that the round was waiting for. */
  public int takeAskedVotes() {
    int taken = askedVotes;
    askedVotes = 0;
    return taken;
  }

  /** Since the last call. */
  public Arrivals takeArrivals() {
    Arrivals taken = new Arrivals(pooled, fetched);
    pooled = 0;
    fetched = 0;
    return taken;
  }
}
