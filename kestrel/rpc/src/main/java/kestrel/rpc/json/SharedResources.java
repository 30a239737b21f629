package kestrel.rpc.json;

import java.util.concurrent.Executor;
import kestrel.protocol.FairWorkers;
import kestrel.protocol.Shares;

/**
 * What all of a server's connections share.
 *
 * @param bulkWorkers a few of the workers, for clients whose answers are large
 */
record SharedResources(
    Service service,
    FairWorkers workers,
    FairWorkers bulkWorkers,
    Backlog backlog,
    SharedAnswers sharedAnswers,
    Shares subscriptions) {
  SharedResources(Service service, Executor workers, int bulkWidth) {
    this(
        service,
        new FairWorkers(workers, System::nanoTime),
        new FairWorkers(new NarrowExecutor(workers, bulkWidth), System::nanoTime),
        new Backlog(service),
        new SharedAnswers(service, System::nanoTime),
        new Shares(service.limits().subscriptions()));
  }
}
