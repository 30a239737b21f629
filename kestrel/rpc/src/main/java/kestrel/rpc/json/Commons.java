package kestrel.rpc.json;

import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;

/**
 * What all of a server's connections share.
 *
 * @param bulkWorkers a few of the workers, for clients whose answers are large
 */
record Commons(
    Service service,
    Executor workers,
    Executor bulkWorkers,
    Backlog backlog,
    SharedAnswers sharedAnswers,
    Semaphore subscriptions) {
  Commons(Service service, Executor workers, int bulkWidth) {
    this(
        service,
        workers,
        new Funnel(workers, bulkWidth),
        new Backlog(service),
        new SharedAnswers(service, System::nanoTime),
        new Semaphore(service.limits().subscriptions()));
  }
}
