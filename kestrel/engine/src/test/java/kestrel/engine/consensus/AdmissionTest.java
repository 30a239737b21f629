package kestrel.engine.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import kestrel.crypto.Hash;
import kestrel.crypto.Key;
import kestrel.crypto.Signature;
import kestrel.engine.api.BlockStatus;
import kestrel.engine.api.Drop;
import kestrel.engine.api.Effect;
import kestrel.engine.api.EngineLimits;
import kestrel.engine.forkchoice.HeaderAdmission;
import kestrel.protocol.block.BlockFault;
import kestrel.protocol.block.BlockId;
import kestrel.protocol.block.Header;
import kestrel.protocol.block.UnsealedHeader;
import kestrel.protocol.block.ValidatorSet;
import kestrel.protocol.vote.Ballot;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** B4 and F10: which headers become live, wait or are dead. An author is allowed one a slot. */
class AdmissionTest {
  private static final Signature BLANK = Signature.fromBytes(new byte[Signature.BYTES]);

  private final Story story = new Story(new EngineLimits(8000, 1, 4), 4);
  private final Header first = story.block(story.genesis, 1);
  private final Header surplus = story.block(story.genesis, 1);

  @BeforeEach
  void fillTheFirstAuthorsAllowance() {
    story.atSlot(9);
    story.valid(first);
  }

  @ParameterizedTest
  @CsvSource({"true, true", "true, false", "false, true", "false, false"})
  void aChildBringsInASurplusParentWhicheverComesFirstButOnlyIfItIsSealed(
      boolean isSealed, boolean isChildFirst) {
    Header child = story.block(surplus, 2);
    List<Header> headers = List.of(surplus, isSealed ? child : child.unsealed().seal(BLANK));

    (isChildFirst ? headers.reversed() : headers).forEach(story::headerOnly);

    assertThat(headers).allMatch(header -> isLive(header) == isSealed);
  }

  @ParameterizedTest
  @CsvSource({"true", "false"})
  void aChildBringsInSeveralSurplusAncestors(boolean isChildFirst) {
    story.headerOnly(story.block(first, 2));
    Header parent = story.block(surplus, 2);
    List<Header> headers = List.of(surplus, parent, story.block(parent, 3));

    (isChildFirst ? headers.reversed() : headers).forEach(story::headerOnly);

    assertThat(headers).allMatch(this::isLive);
  }

  @Test
  void aSealedChildDoesNotBringInAForgedParent() {
    Header forged = surplus.unsealed().seal(BLANK);
    story.authorsAfter.put(forged.hash(), story.set);
    Header child = story.block(forged, 2);

    story.node.header(child);
    story.headerOnly(forged);

    assertThat(List.of(forged, child)).noneMatch(this::isLive);
    assertThat(story.drops).contains(Drop.of(BlockFault.SEAL));
  }

  @Test
  void aChildThatIsSurplusItselfBringsInNothing() {
    story.headerOnly(story.block(first, 2));

    story.headerOnly(story.block(story.headerOnly(surplus), 2));

    assertThat(isLive(surplus)).isFalse();
  }

  @Test
  void eachMemberHasItsOwnAllowanceAndStrangersShareEight() {
    assertThat(isLive(story.headerOnly(story.block(story.genesis, 1, 1, null)))).isTrue();

    List<Header> byStrangers = new ArrayList<>();
    for (int stranger = 0; stranger < 10; stranger++) {
      Header change = story.block(story.genesis, 2, 0, story.strangers(stranger));
      story.node.want(change.id());
      byStrangers.add(story.headerOnly(story.block(story.headerOnly(change), 3)));
    }

    assertThat(byStrangers).filteredOn(this::isLive).hasSize(8);
    assertThat(isLive(story.headerOnly(story.block(first, 3)))).isTrue();
  }

