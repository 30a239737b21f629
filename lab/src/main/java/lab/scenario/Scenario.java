package lab.scenario;

import static java.util.stream.Collectors.toMap;

import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import kestrel.cli.genesis.Preset;
import kestrel.protocol.block.ChainParams;
import kestrel.protocol.scale.DecodeException;
import kestrel.protocol.scale.ScaleReader;
import lab.ledger.Terms;
import lab.network.Build;
import tools.jackson.databind.JsonNode;

/**
 * A scenario file, read. The keys of each step's action are read by that action, after which {@code
 * root} can refuse whatever nobody asked for.
 */
public record Scenario(
    String name,
    Periods periods,
    Chain chain,
    State state,
    Map<String, List<Integer>> regions,
    List<Group> groups,
    List<Link> links,
    List<Traffic> streams,
    List<Reads> reads,
    List<Step> steps,
    Recording recording,
    List<Window> windows,
    Pass pass,
    Section root) {

  /**
   * Times since slot 0. On one machine, load goes on past {@code duration} until {@code settle}
   * after the last step, but not past {@code limit}.
   *
   * @param resumes how often a host can lose power and still have unused senders
   */
  public record Periods(
      long warmup, long duration, long settle, long limit, long drain, int resumes) {
    static Periods read(Section in) {
      in.flag("slots_as_units", false); // It has had its effect on the times below.
      long duration = in.millis("duration", "60 U");
      return new Periods(
          in.millis("warmup", "5 U"),
          duration,
          in.millis("settle", "10 U"),
          in.millis("limit", 3 * duration + " ms"),
          in.millis("drain", "20 U + 20 s"),
          in.count("resumes", 0));
    }
  }

  /**
   * @param build that makes the genesis, and whose program is in it
   */
  public record Chain(
      ChainParams params, Terms terms, int spareSeats, int noticeBlocks, Build build) {
    static Chain read(Section in) {
      Preset kind = preset(in);
      ChainParams preset = kind.params(0, (long) in.count("slot_millis", kind.slotMillis));
      int ranks = in.count("ranks", preset.ranks());
      if (preset.slotMillis() < 60 || ranks < 1 || ranks > ChainParams.MAX_RANKS) {
        throw in.wrong("slot_millis", "must be at least 60, and ranks from 1 to 6");
      }
      ChainParams params =
          new ChainParams(
              0,
              preset.slotMillis(),
              ranks,
              in.count("max_transactions", preset.maxTransactions()),
              in.count("max_body_bytes", preset.maxBodyBytes()),
              preset.beginFuel(),
              preset.admitFuel(),
              (long) in.number("end_fuel", (double) preset.endFuel()),
              (long) in.number("block_fuel", (double) preset.blockFuel()),
              preset.timings());
      params = withStatedTimings(params, in);
      int epoch = in.count("epoch_blocks", 0);
      Terms terms = new Terms(epoch, in.count("lock_slots", Terms.fullLockSlots(params)));
      return new Chain(
          params,
          terms,
          in.count("spare_seats", 0),
          in.count("notice_blocks", 0),
          Scenario.build(in));
    }

    /** An earlier commit may not know of timings. */
    private static Preset preset(Section in) {
      Preset implied =
          Scenario.build(in).equals(Build.CURRENT)
              ? Preset.suiting(in.count("slot_millis", Preset.FULL.slotMillis))
              : Preset.FULL;
      String name = in.text("preset", implied.toString());
      return Stream.of(Preset.values())
          .filter(each -> each.toString().equals(name))
          .findAny()
          .orElseThrow(() -> in.wrong("preset", "must be \"full\" or \"fast\""));
    }

    private static ChainParams withStatedTimings(ChainParams params, Section in) {
      if (Stream.of("gossip_millis", "width_millis", "heard_millis").noneMatch(in::has)) {
        return params;
      }
      ChainParams stated =
          params.with(
              new ChainParams.Timings(
                  in.count("gossip_millis", (int) params.gossipMillis()),
                  in.count("width_millis", (int) params.widthMillis()),
                  in.count("heard_millis", (int) (params.heardSlots() * params.slotMillis()))));
      try {
        return ScaleReader.decode(stated.encode(), ChainParams::read);
      } catch (DecodeException outOfRange) {
        throw in.wrong("timings", "are refused: " + outOfRange.getMessage());
      }
    }

    ChainParams startingAt(long genesisMillis) {
      return new ChainParams(
          genesisMillis,
          params.slotMillis(),
          params.ranks(),
          params.maxTransactions(),
          params.maxBodyBytes(),
          params.beginFuel(),
          params.admitFuel(),
          params.endFuel(),
          params.blockFuel(),
          params.timings());
    }
  }

  public record State(int users, int fillers, int owners, int items, int itemBytes) {
    static State read(Section in) {
      return new State(
          in.count("users", 2_000),
          in.count("fillers", 0),
          in.count("owners", 0),
          in.count("items", 4),
          in.count("item_bytes", 128));
    }

    public long accounts() {
      return (long) users + fillers;
    }
  }

  /** A delay between the nodes of one target and those of another. */
  public record Link(Target one, Target other, long roundTripMillis, long jitterMillis) {
    static Link read(String name, Section in) {
      List<Target> ends = in.sections("between").stream().map(Target::read).toList();
      if (ends.size() != 2) {
        throw in.wrong("between", "must list the two targets that " + name + " links");
      }
      return new Link(
          ends.getFirst(),
          ends.getLast(),
          in.millis("round_trip", "0 s"),
          in.millis("jitter", "0 s"));
    }
  }

  /**
   * Which hosts record the bulky things; none named means the plan's default.
   *
   * @param shards the nth host of {@code bodies} keeps blocks whose number is n modulo this
   * @param voteShards the nth host of {@code votes} hears members whose index is n modulo this
   * @param peers how many nodes each listening peer connects to
   * @param lostHosts how many hosts may fail to record to the end, and leave the run valid
   */
  public record Recording(
      List<Integer> bodies,
      int shards,
      List<Integer> votes,
      int voteShards,
      int peers,
      int lostHosts) {
    static Recording read(Section in) {
      return new Recording(
          in.hosts("bodies"),
          Math.max(1, in.count("shards", 1)),
          in.hosts("votes"),
          Math.max(1, in.count("vote_shards", 1)),
          in.count("peers", 24),
          in.count("lost_hosts", 0));
    }
  }

  /** A part of the run that is measured apart. */
  public record Window(String name, long fromMillis, long untilMillis) {
    static Window read(String name, Section in) {
      return new Window(name, in.millis("from", "0 s"), in.millis("until", FOREVER));
    }
  }

  static final String FOREVER = "10000000 min";

  public static Scenario of(JsonNode tree) {
    // These say how long the units are in which all else is given.
    Section untimed = new Section("", tree, 0, 0);
    ChainParams params = Chain.read(untimed.section("chain")).params();
    boolean stretches = untimed.section("run").flag("slots_as_units", false);
    long slotMillis = stretches ? params.unitMillis() : params.slotMillis();
    Section in = new Section("", tree, slotMillis, params.unitMillis());
    Section regions = in.section("regions");
    return new Scenario(
        in.text("name", "scenario"),
        Periods.read(in.section("run")),
        Chain.read(in.section("chain")),
        State.read(in.section("state")),
        regions.names().stream().collect(toMap(name -> name, regions::hosts)),
        in.each("groups", Group::read),
        in.each("links", Link::read),
        in.each("streams", (name, stream) -> Traffic.read(name, stream, in.has("steps"))),
        in.each("reads", Reads::read),
        in.each("steps", Step::read),
        Recording.read(in.section("record")),
        in.each("windows", Window::read),
        Pass.read(in),
        in);
  }

  /** Reads a table's {@code commit}. */
  public static Build build(Section in) {
    String commit = in.text("commit", "");
    if (!commit.matches("([0-9a-f]{7,40})?")) {
      throw in.wrong("commit", "must be a commit's hash, or empty for this checkout");
    }
    return new Build(commit);
  }

  public long slotMillis() {
    return chain.params().slotMillis();
  }

  /** The spec's U (B1.0), in which the lab too counts its waits. */
  public long unitMillis() {
    return chain.params().unitMillis();
  }

  public Stream<Step> steps(String action) {
    return steps.stream().filter(step -> step.action().equals(action));
  }
}
