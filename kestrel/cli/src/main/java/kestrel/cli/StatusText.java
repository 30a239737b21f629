package kestrel.cli;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import kestrel.node.monitor.Condition;
import kestrel.node.monitor.FinalityReport;
import kestrel.node.monitor.LaunchReport;
import kestrel.store.api.Unexecuted;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** A node's answers, as the few lines that an operator needs. */
record StatusText(
    JsonNode status,
    FinalityReport finality,
    JsonNode shadow,
    Map<String, String> names,
    boolean all) {
  private static final int KEYS_SHOWN = 8;

  List<String> lines() {
    List<String> lines = new ArrayList<>(List.of(verdict(), ""));
    lines.add("Head       " + name(finality.head()));
    lines.add("Finalized  " + name(finality.finalized()));
    JsonNode unexecuted = status.path("unexecuted");
    if (unexecuted.isObject()) {
      lines.add("Unexecuted " + JsonMapper.shared().treeToValue(unexecuted, Unexecuted.class));
    }
    lines.add(
        "Condition  %s: %s"
            .formatted(status.path("condition").asString(), status.path("advice").asString()));
    JsonNode votes = status.path("participation");
    if (votes.path("voted").asInt() > 0) {
      lines.add(
          "Voters     %d in the last round, %d of them here. A quorum can spare %d. Votes missed here: %d"
              .formatted(
                  votes.path("voted").asInt(),
                  votes.path("own").asInt(0),
                  votes.path("spare").asInt(),
                  votes.path("missedVotes").asLong()));
    }
    if (launch() instanceof LaunchReport launch) {
      lines.add("Genesis    " + status.path("genesis").asString());
      lines.add("Heard      " + keys(launch.heard()));
      lines.add("Not heard  " + keys(launch.unheard()));
    } else if (status.has("safeToStop")) {
      lines.add("Stopping   " + stopping());
    }
    if (status.at("/chain/scheduledProgram").isString()) {
      lines.add(
          "Upgrade    the program %s is scheduled: run kestrel rehearse"
              .formatted(brief(status.at("/chain/scheduledProgram").asString())));
    }
    lines.add("Peers      " + status.path("peers").asLong());
    lines.add("Clock      " + describeClock(status.path("clock")));
    if (status.path("pair").isObject()) {
      lines.add("Signer     " + describePair(status.get("pair")));
    }
    status.path("keys").forEach(key -> lines.add("Own key    " + describeKey(key)));
    lines.add("");
    lines.add(
        "Round %d of set %d needs %d of %d"
            .formatted(finality.round(), finality.set(), finality.threshold(), finality.members()));
    if (isRoundAsleep()) {
      lines.add("  no votes yet: there is no block to finalize");
    } else if (finality.followsVotes()) {
      finality.tallies().forEach(tally -> describe(tally, lines));
    }
    if (finality.forks().size() > 1) {
      lines.add("");
      for (FinalityReport.Fork fork : finality.forks()) {
        lines.add(
            "Fork from #%d to %s, %s".formatted(fork.from(), name(fork.tip()), fork.status()));
      }
    }
    if (shadow.isObject()) {
      lines.add("");
      lines.add(
          "Shadowing " + keys(shadow.get("keys").valueStream().map(JsonNode::asString).toList()));
      shadow
          .get("totals")
          .forEachEntry((what, count) ->
              lines.add("  %,9d %s".formatted(count.asLong(), what.replace('_', ' '))));
    }
    return lines;
  }

  boolean isSafeToStop() {
    return status.path("safeToStop").asBoolean(false);
  }

  String stopping() {
    return isSafeToStop()
        ? "is safe: finality does not depend on this node's keys"
        : "is NOT SAFE: finality needs this node's keys";
  }

  private @Nullable LaunchReport launch() {
    JsonNode launch = status.path("launch");
    return launch.isObject() ? JsonMapper.shared().treeToValue(launch, LaunchReport.class) : null;
  }

  /** Between blocks nobody is missing, since nobody has anything to vote for (F9, Wake). */
  private boolean isRoundAsleep() {
    return finality.head().equals(finality.finalized())
        && finality.tallies().stream().allMatch(tally -> tally.targets().isEmpty());
  }

  private String verdict() {
    JsonNode divergence = status.path("divergence");
    if (divergence.isObject()) {
      return "DIVERGED: a quorum finalized block #%d, which this node rejects by rule %s."
          .formatted(divergence.path("number").asLong(), divergence.path("rule").asString());
    }
    if (status.path("conflict").isString()) {
      return "ALARM: a quorum finalized a block that is not on this node's chain. The proof is in "
          + status.get("conflict").asString();
    }
    if (launch() instanceof LaunchReport launch) {
      return "WAITING FOR THE LAUNCH: " + launch.inWords();
    }
    long slots = finality.slot() - finality.finalized().slot();
    String alarm = alarm();
    if (status.path("condition").asString().equals(Condition.WRONG_CLOCK.toString())) {
      return "%sWRONG CLOCK: by this node's clock, the last final block is %d slots old."
          .formatted(alarm, slots);
    }
    if (slots >= status.path("stallSlots").asLong(Condition.STALL_UNITS)) {
      String state = status.path("caughtUp").asBoolean() ? "STALLED" : "CATCHING UP, or stalled";
      return "%s%s: the last final block is %d slots old. %s"
          .formatted(alarm, state, slots, cause());
    }
    return alarm
        + (status.path("caughtUp").asBoolean() ? "Finality is advancing." : "Catching up.");
  }

  private String alarm() {
    if (status.path("pair").path("dispute").isString()) {
      return "ALARM: " + status.get("pair").get("dispute").asString() + ". ";
    }
    return status.path("alarm").asBoolean()
        ? "ALARM: over a third vote for a block that this node rejects. "
        : "";
  }

  private static String describePair(JsonNode pair) {
    if (pair.path("trouble").isString()) {
      return "UNREACHABLE, so nothing is signed: " + pair.get("trouble").asString();
    }
    boolean hasPartner = pair.path("partnerPresent").asBoolean();
    if (pair.path("sameClient").asBoolean()) {
      return "ONE CLIENT: both nodes run Kestrel";
    }
    if (pair.path("oneClient").asBoolean()) {
      return "ONE CLIENT: " + (hasPartner ? "this node" : "the partner") + " is absent";
    }
    return hasPartner ? "connected, and both nodes are present" : "connected";
  }

  private String cause() {
    if (status.path("peers").asLong() == 0) {
      return "This node has no peers.";
    }
    if (isRoundAsleep()) {
      return "No valid block has come since.";
    }
    if (!finality.followsVotes()) {
      return "This node does not follow votes: set network.follow_votes to see why.";
    }
    if (finality.restsOnRejected()) {
      return "A quorum has prevoted a block that this node rejects. If it is invalid, patching will"
          + " not end this round: skip it, as docs/recovery.md says under kestrel history skip.";
    }
    for (FinalityReport.Tally tally : finality.tallies()) {
      int lacking = lacking(tally);
      if (lacking > 0) {
        long beating = tally.missing().stream().filter(finality.beating()::contains).count();
        return "The round lacks %d more %s%s; %d of the %d missing validators send heartbeats."
            .formatted(
                lacking, tally.kind(), lacking == 1 ? "" : "s", beating, tally.missing().size());
      }
      if (tally.targets().size() > 1 && finality.forks().size() > 1) {
        return "Enough validators vote, but for different forks.";
      }
    }
    return "Enough validators vote, for blocks that this node lacks or has not executed.";
  }

  private int lacking(FinalityReport.Tally tally) {
    return finality.threshold() - (finality.members() - tally.missing().size());
  }

  private void describe(FinalityReport.Tally tally, List<String> lines) {
    int lacking = lacking(tally);
    lines.add(
        "  %ss: %d%s"
            .formatted(
                tally.kind(),
                finality.threshold() - lacking,
                lacking > 0 ? ", " + lacking + " short" : ""));
    for (FinalityReport.Backing backing : tally.targets()) {
      lines.add(
          "    %d for #%d %s: %s"
              .formatted(
                  backing.members(),
                  backing.number(),
                  brief(backing.hash()),
                  keys(backing.voters())));
    }
    if (!tally.missing().isEmpty()) {
      lines.add("    %d missing: %s".formatted(tally.missing().size(), keys(tally.missing())));
    }
  }

  private static String describeClock(JsonNode clock) {
    return "%+d ms from most peers', %d ms behind the chain, %d jumps"
        .formatted(
            clock.path("offsetMillis").asLong(0),
            clock.path("ledMillis").asLong(0),
            clock.path("jumps").asLong(0));
  }

  private String describeKey(JsonNode key) {
    String hex = key.path("key").asString();
    String name = hex + nameAfter(hex);
    if (key.path("contested").asBoolean(false)) {
      return name + " IN USE ELSEWHERE: stop one of the two processes";
    }
    if (key.path("lostSeat").asBoolean(false)) {
      return name + " LOST ITS SEAT";
    }
    String state = key.path("voting").asBoolean() ? " voting" : " SILENT";
    return name
        + (finality.hasMember(hex) ? state : " not elected")
        + (key.path("trusted").asBoolean() ? "" : ", log untrusted");
  }

  private String keys(List<String> keys) {
    if (keys.isEmpty()) {
      return "none";
    }
    String shown =
        keys.stream()
            .limit(all ? keys.size() : KEYS_SHOWN)
            .map(key -> brief(key) + nameAfter(key))
            .collect(Collectors.joining(" "));
    return all || keys.size() <= KEYS_SHOWN
        ? shown
        : shown + " and " + (keys.size() - KEYS_SHOWN) + " more";
  }

  private String name(FinalityReport.Block block) {
    return "#" + block.number() + " " + brief(block.hash());
  }

  private String nameAfter(String key) {
    return names.get(key) instanceof String name ? " (" + name + ")" : "";
  }

  private String brief(String hex) {
    return all ? hex : hex.substring(0, 10);
  }
}
