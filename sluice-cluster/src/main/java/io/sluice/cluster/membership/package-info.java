/**
 * One coordinator's view of the nodes. Coordinators need not agree: an attempt pins the sessions of
 * its workers, and any worker can scan any split.
 */
package io.sluice.cluster.membership;
