package lab.diff;

import kestrel.conformance.compare.Answers;
import kestrel.conformance.compare.ClientAnswer;
import tools.jackson.databind.JsonNode;

/** Ends a run: two answers that should be alike are not. */
final class Mismatch extends RuntimeException {
  final JsonNode request;
  final Subject subject;
  final ClientAnswer first;
  final ClientAnswer second;

  Mismatch(JsonNode request, Subject subject, ClientAnswer first, ClientAnswer second) {
    super(
        first.source() + " and " + second.source() + " differ on " + request.path("op").asString());
    this.request = request;
    this.subject = subject;
    this.first = first;
    this.second = second;
  }

  /** Throws unless the answers are alike. */
  static void check(JsonNode request, Subject subject, ClientAnswer first, ClientAnswer second) {
    if (Answers.firstDifference(first.answer(), second.answer()).isPresent()) {
      throw new Mismatch(request, subject, first, second);
    }
  }
}
