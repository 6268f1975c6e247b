/**
 * Runs a cluster of real processes, each in a network namespace of its own, injects faults into
 * them, and watches their resources.
 */
package io.sluice.bench.fault;