  @Test
  void aSecondSealIsEvidenceOnceAgainstAMemberOrAKeyThatAValidBlockSeats() {
    Header unexecuted = story.headerOnly(story.block(first, 2));
    Header change = story.valid(story.block(first, 3, 0, story.strangers()));

    for (Header parent : List.of(unexecuted, change)) {
      for (int seals = 0; seals < 3; seals++) {
        Header header = story.block(parent, 4);
        story.node.want(header.id());
        story.headerOnly(header);
      }
    }

    assertThat(story.effects(Effect.Equivocated.class)).hasSize(2);
  }

  @Test
  void aVoteBringsInAChainOfSurplusBlocksThatComesFromTheTopDown() {
    story.headerOnly(story.block(first, 2));
    Header child = story.block(surplus, 2);
    story.prevote(child, 3);

    story.headerOnly(child);
    story.headerOnly(surplus);

    assertThat(isLive(child)).isTrue();
  }

  @Test
  void asFMovesWhatWaitedDiesOrGoesAndSoDoesWhatWasDead() {
    Header orphan = story.headerOnly(story.block(story.block(story.genesis, 2), 3));
    story.headerOnly(surplus);
    story.finalizeBy(first, 0, 1, 2);
    assertThat(story.node.statusOf(surplus.hash())).isEqualTo(BlockStatus.UNKNOWN);
    assertThat(story.node.liveAndDeadHeaders()).containsExactly(orphan);
    assertThat(story.parts.placement().missingHeaders()).isEmpty();

    story.headerOnly(surplus);
    assertThat(story.drops)
        .containsExactly(Drop.HEADER_ON_DEAD_FORK, Drop.HEADER_TOO_OLD, Drop.HEADER_TOO_OLD);

    Header deadChild = story.headerOnly(story.block(orphan, 4));
    story.finalizeBy(story.valid(story.block(first, 5)), 0, 1, 2);
    assertThat(story.node.liveAndDeadHeaders()).containsExactly(deadChild);
  }

  @Test
  void aHeaderIsDeadOnlyAtItsOwnNumberAndSoIsAVoteForIt() {
    story.finalizeBy(first, 0, 1, 2);
    Header dead = story.block(surplus, 2);
    HeaderAdmission placement = story.parts.placement();
    story.prevote(dead, 0, 1, 2);
    assertThat(story.parts.votes().view(2).ghost()).isNull();

    story.headerOnly(dead);
    Header skipping =
        new UnsealedHeader(dead.hash(), 4, Hash.ZERO, Hash.ZERO, 4, 0, null).seal(BLANK);

    assertThat(story.parts.votes().view(2).ghost()).isNotNull();
    assertThat(placement.standIn(new BlockId(dead.hash(), 3))).isNull();
    assertThat(story.node.statusOf(story.headerOnly(skipping).hash()))
        .isEqualTo(BlockStatus.WAITING);
  }

  @Test
  void deadHeadersStayWithinTheirBudget() {
    story.finalizeBy(first, 0, 1, 2);

    Stream.generate(() -> story.block(surplus, 2)).limit(200).forEach(story::headerOnly);

    assertThat(story.node.liveAndDeadHeaders()).hasSizeBetween(20, 45);
    assertThat(story.drops).contains(Drop.HEADER_NO_ROOM);
  }

  @Test
  void inACrowdedTreeAnEarlyHeaderWaitsForItsSlotOrForAVote() {
    List<Header> early =
        LongStream.range(50, 150)
            .mapToObj(slot -> story.headerOnly(story.block(first, slot)))
            .filter(header -> story.node.statusOf(header.hash()) == BlockStatus.WAITING)
            .toList();
    List<Header> waiting = early.subList(early.size() - 2, early.size());

    story.prevote(waiting.getLast(), 0);
    assertThat(waiting).map(this::isLive).containsExactly(false, true);
    assertThat(story.node.wakeMillis())
        .isBetween(Story.PARAMS.slotStartMillis(50), Story.PARAMS.slotStartMillis(148));

    story.atSlot(waiting.getFirst().slot());
    assertThat(waiting).allMatch(this::isLive);
  }

