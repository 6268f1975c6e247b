/** Injects faults into real processes under load, and checks what the clients received. */
package io.sluice.bench.fault;
