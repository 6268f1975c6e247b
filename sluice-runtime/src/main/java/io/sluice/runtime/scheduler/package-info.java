/**
 * Cooperative tasks on a fixed number of threads.
 *
 * <p>A task runs until it finishes, must wait or is told to yield. Only a {@link
 * io.sluice.runtime.scheduler.Waker} resumes a blocked task; nothing polls. The tasks of one query
 * form a group whose priority decays as its CPU time grows.
 */
package io.sluice.runtime.scheduler;
