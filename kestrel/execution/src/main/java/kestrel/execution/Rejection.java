package kestrel.execution;

/**
 * A step of X3 failed. That rejects a block being imported, and a candidate for one being built.
 */
final class Rejection extends Exception {
  final Rule rule;
  final String detail;

  Rejection(Rule rule, String detail) {
    super(rule + ": " + detail, null, false, false);
    this.rule = rule;
    this.detail = detail;
  }

  Verdict.Rejected verdict() {
    return new Verdict.Rejected(rule, detail, null);
  }
}
