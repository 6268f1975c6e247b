/** Entry point of the benchmark tools. */
package io.sluice.bench;
