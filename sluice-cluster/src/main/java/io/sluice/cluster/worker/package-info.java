/**
 * Runs the attempts that coordinators start: admission, stage instances and the result stream. A
 * worker holds an attempt only as long as the session in which it was started.
 */
package io.sluice.cluster.worker;
