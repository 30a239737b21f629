package lab.sim;

/** A broken promise, which ends the run. */
final class Violation extends RuntimeException {
  final String promise;

  Violation(String promise, String detail) {
    super(detail, null, false, false);
    this.promise = promise;
  }
}
