/** Measures a node from outside its process. */
package io.sluice.bench.process;