  @Test
  void aMissingParentIsAskedForWhileAnyChildWaitsForIt() {
    Header parent = story.block(first, 2);
    Header child = story.headerOnly(story.block(parent, 3));
    story.headerOnly(story.block(child, 4));
    assertThat(story.parts.placement().missingHeaders()).containsExactly(parent.id());

    story.headerOnly(parent);
    assertThat(story.parts.placement().missingHeaders()).isEmpty();
  }

  @Test
  void aChainThatAVoteNamesWithinReachOutlastsAnyBudgetAndItsParentIsAskedForFirst() {
    story.headerOnly(story.block(story.block(first, 2), 3));
    List<Header> chain = new ArrayList<>(List.of(story.block(first, 2)));
    while (chain.size() < 60) {
      chain.add(story.block(chain.getLast(), chain.getLast().slot() + 1));
    }
    story.prevote(chain.getLast(), 0);

    chain.subList(1, 60).reversed().forEach(story::headerOnly);
    story.headerOnly(story.block(story.block(first, 3), 4));

    assertThat(chain.subList(1, 60))
        .allMatch(header -> story.node.findHeader(header.hash()) != null);
    assertThat(story.node.missingHeaders()).first().isEqualTo(chain.getFirst().id());
  }

  @Test
  void aVoteWithAFalseNumberBringsInNoSurplusParent() {
    story.headerOnly(story.block(first, 2));
    Header child = story.headerOnly(story.block(story.headerOnly(surplus), 2));

    story.node.want(new BlockId(child.hash(), 1));
    story.settle();

    assertThat(isLive(surplus)).isFalse();
  }

  @Test
  void aHeaderIsNeededUntilNoVoteNamesItOrIfSavedUntilFReachesIt() {
    HeaderAdmission placement = story.parts.placement();
    Header saved = story.block(first, 2);
    Header named = story.block(first, 3);
    placement.needed().addSaved(first);
    placement.needed().addSaved(saved);
    story.finalizeBy(first, 0, 1, 2);
    placement.needed().addForVote(named.id());

    placement.needed().keepOnlyForVotes(List.of());

    assertThat(List.of(first, saved, named))
        .filteredOn(header -> placement.needed().contains(header.id()))
        .containsExactly(saved);
  }

  @Test
  void theParentOfAnOrphanThatDiesIsNoLongerAskedFor() {
    Header parent = story.block(story.block(story.genesis, 2), 3);
    Header orphan = story.headerOnly(story.block(parent, 4));
    Header second = story.valid(story.block(first, 2));

    story.finalizeBy(second, 0, 1, 2);

    assertThat(story.node.findHeader(orphan.hash())).isEqualTo(orphan);
    assertThat(story.parts.placement().missingHeaders()).isEmpty();
  }

  @Test
  void onlyTheParentsOfOrphansThatAreStillHeldAreAskedFor() {
    HeaderAdmission placement = story.parts.placement();
    List<Header> orphans = farOrphans(0, 100);
    long version = placement.version();

    place(placement, orphans);

    assertThat(placement.version()).isGreaterThan(version);
    assertThat(placement.missingHeaders())
        .hasSizeBetween(20, 45)
        .isEqualTo(held(orphans).stream().map(Header::parentId).toList());
  }

  @Test
  void beyondAVotesReachTheNeededOutlastTheSpareAndTheSavedOutlastAll() {
    HeaderAdmission placement = story.parts.placement();
    List<Header> both = farOrphans(0, 2);
    placement.needed().addSaved(both.getFirst());
    placement.needed().add(both.getLast().id());
    place(placement, both);

    place(placement, farOrphans(2, 100));
    assertThat(held(both)).isEqualTo(both);

    List<Header> needed = farOrphans(100, 200);
    needed.forEach(header -> placement.needed().add(header.id()));
    place(placement, needed);
    assertThat(held(both)).containsExactly(both.getFirst());
    assertThat(placement.needed().contains(both.getLast().parentId())).isFalse();
  }

