package kestrel.engine.copies;

import java.util.List;
import kestrel.engine.api.Effect;
import kestrel.engine.api.Event;
import kestrel.engine.peers.Peer;
import kestrel.engine.peers.PeerConnections;
import kestrel.engine.peers.PeerContext;
import kestrel.engine.peers.StatusBeacon;
import kestrel.protocol.block.Transaction;
import kestrel.protocol.wire.CopyMessage;
import kestrel.protocol.wire.CopyName;
import kestrel.protocol.wire.GetKept;
import kestrel.protocol.wire.GetKeptOf;
import kestrel.protocol.wire.KeepFor;
import kestrel.protocol.wire.Kept;
import kestrel.protocol.wire.KeptOf;
import kestrel.protocol.wire.KeptPage;
import kestrel.protocol.wire.NonceMarks;

/** Hands each message and event about copies to the part that it concerns. */
public final class CopyProtocol {
  private final CopyCandidates candidates;
  private final Reliance reliance;
  private final CopySeeker seeker;
  private final PeerContext context;
  private final PageRequests requests;
  private final Recall recall;
  private final KeeperInquiries inquiries;
  private final CopyKeeper keeper;
  private final PresentNames names;
  private final CopyPages pages;
  private final NonceQuestions questions;
  private final NonceAnswers answers;

  public CopyProtocol(PeerContext context, PeerConnections roster, StatusBeacon beacon) {
    this.candidates = new CopyCandidates(context, roster);
    this.reliance = new Reliance(context);
    this.seeker = new CopySeeker(context, candidates, reliance);
    this.context = context;
    this.requests = new PageRequests(context);
    this.recall = new Recall(context, roster, requests);
    this.inquiries = new KeeperInquiries(context, roster, candidates, requests);
    this.keeper = new CopyKeeper(context);
    this.names = new PresentNames(context);
    this.pages = new CopyPages(context, beacon);
    this.questions = new NonceQuestions(context, candidates, requests.patienceMillis());
    this.answers = new NonceAnswers(context, beacon);
  }

  public boolean hasCandidate() {
    return candidates.hasAny();
  }

  public boolean holdsClients() {
    return inquiries.holdsClients();
  }

  public NonceMarks noncesInDoubt() {
    return questions.inDoubt();
  }

  public void handle(Event.OfCopies event) {
    switch (event) {
      case Event.CopiesBegun start -> {
        candidates.begin(start.name(), start.named());
        candidates.prefer(start.listed());
        reliance.begin(start.listed());
        recall.begin(start.toAsk(), start.maxRecallBytes());
        questions.begin();
      }
      case Event.KeepersKnown known -> {
        candidates.prefer(known.keepers());
        inquiries.begin(known.keepers(), known.maxRecallBytes());
      }
      case Event.CopiesRestored _ -> {
        seeker.restored();
        names.restored();
      }
      case Event.CopiesNeeded change -> seeker.update(change);
      case Event.CopiesJudged judged -> keeper.judged(judged);
      case Event.CopiesSaved saved -> keeper.saved(saved);
      case Event.PageMade made -> pages.made(made);
      case Event.NonceWanted wanted -> questions.ask(wanted.question());
      case Event.KeptOfFound found -> answers.found(found);
    }
  }

  public void receive(Peer peer, CopyMessage message) {
    switch (message) {
      case KeepFor(CopyName name, List<Transaction> all) ->
          keeper.receive(peer, heard(peer, name), all);
      case Kept kept -> seeker.receive(peer, kept);
      case GetKept(CopyName name, var from) ->
          pages.receive(peer, new GetKept(heard(peer, name), from));
      case KeptPage page -> take(peer, page);
      case GetKeptOf request -> answers.receive(peer, request);
      case KeptOf kept -> questions.receive(peer, kept);
    }
  }

  private void take(Peer peer, KeptPage page) {
    if (requests.close(peer, page)) {
      boolean isRecalled = recall.receive(peer, page);
      boolean isHearsay = !isRecalled && !inquiries.isInAList(peer);
      if (inquiries.receive(peer, page) || isRecalled) {
        context.emit(new Effect.RestoreCopies(page.transactions(), isHearsay));
      }
    }
  }

  public void welcome() {
    seeker.lookAgain();
    recall.lookAgain();
    inquiries.lookAgain();
    questions.lookAgain();
  }

  public void forget(Peer peer) {
    seeker.forget(peer);
    candidates.forget(peer);
    keeper.forget(peer);
    names.forget(peer);
    pages.forget(peer);
    requests.forget(peer);
    questions.forget(peer);
  }

  public void advance() {
    recall.advance();
    inquiries.advance();
    seeker.advance();
    reliance.advance();
    keeper.advance();
    names.advance();
    pages.advance();
    questions.advance();
  }

  private CopyName heard(Peer peer, CopyName name) {
    // A peer could otherwise make its transactions this node's own.
    CopyName foreign = name.equals(CopyName.SELF) ? CopyName.NOBODY : name;
    names.heard(peer, foreign);
    return foreign;
  }
}
