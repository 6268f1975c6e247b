/** Workloads: query templates, their bindings, and data generation. */
package io.sluice.bench.workload;
