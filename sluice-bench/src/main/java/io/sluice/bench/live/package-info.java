/**
 * The live benchmark: files that arrive while queries run, and the check that each answer belongs
 * to a state of the tables that was recent enough.
 */
package io.sluice.bench.live;
