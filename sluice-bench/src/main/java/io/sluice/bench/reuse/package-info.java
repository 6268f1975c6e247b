/** The check that reuse of partial results changes no answer. */
package io.sluice.bench.reuse;
