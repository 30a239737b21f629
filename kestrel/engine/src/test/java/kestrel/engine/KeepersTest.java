package kestrel.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import kestrel.crypto.Hash;
import kestrel.crypto.SigningKey;
import kestrel.engine.api.Effect;
import kestrel.engine.api.Event;
import kestrel.engine.api.Event.CopiesNeeded.Submission;
import kestrel.engine.api.ListedKeeper;
import kestrel.protocol.block.Transaction;
import kestrel.protocol.wire.Address;
import kestrel.protocol.wire.CopyName;
import kestrel.protocol.wire.GetKept;
import kestrel.protocol.wire.KeepFor;
import kestrel.protocol.wire.Kept;
import kestrel.protocol.wire.KeptPage;
import kestrel.protocol.wire.PeerId;
import org.junit.jupiter.api.Test;

/** R5.4, R5.5 and N15: which keepers a node chooses and lists, and how it gets its copies back. */
class KeepersTest {
  private static final long TIMEOUT_MILLIS = 500;
  private static final CopyName NAME = new CopyName(7, 7);
  private static final Transaction PAYMENT = Transaction.ofContent(new byte[] {1});
  private static final Kept KEPT = new Kept(List.of(PAYMENT.hash()));
  private static final GetKept FIRST_REQUEST = new GetKept(NAME, Hash.ZERO);
  private static final KeptPage ONLY_PAGE = new KeptPage(NAME, Hash.ZERO, List.of(PAYMENT), null);

  private final PeerStory story = new PeerStory(8, address(9));

  static Event submitted(String address, List<Transaction> transactions) {
    List<Submission> begun =
        transactions.stream().map(each -> new Submission(each.hash(), address)).toList();
    return new Event.CopiesNeeded(List.of(), transactions, List.of(), begun);
  }

  @Test
  void dialledFullNodesAreAskedBeforeBootNodesAndMembersAndCallersLast() {
    begin(List.of(), List.of());
    List<PeerId> order =
        List.of(
            dialled(1),
            dialled(9),
            dialled(2, story.members.get(0)),
            story.peer("test", PeerStory.identity(3), null, story.members.get(1)));
    submit();
    for (PeerId next : order) {
      assertThat(story.sentTo(next, KeepFor.class))
          .containsExactly(new KeepFor(NAME, List.of(PAYMENT)));
      story.take(Effect.Send.class);
      story.pass(TIMEOUT_MILLIS);
    }
  }

  @Test
  void aFullNodeThatKeepsNothingDelaysOnlyTheFirstPayment() {
    begin(List.of(), List.of());
    dialled(1);
    PeerId member = dialled(2, story.members.get(0));
    submit();
    story.pass(TIMEOUT_MILLIS);
    story.hear(member, KEPT);
    story.handle(submitted("wallet", story.transactions(1)));
    assertThat(story.sentTo(member, KeepFor.class)).hasSize(2);
  }

  @Test
  void aKeeperIsListedBeforeTheAnswerAndStruckOnceNothingReliesOnIt() {
    begin(List.of(), List.of());
    PeerId keeper = dialled(1);
    submit();
    story.hear(keeper, KEPT);
    assertThat(story.take(Effect.ForCopies.class))
        .containsExactly(new Effect.NoteKeepers(List.of(listed(1)), KEPT.transactions()));

    story.handle(new Event.Disconnected(keeper, "it left", false));
    story.pass(3 * PeerStory.SLOT_MILLIS);
    assertThat(story.take(Effect.ForCopies.class)).isEmpty();
    story.handle(new Event.CopiesNeeded(KEPT.transactions(), List.of(), List.of(), List.of()));
    story.pass(PeerStory.SLOT_MILLIS);
    assertThat(story.take(Effect.ForCopies.class))
        .containsExactly(new Effect.NoteKeepers(List.of(), List.of()));
  }