  @Test
  void earlyHeadersFillATreeTo8192BlocksWhateverItsBudgetOfBytes() {
    Story roomy = new Story(EngineLimits.NONE, 4);
    HeaderAdmission placement = roomy.parts.placement();
    List<Header> early =
        LongStream.rangeClosed(1, EngineLimits.CROWDED_TREE)
            .mapToObj(slot -> roomy.block(roomy.genesis, 100 + slot))
            .toList();

    place(placement, early);

    assertThat(early)
        .filteredOn(header -> placement.statusOf(header.hash()) == BlockStatus.WAITING)
        .containsExactly(early.getLast());
  }

  @ParameterizedTest
  @CsvSource({"16, true", "17, false"})
  void aChildBringsInAtMostSixteenSurplusAncestors(int ancestors, boolean bringsThemIn) {
    story.atSlot(30);
    Header parent = story.headerOnly(surplus);
    for (int slot = 2; slot <= ancestors; slot++) {
      story.headerOnly(story.block(first, slot));
      parent = story.headerOnly(story.block(parent, slot));
    }

    story.headerOnly(story.block(parent, 20));

    assertThat(isLive(surplus)).isEqualTo(bringsThemIn);
  }

  @Test
  void aVoteNeedsNothingBeyondItsReachInBlocksOrInBytes() {
    HeaderAdmission placement = new Story(EngineLimits.NONE, 4).parts.placement();
    BlockId far = new BlockId(Hash.ZERO, Ballot.REACH_BLOCKS + 1);
    List<Header> heavy = unsealedChain(story.block(first, 2), 5, keys(1000));
    assertThat(Ballot.REACH_BYTES / heavy.getFirst().size()).isEqualTo(3);
    place(placement, heavy);

    placement.needed().addForVote(far);
    placement.needed().addForVote(heavy.getLast().id());

    assertThat(placement.needed().contains(far)).isFalse();
    assertThat(heavy)
        .filteredOn(header -> !placement.needed().contains(header.id()))
        .containsExactly(heavy.getFirst());
    placement.needed().add(far);
    assertThat(placement.missingHeaders()).doesNotContain(far);
  }

  @Test
  void aVoteForADeadBlockCountsForFOnlyWithinReach() {
    Story roomy = new Story(EngineLimits.NONE, 4);
    HeaderAdmission placement = roomy.parts.placement();
    Header lost = roomy.block(roomy.genesis, 1);
    roomy.atSlot(9);
    roomy.finalizeBy(roomy.valid(roomy.block(roomy.genesis, 2)), 0, 1, 2);
    List<Header> tall = unsealedChain(lost, Ballot.REACH_BLOCKS + 1, null);
    List<Header> heavy = new ArrayList<>(unsealedChain(lost, 3, keys(811)));
    heavy.addAll(unsealedChain(heavy.getLast(), 1, keys(810)));
    heavy.addAll(unsealedChain(heavy.getLast(), 4, null));
    assertThat(heavy.stream().limit(7).mapToInt(Header::size).sum()).isEqualTo(Ballot.REACH_BYTES);

    for (List<Header> dead : List.of(tall, heavy)) {
      place(placement, dead);

      assertThat(dead)
          .filteredOn(header -> placement.standIn(header.id()) == null)
          .containsExactly(dead.getLast());
    }
  }

  @Test
  void aVoteForADeadBlockDoesNotCountOnceAnAncestorHasBeenDropped() {
    story.finalizeBy(first, 0, 1, 2);
    Header parent = story.headerOnly(story.block(surplus, 2));
    Stream.generate(() -> story.block(surplus, 2)).limit(15).forEach(story::headerOnly);
    Header child = story.headerOnly(story.block(parent, 3));
    assertThat(story.parts.placement().standIn(child.id())).isNotNull();

    while (story.node.findHeader(parent.hash()) != null) {
      story.headerOnly(story.block(surplus, 2));
    }

    assertThat(story.node.statusOf(child.hash())).isEqualTo(BlockStatus.DEAD);
    assertThat(story.parts.placement().standIn(child.id())).isNull();
  }

