package lab.diff;

import kestrel.node.compare.Answers;
import kestrel.node.compare.Claim;
import tools.jackson.databind.JsonNode;

/** Ends a run: two answers that should be alike are not. */
final class Mismatch extends RuntimeException {
  final JsonNode request;
  final Subject subject;
  final Claim first;
  final Claim second;

  Mismatch(JsonNode request, Subject subject, Claim first, Claim second) {
    super(
        first.source() + " and " + second.source() + " differ on " + request.path("op").asString());
    this.request = request;
    this.subject = subject;
    this.first = first;
    this.second = second;
  }

  /** Throws unless the claims are alike. */
  static void check(JsonNode request, Subject subject, Claim first, Claim second) {
    if (Answers.firstDifference(first.answer(), second.answer()).isPresent()) {
      throw new Mismatch(request, subject, first, second);
    }
  }
}