  @Test
  void whatWasRestoredKeepsTheOldKeepersListedUntilItHasANewOne() {
    story.handle(new Event.CopiesBegun(NAME, List.of(), List.of(listed(1)), List.of(), 0));
    story.handle(new Event.CopiesNeeded(List.of(), List.of(PAYMENT), List.of(), List.of()));
    story.handle(new Event.CopiesRestored());
    PeerId keeper = dialled(2);
    List<Transaction> later = story.transactions(1);
    story.handle(submitted("wallet", later));
    story.hear(keeper, new Kept(List.of(later.getFirst().hash())));
    story.hear(keeper, KEPT);
    assertThat(story.take(Effect.NoteKeepers.class))
        .extracting(Effect.NoteKeepers::keepers)
        .containsExactly(List.of(listed(1), listed(2)), List.of(listed(2)));
  }

  @Test
  void withNamedKeepersNoOtherIsAskedAndTheyHaveAPlaceThoughTheNodeIsFull() {
    begin(List.of(address(5)), List.of());
    for (int number = 1; number <= 4; number++) {
      dialled(number);
    }
    assertThat(story.engine.hasCandidate()).isFalse();
    assertThat(story.take(Effect.Dial.class)).contains(new Effect.Dial(address(5), true));
    submit();
    PeerId named = dialled(5);
    assertThat(story.sentTo(named, KeepFor.class)).hasSize(1);
    assertThat(story.take(Effect.Send.class))
        .filteredOn(send -> send.message() instanceof KeepFor)
        .hasSize(1);
  }

  @Test
  void aRecallReadsEveryPageAndGoesOnFromItsPlaceOnANewConnection() {
    begin(List.of(), List.of(listed(1)));
    story.pass(100);
    assertThat(story.take(Effect.Dial.class)).contains(new Effect.Dial(address(1), true));
    PeerId first = dialled(1);
    assertThat(story.sentTo(first, GetKept.class)).containsExactly(FIRST_REQUEST);
    Hash next = PAYMENT.hash();
    story.hear(first, new KeptPage(NAME, Hash.ZERO, List.of(), next));
    story.handle(new Event.Disconnected(first, "it has no room", false));
    story.take(Effect.ForCopies.class);

    PeerId second = dialled(1);
    assertThat(story.sentTo(second, GetKept.class)).containsExactly(new GetKept(NAME, next));
    story.hear(second, ONLY_PAGE);
    story.hear(dialled(2), new KeptPage(NAME, next, List.of(), null));
    assertThat(story.take(Effect.ForCopies.class)).isEmpty();
    story.hear(second, new KeptPage(NAME, next, List.of(PAYMENT), null));
    assertThat(story.take(Effect.ForCopies.class))
        .containsExactly(
            new Effect.RestoreCopies(List.of(PAYMENT), false), new Effect.Recalled(listed(1)));
  }

  @Test
  void aRequestThatGetsNoAnswerIsRepeated() {
    begin(List.of(), List.of(listed(1)));
    PeerId keeper = dialled(1);
    for (int slot = 0; slot < 3; slot++) {
      story.hear(keeper, story.atGenesis);
      story.pass(PeerStory.SLOT_MILLIS);
    }
    assertThat(story.sentTo(keeper, GetKept.class)).containsExactly(FIRST_REQUEST, FIRST_REQUEST);
  }

  @Test
  void anotherNodeAtAKeepersAddressDoesNotAnswerForItAndTheAddressIsDialledAgain() {
    begin(List.of(), List.of(listed(1), listed(2)));
    PeerId other = story.peer("test", PeerStory.identity(11), address(1));
    story.peer("test", PeerStory.identity(12), address(2));
    story.hear(other, KeptPage.of(List.of(), story.sentTo(other, GetKept.class).getFirst()));
    story.take(Effect.Dial.class);
    story.pass(5 * TIMEOUT_MILLIS);
    assertThat(story.take(Effect.Recalled.class)).isEmpty();
    assertThat(story.take(Effect.Dial.class)).contains(new Effect.Dial(address(1), true));

    story.hear(dialled(1), ONLY_PAGE);
    story.hear(dialled(2), ONLY_PAGE);
    assertThat(story.take(Effect.Recalled.class))
        .extracting(Effect.Recalled::keeper)
        .containsExactly(listed(1), listed(2));
  }

