/** Protocol-independent query results and verification of the end marker. */
package io.sluice.bench.result;
