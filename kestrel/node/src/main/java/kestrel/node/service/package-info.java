/**
 * The services that carry out the engine's effects: one each for peers, blocks, the disk, the pool
 * and divergence, and the watchers that follow what the engine has done.
 *
 * <p>The consensus thread calls them, so each method hands its work to another thread and returns.
 * The outcome comes back to the engine as an event. The durability promises are kept here: {@link
 * kestrel.node.service.DiskService} reports a signature or finality only once it is on disk, and
 * {@link kestrel.node.service.HeadPublisher} shows clients only what the engine has heard.
 */
package kestrel.node.service;