  @Test
  void aPastKeeperIsDialledAndHoldsClientsOnlyForAWhile() {
    begin(List.of(), List.of());
    story.handle(new Event.KeepersKnown(List.of(listed(1)), Long.MAX_VALUE));
    story.pass(100);
    assertThat(story.take(Effect.Dial.class)).contains(new Effect.Dial(address(1), true));
    assertThat(story.engine.holdsClients()).isTrue();
    story.pass(2 * PeerStory.SLOT_MILLIS + 2000 + TIMEOUT_MILLIS);
    assertThat(story.engine.holdsClients()).isFalse();

    story.hear(dialled(1), ONLY_PAGE);
    assertThat(story.take(Effect.ForCopies.class))
        .containsExactly(new Effect.RestoreCopies(List.of(PAYMENT), false));
  }

  @Test
  void whatAPeerThatIsInNoListGivesBackIsHearsay() {
    begin(List.of(), List.of());
    story.handle(new Event.KeepersKnown(List.of(), Long.MAX_VALUE));
    story.hear(dialled(1), ONLY_PAGE);
    assertThat(story.take(Effect.ForCopies.class))
        .containsExactly(new Effect.RestoreCopies(List.of(PAYMENT), true));
  }

  @Test
  void theNodeItselfAnswersOnlyForANamedKeeperThatWasNeverReached() {
    ListedKeeper named = new ListedKeeper(null, address(2), true, NAME);
    begin(List.of(), List.of(listed(1), named));
    story.peer("test", PeerStory.identity(100), address(1));
    story.peer("test", PeerStory.identity(100), address(2));
    story.pass(TIMEOUT_MILLIS);
    assertThat(story.take(Effect.Recalled.class)).containsExactly(new Effect.Recalled(named));
  }

  @Test
  void aPageThatComesTwiceDoesNotAnswerForAnotherName() {
    ListedKeeper renamed =
        new ListedKeeper(PeerStory.identity(1), address(1), true, new CopyName(8, 8));
    begin(List.of(), List.of(listed(1), renamed));
    PeerId keeper = dialled(1);
    story.hear(keeper, ONLY_PAGE);
    story.hear(keeper, ONLY_PAGE);
    assertThat(story.take(Effect.Recalled.class)).containsExactly(new Effect.Recalled(listed(1)));
  }

  @Test
  void aKeeperThatNeverEndsIsReadOnlyAsFarAsTheNodeCouldHaveFilledIt() {
    story.handle(
        new Event.CopiesBegun(NAME, List.of(), List.of(listed(1)), List.of(listed(1)), 1000));
    story.hear(dialled(1), new KeptPage(NAME, Hash.ZERO, story.transactions(20), PAYMENT.hash()));
    assertThat(story.take(Effect.Recalled.class)).hasSize(1);
  }

  @Test
  void pagesAreMadeOneAtATimeEvenWhileCatchingUpAndNeverOfTheNodesOwn() {
    PeerId first = story.greetedPeer();
    PeerId second = story.greetedPeer();
    story.hear(first, FIRST_REQUEST);
    story.hear(second, new GetKept(CopyName.SELF, Hash.ZERO));
    assertThat(story.take(Effect.MakePage.class))
        .containsExactly(new Effect.MakePage(first, FIRST_REQUEST));
    story.handle(new Event.PageMade(first, ONLY_PAGE));
    assertThat(story.sentTo(first, KeptPage.class)).containsExactly(ONLY_PAGE);
    assertThat(story.take(Effect.MakePage.class))
        .containsExactly(new Effect.MakePage(second, new GetKept(CopyName.NOBODY, Hash.ZERO)));
  }

  private void begin(List<Address> named, List<ListedKeeper> toAsk) {
    story.handle(new Event.CopiesBegun(NAME, named, toAsk, toAsk, Long.MAX_VALUE));
    if (toAsk.isEmpty()) {
      story.handle(new Event.CopiesRestored());
    }
  }

  private void submit() {
    story.handle(submitted("wallet", List.of(PAYMENT)));
  }

  private PeerId dialled(int number, SigningKey... keys) {
    return story.peer("test", PeerStory.identity(number), address(number), keys);
  }

  private static Address address(int number) {
    return new Address("peer" + number, 1);
  }

  private static ListedKeeper listed(int number) {
    return new ListedKeeper(PeerStory.identity(number), address(number), true, NAME);
  }
}