  @Test
  void theDeadAncestorsOfAVotesTargetOutlastAnyBudget() {
    story.finalizeBy(first, 0, 1, 2);
    Header parent = story.headerOnly(story.block(surplus, 2));
    Header child = story.headerOnly(story.block(parent, 3));
    story.prevote(child, 0);

    Stream.generate(() -> story.block(surplus, 2)).limit(200).forEach(story::headerOnly);

    assertThat(story.node.liveAndDeadHeaders()).contains(parent, child);
  }

  @ParameterizedTest
  @CsvSource({
    "true, 3, false, false, true",
    "true, 10, false, false, false",
    "true, 3, true, false, false",
    "true, 3, false, true, false",
    "false, 10, true, true, true"
  })
  void aCrowdedTreeTakesSurplusAncestorsOnlyWithinAVotesReachAndUnderAProvenSet(
      boolean isCrowded,
      int ancestors,
      boolean baseAnnounces,
      boolean theyAnnounce,
      boolean takes) {
    Story heavy = new Story(new EngineLimits(isCrowded ? 400_000 : 4_000_000, 1, 4), 4);
    heavy.atSlot(40);
    Header top =
        heavy.headerOnly(heavy.block(heavy.genesis, 1, 0, baseAnnounces ? heavy.set : null));
    heavy.echoFromNowOn(1000);
    for (long slot = 2; slot < 32; slot++) {
      heavy.headerOnly(heavy.block(heavy.genesis, slot));
    }
    for (long slot = 2; slot < 2 + ancestors; slot++) {
      top = heavy.headerOnly(heavy.block(top, slot, 0, theyAnnounce ? heavy.set : null));
    }

    Header child = heavy.headerOnly(heavy.block(top, 40));

    assertThat(heavy.node.statusOf(child.hash()).isPlaced()).isEqualTo(takes);
  }

  @Test
  void aCrowdedTreeReportsADoubleSealThatItDoesNotTake() {
    Story crowded = new Story(new EngineLimits(10_000, 4, 4), 4);
    crowded.atSlot(2);
    crowded.echoFromNowOn(1000);
    crowded.valid(crowded.block(crowded.genesis, 1));

    for (int challenges = 1; challenges <= 2; challenges++) {
      crowded.echoFromNowOn(challenges);
      Header again = crowded.headerOnly(crowded.block(crowded.genesis, 1));
      assertThat(crowded.node.statusOf(again.hash()).isPlaced()).isFalse();
    }

    assertThat(crowded.effects(Effect.Equivocated.class)).hasSize(1);
  }

  @Test
  void aBlockThatComesAfterItsVotesIsBackedAndSoIsItsParent() {
    Header late = story.block(first, 2);
    story.prevote(late, 0, 1);
    assertThat(story.node.isBacked(first.hash())).isFalse();

    story.headerOnly(late);

    assertThat(List.of(first, late)).allMatch(block -> story.node.isBacked(block.hash()));
  }

  private static List<Header> unsealedChain(Header base, int length, @Nullable ValidatorSet set) {
    UnaryOperator<Header> child =
        parent ->
            new UnsealedHeader(parent.hash(), parent.number() + 1, Hash.ZERO, Hash.ZERO, 9, 0, set)
                .seal(BLANK);
    return Stream.iterate(base, child).skip(1).limit(length).toList();
  }

  private static ValidatorSet keys(int count) {
    return new ValidatorSet(
        IntStream.range(0, count)
            .mapToObj(each -> Key.fromBytes(Hash.of(new byte[each]).toBytes()))
            .toList());
  }

  private static List<Header> farOrphans(int from, int to) {
    return IntStream.range(from, to)
        .mapToObj(each -> Hash.of(new byte[each]))
        .map(parent -> new UnsealedHeader(parent, 1 << 20, parent, parent, 9, 0, null).seal(BLANK))
        .toList();
  }

  private static void place(HeaderAdmission placement, List<Header> headers) {
    headers.forEach(placement::receive);
    placement.place(0);
  }

  private List<Header> held(List<Header> headers) {
    return headers.stream().filter(header -> story.node.findHeader(header.hash()) != null).toList();
  }

  private boolean isLive(Header header) {
    return story.node.statusOf(header.hash()).isPlaced();
  }
}
