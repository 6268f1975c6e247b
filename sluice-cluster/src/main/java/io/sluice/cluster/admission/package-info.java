/**
 * Keeps the attempts that exceed the workers' CPU time or memory on the coordinator.
 *
 * <p>Each worker has one {@link io.sluice.cluster.admission.LevelQueue} for each range of CPU time,
 * so an attempt waits only behind those of its own size. The limits are soft, which lets an attempt
 * on many workers wait at one of them and hold nothing meanwhile. The workers' memory arbitrators
 * enforce the hard limit. See journal/admission-queue.md.
 */
package io.sluice.cluster.admission;
